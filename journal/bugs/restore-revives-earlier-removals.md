# A restore took earlier removals for an interrupted `rm -r`

## Found by

An independent tester, a model, in the first version of [that fix](restore-omits-earlier-run.md).

## Symptom

A reader listed a directory and rolled back a hot journal, and a rename later replaced the database. The restore of the directory brought that journal back, which corrupted the database. Rotated checkpoints returned too.

## Cause

A run counted as interrupted unless a surviving file preceded it both by name and by inode number, which a file that was saved again does not. A rename or a `mkdir` did not mark a process as a creator.

## Fix

A run counts only if the directory has got no name since. Below 10,000 names, an earlier name alone shows a skipped file, and a database always precedes its journal. Every added name marks its process.

## Test

`TestSelectiveRemovalIsNoInterruptedOne`.

## Two gaps of that fix

Another tester, a model, revived a journal again. A skipped file was sought only in the last run, so an interrupted one that had removed the database hid it. And only a later modification time counted as a change,
although `rsync -a` sets it back. Every later entry now counts, and so does a run that starts with a time that no earlier removal has set. Accepting the times that earlier entries had *found* let `rsync` pass again, since it sets one before and after it deletes. Requiring exactly the last such time failed: removals that are planned together record an earlier one. Tests: `TestRemovalThatSkippedAFileOfAnInterruptedRunIsSelective`, and a case of `TestSelectiveRemovalIsNoInterruptedOne`.

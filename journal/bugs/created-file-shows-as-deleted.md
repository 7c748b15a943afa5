# `/proc` shows a new file as "(deleted)"

## Found by

A developer, a model.

## Symptom

A file is created while another process looks up its name. `/proc/ID/fd` then shows its path with " (deleted)". The descriptor and the name both work.

## Cause

The create's own lookup leaves a negative dentry without a timeout. The other lookup finds it expired and unhashes it, with no request. The create then attaches the file to that dentry, and no reply or notification hashes one again.

## Why it remains

Only a timeout for that negative dentry prevents it, and it would have to last until the create has committed. If another client creates the name meanwhile, a `stat` would give `ENOENT` for a file whose creation has returned. That is
worse than a wrong path in `/proc`, so it was not built.

## Test

`TestKnownBugCreatedFileLosesItsPath`.

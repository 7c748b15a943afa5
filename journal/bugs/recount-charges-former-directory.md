# A scan beside renames or unlinks charged files to directories that they had left

## Found by

Two independent testers, both models.

## Symptom

After `quota recount` beside 1,500 renames/s, 10 of 12 totals stayed wrong, and an empty directory refused a create. `rm -r` of one of three trees of hard links, just after `load`, lost 7,264 of 60,003 inodes from the totals.
`fsck` reported nothing. Release 65ef5a25 has both with hard links.

## Cause

A claim was applied although its dentry had gone since the scan read it. It then moved the charge, or added a link that a later unlink chose.

## Fix

From cluster version 4, a claim that would move a charge or add a link is disputed: the inode's partition watches the inode, and returns its index. The scan reads those dentries again after a read barrier.
The repeated claim applies if the inode has lost no name since that index, and neither partition has an intent on it. An unlink of an inode without a charge guesses the root, so that its first claim needs that proof too.

At first a guess counted as a name: a link during the scan became a further one beside it, and a later unlink moved the charge back to the guessed directory. A third tester found that. A new name now replaces a guess.

## Cost

Each further link of a loaded file takes a second request, which is shared by its page. Local claims are a request too, so one more commit per page. `fsck` still does not compare charges with dentries.

## Test

`TestRecountBesideRenamesChargesNoFormerDirectory`, `TestFirstClaimAfterAnUnlinkNeedsProof`, `TestNewNameReplacesAGuessedCharge`, `TestScanBesideRandomRelinksChargesADirectoryWithAName`, and the recounts of `TestQuotaWithRandomChangesLoadsAndFailovers`.

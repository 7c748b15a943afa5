# A call by path acts on a file that was already renamed

## Found by

An independent tester of the core, a model.

## Symptom

With no fault, a Truncate of the old name overwrote a size that was set after an acknowledged rename, in 107 of 546 rounds.

## Cause

For an inode in another partition, applyToInode looks up the name and then acts by number.

## Open

No fix has been tried.

## Cost

None.

## Test

None yet.

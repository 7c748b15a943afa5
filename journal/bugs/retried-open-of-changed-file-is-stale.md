# The retry of an `open` got `ESTALE` if the file was changed and then replaced

## Found by

CI: `TestCallsOnRemotelyReplacedNameAreNeverStale` failed once on an overloaded machine.

## Symptom

Six threads opened a name, beside a `chmod` and a `truncate`, while another client kept replacing it. 45 of 12,094 opens failed with `ESTALE`. The last release has the bug too.

## Cause

If the file is deleted during the kernel's only retry, OPEN uses the attributes of that retry's lookup. But when the mount already had a view of the file with another
change time or version, package `contents` did not trust those attributes, and read the inode again. That read failed, and so did the `open`.

## Fix

The retry sets `OpenOptions.AllowsDeleted`. If that read finds no inode, the view becomes the later of the two known states, and the `open` counts as the last before the deletion.
The read of extents for a writer follows the same rule. A first attempt still fails, so that the kernel opens the replacement. Afterwards 0 of 6,631 opens failed.

## Cost

None.

## Test

`TestRetriedOpenOfChangedAndReplacedFileIsNotStale`. Read leases stop both attempts between their lookup and their OPEN, so it failed in every run before the fix.

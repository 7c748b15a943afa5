# A listing showed attributes from after a rename

## Found by

An independent tester of the core, a model.

## Symptom

With no fault, 1,763 of 39,658 listings showed a name with a size that its file had only after it was renamed away.

## Cause

A listing read the inodes of other partitions by number, without the condition on the name that
[other calls by path](bug-call-acts-on-renamed-file.md) have.

## Fix

Those reads carry the condition. After a refusal the client reads the page again. After a second one it pipelines a read per inode, and
looks up the names that are refused then. Looking up every name of a refused request was rejected: one renamed file would cost up to 1,024
lookups in turn.

## Cost

A page takes twice the round trips if a partition of its inodes has had a rename or an unlink that the client has not seen.

## Test

`TestListingShowsNoAttributesFromAfterARename`.

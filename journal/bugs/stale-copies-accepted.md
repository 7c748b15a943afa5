# Stale copies of a data directory were accepted

Independent testers found it. After one restore, a loaded file system adopted a copy from before its dump. A copy by `cp -al` beside a running mount replaced the real directory.

**Cause.** Any marker of a later generation counted, also one of a former owner. The fingerprint is that of one file, whose inode number a hard link keeps.

**Fix.** A store needs the dump's own marker, unless it and all earlier ones have expired, and an adoption continues from the highest generation. The claim also has the
inode number of the store's directory.

**Tests.** `TestCopyFromBeforeTheDumpIsRefusedAfterARestore`, `TestLaterMarkersOfAnotherOwnerProveNothing`, `TestDumpWhoseMarkerHasExpiredAdoptsTheStore`, `TestHardLinkedCopyCountsAsACopy`.

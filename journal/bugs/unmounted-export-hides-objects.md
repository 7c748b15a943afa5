# A machine without the exports stored objects below their mount points

An independent tester gave each `objects/XX` its own export, as the sizing guide advises, and mounted a node without them. Its `fsync` succeeded, and 10 of 10 files gave `EIO` on other nodes.

Only the root of the store was checked. Each such directory now has [a marker](../export-markers.md), which a writable mount requires at its start, and a put before and after its write.

Tests: `TestEmptyMountPointTakesNoObject`, `TestExportThatEndsDuringAPutFailsIt`, `TestDirectoriesOfAnEarlierReleaseAreMarked`, `TestMountWithoutACopiedExportIsRefused`.

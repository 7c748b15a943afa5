# Detecting an absent export

## Problem

`objects/XX` may be a mount point. A machine without that export wrote below it, [where no other machine looks](bugs/unmounted-export-hides-objects.md).

## Options

| Option | Result |
|---|---|
| Withdraw the advice | Stores that follow it would stay at risk. |
| Create 256 markers with the store | Not built. It costs 256 syncs for each store, and existing stores need a migration. |
| A marker in the directory, and its record in the store's root, both made on first use | Chosen, with the next row. Alone it misses an export that nobody has written to yet. |
| Each writable mount marks what it finds at its start | It covers existing stores and new exports. An empty directory that is no mount is skipped, since it may be the wrong one. |
| A second marker for a directory that is a mount | Needed where the operator has copied the directory to the export: the one below has the first marker too. |

Markers are empty directories. So 65ef5a25's sweep does not list them, `mkdir` needs no exclusive create, and a copy that omits empty directories omits the records too.
A directory that is absent altogether is no mount point, and is created again.

## Limits

Mounts of 65ef5a25 check nothing. If no machine with the export has started a writable mount or written there, the first one without it marks the directory below. The machines
with the export are then refused, which shows the mistake while the objects are still there.

## Costs

Two `lstat` calls for each object. The first use of an `objects/XX` in a store takes two `mkdir` calls and one or two syncs more. A writable mount's start takes about ten system calls for each of up to 257 directories.

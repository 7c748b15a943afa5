# Mount options were ignored, and harmful mount points accepted

## Found by

An independent tester of the mount, a model.

## Symptom

`suid` and `dev` had no effect through mount(8), and `remount` was an unknown option. A data directory below the mount point was
accepted, and so hidden. Repeating the command stacked a second mount.

## Cause

mount(8) omits its own defaults, `suid` and `dev`, from the options of a helper. The other three were not implemented.

## Fix

The helper reads those two from the command line of mount(8) and from fstab. Adopting the defaults of mount(8) would be simpler, but
would let any client's root plant a set-user-ID program on every machine with a plain fstab line. `remount` calls mount(2). Both mount
points are refused, and so is one above the certificate directory.

## Cost

A mount that has started read-only refuses `remount,rw`, since its data directory is not claimed for writing. Two commands that start at the
same instant can still stack their mounts.

## Test

`TestMountCommandAppliesOptionsAndRemounts`, `TestMountRefusesToHideItsOwnFilesOrAnotherMount`.

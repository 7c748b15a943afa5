# `mount --config` ignored the file's `data-dir`

## Found by

An independent tester, a model.

## Symptom

The mount started without contents, although the manual said that a top-level key applies to every command with that flag.

## Cause

The key names the state directory of a daemon, so the mount's flag of that name is no setting.

## Fix

The mount refuses to start without its own `--data-dir` if the file has that key at the top level. Applying the key would put contents into a local state directory.

## Test

`TestMountRefusesTheStateDirectoryOfTheConfigurationFile`.

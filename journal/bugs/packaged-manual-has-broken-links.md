# The package's manual linked to files that it lacked

## Found by

An independent tester, a model.

## Symptom

28 links in `/usr/share/doc/rangefs` led nowhere, among them those to the upgrade steps and the known issues.

## Cause

The package had only `docs/`, whose pages link to the README, the changelog and the journal.

## Fix

The package has all four, in the repository's layout. The manual's pages are now in `/usr/share/doc/rangefs/docs`.

## Test

`TestLinksOfThePackagedManualResolve`.

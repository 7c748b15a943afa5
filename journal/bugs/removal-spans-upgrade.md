# The restore of an `rm -r` that spanned the upgrade gave a partial tree

## Found by

Two independent testers, both models.

## Symptom

An `rm -r` began at cluster version 3 and ended at 4. `trash restore` exited with 0, and 2,800 of 3,030 names were missing.

## Cause

The client recorded listings at any version, but removals only at version 4. So the first unlink after the upgrade claimed to be the first since the listing.

## Fix

An unlink or rmdir that is sent below version 4, or answered by a server that lacks it, marks the removal of its directory as one without a known start. The restore then takes every name.

## Test

`TestRemovalDuringAnUpgradeReturnsWhole`.

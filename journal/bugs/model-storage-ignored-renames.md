# The storage of the model test did not follow renames

## Found by

An independent tester, a model.

## Symptom

`TestMountsEqualAModelUnderFaults` failed once with a committed object that was empty.

## Cause

Objects are now written under a temporary name. The test's storage knew an unsynced object by that name, so its power loss emptied one before the rename, and then let the sync succeed. It missed all that were already renamed.

## Fix

The storage follows renames. The product has not changed.

## Test

`TestMountsEqualAModelUnderFaults`

# Below cluster version 4, a contended append lost its condition

## Found by

A developer, a model. It was the known price of a fix for starvation.

## Symptom

With servers of 65ef5a25, an append that had been refused twice applied after a truncation that its writer had not seen. So a killed job's append could arrive in the fsynced output of its retry.

## Cause

Those servers have neither [turns nor tolerances](../conditional-commits.md), so the client sent such an append without its expected version.

## Fix

That exception is removed. Those servers have no other condition that admits appends and refuses a truncation.

## Cost

Until cluster version 4, a distant append can wait for as long as other mounts commit to that file without a pause, as a write already did. In the documented order of an upgrade, mounts follow the servers, so it does not occur.

## Test

`TestContendedAppendKeepsItsConditionAtClusterVersion3`.

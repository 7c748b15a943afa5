# `rm -r` failed under a low limit of its host

## Found by

An independent tester, a model.

## Symptom

With a limit of 10 requests per second, `rm -r` of 600 files removed 512 and exited with 75.

## Cause

A server admits a batch at once, and then refuses the host for the batch's share of the limit, here 51 s. The client extended its timeout for only 10 s after a delayed request.

## Fix

A refusal states the remaining debt. The first refusal after a batch of the client extends its timeouts to the end of that debt.

## Test

`TestBulkJobUnderALowLimitOutlastsItsOwnDebt`.

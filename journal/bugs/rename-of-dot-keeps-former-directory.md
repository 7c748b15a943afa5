# A repeated rename of `b/.` saw the former directory

## Found by

A developer, a model, as a lead. `TestRepeatedCallsEqualTmpfs` reproduced it once its directories had random modes.

## Symptom

A thread repeated `rename("b/.", "./b/")` while another mount replaced `b`. It got `EACCES` instead of `EBUSY`, or the reverse, by the mode of the former `b`.

## Cause

The mount omitted the last dot, and took the call for a rename of `b` onto itself. The lookups of two calls then passed for those of one, whose second gets the inode of the first. The first guess, a plan that outlasts its call, was wrong.

## Fix

Such an operand has the name ".", which matches no lookup.

## Test

`TestRepeatedCallsEqualTmpfs`.

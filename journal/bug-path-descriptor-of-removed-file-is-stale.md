# An `O_PATH` descriptor of a removed file can give `ESTALE`

## Found by

An independent tester of the fixes, a model.

## Symptom

`fstat` failed if the file was open at its unlink and closed later. There is no script.

## Cause

Not traced. The kernel sends no request for such a descriptor, so the last close probably ends the retention.

## Fix

Open; none was tried.

## Cost

None.

## Test

None.

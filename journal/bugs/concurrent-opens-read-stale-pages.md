# With `cache-timeout`, concurrent opens read a former version

## Found by

An independent tester, a model.

## Symptom

After another mount's `close`, four processes opened the file at once, and some read its former bytes from the page cache.

## Cause

The first OPEN recorded the new change time, and left the drop to the kernel. The others found the file unchanged while that drop was still running.

## Fix

The mount drops the pages itself, and records the change time afterwards.

## Test

`TestConcurrentCachedOpensSeeEarlierClose`.

# A failed dump released the hold of a later one

An independent tester found it. A stalled `dump --hold nightly` was repeated with success, and then interrupted. The hold was gone, and `gc` deleted the contents of all 3,000 files.

**Cause.** A dump took a name for its own if it was absent at its start.

**Fix.** Each dump holds under a random name, and adds the given one only at its success. Keeping the random names would have filled the limit of 64 for a job that repeats one name.

**Tests.** `TestFailedDumpKeepsTheHoldOfALaterOne`, `TestDumpsWithOneHoldNameAreIndependent`.

# A lost client's turn delays the other writers of its file

**Found by.** A developer, a model, listed it without a test. Another wrote the test.

**Symptom.** A client with round trips of 600 ms is cut off just after it has got its turn. Another's commit waits for 4.1 s, and its next one not at all.

**Cause.** A [turn](../conditional-commits.md) lasts for four refused attempts, rounded up to a power of two, and at most about 8 s. Only a commit or a longer turn ends it earlier.

**Open.** Other clients cannot tell a lost holder from a distant one. A shorter turn would let them starve the distant one again.

**Test.** `TestKnownBugTurnOfALostClientDelaysWriters`.

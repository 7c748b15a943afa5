# A lost client's claim of a name delays its replacements

**Found by.** A developer, a model, listed it without a test. Another wrote the test.

**Symptom.** A client with round trips of 500 ms is cut off just after its claim. The next rename onto that name waits for 2.3 s, and the following one not at all.

**Cause.** Only the client releases its [claim](replacements-starve-distant-reader.md), which otherwise lasts for twice its last repetition, and at most 2 s.

**Open.** A server cannot tell a lost client from a distant one. A shorter claim would end before a distant client's request arrives.

**Test.** `TestKnownBugClaimOfALostClientDelaysReplacements`.

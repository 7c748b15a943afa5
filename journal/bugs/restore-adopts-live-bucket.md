# A test restore adopted the live bucket under a second name

An independent tester found it. The loaded file system became the owner without a token, and its sweep deleted what the original had written since the dump.

**Cause.** A store with another fingerprint counted as a copy, and any copy was adopted.

**Fix.** An adoption needs the token whenever the recorded owner may exist. The price is one more step for a restore beside the original, or in another cluster.

**Tests.** `TestLiveStoreThatLooksLikeACopyNeedsAToken`.

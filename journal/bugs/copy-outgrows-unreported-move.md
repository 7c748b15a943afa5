# The copy on a former machine can outgrow a move that the managers never saw

Open. Found by [the model of two machines](../reboots-beside-faults.md#the-model), and reproduced in virtual time.

A server is killed, and its state directory is copied to another machine. There it acknowledges a write, but the managers get none of its heartbeats. That machine and both peers fail.
The former machine has not rebooted, and starts its copy, which the counter vouches for and the managers accept. It syncs more frames than the other machine did, and restarts. The peer that lacks the write then accepts it, and the write is lost.

Sequences are compared as numbers, so a witness cannot tell the two histories apart. Delete the former directory after a move.

Fix to try: a store that has moved votes only once the managers have accepted its heartbeat. The model has no violation under that assumption. `--skip-manager-witnesses` must lift the rule,
or moved servers could not elect for a rebuild of the managers, so the loss would remain with that flag.

Test: `TestKnownBugCopyOutgrowsAnUnreportedMove`.

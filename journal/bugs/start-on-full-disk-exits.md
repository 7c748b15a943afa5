# A daemon that started on a full disk exited

The project's final check found it. A running daemon waits for space, but one that was restarted meanwhile exited with `ENOSPC`, since `wal.Open` rewrites the last frame.

`node.Run` now repeats the opening every 2 s until it succeeds or a signal arrives. The rewrite cannot be skipped: it is what makes a frame durable after a failed sync.
The daemon does not listen meanwhile, so `status` shows it as down, and its log has the cause.

Test: `TestStartOnAFullDiskWaitsForSpace`.

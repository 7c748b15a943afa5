# One `chmod` during a stall of the storage blocked every lookup

An independent tester stalled the data directory during an upload, changed a directory's mode on another mount, and called `fstat` on it. 5 of 5 `stat` calls on unrelated files blocked until the stall ended.

The mount starts a process to make the kernel store such a change. Its `execve` closes the inherited descriptor of the upload, and so waits for the storage. The start held a mutex that each LOOKUP takes,
so that the process's first request would find its entry.

The start now holds no mutex, and the process waits for a byte of input instead. The 5 s that bound a refresh now include its start, so calls on that one directory wait no longer than that. A process that is started
before the storage is opened would avoid that wait too, but would need a protocol for its children; it was not built.

Test: `TestPermissionChangeDuringAStallBlocksNoLookup`.

# A client that could not reach the managers' leader opened no file system

A tester, a model, saw it for 18 s. It lasted as long as the cut, and only without TLS: followers forwarded only the opens of TLS clients, to save handshakes.
They now forward every client's open. Test: `TestClientOpensAFileSystemWhileItCannotReachTheLeader`.

# Fencing an export

Written by a model.

**The problem.** A write that a client had given up could land on a newer one, if the client moved to another export, or gave up within 3 s of an outage. A later connection could also read a page just before a closed one's write changed it.

| Option | Verdict |
| --- | --- |
| One writing connection for each volume, which a new one closes | It breaks shared disks and every client with several connections. |
| Stop the old export in order | It may be paused or cut off, which is why the client has left. |
| Take only its mapping away | Nothing confirms that the switch has applied that. A declaration already does. |
| `export --exclusive` fails the earlier exports, and waits for their declaration | Chosen. It is a short command on top of promise 5. The old export's domain fails with it, which is right, since its writes may be half done. |

Within one export, the barrier now also holds a later connection's reads and flushes until a closed one's commands have ended. That costs no further system call when the connection has just been read.

## What has no fix

This was wrong for a client that connects directly: see [a write proves that its client is there](a-write-proves-that-its-client-is-there.md).

NBD has no sessions. Until a hang-up arrives, a connection that its client has closed looks like a quiet one, and a closed socket still answers keep-alive probes.

| Idea | Why not |
| --- | --- |
| Doubt every connection when a new one first writes | Each new writer stalls the others for 2 s, and it still guesses how long the hang-up takes. |
| Send the first byte of a reply early, to which a closed socket answers with a reset | It would narrow the hole, and not close it. A tunnel or a proxy answers for its client, and the client can close just after the probe. The export would also have to read the whole write first, or a client that waits for the rest of the reply would never send it. This is argued, and was not tried. |

So the watch for outages (`outage.rs`) stays, since `--exclusive` does not help a client that reconnects by itself. The promises state what is left, and `--exclusive` ends it for any client that takes a new export.

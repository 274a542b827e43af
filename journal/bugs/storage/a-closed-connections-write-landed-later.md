# A closed connection's write landed on a newer one

Ids: client-2 and K2. Model testers found them.

Over TCP, a client gave up a write of 32 MiB, or one in a short outage, and wrote newer data on another connection. The old write then landed on that. Its hang-up was still queued behind it,
and the export suspected that only after 50 ms without an answer, or 3 s of silence.

The fix and its cost are in [a write proves that its client is there](../../decisions/a-write-proves-that-its-client-is-there.md).

**Tests.** `client/a-closed-connections-long-write-lands-on-a-newer-one.py`, `clients/a-write-given-up-in-a-short-outage-lands-later.py` and `client/connections-take-turns-at-the-same-bytes.py`.

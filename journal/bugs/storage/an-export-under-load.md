# An export dropped writes at a stop, and failed others under load

Ids: recover-4, client-7 and client-3. Model testers found them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `stop` exited with 0, and half of a disconnected client's writes were missing. | Every connection was cut after 3 s. | Such a connection has the whole `stop_timeout`, and a command of it that fails then fails the stop. It also waits at the barrier without a deadline. |
| A killed reader's queue made another client's write fail after 30 s. | A closed connection barred the others until its reads had ended too. | It leaves the barrier once it has no write left, and reads that nobody can receive are dropped. |
| Half of 4,000 clients that connected together hung. | The listener's queue had 128 places. | It has as many as the kernel allows, which is 4,096 by default. |

A stop can now take longer than 3 s.

**Tests.** `recover/stop-drops-a-disconnected-clients-writes.py`, `client/a-killed-readers-queue-fails-other-clients-writes.py` and `client/clients-that-connect-together-hang.py`.

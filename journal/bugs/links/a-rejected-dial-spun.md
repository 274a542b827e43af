# A rejected dial spun at real-time priority (links-14)

Found by a model tester, and fixed by a model.

**How it showed.** Its own host's firewall rejected a part's dial with an ICMP error, and the idle part took a whole core.

**Cause.** `epoll` kept reporting an error for the connecting socket. The driver took that for input, and the read found nothing.

**Fix.** Such a dial fails with the socket's error.

**Cost.** None.

**Tests.** `links/a-rejected-dial-spins-at-real-time-priority.py`.

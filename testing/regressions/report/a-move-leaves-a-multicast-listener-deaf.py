"""A UDP socket has joined a multicast group. After a move within one host it never gets another datagram of that group, and has no error.
MODE=options: 11 of 19 common options of listeners and UDP sockets are reset, such as TCP_USER_TIMEOUT, IP_RECVERR, SO_TIMESTAMP and UDP_SEGMENT.
MODE=datagrams: datagrams that had arrived are gone. MODE=unixgram: a queued Unix datagram loses its sender's address.

CONTROL=1 does not move."""
# id: report-10 at 27a980e6
# variants: MODE=options MODE=datagrams MODE=unixgram
# one way: a movable service is always traced

from harness import MODE
from moved import check, run

run(lambda: check(MODE or "multicast"))

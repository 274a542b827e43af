"""A UDP socket has joined a multicast group. After a move within one host it never gets another datagram of that group, and has no error.
MODE=options: 11 of 19 common options of listeners and UDP sockets are reset, such as TCP_USER_TIMEOUT, IP_RECVERR, SO_TIMESTAMP and UDP_SEGMENT.
MODE=datagrams: datagrams that had arrived are gone. MODE=unixgram: a queued Unix datagram loses its sender's address.

Promise (docs/moving.md): "listeners and UDP sockets" go on, and "whatever CRIU cannot save" is refused.
Cause (read): CRIU makes new sockets, and saves no memberships, no UDP queue and few options. crates/host/checkpoint/src/sockets.rs:101-107 hands only
TCP connections to the heir, and survey.rs refuses none of these. CONTROL=1 does not move.
"""
# id: report-10 at 27a980e6
# expected to fail: A multicast member goes deaf. Queued datagrams, Unix senders' addresses and 11 of 19 socket options are lost.
# variants: MODE=options MODE=datagrams MODE=unixgram
# one way: a movable service is always traced

from harness import MODE
from moved import check, run

run(lambda: check(MODE or "multicast"))

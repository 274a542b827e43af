# id: pager-6 at 0ef09670
# timing: the program has 8 s
"""A small process reserves 32 TiB of addresses, and then grows. Under the gate the whole task stands still for about a second for each
TiB. With CONTROL=1 it reserves 32 MiB."""

from scene import play

play("reserve", 8)

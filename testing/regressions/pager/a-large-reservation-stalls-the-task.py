# id: pager-6 at 0ef09670
# expected to fail: A small process that has reserved many addresses stalls for about 1 s for each TiB when it grows. At `--local 4GiB`, a tiny program took 12 s with AddressSanitizer and 109 s with ThreadSanitizer, which took under 1 s traced or at 256 MiB.
"""A small process reserves 32 TiB of addresses, and then grows. Under the gate the whole task stands still for about a second for each
TiB. With CONTROL=1 it reserves 32 MiB."""

from scene import play

play("reserve", 8)

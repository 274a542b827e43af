# Where a rack's time goes

## The questions

[One full host](where-a-full-hosts-time-goes.md) is bound by its own cores, and its switch takes a fourteenth of them. But a rack has 32 such hosts behind one switch, and one machine cannot hold their cores. So these need real machines:

1. When all 32 hosts are full at once, what binds: their own cores, the switch's cores, its link, or the round trip?
2. How many page operations a second does the rack carry, and what does a miss take then?
3. How long do the programs of all 32 stall when a memory host is lost under load, and how long is the rebuild?

The least that shows this is one rack: 32 small machines for programs, 16 for memory and two for the switches.

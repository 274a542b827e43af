# Deep reads lose a region whose copy is on disk

Found by a model tester. It is open.

**How it shows.** A region has `second_copy = "disk"`, on a sound disk that does 100 reads a second. Its DRAM blade crashes while clients have
a few thousand scattered reads in flight. 20 s later the disk-memory blade is declared dead for its silence, and the region is lost.

**Cause.** By reading. A blade's lane handles every frame of one read from its link, up to 128 KiB of them, before it sends any answer
(`deliver` in `host/net/src/driver/input.rs`). The switch lets one tenant queue 2,048 reads on each link, and all lanes share the disk.
So a blade that moves pages all the time says nothing for longer than `last_copy_grace`.

**Test.** `testing/regressions/memory/deep-reads-lose-a-region-whose-copy-is-on-disk.py`, which is expected to fail.

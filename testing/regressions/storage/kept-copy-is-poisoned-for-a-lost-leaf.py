#!/usr/bin/python3
# id: copies-7
"""One flipped bit in an index leaf, and a mirror that is away for 6 s, cost 2 MiB. The mirror has missed no write.

r0-disk1 is away, so the volume is rebuilt on r0-disk2, with the leaf's pages as corrupt. r0-disk1 is kept for those
pages, but it returns as a former member. Its copy then counts as old, and they are overwritten with "corrupt".

CONTROL=1 lets r0-disk1 return at once."""


from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, main_with_rack
from regressions.storage.leaves import lose_a_leaf


def test(rack):
    rack.up(storage=3)
    lose_a_leaf(rack)
    rack.kill("r0-disk1")
    if not CONTROL and not rack.wait(lambda: sorted(rack.volume("v")["blades"]) == ["r0-disk0", "r0-disk2"]):
        raise SetUpFailed("the copy was not rebuilt")
    rack.start("r0-disk1")
    rack.wait(lambda: "r0-disk1" in rack.volume("v")["blades"], 10)
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, 1024)
    return bool(failed or wrong), f"{len(failed)} of 1024 flushed pages cannot be read, and {len(wrong)} are wrong"


main_with_rack(test)

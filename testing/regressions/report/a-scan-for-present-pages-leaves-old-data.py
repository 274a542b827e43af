"""An allocator clears the pages that `PAGEMAP_SCAN` calls written and present, and then reuses the memory. None may keep its old data.
Wasmtime 41's pool does this with `pagemap_scan`, and gave a new instance up to 9,247 pages of the last one. CONTROL=1 has a cap that holds it all.

Promise 8: the program is right natively, on a host without swap. The cause is in journal/decisions/remote-pages-show-as-swapped.md:
a scan that also demands present pages fetches nothing.
"""
# id: report-15 at 27a980e6
# expected to fail: An allocator that clears what `PAGEMAP_SCAN` calls written and present leaves 9,180 of 16,384 pages as they were. Wasmtime 41's pool so gives one instance another's memory.
# loss: wrong answer

from harness import CONTROL, PagingRack, finish, main, need


def test():
    with PagingRack() as rack:
        program = rack.build("clearer.c")
        need(finish(rack.run(None, program), 60) == (0, "0"), "it is wrong natively")
        status, said = finish(rack.run("512MiB" if CONTROL else "32MiB", program), 60)
        need(status == 0, said)
        return said != "0", f"{said} of 16384 pages keep their old data"


main(test)

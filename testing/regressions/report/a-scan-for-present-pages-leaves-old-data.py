"""An allocator clears the pages that `PAGEMAP_SCAN` calls written and present, and then reuses the memory, as Wasmtime's pool does.
None may keep its old data. CONTROL=1 has a cap that holds it all.
"""
# id: report-15 at 27a980e6

from harness import CONTROL, PagingRack, finish, main, need


def test():
    with PagingRack() as rack:
        program = rack.build("clearer.c")
        need(finish(rack.run(None, program), 60) == (0, "0"), "it is wrong natively")
        status, said = finish(rack.run("512MiB" if CONTROL else "32MiB", program), 60)
        need(status == 0, said)
        return said != "0", f"{said} of 16384 pages keep their old data"


main(test)

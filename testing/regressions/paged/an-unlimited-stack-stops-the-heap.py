"""Under `ulimit -s unlimited`, the pager's mappings must not be in the way of a heap that `brk` grows. CONTROL=1 leaves the stack's
limit at 8 MiB."""
# id: paged-1 at 27a980e6

import resource

from harness import CONTROL, PagingRack, main, need


def limit():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_STACK, (8 << 20 if CONTROL else resource.RLIM_INFINITY, resource.RLIM_INFINITY))


def test():
    with PagingRack() as rack:
        program = rack.build("heap.c", "-fPIE", "-pie")

        def grown(cap, gate="auto"):
            job = rack.run(cap, program, preexec_fn=limit, env=rack.env | {"FATEWIRE_GATE": gate})
            return job.communicate(timeout=60)[0].strip()

        need(grown(None) == "200", "the heap does not grow natively")
        found = {gate: grown("64MiB", gate) for gate in ("auto", "off")}
        return set(found.values()) != {"200"}, f"of 200 MiB, sbrk gave this many for each FATEWIRE_GATE: {found}"


main(test)

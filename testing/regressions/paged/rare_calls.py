"""Runs a scene of rare_calls.c natively and under `run`, and compares the outputs."""

from harness import PagingRack, finish, main, need


def compare(scene):
    def test():
        with PagingRack() as rack:
            program = rack.build("rare_calls.c")
            native, found = (finish(rack.run(cap, program, scene), 100) for cap in (None, "24MiB"))
            need(native[0] == 0 and "set-up failed" not in native[1], f"natively: {native}")
            return found != native, f"the program gave {found}, and natively {native}"

    main(test)

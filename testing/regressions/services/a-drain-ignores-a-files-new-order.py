"""A file lists `web` and then `db`, and is applied again with `db` first. A drain moves services in the order of their
file, so `db` must move first. CONTROL=1 has that order from the start."""

from harness import CONTROL, Rack, main

SERVICE = '[service.{}]\ncommand = ["sleep", "1000"]\nlocal = "16MiB"\nfate = "svc"\n'


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        file, wanted = rack.root / "web.toml", ["db", "web"]
        rack.spec("[class.svc]\nrestart = true\n")
        rack("drain", "r0-proc1")
        for order in wanted if CONTROL else wanted[::-1], wanted:
            file.write_text('tenant = "web"\n' + "".join(map(SERVICE.format, order)))
            rack("apply", file)
        rack("undrain", "r0-proc1")
        rack("drain", "r0-proc0")
        moved = sorted(wanted, key=lambda name: rack.task(name)["id"])
        return moved != wanted, f"they moved in the order {moved}"


main(test)

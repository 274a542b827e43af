# id: library-9 at 0ef09670
# variants: MODE=rate
"""A setting in a file takes effect as written, or the file is refused.

A topology has `blade_size` below its `[tables]` section, where TOML makes it a key of that section. Below any other section,
an unknown key is refused. MODE=rate writes `rebuild_rate = "80Mb/s"` in a specification, which `fabric --bandwidth` reads as
10 MB/s. CONTROL=1 puts the key above the section, or writes "10MB/s"."""

import re

from harness import CONTROL, MODE, Rack, main
from harness.rack import free_ports

TABLES = "[tables]\ntasks = 16384\nregions = 32768\nmappings = 131072\ngroups = 65536\nupdates_per_second = 20000\n\n"
HOST = '[hosts.a]\naddress = "127.0.0.1"\ncontrollers = ["ctl0"]\nracks.0 = { switches = 1, processors = 1, memory = 2 }\n'


def test():
    if MODE:
        with Rack("--processors", 1, "--memory", 2, "--pipelines", 2) as rack:
            if rack.spec(f'[class.gentle]\nrebuild_rate = "{"10MB/s" if CONTROL else "80Mb/s"}"\n', check=False).returncode:
                return False, "the file was refused"
            rate = re.search(r'"gentle":\s*{[^}]*"rebuild_rate":\s*"(.*?)"', rack("fate", "rules", "--json"))[1]
            return rate == "76.3MiB", f"the class copies {rate} a second"
    rack, first, size = Rack(), free_ports(10), 'blade_size = "1GiB"\n\n'
    file = rack.root / "topology.toml"
    file.write_text(f'pipelines = 2\nports = "{first}-{first + 9}"\n' + (size + TABLES if CONTROL else TABLES + size) + HOST)
    if rack.attempt("credentials", "--topology", file).returncode:
        return False, "the file was refused"
    rack.up("--topology", file, "--host", "a")
    made = rack.attempt("region", "create", "big", "--size", "500GiB").returncode == 0
    return made, f"blades of 1 GiB {'took' if made else 'refused'} a region of 500 GiB"


main(test)

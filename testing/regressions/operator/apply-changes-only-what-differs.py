#!/usr/bin/env python3
"""`apply` goes through the services in order, changes only what differs, and stops at one that is not ready.
A mistake is shown at its line, and changes nothing."""

import json
from pathlib import Path

from harness import PagingRack, expect, main

SERVICE = """
[service.{name}]
command = ["sh", "-c", "echo $NAME$V >> starts; sleep 0.2; touch $NAME$V; exec sleep 1000"]
environment = {{ NAME = "{name}", V = "{version}" }}
local = "16MiB"
ready = ["sh", "-c", "test -e $NAME$V -a $V != bad && echo ready >> starts"]
ready_timeout = "{timeout}"
"""


def text_of(size="64MiB", **versions):
    services = (SERVICE.format(name=n, version=v, timeout="1s" if v == "bad" else "1m") for n, v in versions.items())
    return f'tenant = "web"\n[volume.data]\nsize = "{size}"\n' + "".join(services)


def scene(rack):
    file, starts = Path(rack.root, "web.toml"), Path(rack.root, "starts")

    def apply(text, *options, encoding="utf-8"):
        file.write_text(text, encoding=encoding)
        starts.write_text("")
        done = rack.fw("apply", "--json", str(file), *options, check=False)
        print(done.stderr, end="")
        said = json.loads(done.stdout)
        lines = [text.splitlines()[problem["line"] - 1] for problem in said.get("problems", [])]
        changes = [f"{change['action']} {change['name']}" for change in said.get("changes", [])]
        return done.returncode, lines + changes, starts.read_text().split()

    def running():
        tasks = json.loads(rack.fw("status", "--json", check=False).stdout)["tasks"]
        return {it["name"]: (it["id"], it["local_limit_bytes"] >> 20) for it in tasks if it["state"] == "running"}

    first, changes = text_of(z=1, m=1, a=1), ["create data", "start z", "start m", "start a"]
    expect("a dry run", (apply(first, "--dry-run"), running()), ((0, changes, []), {}))
    expect("the first time", apply(first), (0, changes, ["z1", "ready", "m1", "ready", "a1", "ready"]))
    for encoding in "utf-8-sig", "utf-16":
        expect(f"as Windows saves {encoding}", apply(first.replace("\n", "\r\n"), encoding=encoding), (0, [], []))

    rack.fw(
        "run", "--tenant", "web", "--detach", "--name", "mine", "--local", "8MiB", "--", "sleep", "1000", check=False
    )
    before, second = running(), text_of(z=2, m=1, a=1)
    for mistake in (
        'fate = "unheard"',
        'lokal = "1MiB"',
        'memory = "much"',
        'volumes = { other = "mnt" }',
        "port = 70000",
        '[service.mine]\nlocal = "8MiB"\ncommand = ["true"]',
        '[service."two words"]\nlocal = "8MiB"\ncommand = ["true"]',
    ):
        expect("a mistake", apply(second + mistake), (1, mistake.splitlines()[:1], []))
    missing = 'command = ["no-such-program"]'
    expect("a missing program", apply(f'{second}[service.b]\nlocal = "8MiB"\n{missing}'), (1, [missing], []))
    expect("a smaller volume", apply(text_of("32MiB", z=2)), (1, ["[volume.data]"], []))
    expect("the tasks after the mistakes", running(), before)

    grown = text_of("128MiB", z=1, m=2, a=1).replace("16MiB", "24MiB", 1)
    expect("three changes", apply(grown), (0, ["resize data", "resize z", "restart m"], ["m2", "ready"]))
    expect("the others", (running()["z"], running()["a"]), ((before["z"][0], 24), before["a"]))
    expect("a bad version", apply(text_of("128MiB", z="bad", m=3, a=3))[:2], (1, ["restart z"]))
    expect("the last", running()["a"], before["a"])
    expect("a mended file", apply(text_of("128MiB", z=3))[:2], (0, ["stop a", "stop m", "restart z"]))
    expect("what runs", sorted(running()), ["mine", "z"])


def test():
    with PagingRack() as rack:
        scene(rack)
    return False, "the rack matched each file"


main(test)

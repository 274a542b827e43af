"""The blocks of docs/first-rack.md that open with `sh walk` work, in order, each on the hosts that its first line names."""

import os
import re
import signal
from pathlib import Path
from subprocess import PIPE, Popen

from harness import FATEWIRE, Rack, main, need
from harness.namespaces import inside, signal_host, wired

HOSTS = {"a": "192.0.2.1", "b": "192.0.2.2", "c": "192.0.2.3"}
BLOCKS = re.findall(r"```sh walk\n(.*?)```", Path(os.environ["FATEWIRE_SRC"], "docs/first-rack.md").read_text(), re.DOTALL)


class Shell:
    """One host's terminal. All share a working folder, which stands for the copying of the bundles."""

    def __init__(self, host, folder):
        path = f"{Path(FATEWIRE).parent}:{os.environ['PATH']}"
        env = os.environ | {"HOST": host, "FATEWIRE_DIR": str(folder / host), "PATH": path}
        argv = inside(host, "bash", "-euxo", "pipefail")
        self.bash = Popen(argv, cwd=folder, env=env, stdin=PIPE, stdout=PIPE, text=True)

    def type(self, lines, then=""):
        print(f"{{\n{lines}\n}} < /dev/null >&2; echo ok {then}", file=self.bash.stdin, flush=True)

    def answer(self):
        return self.bash.stdout.readline().split()


def walk(shells):
    for block in BLOCKS:
        named = block.splitlines()[0]
        if "no power" in named:
            shells["a"].type(":", then="$lost")
            need(signal_host(shells["a"].answer()[1], signal.SIGKILL), "the host ran nothing")
        used = [shells[host] for host in re.findall(r"\b[abc]\b", named)]
        need(used, f"no host is named in {named}")
        for shell in used:
            shell.type(block)
        if not all(shell.answer() for shell in used):
            return True, f"this block failed:\n{block}"
    return False, f"{len(BLOCKS)} blocks worked"


def test():
    need(len(BLOCKS) >= 8, "the page's blocks were not found")
    folder = Rack().root
    folder.chmod(0o755)
    with wired("hub", HOSTS, {}):
        try:
            return walk({host: Shell(host, folder) for host in HOSTS})
        finally:
            for host in HOSTS:
                signal_host(host, signal.SIGKILL)


main(test)

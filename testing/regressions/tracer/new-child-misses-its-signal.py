#!/usr/bin/env python3
# id: record-2
# variants: MODE=stop
"""A program keeps forking workers, and its task fails under a class whose notice is SIGTERM. The newest worker gets no
signal, and runs on after the declaration until its grace is over.

With MODE=stop it misses the SIGTERM of `fatewire stop`. With CONTROL=1 the program forks only once."""

import os
import time
from pathlib import Path

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

SOURCE = r"""
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char **words) {
    for (int parent = getpid(), round = 0;; round++) {
        int worker = fork();
        if (!worker) {
            while (getppid() == parent) usleep(10000);
            usleep(500000);
            dprintf(1, "ran on\n");
            for (;;) pause();
        }
        if (!round) dprintf(1, "ready\n");
        count > 1 ? pause() : usleep(300);
        kill(worker, SIGKILL);
        waitpid(worker, NULL, 0);
    }
}
"""


def test():
    with PagingRack() as rack:
        source, spec = Path(rack.root, "workers.c"), Path(rack.root, "fate.toml")
        source.write_text(SOURCE)
        program = rack.build(str(source))
        spec.write_text('[class.polite]\nsignal = "SIGTERM"\ngrace = "2s"\n')
        if rack.fw("fate", "apply", str(spec), check=False).returncode:
            raise SetUpFailed("the class was refused")
        end, rounds = time.time() + 10, 0
        while time.time() < end:
            rounds += 1
            name = f"job{rounds}"
            options = "--name", name, "--group", name, "--fate", "polite"
            run = rack.run("64MiB", program, *["once"] * CONTROL, options=options)
            if run.stdout.readline() != "ready\n":
                raise SetUpFailed("the program did not start")
            if os.environ.get("MODE") == "stop":
                said = rack.fw("stop", name, "--timeout", "2s", check=False).stderr.strip()
            else:
                rack.fw("run", "--local", "16MiB", "--group", name, "--", "sh", "-c", "kill -9 $$", check=False)
                said = "its task had failed"
            if "ran on" in finish(run, 30)[1]:
                return True, f"in round {rounds}, a worker ran for 0.5 s after its parent had died of SIGTERM; {said}"
    return False, f"every worker had its signal in all {rounds} rounds"


main(test)

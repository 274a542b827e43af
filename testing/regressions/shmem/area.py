"""Shared memory: the scenes of shmem-scenes.c, as root or as another user."""

import os
import subprocess

from harness import CONTROL, PagingRack, finish, need, verdict


class SharingRack(PagingRack):
    timeout = 90
    fixed_shape = "--storage", 0, "--pipelines", 2
    usual_shape = "--processors", 2, "--memory", 4

    def run(self, cap, *command, user=None, **more):
        """With `user`, the program runs under that id, as a tenant of its own."""
        if user is not None:
            key = self.path(f"user{user}.key")
            if not os.path.exists(key):
                self.fw("credentials", "--tenant", f"user{user}", "--out", key)
                os.chown(key, user, -1)
            more.update(user=user, group=user, extra_groups=[], env=self.env | {"FATEWIRE_CREDENTIALS": key})
        return super().run(cap, *command, **more)


def scene(names, what, runs=3, timeout=60, may_be_ended=True, **more):
    """Plays scenes of shmem-scenes.c natively and under `run`. A scene exits with 0 if right, 1 if wrong, 2 if it cannot be set up.
    With may_be_ended, status 123 (ended with a named cause) is no wrong answer."""
    wrong = 0
    with SharingRack() as rack:
        program = rack.build("shmem-scenes.c")
        for name in names.split():
            command = [program, name, "control" if CONTROL else "trigger"]
            native = subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)
            print(name, "natively:", native.returncode, native.stdout.strip())
            need(native.returncode == 0, "the scene fails natively")
            for _ in range(runs):
                code, out = finish(rack.run("16MiB", *command, **more), timeout)
                print(name, "under run:", code, out)
                need(code not in (2, 125, 126, 127), "the scene could not be set up under run")
                wrong += code not in ((0, 123) if may_be_ended else (0,))
    verdict(wrong, f"{what} in {wrong} of {runs * len(names.split())} runs")

"""Shared by the shmem-* scripts: a private rack, a C compiler call, and verdicts."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile

HERE = os.path.dirname(os.path.abspath(__file__))
FATEWIRE = os.environ.get("FATEWIRE", "fatewire")
CONTROL = os.environ.get("CONTROL") == "1"
NOBODY = 65534


def verdict(code, text):
    print({0: "HELD", 1: "BUG", 2: "SET-UP FAILED"}[code] + ": " + text, flush=True)
    sys.exit(code)


class Rack:
    def __init__(self, *more):
        self.more = list(more) or ["--processors", "2", "--memory", "4"]

    def __enter__(self):
        self.tmp = tempfile.mkdtemp(prefix="fw-shmem-")
        os.chmod(self.tmp, 0o755)
        self.env = dict(os.environ, FATEWIRE_DIR=self.tmp + "/rack")
        up = self.fw("up", "--detach", "--storage", "0", "--pipelines", "2", *self.more)
        if up.returncode:
            self.__exit__()
            verdict(2, "up: " + up.stderr)
        return self

    def __exit__(self, *_):
        self.fw("down")
        shutil.rmtree(self.tmp, ignore_errors=True)

    def fw(self, *args, timeout=90):
        return subprocess.run(
            [FATEWIRE, *args], env=self.env, capture_output=True, text=True, timeout=timeout, check=False
        )

    def status(self):
        return json.loads(self.fw("status", "--json").stdout)

    def build(self, source):
        out = os.path.join(self.tmp, source[:-2])
        made = subprocess.run(
            ["cc", "-O2", "-pthread", "-o", out, os.path.join(HERE, source)],
            capture_output=True,
            text=True,
            check=False,
        )
        if made.returncode:
            verdict(2, made.stderr)
        return out

    def start(self, command, local="16MiB", user=None, options=(), **more):
        """Starts `fatewire run`, as root or as the user with this id."""
        env = dict(self.env)
        if user is not None:
            key = f"{self.tmp}/user{user}.key"
            if not os.path.exists(key):
                self.fw("credentials", "--tenant", f"user{user}", "--out", key)
                os.chown(key, user, -1)
            env["FATEWIRE_CREDENTIALS"] = key
            more.update(user=user, group=user, extra_groups=[])
        more.setdefault("stdout", subprocess.PIPE)
        more.setdefault("stderr", subprocess.STDOUT)
        return subprocess.Popen(
            [FATEWIRE, "run", "--local", local, *options, "--", *command], env=env, text=True, cwd=self.tmp, **more
        )

    def run(self, command, timeout=60, **more):
        """Returns the status, which is None after a timeout, and the output."""
        child = self.start(command, **more)
        try:
            out = child.communicate(timeout=timeout)[0]
            return child.returncode, out
        except subprocess.TimeoutExpired:
            child.send_signal(signal.SIGKILL)
            return None, child.communicate()[0]


def scene(names, what, runs=3, timeout=60, may_be_ended=True, **more):
    """Plays scenes of shmem-scenes.c natively and under `run`. A scene exits with 0 if right, 1 if wrong, 2 if it cannot be set up.
    With may_be_ended, status 123 (ended with a named cause) is no wrong answer."""
    wrong = 0
    with Rack() as rack:
        program = rack.build("shmem-scenes.c")
        for name in names.split():
            command = [program, name, "control" if CONTROL else "trigger"]
            native = subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)
            print(name, "natively:", native.returncode, native.stdout.strip())
            if native.returncode:
                verdict(2, "the scene fails natively")
            for _ in range(runs):
                code, out = rack.run(command, timeout=timeout, **more)
                print(name, "under run:", code, out.strip())
                if code in (2, 125, 126, 127):
                    verdict(2, "the scene could not be set up under run")
                wrong += code not in ((0, 123) if may_be_ended else (0,))
    verdict(1 if wrong else 0, f"{what} in {wrong} of {runs * len(names.split())} runs")


def harass(rack, is_done, seed=1, pause=3.0):
    """Kills or pauses one memory blade, switch or controller replica at a time, or pauses a processor briefly, until is_done(). Returns the counts."""
    import collections
    import random
    import time

    rng, counts = random.Random(seed), collections.Counter()
    while not is_done():
        time.sleep(pause * rng.uniform(0.3, 1))
        try:
            status = rack.status()
        except ValueError:
            continue
        gone = [part["name"] for part in status["parts"] if part["state"] != "live"]
        for name in gone:
            rack.fw("start", name)
        if gone or status["racks"][0]["degraded_groups"] or status["racks"][0]["rebuilding_groups"]:
            continue
        kind = rng.choice(["memory", "memory", "memory", "switch", "switch", "controller", "processor"])
        part = rng.choice([it for it in status["parts"] if it["kind"] == kind and it["role"] != "standby"])
        if kind == "processor" or rng.random() < 0.5:
            seconds = 0.3 if kind == "processor" else rng.choice([0.3, 2])
            os.kill(part["pid"], signal.SIGSTOP)
            time.sleep(seconds)
            os.kill(part["pid"], signal.SIGCONT)
            counts[f"{kind} paused"] += 1
        else:
            os.kill(part["pid"], signal.SIGKILL)
            time.sleep(0.5)
            rack.fw("start", part["name"])
            counts[f"{kind} killed"] += 1
    return dict(counts)

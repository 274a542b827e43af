"""Shared by the tracer-*.py scripts: a rack in a fresh folder, a C compiler, and the verdict."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

HERE = os.path.dirname(os.path.abspath(__file__))
FATEWIRE = os.environ.get("FATEWIRE", "fatewire")
CONTROL = os.environ.get("CONTROL") == "1"


class SetUpFailed(Exception):
    pass


class Rack:
    def __init__(self, *options):
        self.options = options or ("--processors", "1", "--memory", "3", "--storage", "2")

    def __enter__(self):
        self.folder = tempfile.mkdtemp(prefix="tracer-")
        self.env = dict(os.environ, FATEWIRE_DIR=os.path.join(self.folder, "rack"))
        self.started, self.wrapper = [], []
        up = self.fw("up", "--detach", "--blade-size", "4GiB", *self.options)
        if up.returncode:
            self.__exit__()
            raise SetUpFailed("up: " + up.stderr)
        return self

    def __exit__(self, *_):
        for process in self.started:
            if process.poll() is None:
                process.kill()
                process.wait()
        self.fw("down")
        shutil.rmtree(self.folder, ignore_errors=True)

    def fw(self, *arguments, timeout=120):
        return subprocess.run(
            [FATEWIRE, *arguments], env=self.env, capture_output=True, text=True, timeout=timeout, check=False
        )

    def build(self, source, *flags, name=None):
        output = os.path.join(self.folder, name or source.removesuffix(".c"))
        built = subprocess.run(
            ["gcc", "-O2", "-pthread", os.path.join(HERE, source), "-o", output, *flags],
            capture_output=True,
            text=True,
            check=False,
        )
        if built.returncode:
            raise SetUpFailed("gcc: " + built.stderr)
        return output

    def start(self, cap, *command, options=()):
        """Starts a command under `run`, or natively if `cap` is None."""
        prefix = [*self.wrapper, FATEWIRE, "run", "--local", cap, *options, "--"] if cap else []
        process = subprocess.Popen(
            [*prefix, *map(str, command)],
            env=self.env,
            cwd=self.folder,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.started.append(process)
        return process


def finish(process, timeout):
    """The status and the output of a process. The status is None if it hung."""
    try:
        output, _ = process.communicate(timeout=timeout)
        return process.returncode, output.strip()
    except subprocess.TimeoutExpired:
        process.kill()
        return None, process.communicate()[0].strip()


def main(test):
    """`test` returns whether the bug showed, and a sentence."""
    try:
        showed, sentence = test()
    except (SetUpFailed, OSError, subprocess.TimeoutExpired) as error:
        print("SET-UP FAILED:", str(error).replace("\n", " "))
        sys.exit(2)
    print(("BUG: " if showed else "HELD: ") + sentence)
    sys.exit(1 if showed else 0)


def parts(rack):
    """Each part's name, role and process id."""
    rows = [line.split() for line in rack.fw("status").stdout.splitlines()]
    return {
        row[0]: (row[3], int(row[6]))
        for row in rows
        if len(row) > 6 and row[6].isdigit() and row[1] in ("processor", "memory", "switch")
    }


def pause(pids, seconds, meanwhile=lambda: None):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        meanwhile()
        time.sleep(seconds)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def play(rack, program, scene, trigger, cap="64MiB"):
    """Plays a scene of calls.c. The trigger "freeze" pauses both switches for 1 s, so that the lease runs out. Returns whether it went wrong."""
    process = rack.start(cap, program, scene, "wait" if trigger == "freeze" else trigger)
    if trigger == "freeze":
        while process.stdout.readline() not in ("ready\n", ""):
            pass
        time.sleep(0.6)
        pause([pid for role, pid in parts(rack).values() if role in ("active", "standby")], 1)
    status, output = finish(process, 60)
    print(
        f"{scene}, trigger {trigger}, {'under run' if cap else 'natively'}: status {status}:",
        output.replace("\n", "; "),
    )
    if status in (2, 123, 125):
        raise SetUpFailed(output)
    return status != 0


def scenes(names, triggers, sentence):
    """The test for some scenes of calls.c. Each must be right natively first."""

    def test():
        with Rack() as rack:
            program = rack.build("calls.c")
            if any(play(rack, program, name, "child", None) for name in names):
                raise SetUpFailed("a scene is wrong natively")
            wrong = [
                play(rack, program, name, trigger) for name in names for trigger in (["none"] if CONTROL else triggers)
            ]
            return any(wrong), f"{sum(wrong)} of {len(wrong)} runs: {sentence}"

    main(test)


def outlast_declaration(rack, task):
    """Pauses the processor blade until 3 s after the task has been declared dead. Returns a time after the declaration."""
    declared = []

    def await_declaration():
        for _ in range(100):
            if f"task {task} failed" in rack.fw("why", task).stdout:
                return declared.append(time.time())
            time.sleep(0.1)
        raise SetUpFailed("the task was not declared dead")

    pause([parts(rack)["r0-proc0"][1]], 3, await_declaration)
    return declared[0]


def late_lines(status, output, declared):
    late = [
        float(line) - declared for line in output.splitlines() if line[:1].isdigit() and float(line) > declared + 0.05
    ]
    return (
        bool(late),
        f"status {status}; {len(late)} lines were printed after the declaration, the last {max(late, default=0):.2f} s after it",
    )

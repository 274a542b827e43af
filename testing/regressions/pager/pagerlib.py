"""Shared by the pager-*.py scripts: a rack in a fresh folder, a C compiler, and the verdict."""

import os
import shutil
import subprocess
import sys
import tempfile

HERE = os.path.dirname(os.path.abspath(__file__))
FATEWIRE = os.environ.get("FATEWIRE", "fatewire")
CONTROL = os.environ.get("CONTROL") == "1"


class SetUpFailed(Exception):
    pass


class Rack:
    def __init__(self, *options):
        self.options = options or ("--processors", "1", "--memory", "3", "--storage", "2")

    def __enter__(self):
        self.folder = tempfile.mkdtemp(prefix="pager-")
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

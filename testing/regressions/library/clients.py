"""Talks to `library-client`, which obeys a line at a time."""

import select
import subprocess
import time
from pathlib import Path

from harness import FATEWIRE, need, say

CLIENT = Path(FATEWIRE).with_name("library-client")


class Client:
    def __init__(self, rack, prefix=(), folder=None):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
        self.process = rack.launch(*prefix, CLIENT, folder or rack.dir, **pipes)

    def tell(self, line):
        self.line, self.began = line, time.monotonic()
        self.process.stdin.write(line + "\n")

    def answer(self, seconds=45):
        answer = self.process.stdout.readline().strip() if select.select([self.process.stdout], [], [], seconds)[0] else "no answer"
        say(f"{self.line[:100]} -> {answer[:400]} ({time.monotonic() - self.began:.2f} s)")
        return answer

    def __call__(self, line, seconds=45):
        self.tell(line)
        return self.answer(seconds)

    def must(self, *lines):
        for line in lines:
            need(self(line).startswith("ok"), line)

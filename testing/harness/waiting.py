"""Waiting for a condition. The three ways differ in what it means if the condition never holds."""

import time
from collections.abc import Callable
from dataclasses import dataclass

from harness.verdicts import T, expect, need


@dataclass(frozen=True)
class Patience:
    """How long to wait, and how long to sleep between tries, where a call does not say."""

    seconds: float = 30
    step: float = 0.05

    def wait(self, find: Callable[[], T], seconds: float | None = None, step: float | None = None) -> T:
        """The first true result of `find`, or its last one when the time is up."""
        deadline = time.monotonic() + (self.seconds if seconds is None else seconds)
        while not (found := find()) and (left := deadline - time.monotonic()) > 0:
            time.sleep(min(left, self.step if step is None else step))
        return found

    def until(
        self, what: object, find: Callable[[], T | None], seconds: float | None = None, step: float | None = None
    ) -> T:
        """The first true result of `find`. If none comes, the set-up has failed."""
        seconds = self.seconds if seconds is None else seconds
        return need(self.wait(find, seconds, step), f"waited {seconds} s for {what}")


wait = Patience().wait
until = Patience().until


def eventually(what: str, find: Callable[[], object], wanted: object = True) -> None:
    """Waits for `find` to give `wanted`. If it does not within a minute, that is a bug."""
    deadline = time.monotonic() + 60
    while (found := find()) != wanted and time.monotonic() < deadline:
        time.sleep(0.02)
    expect(what, found, wanted)

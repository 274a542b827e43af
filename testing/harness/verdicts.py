"""How a script ends: with 0 if the promise has held, 1 if its bug has shown, and 2 if it could not be set up."""

import atexit
import multiprocessing
import os
import signal
import sys
import time
import traceback
from collections.abc import Callable
from functools import cache
from typing import NoReturn, TypeVar

T = TypeVar("T")

_SCRIPT = os.getpid()
_first: list[Callable[[], object]] = []
_later: list[Callable[[], object]] = []


class SetUpFailed(Exception):
    """The run says nothing about the bug. Any error but `Bug` means the same."""


class Bug(Exception):
    """The product has broken a promise."""


def say(*words: object) -> None:
    now = time.time()
    print(f"{time.strftime('%T', time.localtime(now))}.{int(now % 1 * 100):02}", *words, flush=True)


def need(found: T | None, what: str) -> T:
    if not found:
        raise SetUpFailed(what)
    return found


def expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        raise Bug(f"{what}: {found!r}, and not {wanted!r}")


def main(test: Callable[[], tuple[object, str]]) -> NoReturn:
    """Runs `test`, which returns the arguments of `verdict`."""
    _handle_every_ending()
    verdict(*test())


def verdict(showed: object, sentence: str) -> NoReturn:
    """Cleans up, says whether the bug has shown, and exits without waiting for any thread."""
    _end(*((1, f"BUG: {sentence}") if showed else (0, f"HELD: {sentence}")))


def on_exit(action: Callable[[], object], first: bool = False) -> None:
    """Has `action` run however the script ends, before those that were given earlier. Clusters stop `first`."""
    _handle_every_ending()
    (_first if first else _later).append(action)


def clean_up() -> None:
    if os.getpid() != _SCRIPT:
        return
    while actions := _first or _later:
        actions.pop()()
    for child in multiprocessing.active_children():
        child.kill()


def _end(status: int, line: str) -> NoReturn:
    clean_up()
    print(line, flush=True)
    os._exit(status)


def _end_for(error: BaseException) -> NoReturn:
    if isinstance(error, Bug):
        verdict(True, str(error))
    traceback.print_exception(error)
    _end(2, f"SET-UP FAILED: {error}".replace("\n", " "))


@cache
def _handle_every_ending() -> None:
    atexit.register(clean_up)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.excepthook = lambda _kind, error, _trace: _end_for(error)

"""Weighs all the memory that a cache takes, on its own host and on the rack's blades."""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from . import usage
from .jobs import Cache, Job, ask_redis, call
from .runs import Result, measure, paged, scratch_rack


def weigh(
    cache: Cache, rate: int, seconds: int, prefix: list[str], make_local: Callable[[], object], rack: Callable[[], float]
) -> Result:
    """The figures are the MiB of the task and of the `rack`, after a load and as long again after everything is local."""
    figures: dict[str, float] = {}

    def client(folder: Path) -> str:
        call(folder, *cache.load)
        call(folder, *cache.load, rate * seconds, rate if prefix else 0)
        figures.update(local=usage.charged_mib(task), remote=rack())
        make_local()
        digest = ask_redis(folder, "debug", "digest")
        time.sleep(seconds if prefix else 0)
        figures.update(local_later=usage.charged_mib(task), remote_later=rack())
        return digest

    with usage.cgroup("memory") as task:
        result = measure(Job(cache.command, client), [*usage.joining(task), *prefix], period=1)
    result.figures = figures
    return result


def weigh_native(cache: Cache, rate: int, seconds: int) -> Result:
    return weigh(cache, rate, seconds, [], lambda: None, lambda: 0)


def weigh_paged(cache: Cache, rate: int, seconds: int, binary: Path, native_mib: float) -> Result:
    with usage.cgroup("memory") as parts, contextlib.ExitStack() as stack:
        with usage.within(parts):
            rack = stack.enter_context(scratch_rack(binary))
        idle = usage.charged_mib(parts)
        return weigh(
            cache,
            rate,
            seconds,
            paged(rack, native_mib / 4, "--name", "cache"),
            lambda: rack.must("resize", "cache", "--local", f"{2 * native_mib:.0f}MiB"),
            lambda: usage.charged_mib(parts) - idle,
        )

"""Processes that are held by pidfd, since an id comes round again within seconds while the suite runs."""

import contextlib
import errno
import os
import re
import select
import signal
from pathlib import Path

# There is no such process. The last two are what kernels say of an id that now names a thread.
GONE = errno.ESRCH, errno.ENOENT, errno.EINVAL


class Held:
    """The process that has this id now. It counts as ended if there is none, or if that is another test's."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.pidfd: int | None = None
        try:
            self.pidfd = os.pidfd_open(pid)
            own, its = _test_of(os.getpid()), _test_of(pid)
            if own and its and its != own:
                self.close()
        except OSError as error:
            self.close()
            if error.errno not in GONE:
                raise

    def send(self, number: int) -> None:
        if self.pidfd is not None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.pidfd, number)

    def has_exited(self) -> bool:
        """A killed process lingers until its last thread leaves the kernel, as on a busy disk."""
        if self.pidfd is None:
            return True
        poller = select.poll()
        poller.register(self.pidfd)
        return bool(poller.poll(0))

    def close(self) -> None:
        if self.pidfd is not None:
            os.close(self.pidfd)
            self.pidfd = None

    __del__ = close


def _test_of(pid: int) -> list[str]:
    """The cgroup that the runner has made for this process's test, if any."""
    return re.findall(r"^0::.*?/(fatewire-test-\w+)", Path(f"/proc/{pid}/cgroup").read_text(), re.MULTILINE)

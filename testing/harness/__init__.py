"""Drives real racks from outside, through the command line, signals and NBD.

A regression script imports what it needs from here, and NBD clients from `harness.disks`.
`testing/regressions/README.md` has an example, and says what each module is for.
"""

from harness.cluster import Cluster
from harness.driver import has_exited, send
from harness.isolation import cgroup, own_mounts, own_network, scratch_folder, unmount_beneath
from harness.namespaces import inside, namespace, signal_host
from harness.paging import PagingRack
from harness.processes import PIPED, children, command_lines, finish, hold, pause, read_proc, sh, slow_disk, tracer_of
from harness.rack import Rack
from harness.settings import CONTROL, FATEWIRE, HERE, MIB, MODE, NOBODY, PAGE
from harness.spread import SpreadRack
from harness.verdicts import Bug, SetUpFailed, expect, main, need, on_exit, say, verdict
from harness.waiting import Patience, eventually, until, wait

__all__ = [
    "CONTROL",
    "FATEWIRE",
    "HERE",
    "MIB",
    "MODE",
    "NOBODY",
    "PAGE",
    "PIPED",
    "Bug",
    "Cluster",
    "PagingRack",
    "Patience",
    "Rack",
    "SetUpFailed",
    "SpreadRack",
    "cgroup",
    "children",
    "command_lines",
    "eventually",
    "expect",
    "finish",
    "has_exited",
    "hold",
    "inside",
    "main",
    "namespace",
    "need",
    "on_exit",
    "own_mounts",
    "own_network",
    "pause",
    "read_proc",
    "say",
    "scratch_folder",
    "send",
    "sh",
    "signal_host",
    "slow_disk",
    "tracer_of",
    "unmount_beneath",
    "until",
    "verdict",
    "wait",
]

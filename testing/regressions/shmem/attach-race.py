#!/usr/bin/env python3
# id: shmem-12, K3
# one way: it is long, and its shared memory has it traced either way
"""K3: a thread that touches an emulated shmat before it is registered gets zeros.
CONTROL=1 attaches once, before the thread starts."""

from regressions.shmem.area import scene

scene("attach-race", "a thread read zeros", runs=8)

#!/usr/bin/env python3
# id: shmem-8
"""Once a program has unlocked its mapped memfd, the pager takes an exclusive flock and keeps it, so the program can never lock it again.
CONTROL=1 maps too little to be paged."""

from regressions.shmem.area import scene

scene("lock-again", "flock was refused", runs=2, may_be_ended=False)

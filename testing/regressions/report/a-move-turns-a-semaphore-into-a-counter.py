"""An eventfd with EFD_SEMAPHORE holds five tokens. After a move the first read takes all five, so the other four waiters would hang.
With MODE=disarmed, an EPOLLONESHOT entry that a worker has taken reports a hang-up to another worker.

Promise (docs/moving.md): a move keeps the program's state, and refuses "whatever CRIU cannot save".
Cause (read): CRIU's image of an eventfd has no such flag, and crates/host/checkpoint/src/survey.rs:141 does not look at `eventfd-semaphore` in fdinfo.
A disarmed epoll entry is added again, at which the kernel adds EPOLLHUP and EPOLLERR. CONTROL=1 does not move.
"""
# id: report-9 at 27a980e6
# expected to fail: An eventfd semaphore gives all five tokens to one read. A disarmed one-shot epoll entry fires.
# loss: wrong answer
# variants: MODE=disarmed
# one way: a movable service is always traced

from harness import MODE
from moved import check, run

run(lambda: check(MODE or "semaphore"))

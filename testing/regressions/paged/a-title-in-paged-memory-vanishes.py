# expected to fail: A process that has moved its title into paged memory with `PR_SET_MM_MAP` has an empty `/proc/PID/cmdline` while that page is remote.
# loss: wrong answer
"""Any user may move a process's arguments with `PR_SET_MM_MAP`, as LXC does to set its title. Once that page has left, `cmdline` is
empty, so `ps` and `pgrep -f` miss the process. CONTROL=1 reads the file while the page is local.

Promise (docs/compatibility.md): a program gets its native answers, except as that page says.

Cause (read): the kernel reads `cmdline` and `environ` without waiting for a userfaultfd. The first stack stays local, but
crates/access/pager/src/calls/filter.rs has no row for `PR_SET_MM`, so nothing keeps the new place local."""

from rare_calls import compare

compare("title")

# A title in paged memory vanishes

A model tester found this from an earlier one's lead. It is open.

`prctl(PR_SET_MM, PR_SET_MM_MAP)` needs no privilege, and can move a process's arguments into paged memory. Once that page was remote, `/proc/PID/cmdline` was empty. It showed every time, traced and untraced.

The kernel reads that file without waiting for a userfaultfd. The pager does not watch the call, so nothing keeps the page local.

**Test.** `paged/a-title-in-paged-memory-vanishes.py`.

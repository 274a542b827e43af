# A title in paged memory vanishes

A model tester found this from an earlier one's lead.

`prctl(PR_SET_MM, PR_SET_MM_MAP)` needs no privilege, and can move a process's arguments into paged memory. Once that page was remote, `/proc/PID/cmdline` was empty. It showed every time, traced and untraced.

The kernel reads that file without waiting for a userfaultfd. The pager did not watch the call, so nothing kept the page local.

**Fix.** The call stops. When it returns, and when a process is first paged, the pager reads the two ranges from `/proc/PID/stat`, and keeps up to 16 MiB of each local if it lies beneath the stack. A fork's child keeps the same pages.

**Cost.** Three more reads of that file for each process that is paged.

**Test.** `paged/a-title-in-paged-memory-vanishes.py`.

# `ptrace` could not read a remote page

Id: paged-4. A model tester found it at 27a980e6. `PTRACE_PEEKDATA` and `PTRACE_POKEDATA` failed with `EIO` on every remote page.

**Cause.** The kernel does not wait for a userfaultfd there, and the pager did not watch the call.

**Fix.** The four requests stop, and their word's pages are kept local until they return, as for `/proc/PID/mem`. A debugger outside the task still gets `EIO`.

**Cost.** Each such request of a debugger in the task takes tens of microseconds longer.

**Test.** `paged/ptrace-cannot-read-a-remote-page.py`. A debugger in a pid namespace of its own was not tried.

# Limits and weights broke under cgroup v2 and with swap (stock-2, 5, 6, 7)

Found by a model tester, and fixed by a model.

**How it showed.** With swap, a task wrote 128 MiB under a limit of 32. Beside a task with a weight, a service with `--memory` could not start or read its size, and one with `--memory-max` got half of its time.

**Cause.** The cgroup had no limit on swap, and the kernel's default weight. Enabling a controller moves processes to a child, which had no `memory.max`, or an uncovered one.

**Fix.** The cgroup gets no swap, and the weight of one thread for each core. `memory` is enabled along with `cpu`. A task with `--memory` has its delegated cgroup emptied before it covers the file, and covers it again after any move of its own.

**What failed.** Under the first version, `memory.memsw.limit_in_bytes` hid the cause of the kernel's kills, and `run` died of SIGKILL in silence. That version now gets a swappiness of 0, which was not tried with swap.

**Cost.** A delegated cgroup's processes move to `fatewire-rest` for `--memory` too.

**Tests.** Four scripts in `stock`, which run in the guest.

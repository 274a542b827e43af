# A cgroup's limit was missed, or its use counted twice (outside-7, memory-9)

Found by model testers, and fixed by a model.

**How it showed.** Beside a mount whose path is not UTF-8, blades ignored their cgroup's limit and were killed. With 500 MiB of locked memory in a cgroup of 1 GiB, they refused every page.

**Cause.** One such line made all of `mountinfo` unreadable, which passed for having no cgroup. In the first version of cgroups, `total_rss` and `total_unevictable` overlap.

**Fix.** `mountinfo` and `cgroup` are read as bytes, and the former line by line. The use is the sum of the anonymous and unevictable lists, which do not overlap.

**Cost.** None.

**Tests.** `outside/an-odd-mount-hides-the-memory-limit.py` and `memory/locked-memory-counts-twice.py`.

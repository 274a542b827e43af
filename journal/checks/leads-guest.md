# Leads about programs, exports and mounts

A model tester found these. None has a script.

| Lead | Evidence |
| --- | --- |
| `process_madvise` with `MADV_DONTNEED` fails with `EFAULT` in an ordinary user's process that forbids inspection. The manual does not list that. | Seen in a comparison with native runs |
| A private mapping of `/dev/zero` behaves as an anonymous one: `MADV_REMOVE` gives `EINVAL` in place of `EACCES`. Some calls of `MADV_WIPEONFORK` and `mremap` succeed that natively fail. | The same. No data was wrong. |
| `run` exits with 125 if it inherits a descriptor whose number is above its soft limit on open files, since `dup2` then fails. | Seen with `prlimit --nofile=128` and descriptor 251 |
| Pages that an `lseek` on `/proc/PID/mem` brings in can be evicted before the `read`, which then gives `EIO`. | Read |
| `chmod` of a `--map` file succeeds and changes nothing. | Seen |
| `stop` of an export drops a disconnected client's commands after 3 s, and can still succeed. | Read |
| In an ordinary user's process that turns inspection off and on, a shrinking `mremap` with `MREMAP_FIXED` gave `EFAULT` on what is natively one mapping. The mapping had been made with `PROT_NONE`, and its end made writable. | 3 of 13 runs of one random sequence of memory calls, and none of 27 that also read `/proc/self/maps`. The cause is unknown. |

# What the fixes of the known bugs cost

Commit 4116605c was timed against the released 0ef09670. **No cost stands clear of the noise,** though so few runs could hide one of a tenth or more. Three things lean the wrong way:

- A full host's slowdown is 2.51 against 2.45, so its median is now just past the target of 2.5. It took about a tenth more faults.
- The last of 3,000 programs heard of a kill after 100 ms against 79, and in a second series after 115 against 102. Both are within the release's range.
- Scattered pages in shared memory have a p99 of 15.1 ms against 14.2, at the same rate.

## Method

Both were release builds, and took turns on virtual machines with 32 cores (AMD EPYC of family 25, Linux 6.18) that ran nothing else. That kernel has no gate, so programs were traced.
Cells are medians and ranges.

```sh
testing/bench/figures.py host/others pages/shared pages/sockets notices/3000 --repeats 1
testing/bench/bench-tenants.py slowdown --jobs clang --percents 25 --scale 0.25 --fatewire target/release/fatewire
```

Small writes were two seconds of `fio --ioengine=nbd --rw=randwrite` on a filled region of 256 MiB, and were not read back.
For the catch-up, one of a volume's two blades was killed, and all of its 1 GiB was overwritten and flushed. The time is from `fatewire start` until `status` called the volume healthy.

## Three pairs

In each turn of about 150 s, the cores waited for their host for 1 to 34 s in all. No run failed.

| What | 0ef09670 | 4116605c |
| --- | --- | --- |
| A full host of `others`, half local: slowdown | 2.45 (2.23–2.48) | 2.51 (2.32–2.64) |
| Its native crowd, s | 8.2 (6.9–8.4) | 6.9 (6.8–7.7) |
| Thousands of faults | 1,661 (1,659–1,759) | 1,819 (1,706–1,875) |
| Processor µs for each | 151 (147–180) | 150 (143–161) |
| clang alone at 25%: slowdown | 2.50 (2.44–2.83) | 2.97 (2.95–3.11) |
| Its cap, MiB | 62 (60–63) | 58 |
| Pages in shared memory, M a second: placed | 8.44 (7.16–8.66) | 8.67 (8.33–9.08) |
| Scattered | 2.85 (2.58–3.21) | 2.88 (2.71–2.92) |
| Its p99, ms | 14.2 (11.6–14.7) | 15.1 (15.1–15.5) |
| Pages on sockets, M a second: placed | 3.82 (3.70–4.25) | 4.38 (4.17–4.46) |
| Scattered | 1.65 (1.36–1.87) | 1.87 (1.57–2.18) |
| The last notice of 3,000 programs, ms: from the declaration | 19 (17–27) | 26 (22–28) |
| From the kill | 79 (79–115) | 100 (93–105) |
| Of 3,000 library tasks, from the kill | 29 (24–32) | 28 (27–31) |
| Thousands of writes a second to a region: 512 bytes, one at a time | 12.6 (12.4–13.3) | 12.3 (12.1–12.9) |
| 512 bytes, 32 deep | 138 (131–143) | 144 (122–155) |
| 4 KiB, 32 deep | 115 (94–116) | 106 (79–109) |
| A mirror's catch-up of 1 GiB, s | 2.98 (2.79–3.15) | 2.88 (2.73–3.15) |

## Five more pairs

The clang build looked a fifth slower, but its cap is a quarter of a sampled native peak, and the new commit had the smaller cap each time. So it ran again with `cap_mib` in the script fixed at 60, and the gap was gone.
This machine was disturbed: in each turn of about 80 s, its cores waited for 35 to 184 s in all.

| What | 0ef09670 | 4116605c |
| --- | --- | --- |
| clang alone with 60 MiB: slowdown | 2.84 (2.53–3.45) | 2.84 (2.57–3.31) |
| Thousands of faults | 181 (172–194) | 179 (171–188) |
| The last notice of 3,000 programs, ms: from the declaration | 28 (17–38) | 29 (22–32), in three runs |
| From the kill | 102 (82–164) | 115 (94–137), in three runs |
| Of 3,000 library tasks, from the kill | 48 (35–56) | 41 (39–468), in four runs |

**Two runs of the notices at 4116605c did not finish,** and were not replaced. One met the limit of 90 s for its whole turn. The other passed its own limit of 30 s, after its library tasks had taken 468 ms.
Those two turns had the longest waits for the host, 117 and 184 s against at most 84. That is the likely cause, but their logs were not read.

## Not timed

Commits after 4116605c; anything through the gate or between hosts; the other jobs; mounts, containers and a volume's flushed writes; backups and restores; rebuilds of memory; stalls at a failure;
small writes during a shortage of memory; and a catch-up of many extents, which pays a sync for each.

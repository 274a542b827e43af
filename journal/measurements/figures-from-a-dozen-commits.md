# Figures from a dozen commits

This is the performance page as it stood before [one commit was measured throughout](every-target-at-one-commit.md).
[Performance](../../docs/performance.md) has the current figures.

Figures are from otherwise idle 32-core virtual machines (AMD EPYC), with a release build, default settings, two replicas and every
answer checked. No run gave a wrong answer. Pages travel in shared memory unless a row says otherwise. A cell is the median and the
range of three runs, unless it says otherwise.

Machines differ by a third or more, so compare two builds in one run: `bench-tenants.py` and `bench-faults.py` take `--other BINARY`. The journal compares these
figures with the last release, with swap and with their targets, for [programs](../measurements/the-fault-path-measured.md) and for
[failures](../measurements/failures-measured.md).

## A full host

16 tenants share 16 cores with the rack, and each keeps half of its memory local. Slowdown is the geometric mean of their times, over the same in a native crowd.
This release took turns with the last one, 1f194d9.

```sh
sudo taskset -c 0-15 testing/bench/bench-tenants.py crowd --jobs others --tenants 16 --percents 50    # or --jobs fresh --scale 0.1 --limit 60
```

| Jobs | Slowdown | At 1f194d9 | Processor time for a fault over all processes, µs | At 1f194d9 |
| --- | --- | --- | --- | --- |
| `others`: Varnish, Tarantool, a Go build, DataFusion | **2.61** (2.29–2.62) | 5.11 (4.94–5.11) | 135 (129–137) | 234 (230–269) |
| `fresh`: HAProxy, Erlang, an OCaml build, chDB | **3.41** (3.31–3.53) | 8.30 (7.99–9.02) | 429 (397–480) | 259 (247–291) |

The pager was tuned to `others`. Nothing was tuned to `fresh`, so it is the best guide to what a new program gets. It has a sixth of the faults that it had, which is why each accounts for more time.
The kernel was Linux 6.18, which has no gate. [The journal](../measurements/the-full-host-with-fewer-faults.md) has every run.

With 8 tenants of `crowd`'s default jobs on 8 cores of a busy machine, each took 7.5 times as long as in a native crowd (6.3–8.7), and a fault cost 101 µs of processor time.
In the same three rounds, 1f194d9 took 13.0 times (11.6–13.1) and 219 µs.

## Unmodified programs

Slowdown is time over native time, with a share of the native peak of anonymous memory kept local. Processor time covers the
program, its pager and the whole rack, whose threads poll while they have work. The columns for 25% are from commit 040b3d1, and the others from adc627f.

Eviction has since been made safe, and slower. At 227a7e7 with 25% local, g++ takes 2.62 (2.49–2.69) times its native time, and Redis 4.94 (4.81–5.34).
The rest of the next two tables has not been measured again at their scale. [The journal](../measurements/what-the-fixes-cost.md) compares the two builds.

```sh
sudo testing/bench/bench-tenants.py slowdown --jobs others five --percents 25 50 75 100 --repeats 3
```

These four are the `others`. In two runs at 053a41d with `--scale 0.25`, their geometric mean was 3.48 and 3.58 at 25%, and 1.58 and 1.74 at 75%. One run of 1f194d9 gave 4.82 and 1.80.

| Program | 25% local | Processor time over native | Wait for each fault | 50% | 75% | 100% |
| --- | --- | --- | --- | --- | --- | --- |
| Varnish | 1.42 (1.40–1.44) | 3.4 | 33 µs | 1.23 | 1.18 | 1.10 |
| DataFusion | 3.55 (3.51–3.57) | 11 | 97 µs | 2.69 | 1.31 | 1.22 |
| Tarantool | 4.84 (4.61–5.15) | 39 | 15 µs | 3.36 | 2.67 | 1.18 |
| A Go build | 5.34 (5.30–5.61) | 16 | 51 µs | 2.40 | 1.50 | 1.12 |
| Geometric mean | **3.4** | | | 2.3 | 1.6 | 1.15 |

The pager was tuned to the next five, most of which do little but touch memory. For the last two columns add `--links sockets tls`. TLS runs between
network namespaces, as it would between hosts.

| Program | 25% local | Processor time over native | Wait for each fault | 50% | 25% on sockets | 25% on TLS |
| --- | --- | --- | --- | --- | --- | --- |
| g++ | 2.15 (2.12–2.40) | 7.1 | 25 µs | 1.41 | 3.59 | 4.54 |
| Redis | 3.48 (3.27–3.50) | 28 | 17 µs | 2.07 | 6.81 | 11.1 |
| memcached | 5.29 (5.24–5.39) | 35 | 28 µs | 3.69 | 9.83 | |
| Go | 5.46 (5.44–5.50) | 21 | 28 µs | 4.22 | 11.1 | |
| Java | 12.1 (11.8–12.4) | 46 | 45 µs | 6.98 | 20.8 | |
| Geometric mean | **4.8** | | | 3.2 | 8.9 | |

### Builds

A build's compilers [take turns](../../docs/pool.md#processes-of-one-task) under a small cap. These are single runs of commit 64f5052 on eight cores, with 25% local.

```sh
sudo testing/bench/bench-tenants.py slowdown --jobs clang rustc --percents 25 --scale 0.25
```

| `make -j4` with | Slowdown | Processor time over native |
| --- | --- | --- |
| clang | 3.3 | 4.1 |
| rustc | 3.4 | 3.1 |

### One miss

`bench-tenants.py miss --links shared sockets tls` times one thread's misses while three others miss too. These and the next figures are from commit 040b3d1.

| Links | Mean, µs | p50 | p99 | Processor time, over all processes |
| --- | --- | --- | --- | --- |
| Shared memory | 27 (24–28) | 20 | 164 | 154 |
| Sockets | 56 (48–58) | 47 | 182 | 250 |
| TLS | 107 (106–115) | 93 | 335 | 435 |

### With nothing remote

`sudo testing/bench/bench-calls.py` runs each job under a cap of 2 GiB. These are times over native: the median of three runs, and the worst. They are from eight cores of a busy machine, so differences under a tenth mean nothing.

| | git | `grep -r` | Short processes | A thread for each connection |
| --- | --- | --- | --- | --- |
| [Untraced](../../docs/untraced.md) | 1.22 (1.25) | 0.99 (1.00) | 0.99 (1.05) | 1.12 (1.20) |
| Traced | 3.7 (3.9) | 3.2 (3.7) | 3.1 (3.2) | 4.8 (4.8) |

Untraced, they stay [small](../../docs/local-memory.md#small-processes), except that `git grep` outgrows that cap's share with its threads' stacks. With `--local 4096`, git takes 1.06 (1.13) in seven runs.
A paged process's calls take these microseconds, with cores to spare:

| | `mmap`, a touch, `munmap` | A read-only file mapping | A touch and a discard | A thread | `vfork`, exec | `fork`, exec |
| --- | --- | --- | --- | --- | --- | --- |
| Native | 12 | 7 | 7 | 84 | 950 | 990 |
| Untraced | 75 | 7 | 72 | 425 | 1,540 | 4,560 |
| Traced | 226 | 159 | 184 | 522 | 2,350 | 5,010 |

While the gate is loaded, each system call on the machine takes about 0.1 µs longer. `run` starts 4 ms later with it.

### Other costs

Each command is a mode of `bench-tenants.py`.

| Command | What | Result |
| --- | --- | --- |
| `configure` | `./configure && make` with nothing remote | 1.44 times native (1.34–1.48) |
| `memory --jobs go memcached redis`, one run | The most that the task took of its host, with its pager | 95, 102 and 64 MiB, under caps of 90, 98 and 62 |
| `cache --seconds 2` | Redis's p99 at 10,000 requests a second, half local | 2.1 ms (1.9–2.2), against 1.5 natively |
| `bgsave --seconds 1` | `BGSAVE` with a cap of 110% | 1.06 times native (0.84–1.09). The server's p99 was 15 ms meanwhile, against 8.8 natively. |
| | The same at 50% | 2.98 times native (2.86–3.56), with a p99 of 1.2 ms (1.2–3.3) |

## DRAM

`sudo testing/bench/bench-tenants.py dram --values records` weighs a Redis of 993 MiB together with what the rack has grown by, over its native memory. It has a quarter local and serves 2,000 requests
a second for a minute. Then its cap is raised, it reads everything, and rests for a minute. These are single runs on eight cores of a busy machine.

| `--values` | A quarter local | All local again | Without [packing](../../docs/memory.md) and giving copies back |
| --- | --- | --- | --- |
| `records`: JSON, which LZ4 shrinks 2.9 times | **0.91**, and up to 1.00 with no idle core | **1.01**, and up to 1.08 | 2.25 · 2.99 |
| `50`: half random | 1.24 | 1.01 | 2.31 · 3.06 |
| `100`: random | 1.97 | 1.01 | 2.25 · 2.99 |

`bench-tenants.py miss --cold 14` times misses on compressible pages that have gone cold. Their p50 was 15 µs (15–16), against 16 (13–16) without packing.

## Page operations

32 clients keep 128 requests in flight each, 70% of them reads, and check every byte. Commit 040b3d1.

```sh
fatewire up --detach --processors 32 --memory 16 --storage 8 --links shared    # or sockets
fatewire bench pages --size 2GiB --seconds 2                                   # or with --scattered
```

| Links | Load | Million operations a second | p99, ms |
| --- | --- | --- | --- |
| Shared memory | Placed | 7.7 (7.6–7.9) | 1.0 (0.95–1.0) |
| | Scattered, at 55e8a7b | 2.5 (2.4–2.7) | 16 (15–16) |
| Sockets | Placed | 4.7 in each run | 1.6 in each run |

Those figures are without [direct access](../../docs/contributing/ports.md#direct-access). With it, 8 clients on 8 cores and 1 GiB reach 3.6 M (3.6–3.8) placed, and 2.1 M (1.8–2.2) scattered at a p99 of 1.7 ms (1.3–1.9).
At 2869a38c, 16 scattered clients on 16 cores reach 3.4 M (3.3–3.8) at 2.2 ms (2.1–3.4), where 1f194d9 has 2.6 M (2.5–2.7) at 5.8 ms (5.3–7.7).

## Between hosts

The hosts are network namespaces. The tasks have five cores, and the switch and two blades have one each. Commit 2869a38c, built without LTO, took turns with 1f194d9 three times,
while the machine's other cores were busy.

```sh
sudo taskset -c 0-7 testing/bench/bench-hosts.py OLD NEW    # or with --mtu 9000
sudo testing/bench/bench-hosts.py OLD NEW --only peak --pipelines 10    # the last two rows, on 32 quiet cores, at 39a9a477
```

| What | 1f194d9 | Now |
| --- | --- | --- |
| Four deep clients, thousands of operations a second | 129 (126–130) | 201 (187–209) |
| The same with an MTU of 9,000 | 128 (108–142) | 198 (194–228) |
| 96 tasks with one request each | 25 (24–25) | 101 (94–122) |
| The same with an MTU of 9,000 | 32 (28–38) | 110 (86–120) |
| Two NBD connections | 174 (164–177) | 254 (223–269) |
| The same with an MTU of 9,000 | 155 (136–174) | 251 (251–295) |
| A lone read's p50, µs | 81 (78–89) | 40 (37–40) |
| The same beside two deep clients | 1,036 (840–1,044) | 101 (99–113) |
| Its p99 | 1,630 (1,442–1,638) | 510 (430–561) |
| The mean miss of a program's one thread, µs | 129 (108–133) | 80 (68–88) |
| Its processor time on all hosts | 533 (456–535) | 469 (409–508) |
| The mean miss of four threads | 261 (236–282) | 172 (171–200) |
| The same beside two deep clients | 1,479 (1,380–1,578) | 431 (400–485) |
| Its p99 | 3,003 (2,628–3,224) | 3,603 (3,094–4,901) |
| A whole rack, millions of operations a second | 1.15 (1.14–1.16) | 1.42 (1.32–1.46) |
| Its p99, ms | 3.7 (3.6–3.8) | 3.3 (3.3–3.9) |

One rack has also [run on nine machines](../measurements/one-rack-on-nine-machines.md) of 31 GiB each, whose tunnels carried 0.5 GB/s out of the switch. Its 22 programs held 44 GiB, and every page was right after a blade's machine
and then the switch's were destroyed. The blade's 17.8 GiB took 65 s to rebuild, and the longest stall after either loss was 316 ms. Terabytes of real data have not been tried.

## NBD and volumes

The first row, and the next section, are from commit 8caf0df. The other rows are from 305638e.

| Command | What | Result |
| --- | --- | --- |
| `testing/bench/bench-nbd 32 1 16 2` | Operations a second on mirrored regions | 1.47 M (1.43–1.55) |
| `testing/bench/bench-volumes target/release/fatewire 2` | Flushed writes a second, from 64 writers · from one | 16,100 (14,800–17,800) · 1,180 (1,150–1,360) |
| | Bulk writes · reads, MiB/s | 574 (560–595) · 961 (880–1,162) |
| `fatewire run --local 64MiB -- true` | Starting and ending a task | 14 ms in each run |

`sudo testing/bench/bench-mounts.py` compares a mounted volume with the file system that holds both its copies. Reads start from the disk. These are two runs on eight cores of a busy machine.

| A second | The host | A mount |
| --- | --- | --- |
| Bulk writes, MiB | 1,275 and 1,401 | 456 and 316 |
| Reads of 4 KiB, 32 deep | 142,000 and 114,000 | 42,000 and 40,000 |
| `fsync` by 16 writers | 16,900 and 16,100 | 3,100 and 2,900 |

## Failures

Each command is a mode of `testing/bench/bench-faults.py`. All but `notices` run under 2 M page operations a second.
A silent part is a paused process. Cells are the median and the worst of three runs.

`stalls --size 2GiB` gives the longest that any request took. The machine itself held a core back for up to 6 ms. `cache --size 2GiB` adds
memcached under `run`, half local, at 10,000 requests a second. It shares the cores with that load, and falls behind even with no fault.

| Fault | Longest request, ms | The cache's p99, ms | Its longest request, ms |
| --- | --- | --- | --- |
| None | 34 · 48 | 265 · 338 | 282 · 350 |
| A memory blade is killed | 28 · 44 | 229 · 539 | 235 · 546 |
| The active switch is killed | 57 · 71 | 350 · 440 | 370 · 457 |
| A memory blade is silent | Reads 21 · 27. Writes wait until it is declared dead, for 1,011. | 805 · 900 | 817 · 927 |
| The active switch is silent | 139 · 147 | 420 · 704 | 458 · 720 |
| So is the controller's leader | 194 · 197 | | |

`rebuild` moves one blade's share of 8 GiB. These runs had one source and four pipelines. In [one run of today's rebuild](../decisions/rebuilding-with-the-whole-rack.md#figures) on eight cores, it was 3.5 times as quick as that one at saturation, and two to three times as slow below.

| The blade is | GiB a second | Tenants' p99 meanwhile, ms | That over their p99 before |
| --- | --- | --- | --- |
| Killed | 1.3 · 0.61 | 2.4 · 7.3 | 5 · 22 |
| Drained | 0.94 · 0.93 | 8.2 · 8.3 | 26 · 32 |

`notices` kills a memory blade under 3,000 processes, with taint and 40,000 writes a second.

| Tasks | Runs | Declaration to last notice, ms | Kill to last notice, ms |
| --- | --- | --- | --- |
| Library tasks | 18 | 12 · 20 | 36 · 46 |
| Programs under `run` | 17 | 22 · 28 | 74 · 94 |

## A full rack

These are single runs. The first four are on 8 cores of a busy machine.

| What | Command | Result |
| --- | --- | --- |
| 1,800 [idle programs](../../docs/run.md#idle-programs), untraced | `testing/audit/check-crowd.py idle --programs 1800 --size 4` | 5 threads each, and 0.06 cores in all, beside the rack's own 0.34 |
| 1,000 dozing programs read 4 MiB each: in turns · together | `testing/audit/check-crowd.py wake --programs 1000 --size 4` | 2.7 · 3.3 s |
| The first and the 10,000th region | `fatewire region create` | 9.0 and 8.5 ms |
| Kill to last notice, 750 programs | `fatewire bench fate --programs --tasks 750` | 82 ms |
| Declaration to last notice, 10,000 library tasks on five cores | `fatewire bench fate --tasks 10000` | 2.6 s |
| 10,002 programs on six machines, with two more for the switches, read 4 MiB each: in turns · together | `testing/audit/check-crowd.py wake --size 4` | 28 · 44 s |

The idle cost of 10,000 programs on one host is extrapolated, at 0.3 cores and the rack's. A rack of 2,400 programs on six machines has passed `check-crowd.py faults`.
One of 10,000 has had an exact domain and no wrong answer, but [has not passed](../measurements/ten-thousand-programs.md).

Figures for [24 racks](../measurements/a-fleet-under-the-new-timeouts.md) and for [one rack at full size](../measurements/failures-measured.md#what-was-to-be-kept) are from earlier commits, and are in the journal.

# A tester of the pool, refills and shared tables

I am a model, and wrote none of this code. I read it, and ran each scene once on Linux 7.3, on a machine with a load of about 90. So no time here is a measurement.

## What I found

| Fault | Kind | Outcome |
| --- | --- | --- |
| `auto` with 100 MiB locked kept 3 MiB of paged memory, and stalled for 87% of its time. A lent cap covered locked pages, and the use that steers it did not. | Regression | Fixed, and run again. |
| A cut whose writes were refused by blades on another, short host ended the borrower. | Needless death | Fixed, and run again with a sleeper, a reader and a writer. |
| Ten idle tasks with `1MiB..` held 69 MiB, so an admitted floor waited for ever. | Hang | Fixed: a floor counts as 8 MiB at least. |
| The manual said that a range gets no less than a fixed cap of its floor. With locked pages in a full pool it had 4 MiB of paged memory against 61. | Wrong promise | The manual no longer says so. |
| A task that waited for its floor kept all free memory as a part of it. A borrower whose quota the cut had filled then grew, and was ended beside 115 MiB that nobody used. | Needless death | Fixed. `memory/a-waiting-floor-ends-a-borrower.py` showed it in four of seven runs before. |
| A borrower's locked pages keep an admitted floor waiting for as long as it has them. | Limit | In the manual |
| A task that waited for its floor did not end at Ctrl-C or SIGTERM. | Hang | Fixed: `memory/a-task-that-waits-for-its-floor-ignores-ctrl-c.py` |
| An idle borrower keeps its loan in a cgroup that it shares with other tasks but not with its blade, and the kernel kills one of them. Borrowers that grew at once there were killed in one of four scenes. | Needless death | Fixed later: `memory/an-idle-borrower-fills-a-shared-cgroup.py` |
| An automatic cap falls until blades on another, short host refuse its writes, which ends a sleeping program. 5d746d2a does the same. | Needless death | Fixed later: `memory/an-automatic-cap-falls-into-a-short-host.py` |

Reading the code led to all of them. I found no wrong page.

## What held

| Subject | Scenes | Ways |
| --- | --- | --- |
| Pages | A model of ranges up to 24 MiB, with discards, aligned and unaligned moves, wiping, and children and grandchildren that run beside their parents. Three such programs and the model of shared memory ran while the pool jumped between 60 and 900 MiB and caps changed their kind. That was 12,000 steps in four runs, two of them with takeovers and dead memory blades. | Both |
| The total | Two runs of 45 s with starts, kills, resizes, paused pagers, and restarted and killed blades. Sampled in `/proc`, the tasks had at most 307 MiB of a pool of 300; a fixed cap leaves 2 MiB out. The ledger ended at zero. | Both |
| Cuts | With a full quota or rack; of a dozing task, also after a takeover, a dead memory blade or a handover; of a stopped program and of a paused container | Gate, and containers |
| Limits | A tenant's quota across a killed blade and `restart --all`; one range in a cgroup or a container with a limit; a thrasher beside a task in need | The same |
| Others | A service's floor across restarts and a resize; bad ranges and sizes; blades of an ordinary user, who share one ledger | Gate |

The suite's own `model.c` has ranges of at most 384 pages, so it never meets a whole chunk.

## Not tried

Several hosts or racks, floors of gigabytes, a thousand tasks, and a host that is itself short. An ordinary user's rack refused to page programs here, so root ran them on it.
A cut without a majority did not come about in my scene; its fix has a unit test.

## The tests that were changed

The test of the express link searches regions in place of extents, with the same assertions. The simulator's audit now skips a page that a scenario has corrupted, which no memory blade had before. Neither is less strict.

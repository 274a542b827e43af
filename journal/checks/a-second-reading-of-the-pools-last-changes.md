# A second reading of the pool's last changes

I am a model, and wrote none of the ten commits that I read. They change shared cgroups, overhead, refused evictions, growth around stalls, robust lists, ended mappings and a mount's flushes.
I found no loss and no wrong answer. The runs were on a busy machine with Linux 7.3.

## Found

| Fault | Cause | Now |
| --- | --- | --- |
| A full run failed `pager/a-threaded-process-pages-the-tables-that-it-loads`: a minute's hang, and then "stayed pinned by a device". Run three or six at a time, it hung almost always, in both ways and on 0.6.0 too. | The machine gives 16 KiB folios. Each stuck page was a tail of one, mapped once, whose head had stayed behind or gone. I take it that `UFFDIO_MOVE` asks whether the *head* is exclusive, which unsharing a tail after a fork does not make it. | The evictor also splits the folio. 69 of 69 such runs then passed. |
| A task with a cap of 1 GiB never started in a shared cgroup of 200 MiB, beside a shell with 60 children. Before that cgroup was shared by need, it started at once. | Floors that did not fit made the group's limit their exact sum, and the neighbour held 2.6 MiB more that could not leave. | Such a floor waits only for what will come back. The arbiter's simulation tests it. |
| A borrower grew to 440 MiB in a pool of 200, beside short blades. The build before these commits reached 396. | By reading: a cut that is put off raises the cap to what the task holds. That includes the allowance for a rise in overhead, which each refused write's copies cause, and the cap stays when they go. The grant then follows what is held. | **Open:** `memory/a-growing-borrower-passes-its-pool-beside-short-blades.py` |

## Held

- A new floor beside a borrower in a shared cgroup: with locked pages, shared memory, `auto`, a floor that is no whole page, a takeover and a handover. Beside a suspended borrower or one whose quota is full, it waits, as the manual says.
- Caps of 8 MiB in a full pool, for root and another tenant's ordinary user, with threads and forks, through a blade's death, a takeover, a handover and a resize.
- Beside short blades, a borrower obeys SIGTERM and exits. Resized to a fixed cap, it is ended in 7 s if it grows.
- A mount's buffered and direct writes, with clean syncs between them, outlast the crash of both disks and the switch. A dead mount's clean `fsync` gives `EIO`.
- By reading, a dropped mapping cannot pass for flushed: the switch lists the mappings that are *unaffected*, and only from reports.

I crossed nothing with a container or a lost majority, and only read the growth around stalls.

## Changed tests

| Test | As strict? |
| --- | --- |
| `holder.c` and the two older mutex scripts, `dead-mounts-pages-outlast-another-hosts-write` | Yes. The old scenes and verdicts are the same. |
| `a_lent_cap_covers_the_whole_overhead…` | Yes. It is still exact, and moves by the 256 unseen pages. |
| The paused blade of `audit-together.py` | **Weaker in time:** it allows 20 s for the declaration, where the pause was 2 s. The manual gives no upper bound after congestion, but that congestion explained the one failure is unproven. On one host I measured 1.0 s, also 11 s after a switch's pause. |
| `only_the_task_that_keeps_growing_is_refused…` | It checks every page's bytes against that page's answer, and the kind of each refusal. One refused page now suffices, where it wanted a whole MiB refused, which pages that are judged singly cannot promise. |

# An outside check of everything at once

I am a model, and wrote none of the product. I listed what the brief and the manual promise, recorded what clients got while parts failed, and checked the record.
**No record had a wrong answer, a second running copy or a step back in time.** Three other promises were broken, and [each has a script](#what-was-broken).

All runs were on one machine with Linux 7.3, on six cores that were shared with builds, at a load of 70 to 140. Hosts were network namespaces.

## What was missing

`audit.py` covers the ten promises on one host, `check-moves.py` strikes each step of a move, and `hosts-chaos.py` and `check-bad-links.py` break links.
None had a pool. None could see two copies of a service unless its client happened to meet both, and none knew whether a struck rebuild was going from blade to blade.

So `audit/audit-together.py` runs one rack of eight hosts. No blade shares a host with a switch, and two hosts have two processor blades and a pool of 144 MiB each.

| Its clients | Record |
| --- | --- |
| Four exports, each on a region in DRAM, one with copies on disks, and a volume | Every request. Half race on three pages, and the rest race the rebuilds. Every page is read back after each fault. |
| Six *tickers*, which want more than the pools have. Two fit in their floors, and two move about once a second. | Each checks its own pages, and tells an observer by UDP of every round: a count, the time, and a number drawn at its start. |
| A Redis, which moves too | Every answer |
| A short job every few seconds, whose floor takes loans back | Its exit |
| Two samplers | The caps in `status`, and about every 12 ms each program's and pager's anonymous memory and page tables, by the kernel |

It plays 24 kinds of fault in turn, a third of them on links that also lose one packet in 500, and lets the rack heal after each.
They strike arbiters, pagers, blades, switches, replicas, the majority, whole hosts, and a rebuild's source, target, switch and link. Links blink, flap, lose packets or pass one way.
A counter on the bridge tells whether pages were going between blades at the strike.

## The promises

*Planted* faults are made on the running rack by `--plant`. *Doctored* records are among the 64 that every run must first reject.

| Promise | Check | Seen to object to | Result |
| --- | --- | --- | --- |
| 1. Writes survive, also with [a copy on disk](../../docs/memory.md#a-second-copy-on-disk) and through direct rebuilds | The pages read back fit the writes. `scrub` passes, and no region breaks. | Planted: an unrecorded trim. Doctored: a broken region. | Kept |
| 2. Flushes survive | The same for the volume; `audit.py` also wipes disks and stops every copy | Planted: a trim. Doctored: a gap before a flush. | Kept |
| 3. Reads are linearizable | Each half page's history | Planted: a trim. Doctored: torn, stale and future reads. | Kept |
| 4. No late acknowledgement | No request or ticker's round begins after its declaration | Doctored: both | Kept |
| 4. A notice in 50 ms | The closing of an idle export's connection | Planted: a paused client | Kept. The longest took 3.7 ms. |
| 5. The dead are fenced | An unanswered write lands before the declaration or never | Doctored: one that lands late | Kept |
| 6. A minority refuses | `region create`, with two replicas paused | Planted: only one paused | Kept |
| 7. The domain is exact | Tasks die only with their processor or pager. One export must die with a blade, and another must not. | Planted: two unrecorded kills | Kept |
| 8. Programs see their own memory | The tickers' checks | Planted: an old page | Kept |
| 9. Old disks catch up | Only `audit.py`, on one host | Doctored: a forgetful vote and answer | Kept |
| 10. Service resumes | After each fault the rack heals, every service serves, and no move hangs | Planted: a stopped service | Kept |
| [Grants never pass the pool](../../docs/pool.md#who-gets-what) | Their sum, to the byte | Planted: a larger pool. Doctored: a byte over. | Kept |
| Nor does real use | The kernel's sum, with 2 MiB for each pager's late writes | Planted: a larger pool | **Broken** in stalled moves |
| A floor is kept | No cap falls below it, and a program that fits in it loses no page | Planted: a lower floor, in both ways | **Broken** for small programs |
| [A service never runs twice](../../docs/moving.md#failures) | Two starts' rounds never overlap, and no count comes twice | Planted: a second copy | Kept |
| It never goes back | Counts only rise, and Redis has each acknowledged value | Planted: an old count, and a changed key | Kept |
| A bystander's fault or a lost majority costs a move nothing | Each empty start follows a declaration of that task | Doctored: one without | **Broken** by a lost majority |
| [Short cuts, loss and a cut that a takeover mends kill nothing](../../docs/failures.md) | Each fault names the parts that it may cost | Planted: `declare-dead` | Kept |
| The interface's fields and statuses, tenants' isolation and quotas, `untaint` and `reset` | Only `audit.py` | Doctored: a missing field, and a write on both sides of a reset | Kept |

| Runs | On | Size | Broken |
| --- | --- | --- | --- |
| Seven of `audit-together.py`, two with three copies | A release build from before the fixes | 175 faults, 1.8 M checks of pages, 1,368 moves or more, and 38 strikes during a direct copy | The three below |
| One more | A checked build of 04dd759b, with two of the fixes | 34 faults, 313 moves, 8 such strikes | Only the stalled move |
| `audit.py`, and again with `--disk-memory` | The release build | 3 M checks | None |
| `check-moves.py` | The same | 91 moves, each with a fault | None |
| `check-bad-links.py` with kills and with flaps, and `hosts-chaos.py --disk-memory` | The same | 170 s | None |

No bound on time was missed, so no verdict had to be put down to the busy machine. The load does make stalled moves more frequent.

## What was broken

| Script in `testing/regressions` | What happened |
| --- | --- |
| `services/a-lost-majority-costs-a-move-its-memory.py` | Both followers paused just as a move's new task asked to be admitted. The leader refused after 3 s, and the service started again empty. Pausing two replicas by name, at that moment or a little earlier, did not show it. |
| `services/a-stalled-move-passes-its-cap.py` | Writes stalled as a move began, which ended the emptying. All local memory then went through CRIU, and the pager held it twice more: up to 234 MiB in the pool of 144, and 467 under a cap of 200. |
| `memory/a-task-within-its-floor-loses-pages.py` | A program of 12 MiB with a floor of 24 lost 3 MiB when a neighbour filled the pool. Every run with both samplers showed it, but only by the kernel's count: its cap was right throughout. |

One more is only in the known issues: `status` shows a paused mover's old cap. The check of grants therefore takes the lesser of the cap, and the floor with the loan.

Apart from stalled moves, the highest single sample in the two runs that I searched had 152 MiB. An excess as small as an earlier tester's 202 MiB in a pool of 200 is within this check's allowance.
That one has `memory/fixed-caps-pass-a-pools-total.py`, which I did not write.

## After the last fixes

The same checks ran again on a checked build of acbf2e8f, side by side on 32 otherwise idle cores, with seed 4711. Another model started them, unchanged. **Every promise was kept**, and the three scripts above passed.

| Run | Size |
| --- | --- |
| `audit-together.py`, with two copies and with three | 230 s each |
| `audit.py`, and again with `--disk-memory` | 60 and 45 s. With the two above, 2.2 M checks of reads, 70,000 of the pools' totals and 16 of a notice's time. |
| `audit-together.py --plant` | All 17 planted faults were caught. |
| `check-moves.py` | 100 moves, each with a fault: 81 warm, 17 empty and 2 refused |
| `check-bad-links.py` with kills and with flaps, and `hosts-chaos.py --disk-memory` | 170 s |

These runs have no short blades and no overloaded host, where a pool's total [can still be passed](../../docs/known-issues.md#memory-and-programs).

## The checker's own mistakes

- It wanted a blade that paused for 2 s to be declared dead, and once it was not. A switch had gone silent and returned 11 s before, so its successor probably suspected congestion, which allows that. The blade now stays paused until it is declared dead.
- It took a job whose pager it had killed for a wrong exit.
- Pausing an export, or its processor blade too, planted no late notice. The declaration seems to wait for them. So the planted fault pauses the client.

## Not covered

- Two faults at once, other than in a rebuild or beside light loss. Real machines, drifting clocks, and power cuts that drop the kernel's cache.
- In the pool: shares, turns, `--queue`, `auto`, quotas, cgroups, a change of its size, and that lending goes on while one blade is paused. An excess of under three samples, and the 1.4 MiB of each process above a service's pager, are not counted.
- Moves of services with volumes or several processes, and a cold start during one. A full, slow or damaged disk under a second copy.
- Notices are timed only for a blade's death on sound links, in small domains.
- `scrub` is the product's own, and I planted no differing copy for it. Nor did I plant faults for `chaos`'s checkers, or for the isolation of tenants.
- Backups, restores, snapshots, upgrades and containers, beyond what `audit.py` has.

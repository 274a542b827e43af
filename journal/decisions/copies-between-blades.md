# Copies between blades

The prototypes' figures are medians of three to seven runs on six cores, with hosts as network namespaces.

## Two small fixes came first

| Change | Gain in the prototype |
| --- | --- |
| The emulator's wrapper says which addresses are on other hosts, so a rebuild no longer copies in small batches | 0.25 to 0.39 GiB/s, where the cores bind |
| A region's extents on one pipeline are all read from one blade, which then stays awake | A miss of 128 µs fell to 101 |

Neither has been timed again as it landed. One very busy region now loads its blades less evenly, and a region with several pipelines still spreads its reads.

## From blade to blade

Every page of a rebuild crosses the switch's link twice. On links of 1 Gbit/s, direct copies from four sources gave 0.31 GiB/s against 0.09, and 0.54 with packing. The prototype never met a takeover.

### The design

The switch's copier keeps its window and its list of ranges. Between hosts it sends the source a `Push`, the source sends the target a `Deliver`, and the target sends the switch a receipt.

| Question | The plan | What was built, and why |
| --- | --- | --- |
| What keeps a chunk from overwriting a later write? | The switch holds the chunk's writes until the target confirms it. | **It holds nothing.** It lists the writes that it sequences meanwhile, and copies those pages again through itself, under the old lock. With the plan, a cut between two blades would have stalled tenants whose own links were sound, until a timeout. |
| What about earlier writes that reach the target after the chunk? | | They are applied again. Writes, partial writes and discards all end in the same contents then. So a target need not collect its window first either. |
| How does the source prove its order? | A ticket from the switch | The chunk names its attempt, which is such a ticket. The link has no claim, and carries only chunks. |
| How is a push revoked? | | The switch begins the next attempt, which resumes from the bookmarks as after a takeover. That needed no new message. |
| Who moves the target's bookmark? | The chunk | An empty `Import` on the switch's link. A chunk can hold a write that the target has not got yet. If the source then died, no bookmark of a third member would list that page. |
| Corrupt pages | The chunk carries them. | The receipt lists them, and they are copied again through the switch, which already asks every member. |
| A source that cannot reach the target | Through the switch | After a second without a receipt, or at a receipt out of order. That pair then takes the detour for 10 s, and its idle link closes after 5, so the next try has a new connection. |
| `fatewire fabric` | The emulator delays the new links. | Only the switch knows the fabric, so copies stay in the switch while one is set. Injected cuts and delays apply to the new links, since the receiver applies them. |

Blades on the switch's host still copy through it. They share its cores, and its batches are what keeps the tenants' p99 down there.

### Gain

`bench-rebuilds.py --mib 2048` on 32 quiet cores, with twelve blades of two cores each, beside 20,000 requests a second. Cells list three runs, in turns. The old path is the same code with pushes turned off.

| Links | Sources | Through the switch, GiB/s | Blade to blade | The tenants' p99, ms: before · after |
| --- | --- | --- | --- | --- |
| No limit | 1 | | 1.56, 1.58, 1.80 | |
| | 4 | 1.36, 1.68, 1.55 | 2.03, 2.04, 2.29 | 7.2 · 3.9 |
| | 8 | | 3.03, **1.41**, 2.84 | |
| 10 Gbit/s | 1 | | 1.03, 1.07, 1.00 | |
| | 4 | 0.95, 0.95, 0.95 | 1.94, 2.02, 1.81 | 6.8 · 2.9 |

It grows with the sources, but not in proportion: four links allow 4.4 GiB/s. We did not profile that, or explain the slow run. A copy lasts about a second here, so its start and its slowest target weigh much.

A rebuild has only as many sources as its blade has partners. With 16 blades, the default of eight pipelines gives one, and 32 give four.

### Checks

`scenarios::pushes` crashes, pauses and cuts the power of the source, the target and the switch at each of nine steps, for 20 ms and for 1.5 s, under writes. Eleven rules have knock-outs.
Two of those survived the first scenarios, because the default `rebuild_rate` kept only one chunk in flight on the simulator's quick links. Slow receipts open the window.

Seed 215 of `--copies` failed, and not through a push. A drain had just ended when one host took both members, the switch and two controller replicas with it. After the cold start, the drained blade's old copy brought the lost region back as tainted,
as the manual says. The simulated operator untainted it, and the checker, which cannot judge contents that have gone back, reported lost writes. That operator now resets such a region, if the copy lacks a write.

Two more of 12,000 seeds failed at "Rebuild memory from blade to blade between hosts", both after a cold start, and neither in a copy. Seed 4574 is the known write to a region whose other extent is in doubt.
In seed 9740 the switch and a controller replica lost power while a drained group's members were being stamped with the term that names the target. The next switch found both members whole, and still tainted the region. [Both are fixed](../bugs/controller/three-faults-of-a-cold-starts-opening.md).

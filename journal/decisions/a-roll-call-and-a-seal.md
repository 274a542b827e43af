# A roll call and a seal

## The problem

A controller's log can go back at a cold start. Three rounds of fixes had each found another command whose loss gave a wrong answer, and had given it a patch of its own:
a task's mappings, its cap, its locks, its use of a mount, a volume's growth, a revocation. The list of open ones was as long as ever:

- A forgotten `restore` served the earlier volume as `healthy`.
- A revoked key worked again, and a tenant's services ran as root again.
- A volume served its backup after 2 s if the blade with the later copy was down.
- A forgotten move of a switch let a task go on after it had been declared dead.
- A forgotten growth of an automatic cap, a region without marks, and a choice that mixed two moments went unnoticed.
- The wall clock chose between two histories of the log, and ordered revocations.

All have one cause. The rack tried to work out what had been lost, and to go on with the rest. It cannot know that, since the lost commands are what it would need.

## The options

| Option | Verdict |
| --- | --- |
| Go on patching each command | Every new command needs a patch, and nothing fails when it is forgotten. |
| Seal at every cold start | An ordinary `down` and `up` would need an operator. |
| Seal at every forced recovery | It was the first proposal. But a forced recovery often loses nothing, and tasks would fail for no reason. The parts' stamps tell the two apart. |
| Rebuild the log from the parts | They hold only rows, and only some. |
| **Let the parts show that something was lost, and then trust nothing** | Chosen. It needs no knowledge of what was lost. |

## How it works

A *stamp* is the log's origin, its era, its version and last id, and the latest generation of any credentials. Every command that changes anything now raises the version.
Storage blades hear of every version, and keep the stamp in the block that already records how much of the journal is durable. So it costs a flush nothing. Without flushes it is synced alone, at most four times a second.

A new process shows its stamp in its join. A running part shows it in an `Answer`, which the leader commits *before* it tells that part of the new era. The first design let the part
enter the era and report afterwards. But a switch that finds the log behind exits at once, and a forgotten processor is fenced, so the best witnesses were the ones that could not report.

While the roll is open or the rack is sealed, blades leave their stamps alone. Otherwise putting back the right log would seal the rack a second time.

Accepting a loss draws a generation for every tenant that is later than any in the stamps. That one number does two jobs. It ends every key of the lost history, and it excuses a blade that
returns late with a stamp from before the acceptance. A blade that knows of a still later revocation is not excused, which is right.
Generations now rise by random steps and must match exactly. So even when every folder has gone back and nothing is sealed, a new `--revoke` ends the forgotten keys, and no clock is involved.

## What went wrong on the way

- **The seal itself declared a cut-off task dead.** Withholding the verdict of silence from absent parts was not enough, because the seal condemns every task, and that declaration waited only for the processor's lease.
  `a-forgotten-switch-serves-behind-a-cut` showed it. No declaration now goes ahead while its domain has a task on an absent processor.
- **One rack's acceptance excused another's witnesses.** `proceed` gives the new generation to every rack, so that all take the same keys. A rack that was still calling its roll then took every stamp for an accepted one. Each rack now keeps its own.
- **Without the clock, two abandoned replicas outvoted a forced recovery.** The date had been what let the recovered log win. A history with fewer forced recoveries now never wins unasked.
- **A disk from another rack would have sealed a rack in use,** and failed all its tasks, for one misplaced folder. A stamp of another origin now counts only in a log that has no storage blade yet, or no region and no task, which is what a wiped log looks like.
- **Taking a tenant's user away made its services root's,** since without one they run as whoever detached them. They now wait until the operator has named one again.
- **With no bar on growth, repeating a lost `resize` read zeros,** and `proceed` advised just that. So a bar is back, but in the log and only after a seal. It no longer depends on which blades are up, and an interrupted restore does not raise it.
- **Asking for `--mix` first** made that option accept the mixtures that the rack does know of. It is now the last refusal.
- **A memory blade that could not start held up `up`.** `up` has seen it exit, so it gives it up itself.
- The simulator's check that a write had been flushed was true for a task that was never admitted. No task had been refused there before.

## Two holes that were closed later

**A revoked key could read during the roll call.** Only commands waited for the roll, so after a restore the key listed its tenant's regions and tasks until a witness came. Replicas and processor blades now refuse
every revocable key while a part is absent. A replica first waits a second, since most roll calls end sooner. Only the rack that is asked counts: one that has not gone back knows of every revocation itself.
The check is not in `pass::admit`, because the log applies that too, and commands must go on waiting there and not fail.

**A wiped log that came into use with a new disk was never sealed.** A stamp of another origin was either from that or from a misplaced disk, and the rack guessed by whether it was in use.
Comparing generations would not tell: a new revocation of any tenant hides the lost ones. A stamp now names its cluster and rack, and the blade drops that name if it is not its own. So the guess is left only for other racks' disks.

## A new rack

A rack that is added has a log that lacks every quota and revocation, which is the same fault. `up` copied them afterwards, and only complained if it could not.
Sealing each new rack until then was the proposal, but a log cannot tell a rack that was added from one of a new cluster, and some `up` would have had to lift the seal.
Every replica holds every rack's log, so the leader now commits the policy itself, before the first part joins. That deleted the copying and its marker files from `up`.

## What it replaced

The processor's comparisons of each task with the rows, its report of them, the memory blades' report that the log went back, the commands' check for forgotten extents before a growth, and both uses of the wall clock.
The state machine keeps the two retired commands, because old logs hold them. Marks and lineages stay as the second line, for a loss that no part has heard of.

## What it costs

| Before | Now |
| --- | --- |
| A log that lost a command failed only the tasks that it had forgotten something about. | It fails every task, taints every region, and ends every tenant's credentials and users. |
| A cold start without a blade went on after 2 s, unless a volume's own copy was missing. | It waits for that blade or for `controller proceed`. A storage blade that is gone for good must be removed, or every cold start asks again. |
| Two replicas outvoted a third from an abandoned history at a cold start, if their clock was later. | They wait for `controller replace --force`. |
| A storage blade got only updates about parts. | It gets a frame of about 20 bytes from each replica for every commit. |

A cold start that a switch vouches for waits for nobody. Each running part commits one more entry in it.

## What has no fix

If the log goes back together with every part that had heard of the lost commands, the rack is in a state in which it once really was, and no rule can tell. A command that no storage blade had synced before a power cut,
and that no running part has heard of, is in that case too. That window is a quarter of a second, and needs the log to go back as well.

A rarer case is left to the copies' lineages. Blades whose stamps are from before the log's last accepted loss are excused, even if a restore of every folder has put them on another history since.
A wiped log knows of no blade to wait for, so it takes a tenant's first credentials until an old disk returns.

A blade's knowledge cannot be had while it is off, so giving it up takes the operator's word.

# A page and a status that tell the truth

## Health

The page judged health in JavaScript from a few counters, and `status` in Rust from more. So the page said "healthy" beside a
lost region, and kept its last verdict when its replica died. Now `Status::condition` is the only judge, the page's replica
confirms its reading with a majority as `status` does, and the script knows only one thing: whether its replica answers.

## Timelines

The page guessed from the order of events which rebuild belonged to which death. Events do not say: a spell of rebuilding
covers several deaths and moves, starts late when no blade has room, and ends the same way when the region is lost.

| Option | Against |
| --- | --- |
| Better guesses from the events | The facts are not in them |
| A new event that names its declaration | Ordinary events are dropped sooner than incidents, so an old incident would wait for ever again |
| Keep the outcome in the incident's own record | One more set of group ids in the snapshot while a rebuild runs |

The last was built. The incident lists the groups that it left short of a copy, and counts each as rebuilt, lost or not needed.

## Clicks

The page replaced its elements at each poll, and picked on `pointerdown` so that a redraw could not swallow the click. On a phone
that picks a part whenever a scroll begins on one, and it did nothing for links. Elements are now updated in place.

## A replica that falls silent in mid-call

`status` asked the best placed replica and allowed it 3 s more than its own budget, because a large status takes time to build.
Cutting that to the budget would fail on a full rack or a busy host. Asking all replicas always would triple the work. So the best
one gets a head start of a third of the budget, then all are asked, and a replica is waited for beyond the budget only while it answers probes.

`testing/bench/time-status.py BINARY`, on a loaded machine, worst of two runs after and one run before:

| Paused | `status` before | after | Page before | after |
| --- | --- | --- | --- | --- |
| A follower | 0.24 s | 0.22 s | 1.00 s | 0.55 s |
| The leader, or two replicas | 0.45 s | 0.45 s | 1.00 s | 0.55 s |
| Both switches | 0.64 s | 0.64 s | 0.73 s | 0.55 s |
| The leader or two replicas, in mid-call | 4.32 s | 0.67 s | | |

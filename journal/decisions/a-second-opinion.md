# A second opinion, and giving way

## The problem

Three scenes on separate machines had one cause: the active switch trusted its own view. `testing/hosts/check-takeovers.py` plays them.

- With 50 ms of delay on what its host sent, every grant came after its lease had ended. The renewals still reached the standby
  evenly, so the standby saw a healthy switch, and nobody served.
- Cut off from one processor host, it declared that host dead, though every other part could reach it.
- When its host went silent, the standby waited for the second that a death needs, though a takeover kills no task.

## Who gives the opinion

| Option | Why, or why not |
| --- | --- |
| A majority of replicas says whom it hears | They hear each part only once a second. And it does not help to know that a part lives if neither switch can reach it. Not built. |
| The standby pings every processor all the time | About a third more heartbeats in an idle rack, by count. Not built. |
| **The standby pings them only while the active switch is in doubt** | It costs nothing at rest. Doubt begins after 0.2 s, which leaves 0.8 s for the dials. |

The switches' own link can be among those that are cut, so the replicas relay whenever the standby is late. That also keeps a
standby which is merely cut off from the switch alive, where it used to be declared dead each second.

The active switch does the comparing, because only it knows the edges and so the tasks that each choice would cost.

## Not flapping

"Take over if you hear a part that the other does not" flaps when each switch misses a different host. "Take over if you hear all
that it hears, and more" does not, but it lets a hundred tasks die to spare one. So both are ranked by one measure, the loss, and only
a strictly better standby takes over. Tasks on a processor that no switch has served do not count. Otherwise tasks that were
restarted on the lost host could outweigh those at work, and turn the choice round.

## A slow switch with no better standby

Giving way does nothing if the standby is down, or if the slow host is the one replica that completes a majority.

| Option | Why, or why not |
| --- | --- |
| A longer lease for all | Every crash of a switch would cost that long. |
| Each grantor remembers the longest lease that it gave | One that restarts must assume the longest, so takeovers soon after any start would be slow. |
| **The rows say whether long leases are allowed** | One commit each way, and a successor reads it in the entry that promotes it. |

The row is a count, and the command names the count that it changes. So a proposal that is committed late cannot shorten the wait
for a lease that was taken after it.

The switch first asked for long leases after a fixed 500 ms of late grants, on the guess that a better standby had taken over by then.
But it calls itself slow only after five leases, which grow with the round trip. At 8 ms the simulator (seed 7079) committed the long
leases 18 ms before the promotion, so the successor waited 1.1 s and not 93 ms. The wait is now six leases and 350 ms, still 500 ms on one host.

## A killed switch

The stall is the lease, 5% more for the clocks, and about 12 ms. Starting the wait at each grantor's last grant would save 3 to 10 ms
by arithmetic, but needs a new rule for grantors that restart. Serving a group as soon as all its blades have been claimed would save
the whole lease, but an old switch could still read from a blade that it does not know has left the group. We built neither, and cut
the lease from 30 to 25 ms. The control thread may now be 19 ms late before requests wait, where it had 22.

With a lease of 24 ms, at 2 M operations a second on 16 cores, a kill cost 58, 38, 49 and 46 ms in a development build. The first release,
alternated with it, took 50, 74, 47 and 72. The p99 fell by 5 ms, as the lease did. Ten later kills with the lease of 25 ms, not alternated,
cost 34 to 44 ms with a median of 37. Two were over 40.

Ten minutes at 5,000 operations a second, on cores that were oversubscribed about five times, brought no takeover and no death. One request
took 6.8 s in that run, and we do not know why.

## The scenes

These are the longest stalls in milliseconds from `testing/hosts/check-takeovers.py`, once each, at 400 operations a second on cores that other
work oversubscribed five times. With no fault the same script gave 10 to 101.

| The active switch's host | First release | Now |
| --- | --- | --- |
| Sends 50 or 100 ms late | No service | 528, 165 |
| Sends 50 ms late, and the standby's host is gone | No service | 860 |
| Is cut off from a processor host, or deaf to it | Its task dies | 579, 562 |
| Cannot send to a blade host | 998, and four blades die | 558 |
| Is cut off from a processor host and the standby | 1,099 | 696 |
| Goes silent, without or with the leader | 1,250 | 180, 258 |

## What the checkers found

- **Wrong guess:** a switch that hears a processor is in touch with it. With only the switch's frames held back, the heartbeats kept coming and
  the programs stayed frozen for ever. Each heartbeat now names the last lease that arrived.
- A switch that was cut off together with one replica proposed every other part's death. Each grant of that one replica repeated what
  a majority had once granted, and counted as hearing the controller. We saw it in a log of the real processes; no seed had shown it.
- With that mended, the same switch killed whichever parts were heard last when the partition healed, since a majority had answered first.
  After an isolation it now gives every part as long again, up to 2 s, and then a whole silence timeout.
- A refused promotion was retried for 3 s, so it could succeed after the reason had passed. The standby now withdraws it.

## A rebuild that fills a link

An audit saw one needless takeover during a rebuild. We brought it about on five 8-core machines: two with a switch, two with blades, and one with
eight clients at 2,000 requests a second. One blade host's memory blades were killed and started again and again, so that 512 MiB moved back to it each time.
With no limit on its link there was no takeover in three rounds. Then we capped that link at 300 Mbit/s.

| Build | Seconds | Takeovers | Healthy blades declared dead | A rebuild took, s | Requests' median and longest, ms |
| --- | --- | --- | --- | --- | --- |
| 124d560 | 70 | 23 | 0 | None ended | Longest 3,657 |
| A switch stays while it hears the host | 130 | 5 | **2** | 42 and 51 | 1,233 and 7,684 |
| Rebuilds also pause, and pages count as signs of life | 130 | 0 | 0 | 17.5, four times | 4 and 535 |

The link could carry a rebuild in 14.3 s. Each row is one run, with a kill every 20 s in the first and every 30 s in the others.

**Wrong guess:** that heartbeats queued behind the pages. They were lost: their sockets had sent 3 to 27% of their bytes again, and TCP waits 200 ms, then 400, then 800.
Only the active switch's links carry pages, so the standby looked better whichever switch it was, and each takeover began the rebuild afresh.
The first change alone was worse in one way, since takeovers had at least emptied the link before anybody died.

| Option | Why, or why not |
| --- | --- |
| Always wait a whole silence timeout before giving way | A real cut would cost a second, where it costs half of one. Not built. |
| Pace a rebuild by its chunks' delays | A slow disk or a busy host would slow it too, and a short queue drops packets without delaying any. Not built. |
| **Pause all rebuilds while a heartbeat is missing** | The link is empty by the time that TCP sends it again. A part that is really silent costs them at most its timeout. |

We did not measure the pause without the other two rules. Tenants' own pages can fill a link too, and nothing pauses those, so all three stay.

## What is left

- A rebuild still fills a slow link between pauses, and tenants' p99 was 260 ms meanwhile.
- A slow link between the active switch and one host, with leases on time, causes no takeover. That host's requests are slow.
- A link that is reset or refused counts as a crash, and gets no second opinion.

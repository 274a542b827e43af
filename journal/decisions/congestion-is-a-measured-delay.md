# Congestion is a measured delay

**The problem.** After [takeovers fed an overload](../bugs/fate/takeovers-fed-an-overload.md), any takeover from a silent switch was a sign of congestion, and 256 requests a second or 256 tasks made it count.
A power cut is such a takeover. So one bystander turned a stall of 1.1 s into 4.1, and 260 idle exports into 10. Yet a network that really filled still cost a takeover, since the first switch had no sign.

## The rule

A full network makes things late, and a dead host sends nothing. So every sign is now something that was late and then came.

| Sign | Why it is sound |
| --- | --- |
| The lease has lapsed, and pages still arrive | They were in a queue, and the grants are behind them. The switch serves nothing meanwhile, so the queue empties. A cut or a slow host stops the pages too, and its grants stay late, so it is left as before. |
| Grants stay late but in time to serve, while pages flow | The rack is being served, so nothing is urgent. A host that is slow by less than a lease looks the same, and is left after a minute, or when the load ends. |
| A silent predecessor returns | It was only late. The sign used to be its silence. |
| The predecessor reported a delay, or a part that only the standby heard returns | As before |

Volume remains a condition, since an idle link cannot be full. It is counted in bytes that arrive, and not in requests that start: a congested switch starts few, which is why tasks had been counted.
A crowd's fourfold patience is now earned. The factor is the longest silence, in timeouts, from which a part has returned.

## What lost

| Option | Result |
| --- | --- |
| Any late grant under load is a sign | Every slow host under load would be kept for a minute, where it is left in 0.3 s. Not built. |
| Only a lapsed lease is a sign, for up to 3 s | It passed its first runs, and then had a takeover in 6 of 13. The queue often stands at less than a lease, or for longer than 3 s. |
| Withhold the lease until the queue is empty, and measure again | The ports' backlog takes seconds to arrive, so the test would cost more than the takeover. Not built. |
| A successor presumes that it is loaded for a second, as it used to | One seed in 12,000 then took long leases on an idle rack, and served nothing for too long. Resent requests arrive within milliseconds, so the presumption is gone. |
| Long leases while the queue empties | They would let the load refill it, so that the delay looked like a slow host's. Late grants do not count towards them meanwhile. |

## Results

| Script | Before | After |
| --- | --- | --- |
| A power cut beside a busy writer | 4.1 s | 1.14 s |
| A power cut at 46,000 requests a second: a task with a copy on that host · one without | Not run | 1.14 s · 0.17 s |
| A power cut beside 260 idle exports | 10 s | 1.1 s |
| 32 clients on links of 50 Mbit/s with queues of 8 MB | Takeovers | None in 15 shorter runs, on crowded cores. In three the switch briefly called itself slow, for [a second cause](../bugs/links/one-tenants-load-on-full-links-replaces-the-switch.md). |

**Not shown.** The [10,000 programs](../measurements/ten-thousand-programs.md) that led to the old rule have not run under the new one. A first silence there of over three timeouts now causes a takeover, where it took twelve.
A host that dies within 10 s of a real sign, under load, still costs 4 s.

A scenario had demanded that 256 idle tasks make a switch ignore a cut of 6 s, which is the bug. Its successor has the same cut, under load, after a silence of 2.5 s.
Another had demanded one takeover for late grants under load, and now demands none. The first scenario for a power cut under load passed without the change, since its reader was never served. It now checks that.

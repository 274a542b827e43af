# A slow memory blade

## The problem

A blade that answered 10 ms late made a program 15 to 85 times slower, for good, while `status` said `healthy`. Reads left a replica only after a fixed 20 ms,
every write waited for it, and only volumes moved off slow blades.

## What to measure

The last of these is the main measure, and the second [was added](#slow-only-with-pages).

| Measure | Verdict |
| --- | --- |
| The latency of page requests | It rises with a blade's own load, and with whoever shares its lane's core. A blade that has been emptied has none, so nothing shows its recovery. Direct access hides it. |
| Pings on the data lanes | They wait behind the same tenants, and only blades in use get them. |
| Heartbeats | Every blade gets them, at real-time priority where that is allowed. `fabric` does not delay them, so experiments need no switch. |

## The rule

Two slow samples make the switch ask all memory blades every 20 ms. A blade is slow if the lower quartile of its last 48 samples exceeds three times its peers' upper quartile by 0.5 ms.

- **Quartiles, and not medians.** A crowded host delays some share of everybody's heartbeats. If that share is a half, one of two blades has a slow median and the other a quick one half of the time.
  With quartiles the chance is about one in ten million windows, if the delays are independent. A unit test plays ten minutes at each of five shares.
- **A stall is at most 16 samples,** and heartbeats that queued behind it are none. With one sample for each, a blade that runs a tenth of the time would pass for quick. With no limit, one pause would empty a blade.
- **Another host's distance is subtracted,** and under load so is the delay that its blades share. Otherwise copies would chase the load from host to host.
- **Probation doubles,** from 10 s. In the unit test, a blade that is slow for 5 s in every 50 is cleared three times, and then stays marked.

## Result

In the simulator, a blade that is 5 ms late is marked and empty within 1.5 s. On real processes, with a blade that runs for one millisecond in twenty, the median write over six seconds takes 0.3 ms.
With `inject` delaying one of four blades by 1 and by 20 ms, in one run each, the blade was marked after 1.9 and 0.8 s, and empty 0.4 s later. A program with 512 MiB was then within 1.3 times of its rate before.
A rack on nine machines marked no blade, under load or during a rebuild.

So the target, within 1.5 times after 2 s, is met at 20 ms and missed by 0.3 s at 1 ms. A second of that is the 48 samples, and fewer would let a crowded host make a verdict by chance.

## Slow only with pages

Each pipeline already pinged the data lanes that it uses, four times a second and behind their pages. Mirrors get the same writes and, on one host, share a core. So comparing one pipeline's pings
with each other cancels most of the load that had ruled this measure out.

A lane lags if its round trip is 2 ms over three times both another lane's and its own blade's heartbeats. A blade is slow once every ping has lagged for 3 s. That is later than the target on purpose:
lanes wait for cores, so single samples are poor, and a wrong verdict moves a whole blade. Pings of a pipeline that rebuilds, and all pings under `fabric`, are ignored.
In the simulator, a blade whose pages alone are 5 ms late is left within 5 s. It has not been tried on real processes.

## A full link made a blade slow

With 10,000 programs on eight machines, both of two runs called one blade slow, by 189 and 235 ms, and moved 900 groups. That is about one retransmission, and four in a row filled the window of samples.
A stall of a blade on another host is now at most three samples. A unit test shows the mechanism, but we did not prove that it was the cause there.
The price is that a distant blade which alternates long pauses with prompt spells is not found.

## Left

- A blade that swaps is not found while the switch reads it through a window, since the pipeline takes those faults itself. Nor is one whose pages alone are under 2 ms late.
- An emptied blade gets no pings, so one that is slow only with pages is tried again after each probation.
- The pager is not told. It evicts to the stripes on a slow blade until those have moved, so a large blade slows its writers for as long as its rebuild takes.

# Switches took turns over a small MTU (links-9)

Found by a model tester, and fixed by a model.

**How it showed.** Two hosts each had a switch, a processor and a mirror, and large packets between them were lost. The switches replaced each other every 4.5 s, and all writes failed.

**Cause.** The standby tried only the processors that were distant from the active switch, which was its own neighbour.

**Fix.** A switch that took over from a stalled one, and loses pages within 10 s, has the standby try every processor.

**Cost.** None.

**Left.** The tasks on the other host wait until the fault ends.

**Tests.** `links/a-small-mtu-makes-the-switches-take-turns.py`.

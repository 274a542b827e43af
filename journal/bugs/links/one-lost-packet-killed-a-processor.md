# One lost packet after a takeover killed a processor (record-2)

Found by a model tester, and fixed by a model.

**How it showed.** The first packet of a processor blade's dial to the new switch was lost. The blade was declared silent 1.01 s later, with its tasks.

**Cause.** TCP repeats that packet after 1 s, which is all of `silence`.

**Fix.** A dial to another host's control lane gets one more socket every 0.2 s, up to five, and keeps the first that is answered. Nothing has been sent by then, so neither machine notices.
A first fix replaced the socket once. A tester then showed that a cut of 0.5 s swallows the switch's dial to a blade in the same way, and that would have lost both packets.

**Cost.** A dial to a host that is off holds five descriptors.

**Tests.** `links/one-lost-packet-after-a-takeover-kills-a-healthy-processor.py` and `links/a-lost-dial-turns-a-short-cut-into-a-blades-death.py`.

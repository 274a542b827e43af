# One lost packet after a takeover killed a processor (record-2)

Found by a model tester, and fixed by a model.

**How it showed.** The first packet of a processor blade's dial to the new switch was lost. The blade was declared silent 1.01 s later, with its tasks.

**Cause.** TCP repeats that packet after 1 s, which is all of `silence`.

**Fix.** A dial to another host's control lane starts again from a new socket, once, if it has not connected after 0.2 s. Nothing has been sent by then, so neither machine notices.

**Cost.** Where a round trip exceeds 0.2 s, each such dial takes that much longer.

**Tests.** `links/one-lost-packet-after-a-takeover-kills-a-healthy-processor.py`.

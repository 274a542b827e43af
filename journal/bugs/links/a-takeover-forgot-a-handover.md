# A takeover forgot a handover (links-4, library-16)

Found by a model tester, and fixed by a model.

**How it showed.** The active switch was killed during a processor blade's handover of 2 s. Its successor declared the blade dead after 1 s, with its tasks.

**Cause.** Only the old switch knew that the silence was excused.

**Fix.** Each renewal tells the standby of the handovers and their remaining times. A new one is sent before the lease that lets the handover begin.

**Cost.** The protocol changed.

**Tests.** `links/a-takeover-during-a-handover-ends-the-blades-tasks.py` and `library/a-takeover-in-a-slow-handover-ends-its-tasks.py`.

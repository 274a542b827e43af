# A takeover waited for a trial that could not change it

A model tester found it, and another model fixed it.

**How it showed.** The takeover from a switch that could not be dialled took 1.3 s, if its host also had a blade (record-3).

**Cause.** The standby's trial of that blade failed only by running out.

**Fix.** The switch does not wait for trials of sound parts on its own host, if the standby would be better even after failing them. Other trials are still awaited, since a stall must outlast its own. It costs a second ranking, at most every 100 ms.

**Test.** `record/a-takeover-for-dials-waits-for-a-blades-trial`.

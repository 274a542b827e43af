# A late turn to exit passed for a late notice

Id: client-6. A model tester found it.

A mount that stalled for 0.25 s while 40 of its users failed together failed too. It compared each user's lease with its turn to exit, which comes up to three seconds after its notice.

The control page now has the time of the notice itself. That costs one word.

**Test.** `client/a-groups-failure-takes-a-stalled-mount-along.py`.

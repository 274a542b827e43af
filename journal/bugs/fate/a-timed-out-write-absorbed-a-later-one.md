# A write that had timed out absorbed a later one (record-3)

Found by a model tester, and fixed by a model.

**How it showed.** A region's blades were paused until a write ended with `EIO`. Another task then wrote the same pages,
and was acknowledged when the blades resumed. The pages held the failed write for good.

**Cause.** The switch [absorbed](../../measurements/page-path-speed.md#absorbing-writes) a write into another task's unconfirmed write of the whole page: it ordered the
new one first and dropped its data. That is right only while the first write's caller still waits.

**Fix.** Absorbing is removed. The tester proposed to absorb only before the first write's expiry. But a caller also gives up when
its NBD connection hangs up, its export ends with `ESHUTDOWN`, its port is dropped or its process is killed. Each of those can be
seen outside before the switch hears of it, so no check in the switch is enough.

**Cost.** Every write to a hot shared page goes to the blades, which slows `bench pages --scattered`. Private regions and volumes never absorbed.

**Tests.** The scenario `a_write_that_timed_out_undoes_no_later_one`, the knock-out `a-write-is-applied-beside-an-unconfirmed-one`, and
`testing/regressions/history/timed-out-write-absorbs-a-later-one.py`. The four knock-outs of absorbing's own rules went with it.

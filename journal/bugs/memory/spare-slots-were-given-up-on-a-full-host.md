# Spare slots were given up on a full host

**How it showed.** `a-full-host-ends-a-shrinking-program` failed in 2 of 160 loaded runs. A program that had freed most of its memory was ended, because a blade refused its page.

**Cause.** When no blade takes a new page, evictions can only overwrite the slots that the program has freed. The shrinker knew that, and first tried to write one hole.
The sweep that discards those slots every 5 s did not. A slow run met it.

**Fix.** The sweep makes the same probe, on a thread of its own, since a silent blade must hold up neither the tracer nor a reclaimer. It costs a port and two requests, at most every 5 s and only when there are slots to give up.

**It failed once more,** in one of about five runs of `MODE=late` beside other tests, which kept its cores from it for 9 of 28 s. The logs do not show why. By reading there are two ways.
A late write stalls its stripe, and evictions then preferred holes elsewhere to the stale slots there. They no longer do once a probe has been refused. The other way is below, so the script keeps cores of its own.

**What is left.** A host that fills after the slots have gone still ends a program that then needs a new one, as it does any program. Keeping slots against that day would undo the packing of idle programs.

**Test.** `MODE=late` of that script waits for two sweeps.

# A resize to `auto` kept a service from restarting (control-5)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** After its next crash it waited for ever.

**Cause.** The resize checked nothing, and a new start under an automatic cap needs 64 MiB.

**Fix.** The resize of a restarting service is refused unless that start fits.

**Test.** `testing/regressions/controller/a-resize-to-auto-keeps-a-service-from-restarting.py`.

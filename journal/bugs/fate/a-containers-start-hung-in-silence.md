# A container's start hung in silence (use-6, use-11)

Found by a model tester, and fixed by a model.

**How it showed.** `podman start` never returned if a hook had left a helper on the host, or if the controller had no majority.

**Cause.** It waited without limit for the last task to end.

**Fix.** A new start kills what is left of that task, and is refused with the reason after 20 s.

**Tests.** `containers/a-hooks-helper-blocks-the-next-start.py`, `containers/a-restart-without-a-majority-hangs-in-silence.py`.

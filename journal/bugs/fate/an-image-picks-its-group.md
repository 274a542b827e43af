# An image picks its group

Found by a model tester. It is open.

**How it shows.** Up to Podman 4.5, an image's own annotation can put its container in any group of the runtime's tenant, so its crash fails that group.

**Cause.** Not established.

**Fix.** None was attempted.

**Test.** `testing/regressions/containers/an-image-picks-its-group.py`, which is expected to fail.

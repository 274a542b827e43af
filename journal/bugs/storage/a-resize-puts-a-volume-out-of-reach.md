# A resize puts a volume out of reach (a-resize-puts-a-volume-out-of-reach)

Found by a model tester. It is open.

**How it showed.** A volume was resized to 128 TiB, and a spread one to 11 GiB in 339 steps on 32 pipelines. Each was `healthy`, and could never be mapped again. After the first, `backup` failed and saved no tenant.

**Cause.** A mapping's extents must fit in one packet of 128 KiB, and neither a resize nor a creation knows that bound.

**Test.** `testing/regressions/storage/a-resize-puts-a-volume-out-of-reach.py`.

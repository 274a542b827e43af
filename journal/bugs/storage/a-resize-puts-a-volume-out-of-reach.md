# A resize puts a volume out of reach (a-resize-puts-a-volume-out-of-reach)

Found by a model tester.

**How it showed.** A volume was resized to 128 TiB, and a spread one to 11 GiB in 339 steps on 32 pipelines. Each was `healthy`, and could never be mapped again. After the first, `backup` failed and saved no tenant.

**Cause.** A mapping's extents had to fit in one packet of 128 KiB, and neither a resize nor a creation knew that bound.

**Fix.** A longer answer goes in a file in memory, which also rescues the volumes that are that large already. A task that names several at its start is still refused if they pass that size together.

**Test.** `testing/regressions/storage/a-resize-puts-a-volume-out-of-reach.py`.

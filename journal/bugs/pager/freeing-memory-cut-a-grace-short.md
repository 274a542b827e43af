# Freeing memory cut a grace short

Ids: idle-6. Found by a model tester at 0ef09670.

A failed program that unmapped memory at its SIGTERM was killed at once. The pager discarded the freed slots, the rack refused that to a failed task, and the pager took the refusal for its own failure.

It no longer discards once its task has failed.

Test: idle-6.

# Trims of holes renew a share (memory-6)

Found by a model tester. It is open.

**How it shows.** A growing tenant that trims holes takes the whole reserve, and a small tenant's first page is refused.

**Cause.** By reading at 0ef09670: Discards are credited in full (`core/switch/src/group/sequence.rs:308`). The journal admits it, and the manual does not.

**Fix.** None was attempted.

**Test.** `testing/regressions/memory/trims-of-holes-renew-a-share.py`, which is expected to fail.

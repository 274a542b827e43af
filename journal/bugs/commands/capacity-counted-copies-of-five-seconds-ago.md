# `capacity` counted the copies of five seconds ago

A full run found it, when `the_operator_sees_floors_loans_and_their_past…` read 34 MiB for a program of 64. A model reviewer named the cause.

**Cause.** A program's pages are its local ones, plus its remote ones, less those that are both. The first two figures were fresh. The third came from the last sweep for lapsed copies, up to 5 s earlier.

**Proof.** A program keeps reading 64 MiB, and its cap changes. On the old build, `capacity` then gave 26 MiB for seconds after a cut from 56 to 16 MiB, and 104 MiB after the opposite raise.

**Options.** Clamping the count to the local pages mends only the cut. An exact count would need a hook at each of a dozen places that change a slot, and in the operations on whole chunks.

**Fix.** `Table::set`, which every fetch and eviction passes, counts the pages that arrive or leave with a slot, and the table adds that to the sweep's count when it is unlocked. The next sweep corrects what whole-chunk discards have left, and the clamp bounds it until then. It costs one atomic addition for each batch of pages.

**Test.** `memory/capacity-miscounts-a-program-whose-cap-changes`, in both directions. The bound in the pool's test is unchanged.

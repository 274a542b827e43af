# A read that an express link lost held a group's writes

**How it showed.** As 10,000 programs woke on a full network, one or two on every other machine never finished. They waited for a healthy blade "to answer, or to be declared dead", while no group counted as stalled.

**Wrong guesses.** A lost wake-up from a doze, and then starvation between two mirrors' queues. The first would have left no request waiting, and the second would have named no blade.

**Cause.** A demand read was late on an express link, so its replica counted as silent and the mirror answered it. The express link was then given up with the first answer in it.
A silent replica holds its group's writes until it answers something, and reads avoid it, so nothing was ever asked of it again.

**Fix.** Each round sends such a replica a read on its own link. Clearing the silence would have been simpler, but writes would then queue at a blade that really is silent, and block the reads of their pages.

**Test.** `writes_go_on_after_the_express_has_lost_a_read_that_the_mirror_answered`.

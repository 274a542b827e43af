# A killed child's launcher kept its locks

Ids: pager-4. Found by a model tester at 0ef09670.

The locks and pipes of a child that was killed just after its fork stayed open for 10 s. It had died before it reported its evictor's launcher, which shares its descriptors, and waited as an orphan.

An unclaimed launcher is now killed as soon as no thread is starting an evictor. The killed thread waits at its exit until its launcher has let the descriptors go.

Test: pager-4.

# An unlimited stack stopped the heap

Id: paged-1. A model tester found it at 27a980e6. Under `ulimit -s unlimited`, `brk` failed once the heap had grown by 1 MiB.

**Cause.** The stub's area went 1 MiB above the last mapping under the stack. In that layout this is the heap.

**Fix.** In a gap of over 4 TiB it goes a quarter of the way down from the stack. The middle would do as well, except that a static position-independent program's heap begins there.

**Test.** `paged/an-unlimited-stack-stops-the-heap.py`, both ways.

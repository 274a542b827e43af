# A small write zeroed the rest of its page (memory-1)

Found by a model tester, and fixed by a model.

**How it showed.** On a host that went in and out of a shortage, acknowledged writes of 512 bytes zeroed the rest of their pages on both copies, within two seconds.

**Cause.** During a shortage the switch fetches a page to learn what a write adds, and it sent the blades the merged page. A write that started after the shortage
had ended left its short body as the base, which was taken for a hole. The next write was merged into zeros.

**Fix.** A write to memory goes to the blades as it came, so a base can only set the charge. A short body makes the base unknown.

**Cost.** During a shortage, each of several small writes to one page costs a read.

**Test.** `memory/a-small-write-zeroes-the-rest-of-its-page.py`.

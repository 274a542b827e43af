# A short discard zeroed too much

Id: paged-3. A model tester found it.

`process_madvise` discards at most 2 GiB less a page. The pager took a count that ended within a range for a hole in it, and dropped the remote pages of the whole range.

The ranges are now cut at the entry, as the kernel cuts them. That costs nothing.

**Test.** `paged/a-short-discard-zeroes-pages-beyond-its-count.py`.

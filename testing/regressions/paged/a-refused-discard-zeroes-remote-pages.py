# expected to fail: If `process_madvise` refuses a discard with `EINVAL`, and its range has a locked page, the caller's remote pages before that page read as zeros.
# loss: lost data
"""A `process_madvise` with MADV_DONTNEED that names another process fails with EINVAL, and changes nothing. Under `run` it fails too,
but the caller's own remote pages are gone, up to the first locked one. Bad flags and bad lengths do the same. CONTROL=1 locks nothing.

Promise 8: a program never runs on a zeroed page.

Cause (read, and borne out by the control): `Discard::finish` in crates/access/pager/src/trace/memory/call.rs takes every EINVAL for
a discard that stopped at the first mapping which would refuse it."""

from rare_calls import compare

compare("discard")

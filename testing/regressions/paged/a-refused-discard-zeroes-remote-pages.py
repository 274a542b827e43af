"""A `process_madvise` with MADV_DONTNEED that names another process, or has bad flags or lengths, fails with EINVAL. The caller's own
remote pages must stay, though a locked page among them would give the same error. CONTROL=1 locks nothing."""

from rare_calls import compare

compare("discard")

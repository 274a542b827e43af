"""`process_madvise` with MADV_DONTNEED discards at most 2 GiB less a page, and returns that count. The remote pages of the rest of that
range must keep their contents. CONTROL=1 asks for 1 GiB, which the kernel takes whole."""
# id: paged-3 at 27a980e6

from compare import compare

compare("short-discard")

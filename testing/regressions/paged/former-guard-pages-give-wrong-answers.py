"""Pages that were once guard pages must be fetched for the calls that cannot wait: PAGEMAP_SCAN, /proc/self/mem, FUTEX_WAKE_OP and an
`mremap` of two mappings. CONTROL=1 installs no guards."""
# id: paged-6 at 27a980e6

from compare import compare

compare("scan", "former-guards")

"""A discard passes a sealed, read-only mapping of a file, and fails at a later locked page. The remote pages between the two must read
as zeros. CONTROL=1 seals nothing."""

from compare import compare

compare("sealed-file")

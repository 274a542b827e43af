# id: gate-5 at 0ef09670
# expected to fail: After a `pwrite` to a library, its table's untouched pages, and discarded ones that have been read, keep the old contents.
"""A program maps a file as a library, and then writes to the file. Natively the table's unwritten and discarded pages show the write.
Under `run` they keep the old contents. With CONTROL=1 the table stays writable, and so is not copied."""

from scene import play

play("tables.c", "rewrite")

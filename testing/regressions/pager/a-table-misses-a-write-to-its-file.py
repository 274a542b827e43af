# id: gate-5 at 0ef09670
"""A program maps a file as a library, and then writes to the file. Natively the table's unwritten pages show the write, whether or not they were discarded.
They must not keep the old contents. With CONTROL=1 the table stays writable, and so is not copied."""

from regressions.gate.scene import play

play("../gate/tables.c", "rewrite")

# id: gate-6 at 0ef09670
"""A child grows a table past its file's end with `mremap`, and passes the new part to `write`. Natively that gives EFAULT.
The table's last pages were never written, and the task must not be ended. With CONTROL=1 the table stays writable, and so is not copied."""

from regressions.gate.scene import play

play("../gate/tables.c", "grow-past-end")

# id: gate-6 at 0ef09670
# expected to fail: A child grows a table past its file's end with `mremap`, and passes the new part to `write`. The whole task is ended with 123.
"""A child grows a table past its file's end with `mremap`, and passes the new part to `write`. Natively that gives EFAULT.
Under `run` the whole task is ended. With CONTROL=1 the table stays writable, and so is not copied."""

from scene import play

play("tables.c", "grow-past-end")

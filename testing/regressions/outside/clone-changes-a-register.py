#!/usr/bin/env python3
# id: outside-3
# both ways: it tests the pager
"""`clone` with CLONE_UNTRACED returns with a changed rdi. With CONTROL=1 the flag is left out."""

from trial import *

fw("up", "--detach")
ended = fw("run", "--local", "8MiB", "--", build("clone-register.c"), *["plain"] * CONTROL, check=False)
verdict(ended.returncode, f"status {ended.returncode}")

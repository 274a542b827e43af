#!/usr/bin/env python3
# id: tracer-2
"""A resumed write looks up its descriptor's number again, and sends the rest to whatever has that number now."""

from regressions.tracer.area import scenes

scenes(["reused", "reused_send"], ["child", "freeze"], "a client got the bytes of another")

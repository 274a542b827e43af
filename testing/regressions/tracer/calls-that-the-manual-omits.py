#!/usr/bin/env python3
# id: tracer-5
"""An ignored signal ends a lingering close, shortens recvmsg with SO_PASSCRED, and shortens a filtered writev."""

from regressions.tracer.area import scenes

scenes(["linger", "credentials", "vectored"], ["child"], "an ignored signal showed")

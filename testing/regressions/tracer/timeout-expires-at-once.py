#!/usr/bin/env python3
# id: tracer-9, K16
"""K16: a call is charged with the time of the sleep before it, so its timeout expires at once."""

from regressions.tracer.area import scenes

scenes(["early"], ["child"] * 4, "a send timed out early")

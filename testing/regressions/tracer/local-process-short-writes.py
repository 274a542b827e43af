#!/usr/bin/env python3
# id: tracer-4
"""The calls of a process that stays local are not resumed: writes are short, and timeouts start again."""

from regressions.tracer.area import scenes

scenes(["sandboxed_pipe_write", "sandboxed_timed_wait"], ["child"], "an ignored signal showed")

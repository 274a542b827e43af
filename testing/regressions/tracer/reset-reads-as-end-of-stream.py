#!/usr/bin/env python3
# id: tracer-1
"""A resumed call uses up its socket's error. An aborted upload then reads as complete, and a writer dies of SIGPIPE."""

from regressions.tracer.area import scenes

scenes(["reset", "broken"], ["child", "freeze"], "the reset of a connection was lost")

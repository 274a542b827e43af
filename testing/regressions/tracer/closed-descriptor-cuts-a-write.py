#!/usr/bin/env python3
# id: tracer-2b
"""A blocked write whose descriptor another thread has closed fails at an ignored signal. Natively it goes on to its end."""

from regressions.tracer.area import scenes

scenes(["reused_whole"], ["child"], "the first client did not get all of its bytes")

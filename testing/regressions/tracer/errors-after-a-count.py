#!/usr/bin/env python3
# id: tracer-1b
"""After an ignored signal, `recvmmsg` loses its socket's error, and `sendfile` and `splice` report a reset in place of
their count."""

from regressions.tracer.area import scenes

scenes(["refused", "broken_file", "broken_pipe"], ["child"], "a count or an error was lost")

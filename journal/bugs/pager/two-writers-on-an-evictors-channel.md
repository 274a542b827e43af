# Two writers on an evictor's channel

Ids: cases-1. Found by a model tester at 0ef09670.

One run in ten of threads with shared buffers was ended, with "one of its evictors was killed".

A command and the byte with its descriptor were two writes, and `EMPTY` was sent without the channel's lock. When it came between them, the evictor read every later command one byte out.

One lock now covers each whole message.

Test: cases-1, which makes 90 runs.

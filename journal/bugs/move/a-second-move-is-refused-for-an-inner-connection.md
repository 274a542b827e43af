# A second move is refused for an inner connection (a-second-move-is-refused-for-an-inner-connection)

Found by a model tester. It is open.

**How it showed.** A service listened on a Unix socket on its `--volume`. After one move it connected to that, and every later move failed with CRIU's "External socket is used". 0.7.0 moved it.

**Cause.** `add_socket` tells an inner connection by `SO_PEERCRED`. The pager has rebuilt the listener, so the client's end names the pager and is taken out, while the server's end is left to CRIU. From the code, a move between hosts rebuilds every listener in that way.

**Test.** `testing/regressions/move/a-second-move-is-refused-for-an-inner-connection.py`.

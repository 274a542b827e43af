# An exec or an exit beside a spawn

Ids: pager-2, pager-11. Found by a model tester at 0ef09670.

An exec beside a `posix_spawn` and a discard ended the whole task. An exit beside a spawn left the child hanging in `execve`.

In the first, the thread in the exec counted as a survivor in the memory of the thread that it had killed. No thread of the same process counts now.
In the second, the exit had dismissed the evictor, and a `vfork` still got in. That child is now killed before it runs, as if the exit had come a moment sooner.

Tests: the scripts with those ids.

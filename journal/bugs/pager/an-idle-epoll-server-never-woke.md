# An idle epoll server never woke

Ids: idle-4, idle-5, idle-8. Found by a model tester at 0ef09670.

Redis hung for good at its first request after 25 idle seconds. A failed server ran on after its declaration, since its SIGTERM set off the same hang.

A resting pager scanned the descriptors before it started a server. The kernel writes an epoll set's `fdinfo` under that set's mutex, which the waking thread held while it waited for the page of its events.

`descriptor_field` no longer reads the `fdinfo` of an epoll set or an io_uring, whoever asks. A server also starts before the scan, and only eviction waits for it. It costs a `readlink` for each descriptor.

Tests: the scripts with those ids.

# Whole pages through FUSE

## The problem

FUSE cuts a direct read or write after 256 pages of the caller's memory. With a buffer 16 bytes into its page, the cut falls 16 bytes
before the end of a page of the file, and another task can see that page half written. A call with 1,024 buffers of 4 bytes is cut
three times within one page. A request does not say whether more of its call follows.

## The options

| Option | Why not |
| --- | --- |
| A smaller `max_write`, so that the cut is by bytes | It is on a page boundary only if the call starts on one and has one buffer |
| Answer short, at the last page boundary | The kernel ends the call there. Programs rarely expect that of a file, and a call within one page has no boundary. |
| Hold the last piece until the next request | If none comes, an acknowledged write is lost |
| Go through the page cache | Reads would be stale, and a shared `mmap` would be allowed |
| Look at the caller's system call (chosen) | It costs a read or two in `/proc` for each request of 256 bytes or more that ends in mid-page |

If the call goes on, the rest of the page is read, or taken from the caller's buffers and written, in the same page operation. The
next request of the same call uses that result. Nothing is acknowledged before it is on the blades.

A call through io_uring or AIO cannot be looked at. If its request is long enough to have been cut from one buffer, it is answered
short. A shorter one may have been cut for its number of buffers, but answering all of those short would break every unaligned call.
So it is served, and the question moves to the thread's next request, if that begins where this one ended:

- In `io_submit`, a write that begins where none of the submitted calls does is the rest of one. It is refused, and the call returns
  the count so far.
- For a read the page is read again. If the part already given, or else the part now wanted, is unchanged,
  one answer is right for a new call and for the old one. Otherwise the request gets `EAGAIN`: a short count for the old call, an
  error for a new one. It is refused twice, because io_uring itself asks again for the rest of a short read.

All of this needs a call's requests to come one at a time, so `--map` turns off FUSE's asynchronous direct I/O, which the library
asks for by default. `io_submit` on a mapped file therefore waits for its calls.

A vectored write through io_uring with more than 128 buffers can still tear a page. We found no way to tell its second request from
a new call that appends:

| Sign | Why not |
| --- | --- |
| `write_bytes` in `/proc/TID/io`, which we expected to grow as a call begins | We built this. It stays zero for these files. |
| Queue for the inode's lock, which a call holds throughout | The next call can overtake the waiter, and would be refused in error |
| The ring's entries | They may be reused as soon as they are submitted |
| Forbid vectored writes on the rings of a task that has maps | It is exact, but breaks every such write, to sockets too |

## Linux 6.8

Before 6.9, FUSE holds the caller's pages by a plain reference. `UFFDIO_MOVE` refuses only pinned pages, so the pager could evict one
while a read fills it. We have no such kernel to test on, and `--map` is refused there.

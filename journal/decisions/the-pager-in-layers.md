# The pager in layers

Eight of the 13 tested wrong answers were the pager's, and the next features (one pool of local memory for a host, and moving a live program) both change it. It could not be changed in parts.
`Tracer` had 40 fields and 433 methods in 62 files, with seven unit tests. A `Space` held its whole `Pager`. This change alters no behaviour.

## Measuring cycles honestly

By imports, the largest cycles had 41 files in the pager and 36 in paging. But a method in another file's `impl Tracer` needs no import, so moving the struct to a file of its own would have
"fixed" most of that and changed nothing. `scripts/check-layers.py` therefore also counts calls of methods. It does so by text: a call counts if its receiver is `self` or is named after the type,
or if no other function in the product has its name. It misses a common name on an oddly named receiver, and calls through function pointers and traits. A first version took names that were unique only
in one crate, and saw `guard` call `First::has_ended` where it calls `Companion::has_ended`.

| | Before | After |
| --- | --- | --- |
| Largest cycle in the pager, with calls | 70 files | 3 |
| Largest cycle in paging, with calls | 49 files | 6 |
| Fields of `Tracer` | 40 | 23 |
| Methods of `Tracer` | 433 in 62 files | 272 in 66 |

## What the cycles were made of

We expected deep recursion between handlers, and were wrong. Once the records had left the handlers' files, ordering the files so that the fewest uses pointed upwards left about 50 such uses.

- **Most were helpers in the wrong file.** `has`, `int` and `again` lived in whichever handler first needed them, and so did `release`, `own` and `is_execing`. They went to `calls`, to `Census`, or down a layer.
- **`inject.rs` was five layers in 817 lines.** It now is: sending a thread into the stub, restoring it, starting an evictor, attaching, and following the traps.
- **Four were real recursion into the dispatcher.** All were tail calls, so they became the results `Unhandled::Anew` and `Unhandled::Reroute`, on which `attempt` loops. No arm was reordered.
- **In paging, a space needed only its accounts.** It now holds a `Ledger` and the queue of requests. The pager starts servers and reclaimers, which use the pager, so it is given their main functions
  by `steering.rs`. That recursion still happens when it runs, and the check does not see it.

The cycle of six is `Pager` with the shared objects, which still hold it, and with the two things that start threads for it.

## Options

| Option | Outcome |
| --- | --- |
| Every handler returns `Resume`, `Answer` or `Inject`, and never touches a thread | Not done. Resuming can itself inject (a borrowed thread may be handed over), and several handlers act after it. That is a change to some 200 returns, each needing thought. |
| `Deref` from `Pager` to `Ledger`, to spare the renaming | Rejected, since it would hide which of the two a function needs. |
| One context struct that every handler borrows | Rejected: it is `Tracer` under another name. Functions name the parts that they use, which makes some calls long. |
| `way(id)` in place of every `is_untraced(id)` | Only where all three cases matter. Telling a borrowed thread from a traced one can take two system calls. |

The moves were made by script, and checked by the compiler and by the pager's tests in both ways. Speed was not measured. The only new work on a fault's path is one more pointer to the ledger.

## What is left

- The steps that end a stop are still methods of `Tracer`, so they can reach any part of it. Folders still depend on each other, since a `Thread` holds each handler's record.
- The thread-local in `host/sys/src/ptrace/stand_in.rs` still decides whether a request goes to ptrace or to the gate. Deleting it means a handle from `Control` at every such request.
  The methods must leave `Tid` in the same change, or a missed call would compile, and fail only for an untraced thread.
  It was looked at again for the last release, and stays. Ten operations consult it, at about 220 places, and 81 files import their trait. Some are free functions and closures that have only a `Tid`, or that run
  while `Tracer` is borrowed, so the change is not mechanical. It would gain no behaviour, and only the whole suite, in both ways, could check it. Like ptrace's own state, the value belongs to the tracer's thread, and is set once.
- `Processor` has `Holds`, `Proposals` and `Clients`, but 16 of its files still form a cycle, and the check does not cover it. Moving its struct out of `machine.rs`, and the state of
  `services`, `shutdown`, `resize`, `pending` and `wakers` out of their handlers' files, is the same cure.

## For the next features

A pool changes the cap through `Pager::resize`, and can publish its demand from `Pager::tick`. A move needs the `Ledger`, which has the slots and the key of their digests, and each space's `Table`.

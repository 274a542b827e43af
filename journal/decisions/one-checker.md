# One checker, and one rack driver in each language

## The problem

A review of the design found the test tools in the wrong place, and several times over. `chaos` and `bench` were 41% of the command's
crate. Linearizability, fences and the domain oracle existed in Rust and again in Python. Five Python classes each wrapped the command line in their own
way, and three Rust files each encoded NBD requests.

## Where the tools live

A second binary would have kept them out of the shipped one, but `cargo install` of one package would then have lost `fatewire chaos`. So they are the
library `testing/lab`, which the command links, and what both need to start and break parts is `crates/host/cluster`.

## One checker

The audit's scenarios now send their histories as JSON to `testing/check`.

| How Python reaches it | For | Against |
| --- | --- | --- |
| A small binary of `testing/check` | The audited binary does not judge itself | Every host of a multi-host audit needs a second file or a compiler, and the audit runs under `sudo` |
| The hidden command `fatewire judge` (chosen) | The audit's command lines and deployment are unchanged | An older release needs a newer binary beside it, which the audit looks for in `target` |

The independence that matters is kept: the crate still depends on no other. The audit also feeds the judge 53 wrong records before every run.

The Python oracle did more than the Rust one. Rust only accepted or rejected a declared domain. Python predicted the domain, to compare it with `what-if`, and
listed the links between regions, to compare them with `status`. Both became queries on the Rust oracle's existing rules.

Before the Python checkers were dropped, both versions judged the same random inputs. There was no disagreement.

| Check | Cases | Of those, violations or non-empty answers |
| --- | --- | --- |
| Linearizability | 6,000 | 1,890 |
| Late acknowledgements | 6,000 | 2,166 |
| Fences | 6,000 | 2,001 |
| Domains | 1,774 | 1,209 |
| Links | 7,200 | 1,325 |

The cost is that a mistake in the one checker is no longer caught by a second. What remains against that is the comparison with an exhaustive search, the wrong
records of both test suites, and the knock-outs.

`bench` cannot keep a record of millions of requests a second, so its constant-space check stays, as `testing/check/src/online.rs`. Checks that belong to one
scenario, such as values across a reset or a minority's refusals, stay with that scenario, because they exist only once.

## Drivers and NBD clients

One driver for both languages was considered and not built. The Python scenarios test the command line itself, and time their signals to milliseconds, so a
Rust driver behind a pipe would add delay and hide what they test. Python has `testing/harness/driver.py`, which the scripts' own classes extend. A few benchmarks that only
run `up` and `down` still call the command directly.

In Rust, `tests/cluster/harness.rs` is the driver for tests. `chaos` cannot use it, because it ships to users and must return errors where a test panics. It uses
`fatewire-cluster`, as `inject` does.

Likewise there is one NBD client in each language: `testing/nbd-client` and `testing/auditor/nbd.py`. The server's session tests take their constants and request
headers from the first. They keep their own parser for options and structured replies, which no other client needs.

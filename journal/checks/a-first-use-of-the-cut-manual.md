# A first use of the cut manual

A model that had not seen the code installed Fatewire and followed [A first rack](../../docs/first-rack.md). It then tried to break three features that had had no tester, and compared the manual with the longer one before it.
It found no loss of data and no wrong page. The demo's last step claimed a move that it had never made.

All of it ran on one busy machine with Linux 7.3, with release builds of 78bdb9a9 and of a commit from the same hour. Hosts were network, mount and pid namespaces on a bridge.

## The demo never moved its cache

With CRIU, the demo's drain was refused in 8 of 8 runs, with CRIU's "External socket is used" or "closed in-flight socket". Its client reads through a Unix socket, and CRIU cannot save a connection whose other end stays behind.
The demo still ended with "All reads were right", and its report said `moved`, which meant only that the step had run. The test asserts that field, so it passed.

The first guess was the tester's namespaces, but it failed without them too. By themselves, five moves with no client worked, as did one with a TCP client, and one with a Unix client was refused.
A demo that closes its client first and compares the blades moved Redis in 31 of 31 runs. That is the demo now, so no client reads during its move.

## Following the manual

`cargo install --git` and the release archive both gave a working binary. The README's commands ran as written, and so did the first rack, twice. The systemd units were not tried.

| What puzzled the reader | What changed |
| --- | --- |
| The page named ports 7400 to 7999, but the cache is asked on 6400 from another host. Its blocks also need one `bash` throughout. | It says both. |
| When the host was lost, the cache had no remote page, so its digest proved little. | It gives a `resize`. With 29 MiB remote, the digest was the same after the loss. |
| It said what to do if the lost host was `a`, which it never picks, and not that a rebooted host needs its variables again. | Both are mended. |
| The archive's manual has links to the journal and the sources, which it lacks. | The page on installing says so. |
| `status` reported two silent replicas just after the first `up`. | Nothing. It is a known issue. |

## Three features

| Feature | Tried | Result |
| --- | --- | --- |
| `capacity` | 200 MiB of random pages, and of pages that pack to a quarter. Each also with the second copy on disk. | Each blade's `USED` was within 1 MiB of `/proc`. Packing turned 202 MiB lost into 70 saved. |
| | A region and a volume of the stated room, and 1 MiB more | The first were made, and the second refused. The manual did not say that the room leaves out the reserve for a rebuild. |
| `restore --only`, `--no-start` | Two tenants with the same names, snapshots, both kinds of mount, services, bad selections, and a storage blade killed before or during the command | The restored contents that were read were right, and the other tenant's were untouched. |
| | SIGKILL after 50 to 450 ms, five times | The old volume stayed, and a repeat restored it. No kill came after the volumes had appeared. |
| `pool`, `top` and the page's panel | Three pools, with ranges, a fixed cap, `auto` and a queued job, through changes of size and a host's loss | They agreed, and a tenant saw only its own tasks. |

It also found advice from `restore --only` that could not help, and a restored volume that was called a clone. Both are fixed. Two misleading values of `limited_by` are in [the known issues](../../docs/known-issues.md#without-a-test).

## What the cut had lost

Every sentence of the old pages that the new ones lack word for word was read against them. No upgrade step was missing.
These limits came back: a program's memory can grow with fewer copies, and lies on several pairs of blades; a host's stall is forgiven for only 10 s; a busy host packs slowly; `run` refuses another time namespace.
About a dozen sentences whose subject or reason had been cut were rewritten.

# The journal

Each entry says what the problem was, what was tried, and what lost. It describes its own time, and [the manual](../README.md#manual) describes today.
`decisions/` has designs, `measurements/` figures at one commit, `checks/` reviews and audits, and `bugs/` each fault with its cause.

## Start here

| Question | Entries |
| --- | --- |
| How does a page reach a blade? | [The page path](decisions/shape-of-the-page-path.md), [direct access](decisions/direct-access.md), [sealed pages](decisions/sealed-pages.md), [demand reads](decisions/demand-reads-first.md) |
| How is an unmodified program paged? | [Catching its memory](decisions/catching-a-programs-memory.md), [the gate](decisions/programs-run-untraced.md), [a true cap](decisions/a-true-cap.md), [victims](decisions/choosing-victims.md) |
| What does a full host cost? | [A miss on one core](decisions/a-miss-on-one-core.md), [a few idle cores](decisions/a-few-idle-cores.md), [fewer faults](decisions/fewer-faults-under-the-same-cap.md), [taking turns](decisions/processes-take-turns.md) |
| What does a full rack need? | [Packed pages](decisions/packing-cold-pages.md), [rebuilds](decisions/rebuilding-with-the-whole-rack.md), [slow blades](decisions/a-slow-memory-blade.md), [idle programs](decisions/an-idle-program-dozes.md) |
| Who dies together, and when? | [Holding a domain](decisions/holding-a-domain.md), [leases](decisions/leases.md), [hearing of a crash](decisions/hearing-of-a-crash.md), [derived output](decisions/derived-output.md) |
| Which copy is current? | [One rule](decisions/one-rule-for-which-copy-is-current.md), [eras](decisions/eras.md), [the disk store](decisions/the-disk-store.md) |
| How is it built and tested? | [Cores without I/O](decisions/cores-without-io.md), [the rack's state machine](decisions/the-rack-state-machine.md), [simulation](decisions/simulation.md), [stored formats](decisions/numbered-stored-formats.md) |

<!-- scripts/index-journal.py writes the rest. -->

## Decisions

- [A backup of one moment, whose snapshots end with it](decisions/a-backup-of-one-moment.md)
- [A bad sector, and a full disk](decisions/a-bad-sector.md)
- [A storage blade's will](decisions/a-blades-will.md)
- [A compressed cache inside the cap](decisions/a-compressed-cache.md)
- [A copy goes once the rest has been read](decisions/a-copy-goes-once-the-rest-is-read.md)
- [A second copy on disk](decisions/a-copy-on-disk.md)
- [A dead mount's holders](decisions/a-dead-mounts-holders.md)
- [A drain asks before it stops](decisions/a-drain-asks-before-it-stops.md)
- [A fenced blade keeps its pages](decisions/a-fenced-blade-keeps-its-pages.md)
- [A host with a few idle cores](decisions/a-few-idle-cores.md)
- [A fork of the whole volume](decisions/a-fork-of-the-whole-volume.md)
- [A full host](decisions/a-full-host.md)
- [A guess pays by its size](decisions/a-guess-pays-by-its-size.md)
- [A lane for each test](decisions/a-lane-for-each-test.md)
- [A leaving service is never killed](decisions/a-leaving-service-is-never-killed.md)
- [A false death, and a lost core](decisions/a-lost-core.md)
- [A manual for users, and a guide for contributors](decisions/a-manual-for-users.md)
- [A miss on a full link](decisions/a-miss-on-a-full-link.md)
- [A miss on one core](decisions/a-miss-on-one-core.md)
- [A mount says no when it cannot tell](decisions/a-mount-says-no-when-it-cannot-tell.md)
- [A pager's priority on a full host](decisions/a-pagers-priority.md)
- [A paging core without ptrace](decisions/a-paging-core-without-ptrace.md)
- [A replica cannot trust its disk](decisions/a-replica-cannot-trust-its-disk.md)
- [A roll call and a seal](decisions/a-roll-call-and-a-seal.md)
- [A second opinion, and giving way](decisions/a-second-opinion.md)
- [A service is stored as fields](decisions/a-service-is-stored-as-fields.md)
- [A blade that is silent, or slow](decisions/a-silent-blade.md)
- [A disk that stalls](decisions/a-slow-disk.md)
- [A slow memory blade](decisions/a-slow-memory-blade.md)
- [A stuck link is replaced](decisions/a-stuck-link-is-replaced.md)
- [A task's own cgroup](decisions/a-tasks-own-cgroup.md)
- [A ten-minute CI](decisions/a-ten-minute-ci.md)
- [A tenant's file](decisions/a-tenants-file.md)
- [A tenant's share of a processor blade](decisions/a-tenants-share-of-a-processor.md)
- [A tracer that stops less](decisions/a-tracer-that-stops-less.md)
- [A true cap](decisions/a-true-cap.md)
- [A page and a status that tell the truth](decisions/a-truthful-page.md)
- [A user for each tenant](decisions/a-user-for-each-tenant.md)
- [A write proves that its client is there](decisions/a-write-proves-that-its-client-is-there.md)
- [A partition that heals, and links that do not notice](decisions/after-a-partition.md)
- [An automatic cap, and changing a cap at all](decisions/an-automatic-cap.md)
- [An idle program dozes](decisions/an-idle-program-dozes.md)
- [Backups of a running cluster](decisions/backup-and-restore.md)
- [Moving regions away from busy neighbours](decisions/balancing.md)
- [Bounding what one tenant or one blade can do to a pipeline](decisions/bounding-a-pipeline.md)
- [A call on a `--map` file does its job or fails](decisions/calls-on-a-mapped-file.md)
- [Calls that are cut short, and pages that the kernel cannot wait for](decisions/calls-that-are-cut-short.md)
- [Catching an unmodified program's memory](decisions/catching-a-programs-memory.md)
- [Checking a page's history without a search](decisions/checking-a-page-s-history.md)
- [Choosing victims, and reading ahead, without seeing reads](decisions/choosing-victims.md)
- [Commands on a full rack](decisions/commands-on-a-full-rack.md)
- [Commit latency and elections](decisions/commit-latency-and-elections.md)
- [Confining the evictor](decisions/confining-the-evictor.md)
- [Congestion is a measured delay](decisions/congestion-is-a-measured-delay.md)
- [Containers are tasks](decisions/containers-are-tasks.md)
- [Containers stay traced](decisions/containers-stay-traced.md)
- [Copies between blades](decisions/copies-between-blades.md)
- [Keeping copies on separate hosts](decisions/copies-on-separate-hosts.md)
- [Cores without I/O, and four shared mechanisms](decisions/cores-without-io.md)
- [Tasks declare their volumes](decisions/declared-volumes.md)
- [Demand reads go first](decisions/demand-reads-first.md)
- [Derived output, and errors as failures](decisions/derived-output.md)
- [The switch's direct access to blades](decisions/direct-access.md)
- [Elections on demand](decisions/elections-on-demand.md)
- [Emulating the fabric](decisions/emulating-the-fabric.md)
- [When a task has ended](decisions/ending-a-task.md)
- [A service's secrets lay in the controller's log](decisions/environments-in-the-log.md)
- [Every cold start of the log begins an era](decisions/eras.md)
- [Every sending of a write expires](decisions/every-sending-expires.md)
- [Evicting scattered pages in batches](decisions/evicting-in-batches.md)
- [Fencing an export](decisions/fencing-an-export.md)
- [Fewer bytes between hosts](decisions/fewer-bytes-between-hosts.md)
- [Fewer faults under the same cap](decisions/fewer-faults-under-the-same-cap.md)
- [First touches](decisions/first-touches.md)
- [Where a flush waits](decisions/flush-latency.md)
- [Forks from before there were lineages](decisions/forks-from-before-lineages.md)
- [Fresh memory on a blade](decisions/fresh-memory.md)
- [How a processor blade reaches its tasks](decisions/gates-and-one-socket.md)
- [Giving freed memory back](decisions/giving-memory-back.md)
- [Handing tasks over](decisions/handing-tasks-over.md)
- [Hearing of a crash](decisions/hearing-of-a-crash.md)
- [Hiding the evictor](decisions/hiding-the-evictor.md)
- [Holding a container's end](decisions/holding-a-containers-end.md)
- [Holding a domain while writes race it](decisions/holding-a-domain.md)
- [Holding a faulting thread awake](decisions/holding-a-faulting-thread.md)
- [Ids after a lost log](decisions/ids-after-a-lost-log.md)
- [Keeping up with eviction](decisions/keeping-up-with-eviction.md)
- [A key is checked where its command is applied](decisions/keys-are-checked-in-the-log.md)
- [A large heap must not delay its own fate](decisions/large-heaps.md)
- [Launching: no supervisor, and a lock for each part](decisions/launching.md)
- [Leases without the leader](decisions/leases.md)
- [Libraries for the pager's filter and locks](decisions/libraries-in-the-pager.md)
- [What carries pages on one host](decisions/links-on-one-host.md)
- [Links: who is there, and what it costs](decisions/links.md)
- [Many requests of a mount](decisions/many-requests-of-a-mount.md)
- [Maps run through the gate](decisions/maps-run-through-the-gate.md)
- [Marks: who knows whether a volume lost writes](decisions/marks.md)
- [Moving a service with its memory](decisions/moving-a-service.md)
- [NBD: one state machine, and where its threads run](decisions/nbd-threads.md)
- [Notices when every rack fails at once](decisions/notices-in-a-fleet.md)
- [Numbered fields for what the controller stores](decisions/numbered-stored-formats.md)
- [Obeying a lent cap](decisions/obeying-a-lent-cap.md)
- [One checker, and one rack driver in each language](decisions/one-checker.md)
- [One harness, and a place for each tool](decisions/one-harness.md)
- [One pool of local memory for a host](decisions/one-pool-for-a-host.md)
- [One rule for which copy is current](decisions/one-rule-for-which-copy-is-current.md)
- [Only the operator destroys a possible last copy](decisions/only-the-operator-destroys-a-possible-last-copy.md)
- [A call that is overdue at the gate](decisions/overdue-calls.md)
- [Failures on an overloaded host](decisions/overload.md)
- [Packing cold pages](decisions/packing-cold-pages.md)
- [Sending pages by reference](decisions/pages-by-reference.md)
- [Pages leave by the packet](decisions/pages-leave-by-the-packet.md)
- [Pages packed once](decisions/pages-packed-once.md)
- [Pages stay on TCP](decisions/pages-stay-on-tcp.md)
- [Paging inside cgroups](decisions/paging-inside-cgroups.md)
- [Paging shared memory](decisions/paging-shared-memory.md)
- [Paging under stock seccomp profiles](decisions/paging-under-stock-seccomp-profiles.md)
- [Reading ahead only while it pays](decisions/paying-for-guesses.md)
- [Where extents go](decisions/placement.md)
- [Placing a declaration on another host's clock](decisions/placing-a-declaration.md)
- [Processes take turns](decisions/processes-take-turns.md)
- [Processes that cannot be paged](decisions/processes-that-cannot-be-paged.md)
- [Programs run untraced](decisions/programs-run-untraced.md)
- [Reads that do not pin](decisions/reads-that-do-not-pin.md)
- [Rebuilding beside tenants](decisions/rebuilding-beside-tenants.md)
- [Rebuilding with the whole rack](decisions/rebuilding-with-the-whole-rack.md)
- [Refills](decisions/refills.md)
- [Paging the loader's relocated tables](decisions/relocated-tables.md)
- [Remote pages show as swapped](decisions/remote-pages-show-as-swapped.md)
- [A volume's retry table on disk](decisions/retry-table-on-disk.md)
- [Revoking one tenant's credentials](decisions/revoking-credentials.md)
- [Room for those who run](decisions/room-for-those-who-run.md)
- [Scans that the model hid](decisions/scans-that-the-model-hid.md)
- [Sealed pages](decisions/sealed-pages.md)
- [Services come back](decisions/services-come-back.md)
- [Services take turns](decisions/services-take-turns.md)
- [The shape of the page path](decisions/shape-of-the-page-path.md)
- [Sharing a host's links](decisions/sharing-a-hosts-links.md)
- [Sharing a link to a blade](decisions/sharing-a-link.md)
- [Sharing after a fork](decisions/sharing-after-a-fork.md)
- [The simulator, chaos, and what they found](decisions/simulation.md)
- [Small processes](decisions/small-processes.md)
- [Snapshots, clones and growth](decisions/snapshots.md)
- [SQLite on a mapped file](decisions/sqlite-on-a-mapped-file.md)
- [What a survivor waits for](decisions/stalls.md)
- [Who counts down a stop](decisions/stop-timeouts.md)
- [When a storage blade stops being a member](decisions/storage-membership.md)
- [Changing what the controller stores](decisions/stored-formats.md)
- [Taking read-only pages](decisions/taking-read-only-pages.md)
- [Tasks take turns](decisions/tasks-take-turns.md)
- [Telling runtimes a size](decisions/telling-runtimes-a-size.md)
- [One copy-on-write file for each storage blade](decisions/the-disk-store.md)
- [The gate's fast paths](decisions/the-gates-fast-paths.md)
- [The pager in layers](decisions/the-pager-in-layers.md)
- [The pager's own cost for each fault](decisions/the-pagers-own-cost.md)
- [The state machine under Raft](decisions/the-rack-state-machine.md)
- [The suite runs both ways](decisions/the-suite-runs-both-ways.md)
- [The switch's memory](decisions/the-switch-s-memory.md)
- [The tracer has a lookout](decisions/the-tracer-has-a-lookout.md)
- [The wrapper chooses for a container](decisions/the-wrapper-chooses-for-a-container.md)
- [Thousands of threads](decisions/thousands-of-threads.md)
- [Three widths of filter, and what else made the tracer cheaper](decisions/three-widths-of-filter.md)
- [Two voters of three](decisions/two-voters-of-three.md)
- [The units under a real systemd](decisions/under-systemd.md)
- [Regions as files, and ext4 on volumes](decisions/volumes-as-files.md)
- [Wake-ups and packets between hosts](decisions/wake-ups-between-hosts.md)
- [Every way to change, share, pin or touch an address space](decisions/ways-to-change-memory.md)
- [What a move carries](decisions/what-a-move-carries.md)
- [What the operator sees of the pool](decisions/what-the-operator-sees-of-the-pool.md)
- [Who reaches whom](decisions/who-reaches-whom.md)
- [Who wrote stays with the data](decisions/who-wrote-stays-with-the-data.md)
- [Whole pages through FUSE](decisions/whole-pages-through-fuse.md)

## Measurements

- [A fleet under the new timeouts](measurements/a-fleet-under-the-new-timeouts.md)
- [The baseline](measurements/baseline.md)
- [From a crash to the last notice](measurements/crash-to-last-notice.md)
- [Every target at one commit](measurements/every-target-at-one-commit.md)
- [Failures, measured](measurements/failures-measured.md)
- [Figures from a dozen commits](measurements/figures-from-a-dozen-commits.md)
- [Figures of the second release](measurements/figures-of-the-second-release.md)
- [24 racks on one machine: what grows faster than the job](measurements/fleet-on-one-machine.md)
- [Half a terabyte on real machines](measurements/half-a-terabyte-on-real-machines.md)
- [One rack on nine machines](measurements/one-rack-on-nine-machines.md)
- [Following the page path's bottleneck](measurements/page-path-speed.md)
- [On separate machines](measurements/separate-machines.md)
- [Ten thousand programs in one rack](measurements/ten-thousand-programs.md)
- [The cost of tracing](measurements/the-cost-of-tracing.md)
- [The fault path, measured](measurements/the-fault-path-measured.md)
- [The figures of 0.7.0](measurements/the-figures-of-0-7-0.md)
- [The full host, halfway](measurements/the-full-host-halfway.md)
- [The full host with fewer faults](measurements/the-full-host-with-fewer-faults.md)
- [The pool halfway](measurements/the-pool-halfway.md)
- [The pool with turns](measurements/the-pool-with-turns.md)
- [The rack's share of a miss](measurements/the-racks-share-of-a-miss.md)
- [The targets between hosts](measurements/the-targets-between-hosts.md)
- [The time of one fault](measurements/the-time-of-one-fault.md)
- [What ending the losses cost](measurements/what-ending-the-losses-cost.md)
- [What is left of the tenants' targets](measurements/what-is-left-of-the-tenants-targets.md)
- [What light paging costs](measurements/what-light-paging-costs.md)
- [What the fixes cost](measurements/what-the-fixes-cost.md)
- [What the fixes of the known bugs cost](measurements/what-the-known-bugs-fixes-cost.md)
- [Where a full host's time goes](measurements/where-a-full-hosts-time-goes.md)
- [Where a rack's time goes](measurements/where-a-racks-time-goes.md)
- [Where a short pool's time goes](measurements/where-a-short-pools-time-goes.md)

## Checks

- [A first use of the cut manual](checks/a-first-use-of-the-cut-manual.md)
- [A JVM's warning is its own race](checks/a-jvms-warning-is-its-own-race.md)
- [A newcomer's test](checks/a-newcomers-test.md)
- [A review of the links' records](checks/a-review-of-the-links-records.md)
- [A second reading of moves and of a cold start's opening](checks/a-second-reading-of-moves-and-the-opening.md)
- [A second reading of the pool's last changes](checks/a-second-reading-of-the-pools-last-changes.md)
- [A second reading of the replaced tests](checks/a-second-reading-of-the-replaced-tests.md)
- [A test looked before the pager had attached](checks/a-test-looked-before-the-pager-had-attached.md)
- [A tester of drains, mapped databases and dead mounts](checks/a-tester-of-drains-and-mapped-databases.md)
- [A tester of moves and of a task's own limits](checks/a-tester-of-moves-and-limits.md)
- [A tester of narrow filters, turns and the queue](checks/a-tester-of-narrow-filters-turns-and-the-queue.md)
- [A tester of the clients at 0.8](checks/a-tester-of-the-clients-at-0-8.md)
- [A tester of the core, at 0.8](checks/a-tester-of-the-core-at-0-8.md)
- [A tester of the first fixes of 0.8](checks/a-tester-of-the-first-fixes-of-0-8.md)
- [A tester of the operator's tools, at 0.8](checks/a-tester-of-the-operators-tools-at-0-8.md)
- [A tester of the pool, refills and shared tables](checks/a-tester-of-the-pool.md)
- [An outside check of copies, eras and handovers](checks/an-outside-check-of-copies-eras-and-handovers.md)
- [An outside check of everything at once](checks/an-outside-check-of-everything-at-once.md)
- [An outside check of packing, dozing and rebuilds](checks/an-outside-check-of-packing-dozing-and-rebuilds.md)
- [An outside check of the gate, direct access and backups](checks/an-outside-check-of-the-gate-direct-access-and-backups.md)
- [An audit on separate machines](checks/audit-of-hosts.md)
- [An audit from outside](checks/audit.md)
- [Checks that had been loosened](checks/checks-that-had-been-loosened.md)
- [Full runs](checks/full-runs.md)
- [The knock-outs of links and rebuilds](checks/knock-outs-of-links-and-rebuilds.md)
- [Leads from a test of the core](checks/leads-audit.md)
- [Leads about programs and the library](checks/leads-client.md)
- [Leads on the latest fixes of `run`](checks/leads-eighth.md)
- [Leads from a reading of three fixes to the tracer](checks/leads-eleventh.md)
- [Leads from the fixes of copies and terms](checks/leads-fifth.md)
- [Leads on forced recoveries and restored logs](checks/leads-final.md)
- [Leads from a review of recent fixes](checks/leads-fourth.md)
- [Leads about programs, exports and mounts](checks/leads-guest.md)
- [Leads on the last fixes](checks/leads-last.md)
- [Leads on failure detection and takeovers](checks/leads-lease.md)
- [Leads on recovery, restores and the operator's commands](checks/leads-manage.md)
- [Leads on the operator's tools, services and mounts](checks/leads-ninth.md)
- [Leads in the operator's commands and mounts](checks/leads-ops.md)
- [Leads on services and mounts](checks/leads-placed.md)
- [Leads from the fixes of recovery](checks/leads-recover.md)
- [Leads from a second look at the fixes for failure detection](checks/leads-seventh.md)
- [Leads from a review of fixes to the operator's commands](checks/leads-sixth.md)
- [Leads on the latest fixes to the switch and the port](checks/leads-tenth.md)
- [Leads in `run`](checks/leads-trace.md)
- [Leads on volumes' copies and the controller's log](checks/leads-twelfth.md)
- [Leads on the operator's tools](checks/leads-upkeep.md)
- [Leads from a last test of the core](checks/leads-verify.md)
- [Leads about patient classes and room](checks/leads-watch.md)
- [Open bugs and suspicions that have no test](checks/open-without-a-test.md)
- [Rebuilds between blades, seeds, and the table of who reaches whom](checks/rebuilds-seeds-and-the-table.md)
- [A review by reading](checks/review.md)
- [Scripts that failed now and then](checks/scripts-that-failed-now-and-then.md)
- [A second reading of changed tests](checks/second-reading-of-changed-tests.md)
- [A second reading of the pool's and the moves' tests](checks/second-reading-of-the-pools-and-the-moves-tests.md)
- [A second reading of the changes to fifth-1 and recover-1](checks/second-reading-of-the-storage-tests.md)
- [A second reading of the tracer's tests](checks/second-reading-of-the-tracers-tests.md)
- [A second review](checks/second-review.md)
- [A tester of backups, drains, exports and mounts](checks/testers-of-backups-and-mounts.md)
- [Testers of copies on disk and of bad links](checks/testers-of-copies-on-disk-and-bad-links.md)
- [A tester of credentials, the seal and the upgrade](checks/testers-of-keys-and-the-seal.md)
- [Testers of the fixes of the known bugs](checks/testers-of-the-known-bugs-fixes.md)
- [A tester of the pager's changes](checks/testers-of-the-pager.md)
- [The gate and the tracer against their goals](checks/the-gate-and-the-tracer-against-their-goals.md)
- [The last outside check](checks/the-last-outside-check.md)
- [The Linux Test Project under `run`](checks/the-linux-test-project.md)
- [The manual disagreed with itself](checks/the-manual-disagreed-with-itself.md)
- [The record after the known bugs were fixed](checks/the-record-after-the-known-bugs-were-fixed.md)
- [The record of requests after the last fixes](checks/the-record-after-the-last-fixes.md)
- [The seven open losses](checks/the-seven-open-losses.md)

## Bugs: commands

- [`bench fate` could leave its blade dead](bugs/commands/a-benchmark-left-its-blade-dead.md)
- [A copy of the cluster's folder acted on the live cluster](bugs/commands/a-copy-of-the-folder.md)
- [A cluster's copy shared its original's stores](bugs/commands/a-copy-shared-linked-stores.md)
- [A drain promoted a standby that was cut off (core-3, tools-22, part of K23)](bugs/commands/a-drain-promoted-a-cut-off-standby.md)
- [A force that did nothing (controller-6)](bugs/commands/a-force-that-did-nothing.md)
- [A host named `localhost` among several (manage-4)](bugs/commands/a-host-named-localhost.md)
- [`tenant set` lost a confirmed limit](bugs/commands/a-lost-limit.md)
- [`move` and `drain` reported success though nothing had moved](bugs/commands/a-move-that-moved-nothing.md)
- [A command acted on another tenant's or another rack's namesake](bugs/commands/a-name-meant-anothers.md)
- [A newer runc's option was refused](bugs/commands/a-newer-runcs-option-was-refused.md)
- [The page hid outages, kept another token's data, and showed a dead standby as live](bugs/commands/a-page-that-hid-outages.md)
- [A partial restore starts a service on another tenant's mount (a-partial-restore-starts-a-service-on-another-tenants-mount)](bugs/commands/a-partial-restore-starts-a-service-on-another-tenants-mount.md)
- [A rack that was added later had no quotas and the built-in specification](bugs/commands/a-rack-without-policy.md)
- [A refused command lands later (core-2, core-12)](bugs/commands/a-refused-command-lands-later.md)
- [A refused `remove` barred a standby (lease-3)](bugs/commands/a-refused-remove-barred-a-standby.md)
- [A refused `controller replace` returned before its replica was back (tools-17b)](bugs/commands/a-refused-replace-that-returned-too-soon.md)
- [A removal that failed or was killed (shmem-3, shmem-16)](bugs/commands/a-removal-that-failed-or-was-killed.md)
- [A removed rack in `status`, and the order of `restart --all`](bugs/commands/a-removed-rack-and-the-order-of-restarts.md)
- [A repeat after a doubtful start restores everything (a-repeat-after-a-doubtful-start-restores-everything)](bugs/commands/a-repeat-after-a-doubtful-start-restores-everything.md)
- [`restart` and `controller replace` acted on an old check, or on none](bugs/commands/a-restart-on-an-old-check.md)
- [`up` in a copy of a running cluster fenced the original (admin-13)](bugs/commands/a-running-cluster-s-copy-fenced-it.md)
- [A served region was called unavailable (lease-9)](bugs/commands/a-served-region-was-called-unavailable.md)
- [`delete` went to the wrong rack after a stale listing (services-3)](bugs/commands/a-stale-listing-picked-the-wrong-rack.md)
- [A trial restore writes to a mount that is no service (a-trial-restore-writes-to-a-mount-that-is-no-service)](bugs/commands/a-trial-restore-writes-to-a-mount-that-is-no-service.md)
- [`capacity` counted the copies of five seconds ago](bugs/commands/capacity-counted-copies-of-five-seconds-ago.md)
- [`capacity` counted memory where no copy could go (upgrade-6)](bugs/commands/capacity-counted-memory-where-no-copy-could-go.md)
- [Three commands and the page said the wrong thing](bugs/commands/commands-and-the-page-said-the-wrong-thing.md)
- [Commands denied what exists while no replica had caught up (commands-deny-what-exists)](bugs/commands/commands-denied-what-exists.md)
- [Commands left out a rack, and `status` was slow, when a replica was silent](bugs/commands/commands-missed-a-rack-after-a-stall.md)
- [Copies that passed for their cluster, and other slips of the operator's commands](bugs/commands/copies-that-passed-for-their-cluster.md)
- [`down` and `up` harmed other hosts, racks and clusters](bugs/commands/down-and-up-across-hosts.md)
- [`down` blamed a starting storage blade for an earlier crash](bugs/commands/down-blamed-a-starting-blade-for-a-crash.md)
- [`down` during `restart` left a part drained (services-2)](bugs/commands/down-during-a-restart-left-a-drain.md)
- [`down` ended another host's task that dies with any copy](bugs/commands/down-ended-a-task-that-dies-with-any-copy.md)
- [`down` ends another host's task that dies with any copy (down-ends-another-hosts-task-that-dies-with-any-copy)](bugs/commands/down-ends-another-hosts-task-that-dies-with-any-copy.md)
- [`down` guessed about other hosts (ops-1, late-6)](bugs/commands/down-guessed-about-other-hosts.md)
- [`down` hid a failed sync (down-1)](bugs/commands/down-hid-a-failed-sync.md)
- [`down` exited with 0 after a processor blade died in its shutdown (services-1)](bugs/commands/down-reported-a-clean-stop-after-a-crash.md)
- [`healthy` hid a replica that one rack lacked (tools-20)](bugs/commands/healthy-hid-a-missing-replica.md)
- [`inject` started a part after `down` (ninth-2)](bugs/commands/inject-started-a-part-after-down.md)
- [`inject` took an old `down` for a present one](bugs/commands/inject-trusted-an-old-down.md)
- [An interrupted `down` left an injected kill in force](bugs/commands/interrupted-down-left-an-injected-kill.md)
- [The launcher waited for the wrong things](bugs/commands/launcher-waits.md)
- [A part lost its SIGTERM as it started afresh](bugs/commands/part-lost-sigterm-as-it-started-afresh.md)
- [`restart` chose between a volume's copies (twelfth-1, last-1b, last-1)](bugs/commands/restart-chose-between-copies.md)
- [`restart` undid a drain that was given during it](bugs/commands/restart-undid-a-drain.md)
- [Restores shared one record, which was written late](bugs/commands/restores-shared-one-record.md)
- [Root followed a user's link to a mount point](bugs/commands/root-followed-a-users-link.md)
- [A key below `[tables]` was ignored, and bits were read as bytes (library-9)](bugs/commands/settings-were-misread.md)
- [Four small faults of the operator's commands](bugs/commands/small-untruths-of-the-operator-s-commands.md)
- [`status` called a slow volume unavailable, and an unavailable region broken (services-4, K40)](bugs/commands/status-overstated-a-slow-blade.md)
- [A new rack had a removed one's policy (manage-7)](bugs/commands/the-policy-of-a-removed-rack.md)
- [Three commands waited for what would never come (steward-10, steward-11)](bugs/commands/three-commands-waited-for-nothing.md)
- [A part stayed drained, and a drained switch served on (late-7, late-2)](bugs/commands/two-more-ways-to-a-stuck-drain.md)
- [`up`, `down` and `restart` did harm on their error paths](bugs/commands/up-and-down-did-harm.md)
- [`up` stranded replicas, and left a rack with one switch (controller-16, admin-8)](bugs/commands/up-stranded-replicas-and-switches.md)
- [Three slips of `up`, `remove` and `down` on several hosts](bugs/commands/upkeep-commands-on-several-hosts.md)

## Bugs: controller

- [A dead task's write appeared at a cold start (ledger-2)](bugs/controller/a-dead-tasks-write-appeared-at-a-cold-start.md)
- [A drain refuses jobs that other blades could take (control-9)](bugs/controller/a-drain-refuses-jobs-that-other-blades-could-take.md)
- [A floor ran an era ahead (manage-1)](bugs/controller/a-floor-ran-an-era-ahead.md)
- [A forgotten growth (controller-13)](bugs/controller/a-forgotten-growth.md)
- [A forgotten lock was granted again (control-3)](bugs/controller/a-forgotten-lock-was-granted-again.md)
- [A forgotten move of a switch](bugs/controller/a-forgotten-move-of-a-switch.md)
- [A forgotten resize passed the quota (control-7)](bugs/controller/a-forgotten-resize-passed-the-quota.md)
- [A forgotten vote (K15)](bugs/controller/a-forgotten-vote.md)
- [A leader with a hung disk took a follower's vote](bugs/controller/a-hung-leader-took-a-followers-vote.md)
- [A late leap (controller-1, controller-14, K15)](bugs/controller/a-late-leap.md)
- [A left-out rack lost its log (recover-8, fifth-3)](bugs/controller/a-left-out-rack-lost-its-log.md)
- [A lone replica rolls back (controller-4)](bugs/controller/a-lone-replica-rolls-back.md)
- [A lost stamp counted as agreement, and a held rack took moves](bugs/controller/a-lost-stamp-counted-as-agreement.md)
- [A recovery erased a region that was whole](bugs/controller/a-recovery-erased-a-whole-region.md)
- [A recovery forgot whole blades (steward-9, recover-5, ledger-3)](bugs/controller/a-recovery-forgot-whole-blades.md)
- [A forced recovery forgot touches and writers (verify-5, manage-8, manage-8b, final-1, final-2)](bugs/controller/a-recovery-that-forgot-touches-and-writers.md)
- [A replica behind a thin link never catches up (control-12)](bugs/controller/a-replica-behind-a-thin-link-never-catches-up.md)
- [A service's restart outlived a revocation (control-10)](bugs/controller/a-restart-outlived-a-revocation.md)
- [A restore undoes a later revocation (a-restore-undoes-a-later-revocation)](bugs/controller/a-restore-undoes-a-later-revocation.md)
- [A restored service outlives a revocation (a-restored-service-outlives-a-revocation)](bugs/controller/a-restored-service-outlives-a-revocation.md)
- [A revoked key acted through a replica that had been cut off (a-revoked-key-acts-through-a-cut-off-replica)](bugs/controller/a-revoked-key-acted-through-a-cut-off-replica.md)
- [A stale copy won after a forced recovery (admin-6, keep-1, keep-2)](bugs/controller/a-stale-copy-won-after-a-forced-recovery.md)
- [A stale disk wins after the log has gone back (final-3, open)](bugs/controller/a-stale-disk-after-the-log-went-back.md)
- [A switch reached a blade before the replicas did (recover-7c)](bugs/controller/a-switch-reached-a-blade-before-the-replicas-did.md)
- [A term passed for a forgotten move (second-5, fourth-2)](bugs/controller/a-term-passed-for-a-forgotten-move.md)
- [A wiped log took revoked credentials until a storage blade returned](bugs/controller/a-wiped-log-served-tenants-before-its-disks.md)
- [An abandoned log won (operator-9b)](bugs/controller/an-abandoned-log-won.md)
- [An abandoned target won a cold start (ledger-1)](bugs/controller/an-abandoned-target-won-a-cold-start.md)
- [An earlier release called this release's log damaged](bugs/controller/an-earlier-release-called-the-log-damaged.md)
- [An upgrade replays a move differently (an-upgrade-replays-a-move-differently)](bugs/controller/an-upgrade-replays-a-move-differently.md)
- [Empty logs look like lost ones (controller-10, operator-K26)](bugs/controller/empty-logs-look-like-lost-ones.md)
- [Late joins killed a successor (controller-12)](bugs/controller/late-joins-killed-a-successor.md)
- [Logs of two clusters (tools-3)](bugs/controller/logs-of-two-clusters.md)
- [Notices wait for an election (K35)](bugs/controller/notices-wait-for-an-election.md)
- [Parts ran on while the log went back (recover-7, recover-2)](bugs/controller/parts-ran-on-while-the-log-went-back.md)
- [Replacing and moving replicas (tools-10, tools-13, tools-17)](bugs/controller/replacing-and-moving-replicas.md)
- [Replicas that disagree on who is who (controller-7, operator-10)](bugs/controller/replicas-that-disagree.md)
- [Revoked keys worked again (backup-8, control-4)](bugs/controller/revoked-keys-worked-again.md)
- [Snapshots' orders outlived their commands (control-1, 6, 13)](bugs/controller/snapshot-orders-outlived-their-commands.md)
- [Three faults of a cold start's opening](bugs/controller/three-faults-of-a-cold-starts-opening.md)
- [Three finds of the outside check](bugs/controller/three-finds-of-the-outside-check.md)
- [Two regressions of cold starts (twelfth-2, twelfth-3)](bugs/controller/two-regressions-of-cold-starts.md)
- [Two wrong choices after a leap (ledger-5, ledger-4, recover-4, fifth-2)](bugs/controller/two-wrong-choices-after-a-leap.md)
- [What a recovery still forgets (recover-1, recover-2, recover-3)](bugs/controller/what-a-recovery-still-forgets.md)
- [Zeros after a forced recovery (controller-2, operator-17)](bugs/controller/zeros-after-a-forced-recovery.md)

## Bugs: fate

- [A blade that only the standby heard died over and over (late-1)](bugs/fate/a-blade-that-only-the-standby-heard.md)
- [A container exits before its groups death](bugs/fate/a-container-exits-before-its-groups-death.md)
- [A container's start hung in silence (use-6, use-11)](bugs/fate/a-containers-start-hung-in-silence.md)
- [A crash after a takeover left no taint (verify-2, verify-3)](bugs/fate/a-crash-after-a-takeover-left-no-taint.md)
- [A drop waited out a clock's offset (library-11)](bugs/fate/a-drop-waited-out-a-clocks-offset.md)
- [A dropped NBD connection's writes landed on newer ones](bugs/fate/a-dropped-connections-writes.md)
- [A failed container reported success (use-2)](bugs/fate/a-failed-container-reported-success.md)
- [A failed `open` killed its group (library-7)](bugs/fate/a-failed-open-killed-its-group.md)
- [A failed program renames on a mount](bugs/fate/a-failed-program-renames-on-a-mount.md)
- [A failed program wrote to its mount (fate-7, fate-2, mounts-7)](bugs/fate/a-failed-program-wrote-to-its-mount.md)
- [A fenced export never replied](bugs/fate/a-fenced-export-never-replied.md)
- [A firewall's resets counted as crashes (K23, core-K23b, leases-2)](bugs/fate/a-firewall-s-resets-counted-as-crashes.md)
- [The fix of upkeep-3 cost another bug (fifth-1)](bugs/fate/a-fix-that-cost-another-bug.md)
- [A flood of resets delayed declarations (fate-14)](bugs/fate/a-flood-of-resets-delayed-declarations.md)
- [A group's end waited for an unrelated processor (leases-5)](bugs/fate/a-groups-end-waited-for-an-unrelated-processor.md)
- [A lack of descriptors or threads killed healthy blades (core-5, core-9, leases-1, verdict-2, verdict-3, verdict-5, verdict-6)](bugs/fate/a-lack-of-descriptors-or-threads-killed-blades.md)
- [A lock outlives its process (use-10)](bugs/fate/a-lock-outlives-its-process.md)
- [A long network outage killed every blade (core-10)](bugs/fate/a-long-outage-killed-every-blade.md)
- [Any client's disconnect failed an NBD write that was over 30 s old (connect-8)](bugs/fate/a-long-write-failed-at-the-barrier.md)
- [A read that an express link lost held a group's writes](bugs/fate/a-lost-express-read-held-writes.md)
- [A new mapping tainted a region after a takeover (tenth-1)](bugs/fate/a-new-mapping-tainted-a-region-after-a-takeover.md)
- [A newcomer blocked a takeover](bugs/fate/a-newcomer-blocked-a-takeover.md)
- [A page past the private region's end timed out (library-10)](bugs/fate/a-page-past-the-private-end-timed-out.md)
- [A patient processor blocked every declaration (audit-1)](bugs/fate/a-patient-processor-blocked-every-declaration.md)
- [A pipelined request past the end timed out (clients-14)](bugs/fate/a-pipelined-request-past-the-end-timed-out.md)
- [A port kept every unmapped volume (library-5)](bugs/fate/a-port-kept-every-unmapped-volume.md)
- [A program that was older than a rack missed its mount (fate-4)](bugs/fate/a-program-older-than-a-rack-missed-its-mount.md)
- [A refused task killed its group (core-7)](bugs/fate/a-refused-task-killed-its-group.md)
- [A refused write landed later (verify-1, verify-1b)](bugs/fate/a-refused-write-landed-later.md)
- [A replaced switch kept serving (history-3, controller-3)](bugs/fate/a-replaced-switch-kept-serving.md)
- [A request was served after `unmap` (trace-18)](bugs/fate/a-request-was-served-after-unmap.md)
- [A restarted switch leased to a deposed one (history-1, controller-11)](bugs/fate/a-restarted-switch-leased-to-a-deposed-one.md)
- [A sidecars evictor holds up a wait (use-12)](bugs/fate/a-sidecars-evictor-holds-up-a-wait.md)
- [A slow crash let its group end cleanly (fate-5)](bugs/fate/a-slow-crash-let-its-group-end-cleanly.md)
- [A slow link looked like a stuck blade (history-6)](bugs/fate/a-slow-link-looked-like-a-stuck-blade.md)
- [A source broke before its marks were judged](bugs/fate/a-source-broke-unjudged.md)
- [A stop excused an earlier error (fate-6)](bugs/fate/a-stop-excused-an-earlier-error.md)
- [A stop published half a library job's work (library-3)](bugs/fate/a-stop-published-half-a-library-jobs-work.md)
- [A SIGSTOP from inside halted pid 1 (use-7)](bugs/fate/a-stop-signal-from-inside-halted-pid-1.md)
- [A stop takes a sidecars group down](bugs/fate/a-stop-takes-a-sidecars-group-down.md)
- [A stopped container published half its work (use-1)](bugs/fate/a-stopped-container-published-half-its-work.md)
- [A stricter class killed healthy blades (fate-10)](bugs/fate/a-stricter-class-killed-healthy-blades.md)
- [A switch without a controller majority was never replaced (core-1, core-8)](bugs/fate/a-switch-without-a-majority-was-never-replaced.md)
- [A takeover tainted a region that was not taintable (fate-9)](bugs/fate/a-takeover-tainted-a-region-that-was-not-taintable.md)
- [A task wrote after `close` said `Failed` (library-4)](bugs/fate/a-task-wrote-after-close-said-failed.md)
- [A tenant could stop a pipeline through its ring's file](bugs/fate/a-tenant-could-stop-a-pipeline-through-its-ring.md)
- [A tenant put off every declaration](bugs/fate/a-tenant-put-off-every-declaration.md)
- [A thread dump hid a later crash (use-3)](bugs/fate/a-thread-dump-hid-a-later-crash.md)
- [A time namespace broke the lease (access-17)](bugs/fate/a-time-namespace-broke-the-lease.md)
- [A write that had timed out absorbed a later one (record-3)](bugs/fate/a-timed-out-write-absorbed-a-later-one.md)
- [A write that had timed out landed on a later one](bugs/fate/a-timed-out-write-lands-later.md)
- [A user outlived another rack's mount (fate-1)](bugs/fate/a-user-outlived-another-racks-mount.md)
- [A write after a reset failed in a failover (history-2)](bugs/fate/a-write-after-a-reset-failed-in-a-failover.md)
- [A write could pass on both sides of a reset](bugs/fate/a-write-passed-on-both-sides-of-a-reset.md)
- [Advice is lost (library-8)](bugs/fate/advice-is-lost.md)
- [An annotation chose any tenant (use-9)](bugs/fate/an-annotation-chose-any-tenant.md)
- [An end that a death caused was clean (fate-1, fate-7, operator-k25)](bugs/fate/an-end-that-a-death-caused-was-clean.md)
- [An image picks its group](bugs/fate/an-image-picks-its-group.md)
- [An unknown edge counted as none (fate-12, fate-15)](bugs/fate/an-unknown-edge-counted-as-none.md)
- [An unmap outran a group mate's death (fate-8)](bugs/fate/an-unmap-outran-a-group-mates-death.md)
- [An unreachable blade died over and over (K24, verdict-1)](bugs/fate/an-unreachable-blade-died-over-and-over.md)
- [An unreachable processor blade died over and over (lease-8)](bugs/fate/an-unreachable-processor-died-over-and-over.md)
- [A dead export removed its successor's socket](bugs/fate/dead-export-removed-its-successors-socket.md)
- [Faults of the latest fixes](bugs/fate/faults-of-the-latest-fixes.md)
- [`fsync` succeeded on a tainted region](bugs/fate/fsync-succeeded-on-a-tainted-region.md)
- [Idle ports kept a switch's descriptors (seventh-1)](bugs/fate/idle-ports-kept-a-switchs-descriptors.md)
- [Long leases of processors (fate-2, fate-9)](bugs/fate/long-leases-of-processors.md)
- [No takeover for a switch that could make no link (late-3, lease-1)](bugs/fate/no-takeover-for-a-switch-that-could-not-dial.md)
- [One class's patience harmed the others](bugs/fate/one-class-s-patience-harmed-the-others.md)
- [One reset stranded a request (ledger-6)](bugs/fate/one-reset-stranded-a-request.md)
- [Pending ends vouched for each other (fate-3)](bugs/fate/pending-ends-vouched-for-each-other.md)
- [Podman could not find runc (use-5)](bugs/fate/podman-could-not-find-runc.md)
- [`podman stop` took a group down (use-4)](bugs/fate/podman-stop-took-a-group-down.md)
- [Ports used up a switch's descriptors (lease-10)](bugs/fate/ports-used-up-a-switchs-descriptors.md)
- [Socket activation was lost (use-8)](bugs/fate/socket-activation-is-lost.md)
- [Stalls that caused no takeover (lease-7)](bugs/fate/stalls-that-caused-no-takeover.md)
- [Suspected hangs of switches and links (lease-5, K36, K37)](bugs/fate/suspected-hangs-of-switches-and-links.md)
- [Switches that disagreed on the round trip (controller-5)](bugs/fate/switches-that-disagreed-on-the-round-trip.md)
- [Switches took turns over a distant processor](bugs/fate/switches-took-turns-over-a-distant-processor.md)
- [Takeovers fed an overload](bugs/fate/takeovers-fed-an-overload.md)
- [The standby skipped a patient processor (leases-3)](bugs/fate/the-standby-skipped-a-patient-processor.md)
- [Timeouts that ran while nothing could (tracer-10, tracer-8)](bugs/fate/timeouts-that-ran-while-nothing-could.md)

## Bugs: links

- [A blade behind a small MTU kept rejoining (links-2)](bugs/links/a-blade-behind-a-small-mtu-kept-rejoining.md)
- [A blink of the carrier killed a host](bugs/links/a-blink-of-the-carrier-killed-a-host.md)
- [A cut-off disk was called slow](bugs/links/a-cut-off-disk-was-called-slow.md)
- [A cut shorter than silence kills a hosts blades](bugs/links/a-cut-shorter-than-silence-kills-a-hosts-blades.md)
- [A drain over a slow link loses an unmirrored region](bugs/links/a-drain-over-a-slow-link-loses-an-unmirrored-region.md)
- [A drain that only just fits never ends (links-6)](bugs/links/a-drain-that-only-just-fits-never-ends.md)
- [A firewall on the standbys host stops the rack (links-12)](bugs/links/a-firewall-on-the-standbys-host-stops-the-rack.md)
- [A power cut stalls a crowded rack for ten seconds (links-8)](bugs/links/a-power-cut-stalls-a-crowded-rack-for-ten-seconds.md)
- [A rebuild over a slow link loses its regions](bugs/links/a-rebuild-over-a-slow-link-loses-its-regions.md)
- [A rejected dial spun at real-time priority (links-14)](bugs/links/a-rejected-dial-spun.md)
- [A restart in place leaked links](bugs/links/a-restart-in-place-leaked-links.md)
- [A switch behind a small MTU gave up the sound mirror (links-7)](bugs/links/a-small-mtu-cost-the-sound-mirror.md)
- [A takeover forgot a handover (links-4, library-16)](bugs/links/a-takeover-forgot-a-handover.md)
- [A takeover waited for a trial that could not change it](bugs/links/a-takeover-waited-for-a-needless-trial.md)
- [Leases changed their length at every burst](bugs/links/leases-changed-their-length-at-every-burst.md)
- [Load made the busiest blade slow](bugs/links/load-made-the-busiest-blade-slow.md)
- [Tasks hung behind a small MTU while `status` said `healthy` (links-3)](bugs/links/lost-pages-under-healthy.md)
- [No takeover from a switch that tasks cannot dial (links-13)](bugs/links/no-takeover-from-a-switch-that-tasks-cannot-dial.md)
- [One cut kills a blade twice (links-5)](bugs/links/one-cut-kills-a-blade-twice.md)
- [One lost packet after a takeover killed a processor (record-2)](bugs/links/one-lost-packet-killed-a-processor.md)
- [One tenants load on full links replaces the switch (links-11)](bugs/links/one-tenants-load-on-full-links-replaces-the-switch.md)
- [Silent page connections killed sound blades (links-10)](bugs/links/silent-page-connections-killed-blades.md)
- [Switches took turns over a small MTU (links-9)](bugs/links/switches-took-turns-over-a-small-mtu.md)

## Bugs: memory

- [A cgroup's limit was missed, or its use counted twice (outside-7, memory-9)](bugs/memory/a-cgroup-was-measured-wrongly.md)
- [A drain that does not fit ends a program (memory-5)](bugs/memory/a-drain-that-does-not-fit-ends-a-program.md)
- [A move off a slow blade adds a way to die (memory-7)](bugs/memory/a-move-off-a-slow-blade-adds-a-way-to-die.md)
- [A rebuild from a slow disk loses its regions](bugs/memory/a-rebuild-from-a-slow-disk-loses-its-regions.md)
- [A restart erases a disk-memory blade's only copy (a-restart-erases-a-disk-memory-blades-only-copy)](bugs/memory/a-restart-erases-a-disk-memory-blades-only-copy.md)
- [A small write zeroed the rest of its page (memory-1)](bugs/memory/a-small-write-zeroed-its-page.md)
- [A write during a passing read error stops the last copy (a-write-during-a-passing-read-error-stops-the-last-copy)](bugs/memory/a-write-during-a-passing-read-error-stops-the-last-copy.md)
- [An escaped mount hid a cgroup](bugs/memory/an-escaped-mount-hid-a-cgroup.md)
- [Briefly open files in a tmpfs were not seen (K18)](bugs/memory/briefly-open-files-in-a-tmpfs-were-not-seen.md)
- [Deep reads lose a region whose copy is on disk](bugs/memory/deep-reads-lose-a-region-whose-copy-is-on-disk.md)
- [Files in a tmpfs got memory blades killed](bugs/memory/files-in-a-tmpfs.md)
- [One tenant's overwrites got both mirrors killed (memory-2, 3, 4 and 8)](bugs/memory/overwrites-had-no-floor.md)
- [Spare slots were given up on a full host](bugs/memory/spare-slots-were-given-up-on-a-full-host.md)
- [Trims of holes renew a share (memory-6)](bugs/memory/trims-of-holes-renew-a-share.md)

## Bugs: mounts

- [A clean `fsync` crossed the rack](bugs/mounts/a-clean-fsync-crossed-the-rack.md)
- [A container's bind answered from a dead mount](bugs/mounts/a-containers-bind-answered-from-a-dead-mount.md)
- [A dead mount kept answering](bugs/mounts/a-dead-mount-kept-answering.md)
- [A deleted journal comes back](bugs/mounts/a-deleted-journal-comes-back.md)
- [A failed growth was silent](bugs/mounts/a-failed-growth-was-silent.md)
- [A failed program changes a volume through an overlay](bugs/mounts/a-failed-program-changes-a-volume-through-an-overlay.md)
- [A file system without a journal was mounted](bugs/mounts/a-file-system-without-a-journal-was-mounted.md)
- [A flush skipped the room that a resize added](bugs/mounts/a-flush-skipped-added-room.md)
- [A mount's folder was uncovered under a program](bugs/mounts/a-folder-was-uncovered-under-a-program.md)
- [A frozen or damaged file system kept its service down](bugs/mounts/a-frozen-or-damaged-file-system-kept-its-service-down.md)
- [A full disk under a mount](bugs/mounts/a-full-disk-under-a-mount.md)
- [A late close freed the next holder's lock](bugs/mounts/a-late-close-freed-the-next-lock.md)
- [A late turn to exit passed for a late notice](bugs/mounts/a-late-turn-passed-for-a-late-notice.md)
- [A mapped file deadlocked its own server](bugs/mounts/a-mapped-file-deadlocked-its-server.md)
- [A mapped file ignored `O_SYNC`, and began empty](bugs/mounts/a-mapped-file-ignored-o-sync-and-began-empty.md)
- [A mapped file was uncovered from outside](bugs/mounts/a-mapped-file-was-uncovered.md)
- [A mount acted on a path](bugs/mounts/a-mount-acted-on-a-path.md)
- [A mount deadlocked in reclaim](bugs/mounts/a-mount-deadlocked-in-reclaim.md)
- [A mount that was killed with its guard kept answering](bugs/mounts/a-mount-killed-with-its-guard.md)
- [A mount's requests timed out](bugs/mounts/a-mount-timed-out.md)
- [A resize dropped a volume's locks](bugs/mounts/a-resize-dropped-locks.md)
- [Restarting a mount's processor failed its user's whole domain (admin-12)](bugs/mounts/a-restart-failed-a-mount-user-s-domain.md)
- [A restored database is refused its own journal (a-restored-database-is-refused-its-own-journal)](bugs/mounts/a-restored-database-is-refused-its-own-journal.md)
- [A service was placed away from its mount](bugs/mounts/a-service-was-placed-away-from-its-mount.md)
- [A service's `PATH` hid the mount's tools](bugs/mounts/a-services-path-hid-the-tools.md)
- [A stale record admits another volume's journal (a-stale-record-admits-another-volumes-journal)](bugs/mounts/a-stale-record-admits-another-volumes-journal.md)
- [One stuck mount hung every cluster on its host](bugs/mounts/a-stuck-mount-hung-every-cluster.md)
- [A volume that is taken back gets a later log](bugs/mounts/a-volume-taken-back-gets-a-later-log.md)
- [An interrupted format left a volume that could not be mounted](bugs/mounts/an-interrupted-format.md)
- [An interrupted growth erased later data](bugs/mounts/an-interrupted-growth-erased-later-data.md)
- [An old format's mark erased later data](bugs/mounts/an-old-formats-mark-erased-later-data.md)
- [An old growth's log was replayed over later files](bugs/mounts/an-old-growths-log-was-replayed.md)
- [An old seal admits any journal (an-old-seal-admits-any-journal)](bugs/mounts/an-old-seal-admits-any-journal.md)
- [An overlay answers from a stopped mount](bugs/mounts/an-overlay-answers-from-a-stopped-mount.md)
- [An unseen `truncate` erased a volume](bugs/mounts/an-unseen-truncate-erased-a-volume.md)
- [Another volume erases a journal's record (another-volume-erases-a-journals-record)](bugs/mounts/another-volume-erases-a-journals-record.md)
- [A bind above nested mounts kept hidden copies](bugs/mounts/bind-above-nested-mounts-kept-hidden-copies.md)
- [Binds kept or lost inner mounts when the outer one was replaced](bugs/mounts/binds-kept-or-lost-inner-mounts.md)
- [`cp` of a sparse image left old data in the holes](bugs/mounts/cp-leaves-old-data-in-holes.md)
- [A dead mount answered `ls`, `stat` and `readlink`](bugs/mounts/dead-mount-answered-from-its-caches.md)
- [A full disk gave `EIO` under `--map`](bugs/mounts/full-disk-gave-eio-under-a-map.md)
- [A later mount hid a mapped file](bugs/mounts/later-mount-hid-a-mapped-file.md)
- [A `--map` task missed a later mount](bugs/mounts/map-task-missed-a-later-mount.md)
- [A mapped file left its path, or lay on a dead mount](bugs/mounts/mapped-file-left-its-path.md)
- [`run --map` needed `test` on the PATH](bugs/mounts/mapped-file-needed-test-on-the-path.md)
- [Mapped files used up the pager's ports (tenant-1)](bugs/mounts/mapped-files-used-up-the-pagers-ports.md)
- [A mount that was killed with its guard and its processor kept answering](bugs/mounts/mount-killed-with-its-guard-and-processor.md)
- [Mounts disturbed another namespace's own binds](bugs/mounts/mounts-disturbed-another-namespace-s-binds.md)
- [Nested mounts that started together hid one another](bugs/mounts/nested-mounts-at-the-same-moment.md)
- [Nested mounts came back in the wrong order](bugs/mounts/nested-mounts-came-back-in-the-wrong-order.md)
- [Replacing an outer mount broke the inner ones in other namespaces](bugs/mounts/nested-mounts-in-other-namespaces.md)
- [Opening a leased file on a mount was denied](bugs/mounts/open-of-a-leased-file-was-denied.md)
- [A program outlived a mount that it used](bugs/mounts/program-outlived-its-mount.md)
- [A recursive bind lost its inner mounts](bugs/mounts/recursive-bind-lost-its-inner-mounts.md)
- [A recursive bind beside another bind lost its inner mounts](bugs/mounts/repeated-recursive-bind-lost-its-inner-mounts.md)
- [Replacing an outer mount stranded the programs in an inner one](bugs/mounts/replaced-mount-stranded-programs-inside.md)
- [`restart --all` stopped at a chain of mounts (manage-5)](bugs/mounts/restart-and-a-chain-of-mounts.md)
- [`restart` did not see a mapped file on a mount](bugs/mounts/restart-did-not-see-a-mapped-file.md)
- [A service failed in a dead mount, and did not wait](bugs/mounts/service-failed-in-a-dead-mount.md)
- [A service mount needed its caller's `TMPDIR`, and refused `.`](bugs/mounts/service-mount-needed-its-callers-folders.md)
- [A short write under a loop device](bugs/mounts/short-write-under-a-loop-device.md)
- [Tombstones and moved mounts broke nested mounts](bugs/mounts/tombstones-and-nested-mounts.md)
- [`truncate` kept a mapped file's data](bugs/mounts/truncate-kept-a-mapped-file-s-data.md)
- [Two databases shared a journal](bugs/mounts/two-databases-shared-a-journal.md)
- [A service without a record started before its mount](bugs/mounts/unrecorded-service-started-before-its-mount.md)

## Bugs: move

- [A drain emptied a service that could move](bugs/move/a-drain-emptied-a-service-that-could-move.md)
- [A failed restore cost the memory](bugs/move/a-failed-restore-cost-the-memory.md)
- [A kept volume was given away](bugs/move/a-kept-volume-was-given-away.md)
- [A move dropped sandboxes, or could not take a program back](bugs/move/a-move-dropped-sandboxes-or-could-not-take-a-program-back.md)
- [A move paused with much memory local](bugs/move/a-move-paused-with-much-memory-local.md)
- [A move released held mutexes](bugs/move/a-move-released-held-mutexes.md)
- [A moved service lost its credentials](bugs/move/a-moved-service-lost-its-credentials.md)
- [A moved volume changed its device number](bugs/move/a-moved-volume-changed-its-device.md)
- [A move's saved state had no version](bugs/move/a-moves-saved-state-had-no-version.md)
- [A second move is refused for an inner connection (a-second-move-is-refused-for-an-inner-connection)](bugs/move/a-second-move-is-refused-for-an-inner-connection.md)
- [A second move was refused for an inner connection](bugs/move/a-second-move-was-refused-for-an-inner-connection.md)
- [A service that spawned could not move](bugs/move/a-service-that-spawned-could-not-move.md)
- [Clocks skipped or leapt in a move](bugs/move/clocks-skipped-or-leapt-in-a-move.md)
- [Commands ignored a move under way](bugs/move/commands-ignored-a-move-under-way.md)
- [Sockets changed in a move](bugs/move/sockets-changed-in-a-move.md)
- [Timers, counters and signals changed in a move](bugs/move/timers-counters-and-signals-changed-in-a-move.md)

## Bugs: pager

- [A brief freeze cut a peek](bugs/pager/a-brief-freeze-cut-a-peek.md)
- [A program hung after `realloc` grew a buffer in place](bugs/pager/a-buffer-that-grew-in-place-hung.md)
- [A call went on with another regular file (trace-2)](bugs/pager/a-call-went-on-with-another-regular-file.md)
- [A child hid a crash (fate-8, fate-13, clients-12)](bugs/pager/a-child-hid-a-crash.md)
- [A close disturbs a running thread (trace-15, open)](bugs/pager/a-close-disturbs-a-running-thread.md)
- [A closed output became `/dev/null` (guest-3)](bugs/pager/a-closed-output-became-dev-null.md)
- [A companion kept its parent's FUSE device](bugs/pager/a-companion-kept-its-parents-device.md)
- [A descriptor above the limit stopped `run` (trace-16)](bugs/pager/a-descriptor-above-the-limit-stopped-run.md)
- [Discards succeeded and did nothing after a lost region's reset](bugs/pager/a-discard-that-did-nothing.md)
- [A failed discard kept remote pages (guest-5, eleventh-2, eleventh-3)](bugs/pager/a-failed-discard-kept-remote-pages.md)
- [A limit on file size killed `run` (trace-13)](bugs/pager/a-file-size-limit-killed-run.md)
- [A page that was filled beside a killed move was lost](bugs/pager/a-fill-beside-a-killed-move.md)
- [A full link doubled private regions](bugs/pager/a-full-link-doubled-private-regions.md)
- [A full queue of signals ended tasks](bugs/pager/a-full-queue-of-signals-ended-tasks.md)
- [A full signal queue hung other tasks](bugs/pager/a-full-signal-queue-hung-other-tasks.md)
- [A held pager prolonged a grace](bugs/pager/a-held-pager-prolonged-a-grace.md)
- [A killed child's launcher kept its locks](bugs/pager/a-killed-childs-launcher-kept-its-locks.md)
- [A killed task kept its shared mutex](bugs/pager/a-killed-task-kept-its-mutex.md)
- [A large reservation stalled its task](bugs/pager/a-large-reservation-stalled-its-task.md)
- [A late `brk` zeroed the heap](bugs/pager/a-late-brk-zeroed-the-heap.md)
- [A limit on processor time kills `run` (guest-6, open)](bugs/pager/a-limit-on-processor-time-kills-run.md)
- [A look used up an exec's former id](bugs/pager/a-look-used-up-an-execs-former-id.md)
- [A looped robust list held up the tracer (trace-14)](bugs/pager/a-looped-robust-list-held-up-the-tracer.md)
- [A page in swap was taken for absent](bugs/pager/a-page-in-swap-was-taken-for-absent.md)
- [A process that has forked waits for a turn (gate-7)](bugs/pager/a-process-that-has-forked-waits-for-a-turn.md)
- [A refused discard zeroes remote pages](bugs/pager/a-refused-discard-zeroes-remote-pages.md)
- [A reset read as the end of the stream (tracer-1)](bugs/pager/a-reset-read-as-the-end-of-the-stream.md)
- [A resize restarted a dozing program's timeout](bugs/pager/a-resize-restarted-a-dozing-timeout.md)
- [A scan for present pages missed remote ones](bugs/pager/a-scan-for-present-pages-missed-remote-ones.md)
- [A sendfile's end dropped a lock](bugs/pager/a-sendfiles-end-dropped-a-lock.md)
- [A session without an id](bugs/pager/a-session-without-an-id.md)
- [A process that was killed in a call left its sharers wrong pages](bugs/pager/a-sharer-killed-in-a-call.md)
- [A short discard zeroed too much](bugs/pager/a-short-discard-zeroed-too-much.md)
- [A stopped `run` left its program running (fate-3, fate-k34, tracer-12)](bugs/pager/a-stopped-run-left-its-program-running.md)
- [A subreaper's wait failed with ENOSYS (outside-4)](bugs/pager/a-subreapers-wait-failed-with-enosys.md)
- [A suspended job kept its terminal locked](bugs/pager/a-suspended-job-kept-its-terminal-locked.md)
- [A table grown past its file ends the task (gate-6)](bugs/pager/a-table-grown-past-its-file-ends-the-task.md)
- [A table misses a write to its file (gate-5)](bugs/pager/a-table-misses-a-write-to-its-file.md)
- [A table read another file's pages](bugs/pager/a-table-read-another-files-pages.md)
- [A title in paged memory vanishes](bugs/pager/a-title-in-paged-memory-vanishes.md)
- [A local page that had vanished read as zeros](bugs/pager/a-vanished-page-read-as-zeros.md)
- [A weak digest could skip a store](bugs/pager/a-weak-digest-could-skip-a-store.md)
- [A woken `run` missed its job's stop](bugs/pager/a-woken-run-missed-its-jobs-stop.md)
- [An allocation beside an `mprotect` hung](bugs/pager/an-allocation-beside-an-mprotect-hung.md)
- [An automatic cap fell into a short host](bugs/pager/an-automatic-cap-fell-into-a-short-host.md)
- [An automatic cap met the quota](bugs/pager/an-automatic-cap-met-the-quota.md)
- [An ended child kept its files (tracer-13)](bugs/pager/an-ended-child-kept-its-files.md)
- [An evictor took a write error](bugs/pager/an-evictor-took-a-write-error.md)
- [An exec beside borrowed threads](bugs/pager/an-exec-beside-borrowed-threads.md)
- [An exec or an exit beside a spawn](bugs/pager/an-exec-or-an-exit-beside-a-spawn.md)
- [An exit gave up on many robust mutexes (fourth-4)](bugs/pager/an-exit-gave-up-on-many-robust-mutexes.md)
- [An idle epoll server never woke](bugs/pager/an-idle-epoll-server-never-woke.md)
- [An inherited lock was released, or was not the program's (trace-4, trace-5, rerun-3, guest-1, trace-17)](bugs/pager/an-inherited-lock-was-released.md)
- [An `mremap` that failed once](bugs/pager/an-mremap-that-failed-once.md)
- [An old signal excused a crash (access-12)](bugs/pager/an-old-signal-excused-a-crash.md)
- [A process that opened a task's shared memory read zeros](bugs/pager/an-opener-of-shared-memory-read-zeros.md)
- [An unlimited stack stopped the heap](bugs/pager/an-unlimited-stack-stopped-the-heap.md)
- [Another thread took the ignored signal (tenant-5; tracer-19 and trace-1 are open)](bugs/pager/another-thread-took-the-ignored-signal.md)
- [Attaching a marked segment (shmem-5, shmem-5b, shmem-6, shmem-9, shmem-12, shmem-18, shmem-19, K3)](bugs/pager/attaching-a-marked-segment.md)
- [Borrowing changed a call's result](bugs/pager/borrowing-changed-a-calls-result.md)
- [Bytes went to another client (tracer-2, tracer-2b)](bugs/pager/bytes-went-to-another-client.md)
- [Calls that a supervisor hid (tracer-3)](bugs/pager/calls-that-a-supervisor-hid.md)
- [A fork by clone3 lost writes to shared memory (shmem-1, probably K1)](bugs/pager/clone3-lost-writes-to-shared-memory.md)
- [Copied relocation tables read as zeros](bugs/pager/copied-relocation-tables-read-as-zeros.md)
- [Descriptors that crossed the task's edge (K7)](bugs/pager/descriptors-that-crossed-the-tasks-edge.md)
- [What was left of core dumps, failed discards and the summary](bugs/pager/dumps-discards-and-peaks.md)
- [Ended evictors use up a container's process ids](bugs/pager/ended-evictors-use-up-a-containers-process-ids.md)
- [Five fixes of the tracer that broke something (resume-1, resume-3, resume-4, resume-7, resume-8)](bugs/pager/five-fixes-of-the-tracer-that-broke-something.md)
- [Forked workers stored their pages again](bugs/pager/forked-workers-stored-their-pages-again.md)
- [Forking workers filled the private region](bugs/pager/forking-workers-filled-the-private-region.md)
- [Forks of a large process ended its task](bugs/pager/forks-of-a-large-process-ended-its-task.md)
- [Former guard pages stayed unmapped](bugs/pager/former-guard-pages-stayed-unmapped.md)
- [Former guard pages were freed unseen](bugs/pager/former-guard-pages-were-freed-unseen.md)
- [Freeing memory cut a grace short](bugs/pager/freeing-memory-cut-a-grace-short.md)
- [Growing locked memory hung](bugs/pager/growing-locked-memory-hung.md)
- [Huge pages of shared memory came back as zeros (shmem-2, shmem-2b, K5)](bugs/pager/huge-shared-pages-came-back-as-zeros.md)
- [Jobs that stayed stopped, or would not stop (again-1, again-2, trace-8, trace-11, rerun-4, client-3, trace-9)](bugs/pager/jobs-that-stayed-stopped.md)
- [Eviction by lazy freeing lost pages, and deadlocked](bugs/pager/lazy-freeing-lost-pages-and-deadlocked.md)
- [Local memory filled a host](bugs/pager/local-memory-filled-a-host.md)
- [Memfds are not paged (shmem-4, shmem-7, shmem-8, shmem-10, shmem-13, K4)](bugs/pager/memfds-are-not-paged.md)
- [More calls that showed an ignored signal (tracer-4, tracer-5, tracer-9, tracer-16, K16)](bugs/pager/more-calls-that-showed-an-ignored-signal.md)
- [Open descriptors counted as closed (paging-4, paging-3)](bugs/pager/open-descriptors-counted-as-closed.md)
- [Overload fed itself](bugs/pager/overload-fed-itself.md)
- [A private `mmap` of a mapped file was no copy](bugs/pager/private-mapping-followed-writes.md)
- [`ptrace` could not read a remote page](bugs/pager/ptrace-could-not-read-a-remote-page.md)
- [A program that read its own mappings hung](bugs/pager/reading-the-staging-area-hung.md)
- [Records outlived their threads](bugs/pager/records-outlived-their-threads.md)
- [`run` dropped a queued signal's value](bugs/pager/run-dropped-a-queued-signals-value.md)
- [`run` exited before its taint (fate-6)](bugs/pager/run-exited-before-its-taint.md)
- [`run` stopped itself for good (paging-2, paging-6)](bugs/pager/run-stopped-itself-for-good.md)
- [`shmdt` stopped at a hole](bugs/pager/shmdt-stopped-at-a-hole.md)
- [Signals stall a thread that faults inside a system call](bugs/pager/signals-stall-a-fault-in-a-system-call.md)
- [Signals that came twice, or never (tracer-7, tracer-17, tracer-18, record-2, record-4, connect-6, record-6)](bugs/pager/signals-that-came-twice-or-never.md)
- [Stale table entries, and stale orders, reverted file mappings](bugs/pager/stale-entries-reverted-file-mappings.md)
- [Syscall user dispatch killed its program](bugs/pager/syscall-user-dispatch-killed-its-program.md)
- [Tasks passed their pool's total](bugs/pager/tasks-passed-their-pools-total.md)
- [The evictor mapped over a program's memory (tenant-8)](bugs/pager/the-evictor-mapped-over-a-programs-memory.md)
- [The guest failed twice](bugs/pager/the-guest-failed-twice.md)
- [The kernel wrote to evicted pages](bugs/pager/the-kernel-wrote-to-evicted-pages.md)
- [The kernel's kill of a worker takes its parent](bugs/pager/the-kernels-kill-of-a-worker-takes-its-parent.md)
- [Reaching the limit on mappings ended the task](bugs/pager/the-limit-on-mappings-ended-the-task.md)
- [The stub borrowed a program's numbers (tenant-6, client-1, client-2, client-4, tenant-6b)](bugs/pager/the-stub-borrowed-a-programs-numbers.md)
- [The tracer slept with stops pending (leases-6)](bugs/pager/the-tracer-slept-with-stops-pending.md)
- [The tracer starved older threads (client-5)](bugs/pager/the-tracer-starved-older-threads.md)
- [Threads that died without an exit stop (trace-6, trace-7)](bugs/pager/threads-that-died-without-an-exit-stop.md)
- [Three hangs on shared memory, and a false alarm (shmem-14, shmem-15, shmem-17, shmem-21)](bugs/pager/three-hangs-on-shared-memory.md)
- [Three things that were noticed too late](bugs/pager/three-late-looks.md)
- [Three leftovers of the gate](bugs/pager/three-leftovers-of-the-gate.md)
- [Three needless waits and failures of the tracer (paging-5, tracer-11, pager-9)](bugs/pager/three-needless-waits-and-failures-of-the-tracer.md)
- [Two writers on an evictor's channel](bugs/pager/two-writers-on-an-evictors-channel.md)
- [What `run` and its stub disturbed (tenant-2, tenant-3, tenant-4)](bugs/pager/what-run-and-its-stub-disturbed.md)
- [What the gate lost against the tracer](bugs/pager/what-the-gate-lost.md)
- [What the tracer changed or missed (outside-3, tracer-6, tracer-6b, tracer-14, tracer-15, pager-8, K11)](bugs/pager/what-the-tracer-changed-or-missed.md)
- [Write-only memory stayed local](bugs/pager/write-only-memory-stayed-local.md)

## Bugs: pool

- [A job waited for its turn while others waited for it (report-14, pool-13)](bugs/pool/a-job-waited-with-anothers-lock.md)
- [A limit ended programs that fit in it natively (use-6, use-7, pool-3, pool-8, pool-9)](bugs/pool/a-limit-counted-the-pagers-own-pages.md)
- [An added rack promised the pool twice (pool-4)](bugs/pool/an-added-rack-promised-the-pool-twice.md)
- [An error was taken for a death, or for no ledger (ops-6, R9)](bugs/pool/an-error-was-taken-for-a-death.md)
- [The default pool lent an unused floor (pool-10)](bugs/pool/an-unused-floor-was-lent.md)
- [Caps crept past the pool's total (fleet-2, pool-1)](bugs/pool/caps-crept-past-the-total.md)
- [Forked workers took ten times their cap (pool-7)](bugs/pool/forked-writers-passed-their-cap.md)
- [Limits and weights broke under cgroup v2 and with swap (stock-2, 5, 6, 7)](bugs/pool/limits-under-the-unified-hierarchy.md)
- [The pool did not count a fixed cap's locked pages, or a dying process's (pool-11, pool-12)](bugs/pool/memory-that-the-pool-did-not-count.md)
- [The queue lost its order and its room (pool-5, pool-6)](bugs/pool/the-queue-lost-its-order-and-its-room.md)

## Bugs: services

- [A backup lacked a service that was moving or restarting (a-backup-beside-apply-lacks-the-service)](bugs/services/a-backup-lacked-a-moving-service.md)
- [A check's helper kept its service down](bugs/services/a-checks-helper-kept-its-service-down.md)
- [A file with CRLF put data beside its volume (library-2)](bugs/services/a-crlf-file-put-data-beside-its-volume.md)
- [One `run --detach` ran its job twice, or after it had failed (record-5)](bugs/services/a-detach-ran-twice.md)
- [A detached task died with a paused processor blade (lease-4)](bugs/services/a-detached-task-died-with-a-paused-processor.md)
- [A drain beside `apply` stopped both replicas (library-12)](bugs/services/a-drain-beside-apply-stopped-both-replicas.md)
- [A drain ignores a files new order](bugs/services/a-drain-ignores-a-files-new-order.md)
- [A drain stopped a service that a quota kept down (library-6)](bugs/services/a-drain-stopped-a-service-that-a-quota-kept-down.md)
- [A drain stops a service for a host with a full disk (a-drain-stops-a-service-for-a-host-with-a-full-disk)](bugs/services/a-drain-stops-a-service-for-a-host-with-a-full-disk.md)
- [A drain trusted a host that had no room](bugs/services/a-drain-trusted-a-host-without-room.md)
- [A failed `run --detach` hid that its program had run](bugs/services/a-failed-detach-hid-that-its-program-ran.md)
- [A finished service ran again beside its port's namesake (a regression from the fix of library-1)](bugs/services/a-finished-service-ran-again-beside-its-ports-namesake.md)
- [A finished service ran again (access-3)](bugs/services/a-finished-service-ran-again.md)
- [A long variable still restarted an unchanged service (left by the fix of upgrade-1)](bugs/services/a-long-variable-restarted-a-service.md)
- [A lost majority cost a move its memory](bugs/services/a-lost-majority-cost-a-move-its-memory.md)
- [A mount moved to a host where its path was taken (library-14)](bugs/services/a-mount-moved-to-a-taken-path.md)
- [A moved service met a taken port, and was forgotten (library-1)](bugs/services/a-moved-service-met-a-taken-port.md)
- [A namesake ended a waiting service (access-18)](bugs/services/a-namesake-ended-a-waiting-service.md)
- [A quota kept a drain from moving a service (upgrade-5)](bugs/services/a-quota-kept-a-drain-from-moving-a-service.md)
- [A forced recovery forgot tasks and attempts (manage-2, manage-3, manage-6, verify-4, ninth-1)](bugs/services/a-recovery-that-forgot-tasks-and-attempts.md)
- [A resize to `auto` kept a service from restarting (control-5)](bugs/services/a-resize-to-auto-kept-a-service-from-restarting.md)
- [A restore revived credentials, and started a service on another cluster's mount](bugs/services/a-restore-revived-credentials.md)
- [A restored service ran as another host's user, or on another volume (backup-22)](bugs/services/a-restored-service-lost-its-past.md)
- [A service started on a bare folder](bugs/services/a-service-started-on-a-bare-folder.md)
- [A service was placed on a mount's bare folder](bugs/services/a-service-was-placed-on-a-bare-folder.md)
- [A service was stopped though its next start would be refused](bugs/services/a-service-was-stopped-with-nowhere-to-start.md)
- [A short disk erased logs](bugs/services/a-short-disk-erased-logs.md)
- [A stopped service's late task ended its successor](bugs/services/a-stopped-service-ended-its-successor.md)
- [A successor waited for a folder that it had left (a regression from the fix of library-15)](bugs/services/a-successor-waited-for-a-folder-that-it-had-left.md)
- [A tenant's output ended the controller (control-8)](bugs/services/a-tenants-output-ended-the-controller.md)
- [A volume could not pass to an earlier service (upgrade-4)](bugs/services/a-volume-could-not-pass-to-an-earlier-service.md)
- [A tenant whose user was unknown ran as root, or as another tenant](bugs/services/an-unknown-user-was-root.md)
- [`apply` beside a handover lost the service (library-13)](bugs/services/apply-beside-a-restart-lost-the-service.md)
- [`apply` could not mend a failing service beside its port's namesake (a regression from the fix of library-1)](bugs/services/apply-could-not-mend-a-failing-service.md)
- [`apply` restarted a service away from its data (library-15)](bugs/services/apply-restarted-a-service-away-from-its-data.md)
- [`apply` stopped a service that it could not start (upgrade-3)](bugs/services/apply-stopped-a-service-that-it-could-not-start.md)
- [`apply` stops a service for a volume that cannot be mounted (apply-stops-a-service-for-a-volume-that-cannot-be-mounted)](bugs/services/apply-stops-a-service-for-a-volume-that-cannot-be-mounted.md)
- [`down` skipped `before_stop`, and a blade's restart failed `stop`](bugs/services/before-stop-was-skipped-or-cut-off.md)
- [`/dev/stderr` erased a service's log](bugs/services/dev-stderr-erased-the-log.md)
- [`down` stranded the tasks of a host with another release (upgrade-10)](bugs/services/down-stranded-another-releases-tasks.md)
- [Ended jobs bar a handover (upgrade-7)](bugs/services/ended-jobs-bar-a-handover.md)
- [Files that changed in a move's pause](bugs/services/files-that-changed-in-a-moves-pause.md)
- [`logs --follow` went silent after `apply` (upgrade-9)](bugs/services/follow-went-silent-after-apply.md)
- [`logs` showed a forgotten service (control-11)](bugs/services/logs-showed-a-forgotten-service.md)
- [Many jobs erased a running service's log and lock](bugs/services/many-jobs-erased-a-running-service.md)
- [Restarting many services killed the next processor blade](bugs/services/many-restarts-killed-the-next-blade.md)
- [`apply` with other credentials restarted every service (upgrade-1)](bugs/services/other-credentials-restarted-every-service.md)
- [Removing a blade under a waiting service killed the controller (a regression from the fix of library-1)](bugs/services/removing-a-blade-killed-the-controller.md)
- [Root followed a tenant's links, and a mapped database's log was open to all](bugs/services/root-followed-a-tenants-links.md)
- [`status` and `what-if` misled, and a service changed class](bugs/services/status-misled-and-a-service-changed-class.md)
- [`stop` missed an attempt that was just starting](bugs/services/stop-missed-an-attempt-in-flight.md)
- [A stopped service kept its name locked](bugs/services/stopped-service-kept-its-name-locked.md)
- [Two runs of `apply` stopped both replicas (left by the fix of upgrade-2)](bugs/services/two-applies-stopped-both-replicas.md)
- [Two drains stopped both replicas (upgrade-2)](bugs/services/two-drains-stopped-both-replicas.md)

## Bugs: storage

- [A backup beside volumes that come and go](bugs/storage/a-backup-beside-changing-volumes.md)
- [A backup erased one that it could not read (backup-5)](bugs/storage/a-backup-erased-one-that-it-could-not-read.md)
- [A backup listed chunks that were not on disk (backup-9)](bugs/storage/a-backup-listed-chunks-that-were-not-on-disk.md)
- [A busy blade passed for silent](bugs/storage/a-busy-blade-passed-for-silent.md)
- [A busy blade passes for a silent one](bugs/storage/a-busy-blade-passes-for-a-silent-one.md)
- [A catch-up destroyed the only other copy](bugs/storage/a-catch-up-destroyed-the-only-other-copy.md)
- [A choice served a mixture (recover-8, 9, 10, 11)](bugs/storage/a-choice-served-a-mixture.md)
- [A closed connection's write landed on a newer one](bugs/storage/a-closed-connections-write-landed-later.md)
- [A copy on xfs takes the room for overwrites (outside-12)](bugs/storage/a-copy-on-xfs-takes-the-room-for-overwrites.md)
- [A copy on XFS took the room for overwrites (outside-12)](bugs/storage/a-copy-on-xfs-took-the-room-for-overwrites.md)
- [A copy that could not be read counted as one (record-1, disk-3, disk-6)](bugs/storage/a-copy-that-could-not-be-read-counted.md)
- [A cut-off blade passed for current (keep-1b, copy-4, controller-17)](bugs/storage/a-cut-off-blade-passed-for-current.md)
- [A deletion stalled both mirrors (storage-12)](bugs/storage/a-deletion-stalled-both-mirrors.md)
- [A discard starved behind a rebuild (core-4)](bugs/storage/a-discard-starved-behind-a-rebuild.md)
- [A failed backup filled its disk for good (backup-16)](bugs/storage/a-failed-backup-filled-its-disk.md)
- [A failed last flush counted as a clean stop](bugs/storage/a-failed-last-flush-was-a-clean-stop.md)
- [A failed read destroyed pages (disk-9, disk-2)](bugs/storage/a-failed-read-destroyed-pages.md)
- [A failing blade blocked the rebuild (storage-14)](bugs/storage/a-failing-blade-blocked-the-rebuild.md)
- [A flipped bit passed for a torn write (storage-K12)](bugs/storage/a-flipped-bit-passed-for-a-torn-write.md)
- [A flushed volume fails its tasks (K21)](bugs/storage/a-flushed-volume-fails-its-tasks.md)
- [A forgotten restore serves old data (cases-3)](bugs/storage/a-forgotten-restore-serves-old-data.md)
- [A forgotten volume was erased (K14, operator-K14b)](bugs/storage/a-forgotten-volume-was-erased.md)
- [A kept copy was forgotten, overwritten or stuck (copies-6, copies-7, copies-2)](bugs/storage/a-kept-copy-was-forgotten-overwritten-or-stuck.md)
- [A kept copy was never used (storage-4)](bugs/storage/a-kept-copy-was-never-used.md)
- [A killed backup fails a mount that only overwrites](bugs/storage/a-killed-backup-fails-a-mount-that-only-overwrites.md)
- [A later copy displaces an unsaved volume (a-later-copy-displaces-an-unsaved-volume)](bugs/storage/a-later-copy-displaces-an-unsaved-volume.md)
- [A longer copy failed a volume's tasks (lease-6)](bugs/storage/a-longer-copy-failed-a-volumes-tasks.md)
- [A lost leaf and an absent mirror](bugs/storage/a-lost-leaf-and-an-absent-mirror.md)
- [A partial write was acknowledged and dropped (storage-11)](bugs/storage/a-partial-write-was-acknowledged-and-dropped.md)
- [A planned step gave up the only good copy (disk-1, 4, 8, 10)](bugs/storage/a-planned-step-gave-up-the-only-good-copy.md)
- [A prepared folder was trusted (backup-7)](bugs/storage/a-prepared-backup-folder-was-trusted.md)
- [A read error taken for zeros (storage-15, storage-K13)](bugs/storage/a-read-error-taken-for-zeros.md)
- [A blade exited when a rebuild did not fit (ops-2)](bugs/storage/a-rebuild-did-not-fit.md)
- [A rebuild overwrote the only good page (storage-1, operator-11, storage-13)](bugs/storage/a-rebuild-overwrote-the-only-good-page.md)
- [A rebuilt cluster erased its only backup (backup-6, cases-4)](bugs/storage/a-rebuilt-cluster-erased-its-backup.md)
- [A refused write destroyed the good page (copies-5)](bugs/storage/a-refused-write-destroyed-the-good-page.md)
- [A regrown volume read as zeros (control-2, backup-25)](bugs/storage/a-regrown-volume-read-as-zeros.md)
- [A repair killed a full blade](bugs/storage/a-repair-killed-a-full-blade.md)
- [A resize puts a volume out of reach (a-resize-puts-a-volume-out-of-reach)](bugs/storage/a-resize-puts-a-volume-out-of-reach.md)
- [A resized volume does not mount on a full disk (a-resized-volume-does-not-mount-on-a-full-disk)](bugs/storage/a-resized-volume-does-not-mount-on-a-full-disk.md)
- [A restore after a failed one restored nothing (backup-2, 19)](bugs/storage/a-restore-after-a-failed-one-restored-nothing.md)
- [A restore fills the disks and ends another tenant's service (a-restore-fills-the-disks-and-ends-another-tenants-service)](bugs/storage/a-restore-fills-the-disks-and-ends-another-tenants-service.md)
- [A restore piles unrelated volumes on two disks (a-restore-piles-unrelated-volumes-on-two-disks)](bugs/storage/a-restore-piles-unrelated-volumes-on-two-disks.md)
- [A restore went volume by volume (backup-10, 11, 1, 12, 3)](bugs/storage/a-restore-went-volume-by-volume.md)
- [A seal trusted the log's record of SQLite's journals](bugs/storage/a-seal-trusted-the-record-of-journals.md)
- [A snapshot spun on a nearly full disk](bugs/storage/a-snapshot-spun-on-a-nearly-full-disk.md)
- [A stray copy may be the only one (storage-9, operator-3)](bugs/storage/a-stray-copy-may-be-the-only-one.md)
- [An abandoned copy beat a restored one (upkeep-3, upkeep-4, audit-4)](bugs/storage/an-abandoned-copy-beat-a-restored-one.md)
- [An earlier folder beat the current copy (storage-8, operator-9)](bugs/storage/an-earlier-folder-beat-the-current-copy.md)
- [An export dropped writes at a stop, and failed others under load](bugs/storage/an-export-under-load.md)
- [An idle volume waited for a lost blade (tools-15, copies-1)](bugs/storage/an-idle-volume-waited-for-a-lost-blade.md)
- [An incomplete backup keeps a volume without its class (an-incomplete-backup-keeps-a-volume-without-its-class)](bugs/storage/an-incomplete-backup-keeps-a-volume-without-its-class.md)
- [An interrupted backup left its snapshots](bugs/storage/an-interrupted-backup-left-its-snapshots.md)
- [An interrupted restore bars growth after down and up](bugs/storage/an-interrupted-restore-bars-growth-after-down-and-up.md)
- [Breaking links stopped a mirrored region (seventh-3)](bugs/storage/breaking-links-stopped-a-mirrored-region.md)
- [Checkpoints without end (storage-6)](bugs/storage/checkpoints-without-end.md)
- [Copies stay on one host while the other is full](bugs/storage/copies-stay-on-one-host.md)
- [Deleting a clone stalled both mirrors](bugs/storage/deleting-a-clone-stalled-both-mirrors.md)
- [Freed room was kept (storage-7)](bugs/storage/freed-room-was-kept.md)
- [Moved snapshots filled a disk (ops-13)](bugs/storage/moved-snapshots-filled-a-disk.md)
- [No reserve without FIEMAP (copies-3), and no room for other files (admin-11)](bugs/storage/no-reserve-without-fiemap.md)
- [A lone copy's flushes were not sealed during a rebuild](bugs/storage/no-seal-during-a-rebuild.md)
- [One bad block erased a store (storage-K13b)](bugs/storage/one-bad-block-erased-a-store.md)
- [One full disk prevents every backup (backup-15)](bugs/storage/one-full-disk-prevents-every-backup.md)
- [One lost page holds up every restart (one-lost-page-holds-up-every-restart)](bugs/storage/one-lost-page-holds-up-every-restart.md)
- [One volume filled the disks (storage-K22)](bugs/storage/one-volume-filled-the-disks.md)
- [Racks that a backup lacked got no policy (backup-21)](bugs/storage/other-racks-got-no-policy.md)
- [Repairs were never synced (storage-2, operator-11)](bugs/storage/repairs-were-never-synced.md)
- [Room for the next checkpoint (storage-5, storage-10, storage-16, tools-19)](bugs/storage/room-for-the-next-checkpoint.md)
- [Room that no copy could use](bugs/storage/room-that-no-copy-could-use.md)
- [Scrub read the caches (storage-3)](bugs/storage/scrub-read-the-caches.md)
- [Stalled page links killed both copies (core-6, leases-4, verdict-4)](bugs/storage/stalled-page-links-killed-both-copies.md)
- [Tenants' limits and deletions stopped backups and restores (backup-20, 23, 4)](bugs/storage/tenants-limits-stopped-backups.md)
- [The kernel cannot pin paged memory (outside-8)](bugs/storage/the-kernel-cannot-pin-paged-memory.md)
- [Three flaws in the fixes for bad and full disks (keep-3, keep-4, keep-5)](bugs/storage/three-flaws-in-the-fixes-for-bad-and-full-disks.md)
- [Three more faults of a restore](bugs/storage/three-more-faults-of-a-restore.md)
- [Three ways to lose a flush unnoticed (storage-K12b, files-1, down-1)](bugs/storage/three-ways-to-lose-a-flush-unnoticed.md)
- [Upkeep stalled and killed storage blades (size-1, disk-7)](bugs/storage/upkeep-stalled-and-killed-storage-blades.md)

# A busy blade passes for a silent one

Found by a model tester. It is open.

**How it shows.** Sound storage blades on spinning disks are declared dead in two ways:

- After `down` and `up` with 2,400 volumes on two pipelines, at 12 ms for each `fdatasync`, both died three times in two minutes. No volume had served by then.
- 2,048 scattered reads at once, at 60 reads a second, kill the blade that is asked, and sometimes its mirror.

**Cause.** By reading. A lane sends no answer until it has handled every frame of one read from its link (`deliver` in
`host/net/src/driver/input.rs`), and the switch takes 20 s without a word for a death. After a cold start the switch stamps every
extent at once, and `Replica::stamp` syncs the journal and the seal for each. The blades' restart makes it stamp them all again.

**Tests.** These are in `testing/regressions/storage`, and are expected to fail:

- `a-cold-start-with-many-volumes-kills-both-storage-blades.py`
- `deep-reads-kill-a-blade-on-a-spinning-disk.py`

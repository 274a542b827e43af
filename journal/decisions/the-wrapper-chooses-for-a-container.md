# The wrapper chooses for a container

The runtime acts with the operator's rights, but took its folder, class and group from annotations. Up to Podman 4.5 an image's own annotations count, so an image
could join a group and fail it by crashing (`an-image-picks-its-group`), or have root's pager send its memory to a rack in any folder.

| Option | Verdict |
| --- | --- |
| Tell an image's annotations from the user's | Impossible. The bundle has one map for both. |
| A file of the runtime's in `/etc` | One host often has runtimes for several tenants, and a manager can choose between them only by path. |
| **Variables in a wrapper, which set an option or permit its annotation** | Built. Tenants already worked so. An annotation that repeats the wrapper's value stays valid, so old command lines need only a wrapper. |

`fatewire.on` and `fatewire.memory-on` are guarded too, since they choose which blades a container loads and dies with. The cap stays free, and counts against the tenant's quota.

## Words that the runtime does not know

The runtime read only the options that it knew to take a value. With a later runc's `--cgroup-manager systemd create`, `systemd` passed for the verb, and runc made a container that was no task.
The same would happen to the id after a new option of `exec`. Guessing whether an unknown option takes a value cannot be right, so those are refused, as are unknown verbs.
The cost is that a manager which uses a new option of runc needs a new release. It fails with the option's name.

Podman finds out whether a runtime has checkpoints by running `checkpoint --help`, so that fails too.

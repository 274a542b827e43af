# A newer runc's option was refused

Id: A11. A model found it by reading runc's source.

runc 1.6 adds `--cgroup-manager`, and the wrapper refused every command that had it. It now knows that one. Any other unknown option passes if it is written as `--name=value`, since no word can then be mistaken for the verb.

**Test.** A unit test in `runc/line.rs`. It was not run against runc 1.6.

# Root followed a tenant's links, and a mapped database's log was open to all

Ids client-4 and client-9 at 27a980e6. A model tester found them.

A service with a volume or `--user` has a pager that stays root. That entered the working folder and made the files of `--map`, through whatever links
the service's user had placed. It could so also have covered a library with a mapped file, in a namespace in which root then ran a program.

Root now walks such a path only through links that it alone could have placed. Any other is opened by a thread with the user's rights, and the file
is mounted on that descriptor. Using only the user's rights would have refused a service that root detaches from its own home. Refusing all other
links would have refused a `current` link that a deployment keeps.

A mapped file showed the mode 0666, which SQLite copies to its journal. It now shows 0600 and the program's user. The cost is that tasks of different
users cannot share a write-ahead log.

The scripts are in `testing/regressions/client`.

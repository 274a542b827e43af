# Three commands and the page said the wrong thing

Ids ops-18, ops-16 and ops-14 at 27a980e6, from a model tester. A model's review found the page's faults in a real browser.

- `run --detach` failed for a job that ran, since it sought the blade in its own host's description. It now asks the rack.
- `what-if --task` took the tenant from `--tenant` and not from the credentials.
- `remove` waited a minute for a drain that a held rack cannot make. It now refuses at once, and names the way on.
- A first `up` on several hosts advised only `start` or a forced recovery (K59). It now says first to run `up` on the other hosts. No test checks those words.
- The page showed no room for volumes, dropped two of `what-if`'s warnings, gave a green tile to a rack that could not rebuild, kept its page of tasks
  on another rack, left out the largest borrower, and had one message for a wrong token and none. It called a paused replica dead, because any call
  that failed early counted as a refusal.

The tiles cost one forecast of room for each rack and poll. The scripts are in `testing/regressions/ops`, and the browser's tests in `page/truth.rs`.

# The pool halfway

**The pool takes a third off the untuned crowd that runs once, and a fifth off the looping one. It misses the target of 2.0, and in the loop it doubles the worst tenant's time.**

This was the one halfway timing of `fresh`, which was not profiled, and whose programs were not looked at one by one. 2e59122c with the pool took turns with 5d746d2a under fixed caps, on a quiet 32-core machine where programs were traced.
No answer was wrong, and no sample of local memory passed the pool's size. [The manual](../../docs/performance.md#a-full-host) has the method.

```sh
testing/bench/bench-tenants.py crowd --jobs fresh --scale 0.1 --limit 60 --cores 16 --pool --other OLD --repeats 3 [--loop]
```

| Medians | Fixed caps | Pool | Target |
| --- | --- | --- | --- |
| `fresh`, once | 3.65 | 2.44 | 2.0: missed |
| `fresh`, looping · its worst tenant | 3.56 · 9.9 | 2.85 · **20** | |
| Its last tenant's first end, s | 28 | 56 | |
| `fresh` at 25%, one run | 7.73 | 5.94 | Half: missed |
| `others`, once · its worst kind | 2.30 · 3.0 | 1.44 · 1.5 | 1.4: narrowly missed · 2.2 |
| `others`, looping · its worst kind, one run | 2.78 · 4.5 | 1.88 · 2.1 | 1.7: missed · 2.5 |
| A paced memcached's p99, ms, two runs | 14, 8.2 | 11, 10 | 10: narrowly missed |

The native crowd of `others` took 7.4 s here, and 6.3 s [when c9eb3544 took 1.62](where-a-full-hosts-time-goes.md#with-the-pool). The fixed caps' figure fell too, from 2.49, so much of that gain may be the machine's.

One more pooled run of `fresh`, with no fixed one beside it, took 2.08. It was paired with one zram device, which reached 408 MiB beyond the same 1,380. A tenant was killed there, so zram has no figure.

The looping crowd's mean hides the harm: a tenant that is starved counts once, however long it takes. To find the cause without spoiling `fresh`, look for another mix that shows it.

# A woken `run` missed its job's stop

Found by a full run of the suite. The release has it too.

After SIGSTOP to a whole traced job, `run` stayed awake beside its stopped program, in about one of 50 stops on busy cores.
The woken `run` passed the signal on, and only then asked `/proc` whether the program had it pending or had stopped. For a moment neither is so.

It now remembers a SIGSTOP that the program has taken, until that stops or is continued.

With the gate it happened in 2 of 700 stops, and the guard stayed stopped. Probably `run` had set its timer again before it read that timer's signal, which the kernel then withdraws.
It now also looks at its guard whenever the program is stopped by SIGSTOP.

Tests: `sigstop_to_the_whole_job_lasts_beyond_the_lease`, and `many-jobs-stop-with-their-programs`, which makes the race likely.

# A fleet under the new timeouts

Ten busy minutes brought no needless election, takeover or death, in either of two runs. When every rack then lost a blade together with a replica, the domains were exact.
One notice of the first run was late, and **its likely cause has not been mended**.

`testing/hosts/check-fleet.py` ran 24 racks on 24 virtual machines of 8 cores, joined by tunnels that use the same cores. The first five machines also had the replicas.
The second build lacks link-time optimisation.

| What | 124d560 | 83d3950 |
| --- | --- | --- |
| Elections, takeovers and deaths while busy | 0 | 0 |
| Promises that `chaos` found broken | 0 | 0 |
| Longest request while busy, ms | 115 | 283 |
| Racks that the killed replica led, each of which elected once | 8 | 1 |
| Missed or extra tasks, late or wrong answers | 0 | 0 |
| Declaration to last notice, ms: median and worst | 8.5 and **56.6** | 8.8 and 22 |
| Bystanders' longest stall, ms | 138 | 49 |

A killed leader cannot say when it ruled. As the script does, we leave out the time between its proposal and the first ruling that a replica remembers. With that time, four racks
of the first run are over 50 ms, by up to 68.

We repeated the loss alone four times on each fleet, and five times on 23 racks. Those 307 losses kept every promise, with a worst notice of 38 ms. The replica had just been
started again in most of them, so it seldom led a rack.

## The late notice

It was on the killed replica's machine. The processors had delivered every notice 16 ms after the kill, and the last task read its own 50 ms later. So it was that task's wait for a core.
That run had no trace, but traces of the repeats show what can take a core for so long. The last thread of a killed process frees its memory, at its own priority. A replica's log writer
is often last, probably because it is in a flush, and it is real-time. It held one core for 11 to 83 ms, and in one trace a thread that was queued there waited 26 ms while other cores were idle.
In the second run the last thread was an ordinary one.

| Option | Why it was not built |
| --- | --- |
| An ordinary log writer | Every commit would wait for a core on a busy host. |
| A helper process that shares the part's memory, outlives it, and frees that at low priority | It is probably right, and would serve killed blades too. But every part would have a second process, which must also end when the part starts afresh. |
| Replicas on machines of their own | That avoids it, and is the operator's choice. |

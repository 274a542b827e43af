# Scans that the model hid

**The problem.** A full host took 2.6 times native, and [its profile](../measurements/what-is-left-of-the-tenants-targets.md) had no single large cost. So we counted each job's pages, and logged why each fault
fetched what it did. That showed four wastes, mostly in programs that move pages in bulk. Without them, eight `others` on eight cores take 14 to 20% less time.

Figures are from an AMD virtual machine with Linux 7.3, whose other cores were overloaded. Programs were traced, and every answer was checked. Times differed by a tenth between like runs, so single changes
were judged by counts. A *cost* is 35 µs for a fault, 4 for a page in, 1.7 for one of zeros, 2.7 for one out, 3 more if it is written, 4 for a run of victims, and 3 for a look for zeros.
The commit "Try ways of cutting a full host's costs" has the counters and every variant.

## What was changed

| Waste | Change | What it gains at 50% local |
| --- | --- | --- |
| [The model of neighbours](fewer-faults-under-the-same-cap.md#the-model) fetches 24 pages ahead, so a column of 16 to 64 pages never made a long stream. Of DuckDB's 403,000 fetched pages, 1,600 counted as a scan. The rest went round the whole cap, and pushed out the hash tables. | A read that brings in ten other pages is a scan, and its pages go first. | By itself, DataFusion fetches 257,000 pages for 365,000, and DuckDB 342,000 for 415,000. They have a quarter fewer remote faults. |
| While any discard ran, each fault got one page. On a full host a discard lasts long. | Read-ahead avoids only the discarded range. A move still stops it. | Such faults were 7,600 of DataFusion's 41,000, and 7,100 of Polars's 25,000. Now they are under 150. |
| A trial of a guess that is right costs a fault. | Guesses that are over 80% right get a quarter of the trials. | DataFusion's faults on trial pages fell from 4,700 to 1,700, together with the row above. |
| Each prefilled page of zeros was read twice, to see that it was unused. That took a quarter of the reclaimers' time under DataFusion and Polars. | A run is bisected. | DataFusion's looks fell from 126,000 to 38,000. |

| Eight `others` at 50%, in the order of the runs | Geometric mean, s | DataFusion, s | All processor time, s | Stolen from the cores, s |
| --- | --- | --- | --- | --- |
| Native | 5.98 | 3.7 | 69 | 0.5 |
| Before | 18.9 | 14.9 | 200 | 7.3 |
| After | 15.1 | 9.1 | 181 | 3.4 |
| Before | 17.1 | 12.9 | 182 | 0.8 |
| After | 14.7 | 8.7 | 175 | 2.7 |

One binary made all four, with the changes switched off and on. A crowd of DataFusion, Polars, DuckDB, Go, SQLite, Varnish, Python and `sort` cost 10% less at 50%.

**What it costs.** Dense random reads also make wide guesses, and their pages now leave too soon. At 25% local, `sort`, Java and the Go build cost 3 to 7% more, and Polars 2 to 19%, while DataFusion costs a quarter less.
`sort` costs 9 to 18% more at 50 and 75% too. A limit of 20 pages spared the Go build, but not Java or Polars, and lost a third of DataFusion's gain at 25%.
The offset of the access does not tell the two kinds apart: only a quarter of DuckDB's wide reads begin at the start of a page.

## What gained nothing

These are single runs, unless two figures are given.

| Idea | Result |
| --- | --- |
| Neighbours within 48 pages | A fifth fewer remote faults for the analytics engines, for a tenth more pages |
| Guessed pages carry on their stream's count | The same cost |
| Long lives for a fixed part of the wide guesses, chosen by address | 2 to 4% dearer |
| Wide writes are scans too | Within 2% |
| A scan keeps its pages only if it returns within a quarter of the cap, not three | 1 and 4% cheaper at 50%, and the same at 75%. It would keep a loop that fits from becoming local. |
| Lives four times as long for fresh pages | 3 and 2% cheaper at 50%, and 2% dearer at 75% |
| Sparing the newest 64th or eighth of the cap's scans, not a 16th | Within 4% |
| Sparing 8 MiB of prefilled zeros · a quarter of any cap | 5% dearer · the same |
| Eight times as long for a guess of zeros to come true, and blocks around scattered first touches | Up to half the first touches, at the same cost |
| Windows of zeros that grow eightfold | Within 3%, and nearly twice the waste for a small buffer |
| Slices of 3 or 20 ms for the server | 8.4 and 8.1 s, or 8.0 and 7.7, against 9.1 and 7.5 |
| Waiting awake only from 14% of idle cores, not 6% · never | 17.1 · 19.0 s against 15.7, but with 12 and 15 s stolen. Eight Redises took 6.3 s without any waiting, against 7.0. |
| A server that yields while it waits awake, with stores to the blades that bypass the cache | 16.5 s against 15.7 |
| 3 MiB more under each cap, as a bound on trimming the pager | 4.5% fewer faults |
| Polling for 150 µs, not 1 ms, for `others` alone at 75% | 0 to 12% less processor time, and three of the four took 4 to 16% longer. |

**Wrong guess:** that scheduling had more to give. While every core is busy, a fault takes under half an interrupt between cores, and no setting of slices changed that.

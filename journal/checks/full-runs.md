# Full runs

Each run of the linters and the whole suite since 5d746d2a, with each failure's cause. A stray failure is one that no change explains.

## 2cc8ba74, dense, 30 minutes

2,658 passed, 9 failed and 70 were skipped or failed as expected. The commit was unfinished: eight owners' work met there for the first time.

| Failed | Cause |
| --- | --- |
| `an-earlier-log-wins-after-going-back`, `a-restarting-blade-keeps-a-cold-start-waiting`, `volume-waits-for-an-unrelated-patient-blade`, `a_new_log_neither_shows_nor_erases_…` | They met the new roll call and seal. |
| `a_folder_of_protocol_1_opens_whole_…`, `volumes_of_protocol_3_that_were_degraded_…` | They met two new refusals, and now follow their upgrade steps. |
| `a_tenants_flood_of_queries_…` | A tenant's query now needs a majority, which its set-up lacked. |
| `a-revoked-key-acts-through-a-new-leader` | The set-up of a new test that had not been admitted |
| `every_link_and_source_path_exists` | The README linked three scripts that had moved. |

The run missed the worst fault of that commit: a stored field had been dropped, so a snapshot of 5d746d2a would not have opened. Its author found that by reading. The suite now has a folder of that release.

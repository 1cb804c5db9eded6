# M1: Peers ignored a rejoined replica's reports of room

**How it showed.** Three of seven replicas rejoined, and three others then failed. The four were ready and had room, and refused every
append for as long as the old processes had run.

**Cause.** Reports were ordered by generation and uptime. A lost disk makes a generation come twice, and the old process had the longer uptime.

**Fix.** Reports sort as runs do, by generation and then nonce, and peers already make a new run sort after those that they remember.
A peer may also hold a relayed report of a run that nobody else remembers. So an expired report gives way to one from any other run.
The serial keeps its size and its place in the message.

**Tests.** `the_reports_of_a_rejoined_replica_count_at_once_however_long_its_last_process_ran` and
`an_expired_report_gives_way_to_any_other_incarnation_and_its_own_copies_do_not_renew_it`. Both failed without the fix.

**Cost.** A late copy of an earlier run's report can stand in for a dead member's expired one, for one more lifetime of a report.

**Attacked.** The cost was understated. Two peers that got a dead run's last report at different times renewed it for each other for ever, and it kept out the reports of a live run that sorted
before it. A report that has expired and given way is now never taken again. `peers_do_not_keep_a_dead_runs_report_alive_by_passing_it_back_and_forth` failed without that. It was shown only in that unit test.

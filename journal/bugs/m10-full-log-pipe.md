# M10: A full pipe on standard error hung the replica

**How it showed.** When nobody read the replicas' logs, each stopped at its next log line, and `/readyz` still answered 200.

**Cause.** The consensus loop wrote its log lines itself. `/readyz` looked at the last status, however old.

**Fix.** One thread writes the logs of a replica or follower, from a queue of 1 MiB. Lines beyond that are dropped, and their count is logged later.
The last error takes the same way, so a full pipe cannot keep a failed process from ending. `/readyz` fails whenever `/livez` does.

With `--log-format json` a forked replica used to exit with 1, and so was restarted by systemd. Both formats now share one exit code, 65.

**Tests.** `a_replica_whose_logs_nobody_reads_serves_and_stops`, `lines_that_nobody_reads_are_bounded_and_the_first_come_out_whole`.

**Cost.** Log lines are lost while the collector is stalled. The first line of a stall waits 20 ms, and an exit up to 5 s.

**Attacked.** By reading only: the writer logs its count without its lock, and a panic or an exit waits a bounded time. Nothing broke. `a_replica_whose_loop_is_stuck_is_not_ready` now covers `/readyz`.

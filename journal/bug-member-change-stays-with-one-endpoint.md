# A change of members stays with one endpoint, even a silent one (open)

**How it showed.** In the check of the promises (`disks`, seed 59204), `member remove` ended with "no answer in time" after 40 s, which is two tries of 20 s. Six of eight replicas
were sound, and the links of the first endpoint crawled. That breaks D41. No data is lost, and the command is safe to repeat.

**Cause.** `Remote::serving` takes one channel from the client library, and calls on it have none of the library's failover. `change` in `operate/member.rs` tries another replica only
after `UNAVAILABLE`. A timeout ends the command, and the channel sends no pings that would notice silence. The replica does not help: `change` waits for the new version without a limit, and
says `UNAVAILABLE` only once it has itself been removed. A repeated command can choose the same replica again. The record does not say which replica the two tries chose, so
that this caused that run's failure is inferred.

**Siblings, by reading.** `member add` and `replace` share `change`. The listing that comes before it has no second try at all, and neither has any other `Remote::answer`.

**Test.** `a_removal_moves_on_from_an_endpoint_that_falls_silent` is expected to fail. Of two endpoints, the chosen one freezes just as the removal is sent to it. The command times out, and
the same removal then succeeds at the other. It shows silence, and not links that crawl.

**Way round.** Repeat the command without that endpoint in `--endpoints`.

**A fix to try.** None has been tried. The request is safe to repeat, so after a short wait send it to another member too, and take the first answer. The second choice must leave out the first,
which today's retry does not.

# 2308: A proxy refused reads after its follower took a snapshot

**Fixed,** except for what [the known issues](../../README.md#known-issues) list. Found by an independent tester (a model).

**How it showed.** A proxy answered no read for 37 s after its source, a follower, served again.

**Cause.** The follower fetched the old log for the proxy's feed, a page a round trip, and every read waits for that feed. A
backlog of watched entries, as after a cut, held reads up in the same way.

**Fix.** A follower never fetches the log for another's feed. And a proxy whose feed has been behind for 2 s drops the watched
prefixes from it, and then takes a snapshot of the rights. The second rule alone does not do: pages without a revision give the
feed no place to stand, so it sees no event. So with a source of 0.4.0 the stall remains until that is upgraded. The tester's
script now waits 0.8 s.

**Cost.** After such a lag, each watch catches up by itself for 5 s.

**Test.** `a_proxy_takes_a_snapshot_where_its_follower_would_have_to_fetch_the_log_for_it` and
`a_proxys_reads_do_not_wait_for_a_backlog_of_what_is_watched`.

What stays has no expected failure, since it is in the code of release 0.4.0.

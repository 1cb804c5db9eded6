# L8: A follower acknowledged appends that only a copy of the cluster had

**How it showed.** A follower of the original had a staging copy among its sources. After each start, it forwarded appends to the copy and acknowledged them, until a barrier showed the difference.

**Cause.** Calls went to the quickest connection as soon as it was open. Sources were asked about their history only after some barrier had already differed.

**Fix.** The router sends a forwarded call only over a connection that the follower has checked, and a new connection to the same address starts unchecked. Agreement at the copy's position is not
enough, since the copy may stand before the histories part. So the copy must pass a barrier from that connection, and a second barrier there must include the copy. One loop for each source does this,
repeats the question every 2 s, and replaces the inquiries that followed a doubt (`follower/history.rs`).

**Tests.** `a_follower_forwards_nothing_to_a_source_before_it_has_checked_its_history` failed before. `a_follower_forwards_only_over_the_very_connection_that_it_has_checked` covers reconnecting.

**Cost.** A new connection carries appends only after two barriers, and after the copy has caught up, which can take long after an outage ([no longer](slow-feed-stopped-appends.md)). Meanwhile an append waits for 5 s and then gets `UNAVAILABLE`.
A source that passes no barriers, such as a follower that is out of room, takes no appends over a new connection. Each source runs one more barrier every 2 s for each follower.

**Attacked.** It broke twice on real processes: [with two clusters whose logs were still the same, and at a follower that was out of room](two-equal-logs.md). In a chain whose members were killed, it always forwarded again.
It also broke once [one source was enough for a course within an epoch](slow-feed-stopped-appends.md), and that was undone.

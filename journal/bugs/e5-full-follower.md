# E5: A full follower took no new client's appends

**How it showed.** A follower that was out of room forwarded an append by HTTP. The CLI, given only that follower, gave up.

**Cause.** A client makes its first request ID only once some pulse says `serving`, since only then is the pulse's position recent. A full follower never says that.

**Fix.** Such a follower's pulse says `only_forwards`, and has its sources' position. All three clients make IDs from that too. They still prefer any address that is serving.

**Test.** `a_full_follower_forwards_for_a_client_that_has_just_started`, which failed before. It uses the Rust client only.

**Cost.** One more field in the pulse.

**Attacked.** By reading the Go and Python halves, which match the Rust. A full follower with two sources [acknowledged appends that only a copy of the cluster had](two-equal-logs.md).

# A replica that a move left running raises a false alert of a fork

**Open, and only partly traced.** In seed 310000273, two of three replicas are moved and vouched for while the third keeps running behind slow links. The two begin a new
history and commit. The third then counts a peer as diverged. Until then every replica had applied the reference's log.

The last messages that it gets from that peer are a late status of the old process, at slot 42, and a hello of the new one, at slot 63. We suspect that it holds the two against each other.
We have not seen whether it would recover, since the run ends at the alert.

The test replays the seed, so it proves nothing if it comes to pass.

# 236: An emptied follower bound itself to the old cluster

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** After a restore, a follower whose folder had been emptied never followed the new cluster. The tester's
script was lost. It was reproduced with an edge that starts while its hub still has the old cluster's copy.

**Cause.** An empty follower took its cluster's ID from the first source that it heard, and refused all others from then on.

**Fix.** It takes the ID only from a source that is serving, and until then dials the others again. A follower of a cluster
that has stopped is not serving, and nor is a minority of its replicas.

**The second fix.** If the old cluster still commits, only the other sources tell it from the new one: a restore for staging looks
the same. So an empty follower with three sources or more first asked them all, for up to 2 s, and took the cluster that
most of them served, or else the first that served. Waiting on was
rejected then, so that a new follower could start while most of its sources were down. The manual says to stop the old cluster first. A
client still binds to the first node that it hears, since it must be able to read at a follower that is cut off.

**The third fix.** That timeout, and the exemption of two sources, still let the old cluster win while the new one's sources were down. The follower now waits without end until most of its sources name one cluster, and
one of those serves. `--cluster-id` names the cluster instead.

Deleting only the timeout would have kept the follower's port shut for the whole wait, with no status, no reload of its certificates and no answer to SIGTERM. So the count moved into the library's driver
(`client/src/net/first_cluster.rs`), which hears each source's cluster anyway. That removed the second set of connections, the polling and both constants. The connections that arrive before the choice are kept, or the
follower would begin its snapshot at the source that completed the majority, and not at the nearest.

Followers that are each other's sources, and all empty, can now wait for each other. Leaving empty sources out of the count would cure that, but an edge beside one old replica and one emptied hub would then choose the old cluster.

**Cost.** An empty follower does not begin to copy while no source serves. It could not have answered from that copy either.

**Tests.** `an_empty_follower_does_not_take_its_cluster_from_a_source_whose_own_is_gone` failed before the fix.
`a_follower_of_the_copy_neither_feeds_nor_stops_the_followers_below_it` waited for a connection that is no longer kept. It now
waits for the refusal, and also asks the source for a feed itself.

`an_empty_follower_takes_the_cluster_of_most_of_its_sources` failed before the second fix.
`an_empty_follower_does_not_take_the_old_cluster_while_most_of_its_sources_are_down` was an expected failure until the third.

At first, asking the sources also began QUIC handshakes, and dropped them. `many_sources_together_cannot_make_their_follower_keep_more_buffers_than_two` then
failed in three runs of four. The follower now asks over TCP alone.

# Replicas claimed to serve while nothing could commit

With two of three disks frozen, appends failed, `quorumline_serving` stayed 1 on all three, and no alert fired. Heartbeats need no disk, so everyone was connected.
The metric ignored the hung-disk check that `/readyz` had. And both latency alerts read histograms, which count only waits that have ended.

| option | verdict |
|---|---|
| Add the hung-disk check to the metric | Needed, but the healthy replica still says 1, and the alert takes the maximum. |
| Peers report their hung disks | Covers one cause only. |
| A barrier every few seconds as a probe | Finds a stall before any user does, but an idle cluster would sync for ever. |
| **Time how long work has waited with no slot decided** | Chosen, with the first. It covers any cause and writes nothing. |

Work is the replica's own commands, or any open slot. After 10 s the replica is not serving and not ready. Its pulse is unchanged, so clients route as before, and no timeout enters agreement.
It costs a comparison each time that the status is refreshed. An idle cluster on frozen disks may look healthy until its first append or linearizable read.

`QuorumlineAppendsStuck` covers the sibling in which the log moves and one replica's appends do not.
The test is `no_replica_claims_to_serve_while_most_disks_are_frozen`.

# How a mirror knows a restore of its own cluster

**The problem.** A mirror that was refused began a new session, and took any snapshot at or beyond its own position. So it took a new cluster
once that had written enough, and deleted the site's copy ([2202](bugs/2202-a-mirror-took-a-new-cluster.md)). The new session also belonged to
whichever node answered first, even a follower of the old cluster ([2213](bugs/2213-a-mirror-returned-to-an-old-follower.md)). These options were
compared by argument.

## The evidence

| evidence | verdict |
|---|---|
| A position that looks like microseconds | It passes another cluster's restore, and fails `--first-position`. It is kept only for nodes of 0.4.0, which say nothing else. |
| The copy's own mark | Exact if the backup has that epoch. But one restart between the backup and the copy makes a true restore look foreign. |
| The restored cluster stores its ancestors' IDs | Exact, but a new row and a new field for followers, which version 4 may not write. Clusters that are already restored would lack it. |
| **The log's last jump, and its oldest epoch** | Chosen. Every store has both, so a node only has to say them. |

A restore or a move jumps beyond every position of the log before. A new cluster has no jump, and a clone has none beyond the copy. The oldest
epoch, the *origin*, is the same in all restores of one cluster, and tells them from another's. Two origins that share no position prove nothing,
and then the jump decides alone. We believed that a follower which began with a snapshot knows no earlier epoch, but [it does](bugs/4131-a-mirror-can-take-another-clusters-restore.md).

A wrong guess: we first sent the oldest epoch whatever it was. But a new follower of a restore knows only the epoch that begins in the gap. That can begin
at the very position of an epoch that the backup lacked, and the mirror would have refused its own cluster. So epochs that begin in a gap are left out.

## Which node

| option | verdict |
|---|---|
| A new session that excludes the old cluster's ID | A lossy move keeps the ID. |
| The cluster that most addresses name, as an empty follower chooses | It waits for ever beside one follower and one replica, or after a restore at fewer addresses. |
| **A scout for each address** | Chosen. It is a client of one address with a new session, and reads one response. |

With evidence in hand, the mirror need not wait for most addresses to refuse it. One is enough, while none serves. The price: if a rehearsal's
restore with the same authority stands at one of a mirror's addresses during an outage, the mirror moves there for good.

The mirror now replaces its client only for a restore. That removed the second way of choosing a cluster, and the stale addresses and credentials of
[2201](bugs/2201-mirrors-went-back-to-removed-members.md).

## What it costs

An outage in which some address refuses costs one more connection to each address, every 5 to 25 s. A mirror's responses, and each event in its file, grow by
up to 30 bytes. Files keep their format: 0.4.0 ignores the new field, and its files open without it.

# A third replica that fits both histories

**The problem.** In seed 737143, three replicas start at once. X runs on a disk from [a copy of the cluster](copies-of-a-cluster.md). Y remembers 21 votes that X's disk lacks.
Z's WAL had been stalled since the copy, so Z supports both. X was verified on Z's support, and voted.

We first called this a case that nobody can tell from an honest restart. That was wrong. The trace shows that Y's hello reached X 14 ms before Z's support did. X had the evidence, and ignored it for two reasons:

- An accusation kept a disk from voting only while the two replicas had not diverged. So the surer the witness was, the less it counted.
- Nothing kept an accused process from being verified. Its peers then believed its counts and its lanes.

## What cannot be decided

Call a peer that remembers votes which our disk lacks an *accuser*. Suppose that the disks of X and Y have each voted in both clusters, and that Z has synced nothing since the copy.
Now call the other cluster the original. X is then honest and Y is on the copy's disk, and every byte on the three disks is as before. So no rule can let the honest one go on with Z in the first world without letting the copy's disk
go on in the second. The only safe outcome is that neither goes on.

If no accuser is heard, X and Z have the same disks and messages as an honest majority whose third replica is dead. They must go on, so that window stays.

## The options

| option | verdict |
|---|---|
| Wait two seconds for any peer that differs | Tried earlier. It held back honest majorities until the copy's disk was verified second-hand, and 9 of 6,000 seeds failed. |
| Never verify an accused process | On paper. A copy's disk accuses honest ones too, and only verified replicas can make it stop. |
| Let Z compare the two hellos | On paper. Z may answer one before it has the other. |
| **An accused process counts only the support of peers that doubt its accusers** | Chosen. Each hello lists the peers that its sender has checked and does not support. |

An honest majority doubts the copy's disk as soon as it has its hello, so it does not wait. If only X is accused, Y is verified with Z, and Z learns of the lost votes from Y. If both are, both wait, and raise the alert, until an
operator stops one. An accuser that has no link to the supporter costs two seconds.

A disk that has made no vote of its own since the two accounts part now never begins to vote while it hears an accuser, whether or not they differ.

## What the tests found

`agreement/tests/copies.rs` draws the order of the messages, for each combination of disks that voted in the copy. It failed before the change. It also found a sibling: a copy's disk that had been verified made its
one witness stop as forked, and voted once that had fallen silent. A replica that may be on an old disk no longer claims to have a majority behind it.

One of its first cases we could not make pass, and it is now part of [the stated window](../docs/guarantees.md#cloned-clusters). If X is verified before Y reaches it, and X accuses Y too, then Y takes itself for the copy and drops its counts.

The seeds' draw can still produce a case inside the window, as it did here, since it does not know in which order the hellos will arrive.

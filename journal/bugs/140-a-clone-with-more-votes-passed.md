# 140: A cloned machine that had voted more often than its original passed for it

**Found by** our own sweep of the simulator: seed 330987557143, at `72d7735d`. It was first listed under [607](607-fresh-seeds-cannot-delete-every-key.md). It was not tried on real processes.

**How it showed.** "Nobody submitted this command": a write that was in flight in a clone of the cluster entered the original's log. The clone's disk also voted under its old ID, without the votes that its original had made.

**Cause.** A disk is found to be old by counting. Its peers remember that it had made 112 votes, so it must begin with at least 112. The clone had made 115, all in another life, and had applied nothing yet, so its log was still a prefix.
The second guard compares the clone's memory with the counts of disks that are voting. All the others had just restarted, so none was. Its hello did show the other life, but only until the new incarnation's count replaced it.

| option | why not |
|---|---|
| Let the peers compare the hello's count of the sender | A real process has synced its new incarnation before its first hello leaves. |
| Take another life for an accusation, as too few votes are | The evidence is symmetric. One clone would put every starting replica in doubt, however much they had committed. |
| Put a hash of the lineage into each count | It changes the wire and the WAL, and a peer that missed a restart could still not check it. |
| **The two ignore each other, and the majority decides** | Chosen. That rule exists for every other sign of a clone. The others were rejected on paper. |

**Fix.** A disk remembers the incarnations in which it has voted, as far back as its WAL goes. If a peer's hello gives one of the same votes to another incarnation, the two differ until both are verified. The clone then finds a majority against it, and exits with 65.

**What failed.** At first a disk that was in doubt already differed from its witness too, so restored machines never rejoined. Two existing tests caught that.

**Cost.** Up to 256 ranges in memory. No message or record has changed, and an append pays nothing.

**What is left** is the documented limit: replicas that have seen no vote since the cloning cannot tell the two lives apart.

**Test.** `a_copys_disk_is_kept_out_although_it_has_made_more_votes_than_the_original` failed before.

# 551: A restored machine took its witness for a clone

**Open** for a machine that was proven meanwhile, and fixed for the rest. **Found by** the simulator, in seed 6006, after a change of the data path had given it another history. Of the 500 fresh seeds from 16000, 16292 failed in the same way.

**How it showed.** "Replica 1 raises a false alert of a fork", in a cluster that was never cloned. Nothing was lost. The two replicas ignore each other, and `quorumline_peers_diverged` pages someone, until both are verified by others.

**Cause.** Replica 1 was put back from 44 votes to 35, and only replica 3 had seen the nine in between. While 3 was cut off, 1 voted on to 108, in no quorum that counts, and restarted.
A disk is found old by the count with which its *present process* began, and 108 is not below 44. So the restart had erased the evidence, and the rule of [140](140-a-clone-with-more-votes-passed.md) took over: two lives of one disk mean a clone.
But a restart proves nothing. What makes a disk suspect is the reboot, and that lasts until the log proves it.

| option | verdict |
|---|---|
| Raise the alert only when the logs differ | A clone that has applied nothing is stopped on suspicion alone, and its peers must say why. Rejected on paper. |
| Take any other life for an accusation | One clone would put every rebooted replica in doubt, however much it had committed. 140 rejected that too. |
| Stand by a life that has a batch in the applied log | A replica without clients has none. Rejected on paper. |
| **Compare every process since the disk was last proven** | Chosen. A restart then changes nothing in who is found old. |

**Fix.** The replay of the WAL notes the count of votes at which the disk lost its proof. Another life of the votes since then is an accusation, just as it would have been before the restart. Votes that the disk made while it was proven keep 140's rule.
No message or record changes.

**Cost.** A cloned machine that was never proven in its clone now gives up its disk ID, as one with fewer votes does, where it used to exit with 65.

**Measured.** With the fix, 6006 and 16292 pass, and so did the 500 fresh seeds from 26000, and 400 histories of 16292 with crashes of single replicas in place of blackouts.

**What is left.** A restored machine that the others have *proven* meanwhile still takes a starting witness for a clone, until that is verified. We found that by reading, and none of those runs showed it.
`a_restored_machine_that_the_others_have_proven_is_no_fork_to_a_starting_witness` shows it, and is expected to fail. No cure is possible between the two. Let the witness instead come from a clone in which the disk cast the other votes, and nothing was applied. Each then holds the same bytes and
gets the same hellos, and there they must ignore each other. So the alert fires in both cases or in neither, and only a third replica can tell. We keep it, since a machine that was restored from an image deserves it too.

**Tests.** `a_restored_machine_that_has_voted_past_its_lost_votes_and_restarted_is_old_and_no_fork` fails without the fix. `a_rebooted_disk_stands_by_the_votes_that_it_made_while_it_was_proven` holds the other side.

# 203: A follower of 0.1.0 dropped fields, and stayed wrong after its upgrade

**Found by** an independent tester (a model), who followed the upgrade's runbook.

**How it showed.** Between the upgrade of the replicas and its own, a follower of 0.1.0 went on copying. It kept no metadata, took a binary key for none and a purge for a delete. Afterwards its revisions were wrong for good, and it served the purged value.

**Cause.** The cluster version in each response stops a follower that is too old, but 0.1.0 does not know that field either.

**Fix, at the source.** A subscription with `prefixes` that include the rights is refused unless it sets `with_meta`, or `snapshot_by_position`, as 0.2.0 always does.

**Fix, at the follower.** An entry that lost its metadata looks like one from before metadata, also in the followers that it was passed on to. In the true log all those come first. So the follower finds its last such entry, and asks a source for the same position. If that has metadata, or is trimmed, it takes a snapshot as it does to gain a prefix. Only a replica or a follower that has passed this audit is believed. A mark after the follower's note records the result. 0.2.0 ignores the mark and drops it, so a rollback works, and the audit is repeated after it.

| other option | why not |
|---|---|
| Go by the note's format | 0.2.0 has already rewritten it. |
| A snapshot for every folder with old entries | A follower that was upgraded in time would lose its log. |
| Compare all keys with a source | It needs both at one position, and costs as much as the snapshot. |

**Cost.** A folder whose first entry looks old is read once. A sound follower of a cluster from 0.1.0 takes one snapshot if its sources have trimmed that entry. It answers stale reads from its old data meanwhile, closes its connections once, and its log begins anew. Clusters that 0.2.0 founded pay nothing.

**What is left.** A follower of the whole log that lost a binary key, and no longer holds any entry from 0.1.0, shows no trace of it. Nor is one examined whose oldest entry has metadata.

**Tests.** `a_source_refuses_a_follower_that_would_drop_fields` and `followers_whose_entries_have_lost_their_metadata_mend_themselves_once` both failed against the binary of 0.2.0. The tests of the old formats show that a sound folder keeps its log.

**Since 0.4.0** such a folder needs `migrate` first, and the audit stays. `crash-mixed` is a real folder of this kind. It is used by
`a_follower_of_0_1_0_that_a_later_release_has_fed_gets_the_true_revisions` and `a_follower_of_0_1_0_erases_the_values_that_were_purged_before_and_after_the_migration`.

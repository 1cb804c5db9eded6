# 306: An admin of a prefix used up the hour's purges

**Found by** an independent tester (a model), on real processes. It purged 4,096 keys in 3 s, and `root` could then not purge a secret.

**Cause.** One table served all. By reading, such an admin could also fill the tables of streams and of payers, through services that it adds.

**Fix**, in `machine/tables.rs`, from cluster version 3 on. A purge notes its payer. Beyond half of the table an admin gets only its share, and the last eighth is for admins of the whole log.
A share alone is no cure, since each new name gets another. So the last quarter of all three tables is kept for services whose rights an admin of the whole log has written.

**Cost.** One admin of a prefix can purge 2,048 keys in an hour, not 4,096. Its purges scan the table.

**What is left**, by reading. The quota of uncompacted history is the cluster's alone, so one service's puts through etcd's API can use it up until a compaction.
Through services that it adds, an admin of a prefix can use up the quota of services, and shrink the others' shares of bytes and leased keys.

**Test.** `an_admin_of_a_prefix_leaves_purges_and_streams_for_the_others`. The older test of the table's size now uses an admin of the whole log.
`one_service_cannot_use_up_the_quota_of_uncompacted_history` is expected to fail. A cure needs that history counted for each service, which was not built.

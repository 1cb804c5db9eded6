# 306: An admin of a prefix used up the hour's purges

**Found by** an independent tester (a model), on real processes. It purged 4,096 keys in 3 s, and `root` could then not purge a secret.

**Cause.** One table served all. By reading, such an admin could also fill the tables of streams and of payers, through services that it adds.

**Fix**, in `machine/tables.rs`, from cluster version 3 on. A purge notes its payer. Beyond half of the table an admin gets only its share, and the last eighth is for admins of the whole log.
A share alone is no cure, since each new name gets another. So the last quarter of all three tables is kept for services whose rights an admin of the whole log has written.

**Cost.** One admin of a prefix can purge 2,048 keys in an hour, not 4,096. Its purges scan the table.

**Test.** `an_admin_of_a_prefix_leaves_purges_and_streams_for_the_others`. The older test of the table's size now uses an admin of the whole log.

## Two quotas, fixed later

Both were found by reading, and both rules hold from cluster version 3 on.

**Uncompacted history** had only the cluster's quota, so one service's puts through etcd's API stopped everyone's. The row now also counts what each service has replaced, and a full quota
refuses only those that have had their share. The others' puts count as native writes do, so the bound on disk use is the same.

| option, weighed on paper | verdict |
|---|---|
| Keep the shares free within the quota, as for live bytes | A cluster's one heavy user would be refused at half to three quarters of its quota. |
| Count each service in each stretch | Exact, but the row is rewritten at every checkpoint, and would have up to 128 counts for each service. |
| **One count for each service, all lowered alike by a compaction** | Chosen. After a partial compaction a count is an estimate. |

**Services.** Each service that an admin added brought a quota of 64 more, so one admin could take all 2,048, and shrink every share. A new row names the first admin as the *sponsor* of all of them.
The payer of a service's rights could not serve for that, since a service can rewrite its own rights and so become their payer.

**Cost.** At a full quota of history, some puts are now taken. A hierarchy of admins needs a quota to add over 64 services. Adding one scans the sponsors. What was replaced or added before the raise counts for nobody.

**Tests.** `one_service_cannot_use_up_the_quota_of_uncompacted_history`, which was an expected failure, and `what_its_services_add_counts_for_an_admin_of_a_prefix`.

## The shares of history are undone

**Found by** a second reader (a model). Release 0.2.0 promises that etcd's puts are refused once the quota is used up (D11), and the shares let some pass. Those counted as native writes, so they could also push out history
that nobody had compacted. With a quota of 7,200 bytes and 6,840 of native writes, ten such puts dropped 103 revisions, which 0.2.0 would have kept.

**Both cannot hold.** Below the quota no put may be refused (A16), so one service can reach it. There every put must be refused (D11), so that service has stopped the others' (R4). Room for light services
within the quota breaks the first of these, and room beyond it the second.

**Decision.** The old bug is a documented refusal, which leaves reads, deletes and native writes alone and ends with a compaction. That is no worse than dropped history, so the rule is again that of 0.2.0.
The shares are in `fe3ddd51`. A row with their counts still loads.

**Tests.** `a_full_quota_of_history_refuses_every_service_so_that_their_puts_drop_none_of_it` fails with the shares. `one_service_cannot_use_up_the_quota_of_uncompacted_history` is again expected to fail.

## Fixed, at cluster version 4

The promise that gives way is "no put is refused below the quota". The counts for each service are back, but the room for light services now lies *within* the quota, so their puts are charged like any other and push no history out.

The share is an eighth of the quota divided by the number of services, with `root`. The first attempt's share, half of the quota divided by the services, would not do here: with three services it is a sixth, so a second heavy service could take the whole eighth.
With this one the shares add up to the reserve, so each service gets its own whatever the others do, but for the one put by which each can overshoot. A cluster in which no service has rights, as for Kubernetes alone, has nobody to keep room for and keeps none.

**Cost.** The heaviest service is refused at 1.75 GB and not 2. History from before the raise counts for nobody.

**Tests.** `one_service_cannot_use_up_the_quota_of_uncompacted_history` was the expected failure. With a quota of 1,000 puts, the first service gets 876 and each of the others at least 25. `the_only_service_has_the_whole_quota_of_uncompacted_history` is new.

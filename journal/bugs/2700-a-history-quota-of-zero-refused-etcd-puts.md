# 2700: A history quota of zero refused every etcd put

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** After `quota set --cluster --uncompacted-bytes 0`, every put through etcd's API got "database space exceeded". The manual says of 0 that no history is kept.

**Cause.** What had been charged before stayed charged, and any charge reaches a limit of 0. Automatic compaction spares five minutes, and is off in an upgraded cluster.

**Fix.** With a quota of 0, the replicas compact all charged history, whatever the setting for automatic compaction. That changes no rule of applying, so it works at cluster version 4, where puts are refused for about a second until then. From version 5 on, a quota of 0 refuses no put at all.

**Cost.** Watches that are behind at that moment get `COMPACTED`, as the operator has asked.

**Tests.** `a_quota_of_zero_compacts_all_history_whatever_the_setting` and `a_quota_of_zero_refuses_no_put_even_before_that_compaction`.

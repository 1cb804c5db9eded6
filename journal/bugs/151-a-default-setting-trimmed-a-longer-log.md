# 151: A default setting trimmed a longer log after a restore

**Found by** a reviewer (a model), in the manual, which warned of it in bold.

**How it showed.** `restore` writes each `config.toml` with the default of 2 GB. A replica that started so trimmed the rest of a longer backup within seconds.
`member add` and `member replace` wrote the same default, so replacing the hosts one by one also cut a longer log to 2 GB.

**Cause.** The retention was a setting of each replica, and neither a backup nor the log knew it.

**Fix.** [The log holds the retention.](../cluster-retention.md) A restored cluster inherits it, and takes at least the backup's length, which also covers backups from before cluster version 4.

The same mistake was in the catch-up. It asked the *empty* store for its retention, to judge whether a source's shorter log was long enough. It now asks the tables that it has received.

**Tests.** `a_restored_cluster_trims_nothing_of_its_backup_and_inherits_the_retention`, `a_restored_cluster_inherits_the_retention_and_keeps_at_least_the_backups_log` and
`an_empty_store_fetches_the_clusters_retention_and_not_its_own`.

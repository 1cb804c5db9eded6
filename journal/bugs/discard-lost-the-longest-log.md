# A crowded replica discarded entries that only it retained

**How it showed.** A replica that retained more than its peers returned, and had no room for their state beside its own. It deleted its store, and with it entries that were within its retention and that the peers had trimmed.
On disks of 300, 100 and 100 MB with equal settings, that was an entry 26 MB back in a retention of 62.

**Cause.** A store counted as redundant once a majority held all that *they* retain. Our first fix compared the settings alone. That missed file systems that are too small for them, a setting that was raised after the log had been trimmed,
and two crowded replicas that each counted on the other.

**Fix.** Each report of room says what its store holds of the log, and what it really retains (`space/logs.rs`). A store goes only in one of two cases.

- One voter has every entry of it that is within its retention, and retains at least as much. That voter's report is current, and its store [ranks above](f3-two-old-stores.md) the one that goes. So a chain of discards ends at a store that stays.
- A whole retention has been written since its last entry. The peers' logs are too short to show that at once, so it adds up those that do not overlap. Without this, the largest of three nearly equal disks would stay away for good.

**Tests.** `a_crowded_replica_keeps_the_entries_that_only_it_is_asked_to_retain`, `a_crowded_replica_keeps_the_entries_that_its_peers_disks_are_too_small_for`, `of_two_crowded_replicas_with_the_longest_log_one_keeps_it`,
`a_crowded_replica_with_the_longest_log_discards_it_once_it_is_beyond_its_retention` and `a_log_is_kept_only_by_a_peer_that_has_it_and_retains_as_much`. The seeds check each discard for an entry that nobody else has.

**Cost.** The crowded replica with the longest retention stays out of room, and serves stale reads, until that much has been written or an operator frees its disk or lowers its `retained_bytes`. A restart begins that count again.
Replicas that retain the same are not affected. A report is about 20 bytes longer, in wire version 9.

**Rejected.** Discarding the old keys and keeping the old log. On a crowded disk that log may be just what is in the way.

**Attacked.** No entry was lost. Two crowded replicas with the longest log returned at nine different intervals, with up to 30% loss, and one always kept it. A thousand fresh seeds of small disks made 201 discards, each checked.
By reading, the missed bytes are never counted twice, and an old report of a peer that has discarded since is harmless, because its new store is whole only once it has fetched the log again.
But the rule [brought back the deadlock of two old stores](longest-log-must-go-first.md) where retentions differ. That is cured for an emptied replica, and open for two voters.

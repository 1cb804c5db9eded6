# W8: A restore used positions and tokens again

**How it showed.** After a restore, the new holder of a lock got the old holder's token, and both wrote. A compare-and-set on an entry that the restore had dropped succeeded on another.

**Cause.** The restored log went on from the backup's position.

**Fix.** It goes on from the time of the restore, in microseconds since 1970. The machine records the gap in a row, and the store covers it with an empty segment. Reads and transfers pass over it.
A reader whose position lies inside is refused, since it has seen entries that are gone. A follower's copy could not tell the gap from its own filter, so it begins with a snapshot, which names the gaps.

| other ways | why not |
|---|---|
| A fixed jump, as etcd's `--bump-revision` | Two restores of one backup get the same positions. |
| A count of restores in the high bits | The same. |
| A random jump | A later restore can get lower tokens, which a fenced system refuses for ever, while it accepts the old holder's. |
| The later of the clock and a fixed jump | That runs ahead of the clock, so a later restore of an older backup falls below it. A clock that is behind the backup is refused instead. |

Restores share nothing but the clock, so without it or the operator's word (`--first-position`) nothing can order them.

**Tests.** `no_restore_uses_a_token_or_position_of_any_earlier_cluster`, `a_restored_log_reaches_subscribers_followers_and_a_replica_that_lost_its_disk`,
`a_follower_refuses_a_bare_position_that_a_restore_has_dropped`, `a_log_with_the_gaps_of_restores_is_read_reopened_copied_and_trimmed`.

**Cost.** Positions are no longer dense across a restore. The machine's rows have version 2 once there is a gap. Followers of a restored cluster lack the backup's log.
`tail` reads the whole log while fewer entries follow the gap than it was asked for.

**Attacked.** Three chains of two restores each, with three replicas and a chain of two followers, took 167 kills and lost disks under load, in both modes and with retentions of 4 to 400 MiB.
No entry, key, lock, subscription, backup or `tail` went wrong, and every replica kept its retention. Reading found one bug: a page that began at the gap and met a hole behind it came back empty, so its
reader asked for it again and again, and did not go to another replica. It is now the hole's error (`a_page_that_finds_a_hole_behind_a_gap_is_an_error_and_not_empty`).
[One limit is open](restores-meet.md). A holder of a lock that the backup lacks can act for the rest of its time beside a new one, so the operator is now told to wait that long.

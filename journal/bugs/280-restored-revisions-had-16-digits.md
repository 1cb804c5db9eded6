# 280: After a restore, a Lua client's watch skipped events

**Found by** a tester (a model), with requests encoded as lua-resty-etcd encodes them. APISIX resumes its watches that way.

**How it showed.** A watch that resumed at the last revision plus one began at the nearest hundred. It missed new events or repeated old ones, with no error.

**Cause.** The fix of [212](212-later-restore-had-lower-revisions.md) let revisions jump to the time in microseconds since 1970, which has 16 digits. cjson writes 14.

**Fix.** Revisions jump to the time in ticks of 10 µs since 2026 (`revision_jump.rs`).

| clock | digits | orders restores up to |
|---|---|---|
| Microseconds since 1970 | 16 | a million revisions a second |
| Microseconds since 2026 | 14 until 2029 | the same |
| **10 µs since 2026** | 14 until 2057 | 100,000 a second |
| Milliseconds | 13 | 1,000 a second, which is below the peak load |

**When to refuse.** A fixed margin was the first idea. But a survivor's backup jumps, and is restored seconds later, so any wide margin would refuse the runbook. What matters is whether the revision
was *ahead of the clock* at the log's end. If it was not, the old cluster has stayed behind the clock. If it was, the jump waits until the clock has gained twice that lead. That is the rule for 212 too.

**What is left.** A cluster that has 16 digits keeps them, since revisions never fall. A backup from before its jump now gets lower revisions than that cluster has given out, and nothing in the backup shows it.
Its watchers would have waited for ever, which is 212 again. So a log that has jumped to ticks tells a watch from 16 digits that its revision is compacted
(`a_watcher_from_a_restore_with_longer_revisions_is_told_to_list_again`).

**Tests.** `revisions_have_at_most_14_digits_until_2057`, `a_later_restore_has_higher_revisions_whichever_backup_it_is_of` and `a_jump_is_refused_until_the_clock_has_gained_twice_the_revisions_lead`.

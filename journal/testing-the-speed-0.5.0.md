# Testing the work on speed, and the second round of fixes

Three independent testers (models) wrote none of the code. They shared the machine with builds and tests, at a load of 60 to 160, so none judged a timing. [The earlier testers](testing-the-fixes-0.5.0.md) have their own entry.

## The last fixes of the first round, at `8bd321c7`

The first tester tried the fixes of 4201 to 4204, 4220, 4230 and 4242. Their finders' scripts all pass, but there were eight bugs beside them, 4440 to 4447. Two were regressions: 4440 from the fix of 4242, and 4442 from that of 4230.

It also replayed the scripts of earlier bugs, once each.

| scripts | result |
|---|---|
| 105 of the bugs from 1000 on | 100 pass, 15 of them as copies with `--accept-doubts`. 2405, 2811, 2812 and 2815 fail, and were known. That of 3005 needs cluster version 3, so **that fix is unchecked**. |
| 86 older ones | All pass. There was no time for the rest. |

## The changes for speed, at `b2a5dcd2`

That build lacks the reuse of files, the last changes to catch-ups, and this round's fixes to successors and archives. The second tester played [13 worlds of the independent check](../audit/RESULTS.md), and found 4460 to 4463.
4461 and 4462 were regressions from the fix of 4043.

| run | result |
|---|---|
| A recorder of about 100 clients under 44 faults, with and without etcd's API | Both pass, with 46,116 and 42,718 operations. |
| Release 0.4.0 beside the new build, with odd keys, sizes and IDs, quotas, rights, leases and streams; then a rollback, the raise, a backup and a restore | 375,000 entries are alike at all three replicas, and the restore has the same keys. |
| The same with 1 MiB retained, purges, and six returns with a kill in each | Passes. |
| The command and followers behind Go's HTTP/2, with windows from 1,000 bytes, GOAWAY and values of 900 KB | Passes, without TLS. |
| Four ordered writers through 16.5 s without a majority | All in order, and none failed. |
| 570 MB over links with 2% loss, with two replicas of 0.4.0 among five | Passes. The thread `wire` ran for only 1.3 s, so **it is lightly tested.** |
| Purges beside followers, a proxy, watches and mirrors | Passes. |

Four first runs failed through the tester's own arguments or checker, and were repeated after mending those.

## Reused files, at `00a1d653`

The third tester played six worlds, and stopped after ten minutes at [4500](bugs/4500-a-purged-value-stayed-in-a-kept-file.md), a leak that the reuse had caused. In each of these runs it saw files being reused.

| run | result |
|---|---|
| 116 kills and power losses, each just after a reuse | Nothing was lost, and every start worked. |
| 11 purges at 30 and 70 MB/s, at a replica and a follower that were idle, busy, killed or paused | All were erased within 6 s. |
| Copies with hard links, three rollbacks to 0.4.0, and catch-ups with kills | All pass. |
| A disk that fills | Seven rounds passed. It was stopped before its last check. |
| The finders' scripts of 4230 to 4233, 4240, 4241, 4243, 4440 and 4460 to 4463 | All pass. |

## Two tests that we changed after they failed

After the histories had moved, fewer than 16 of 60 seeds of `a_later_command_voids_a_change_of_the_retention_wherever_it_waits` had a command that still waited. No seed broke a promise.
The operators' tests now play the same 60, and then up to 60 more until 16 have met the case. The third tester found that as strict about the product, and noted that the share of such seeds could now halve unnoticed.

`the_store_of_a_copy_that_only_settled_its_open_slots_answers_no_read` failed once in CI, in its set-up: a put that had been sent without a majority was not written by the clone. It assumed that the put had reached replica 1's WAL within 2 s.
Our first guess was that the client had sent it too late, but sending it up to 400 ms later changed nothing. With 60 copies of the test on 16 cores, it missed that WAL in 3 of 135 set-ups, and in 12 of 45 if the two replicas had only just linked, as in the failed run.
The clone wrote it in all 166 runs whose first set-up had it there. The set-up now looks into the WAL, and begins again if the put is missing. The checks are unchanged. We did not trace why it sometimes misses, or try the old build.
A second reader (a model) found it as strict, and noted that a regression in delivery without a majority could now pass it.

## Seeds and worlds

1,500 fresh seeds passed with the product code of `ec1f7d1b`.

24 fresh worlds with `--site-caps`, from seed 7310000, kept every promise at `b2a5dcd2` and left no append unanswered. Their p99 stretch was 4.7 at the median, and 14.4 at worst. The old build did not play them.

## Leads that nobody has tried

- A successor that 0.4.0's `restore` founds may renumber the condition of a probe of the settings, and so carry out its delete.
- A `stream set` that is refused before the log, as for a full disk, voids no earlier one.
- `lease resume`, `compact` and `followers --forget` as late commands.
- `--lost` is believed of a live member that is merely late at the replica that is asked.
- A user's quota of bytes may act like [4446](bugs/4446-a-removal-counted-a-disk-without-inodes.md), and a file system that reports no free inodes because it has no such limit may pass for full.
- etcd's `compact` that is answered `COMPACTED` no longer waits for a follower's own store.
- Killing the first proposer while a majority's syncs are slow, since a hedge can then wait up to 3 s.
- A busy follower that misses a purge and takes a snapshot may keep two old segments for reuse. If it reuses one and falls idle at once, the old bytes stay until its next write.
- A full disk just after a reuse, a purge in a store that was set aside with old bytes, and a successor from a reused WAL.

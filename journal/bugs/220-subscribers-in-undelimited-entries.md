# 220: Subscribers are refused far within entries from before 0.1.0 (a limit)

**Found by** the project's own tests. [The earlier entry](requests-from-before-the-upgrade.md) has the history.

**How it shows.** A subscriber that starts over 4 MiB before the end of the undelimited entries gets `TRIMMED`, though they are kept.

The other half of the report, a read from the oldest position that begins within a request, was cured by format 6.
`an_old_log_that_was_trimmed_within_a_request_is_not_read_from_there` and its twin for a long log pass, and we found no other way
by reading.

**Cause.** One batch and separate appends left the same bytes. Any position in such a stretch may lie within a batch, so the only
unit that is surely whole is the stretch, which can be gigabytes.

**What was considered.** Neither was built.

| option | why not |
|---|---|
| Deliver it in pieces that count as whole | A subscriber may see half a batch, which is a wrong answer in place of an error. |
| Deliver it as one request | Every library and follower holds a request whole, so their memory would have no bound. |

It ends when retention has trimmed those entries. `read` gives all of them meanwhile.

**Test.** `a_subscriber_can_begin_anywhere_in_a_long_old_log` is expected to fail.

## In release 0.4.0

The refusal stays, as a limit in `docs/storage.md`. Its message no longer says that the entries were trimmed, and names `read`. `a_subscriber_far_within_a_long_old_log_is_told_to_read_by_position` replaces the expected failure.

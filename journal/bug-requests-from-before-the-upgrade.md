# A request from before the upgrade can be seen in part (open)

**How it showed.** Entries that `4bda1e4` wrote have [no marks](bug-w2-half-a-batch.md). A follower's folder from then may stand within a batch, and so may each page of the old entries that it still lacks.

**Fix, for followers.** A follower's note goes to version 2. With an older one it answers nothing until it has passed a barrier, like a new follower. That barrier lies beyond every unmarked entry.
`a_copy_from_before_requests_were_marked_is_not_read_until_it_has_caught_up` failed before.

**Cost.** An upgraded follower needs a source, and room to catch up, once before it serves again.

**Open, for subscribers and readers of the log.** The old release stored one batch and separate appends as the same entries, and kept the outcomes only of recent requests. So the only safe ends are those of the whole old log.
Calling all of it one request would need up to 2 GB in one event. Refusing it would take acknowledged entries from every subscriber that was behind. It ends when the retention has trimmed those entries.
`a_request_from_before_the_upgrade_is_read_whole` is expected to fail.

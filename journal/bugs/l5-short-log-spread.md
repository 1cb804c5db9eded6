# L5: One replica's short log shortened the others'

**How it showed.** One replica had a short log. The others were each away once, caught up from it, and deleted the log that they held.

**Cause.** A catch-up, its tail and a backfill each took one source's first position for their own. A follower likewise dropped its log for a snapshot on one source's `TRIMMED`.

**Fix.** A source now says how much log it holds, and where its holes end. Its first position counts only if it holds as much as the receiver retains, which is
the usual case and as fast as before. Otherwise the gap stays a hole. The backfill fetches what any peer offers, and gives up the rest only when every member lacks it.
Even then the entries before the gap stay, and can be read, until the store's own retention trims them: no other rule removes a segment now.
The tail of a catch-up is skipped only as far as every source that answers lacks it. A follower asks each of its sources before it takes a snapshot.

**What failed.** Taking the least first position of all peers, and nothing else, waits for ever for a dead one, and meanwhile fetches nothing.

**Tests.** `crates/disk/store/tests/store/retention.rs`, `a_follower_gives_up_its_log_for_a_snapshot_only_once_every_source_has_trimmed_what_it_needs`, and the seeds' check of retention.

**Cost.** The format of transfers is version 3. Where the live peers keep less than a replica does and a member is dead, that replica reports missing entries, and after a lost disk is not ready, until the member returns or is
removed, or until its own retention has passed the hole. A source that has fallen silent can then also hold up a catch-up for one timeout.
A follower's snapshot starts up to 5 s later while one of its sources is away.

**Attacked.** We read every place that raises the first position, and found no way for a source's bound to shorten a receiver's log. But [a crowded replica discarded entries that only it retained](discard-lost-the-longest-log.md).

# 112: A consumer at a new follower skipped a stream's entries

**Found by** an independent tester (a model), who also noted from the code that a prefix that is no stream needs no fault.

**How it showed.** A follower that began with a snapshot lost its link just after a read's barrier. The read from the oldest entry answered with none, and a consumer began after ten entries that the stream kept.

**Cause.** Asking the source gave `None` both when there was no more to be had and when the source did not answer. The follower's own log then answered, where 0 means its own first position. A follower in the middle of a chain turned the same silence into "no stream has this prefix".

**Fix.** The two are told apart, and silence is `UNAVAILABLE`. A linearizable read or a subscription of a prefix that is no stream is now passed on too (`beyond_streams`), so a consumer begins where it would at a replica. A source of 0.2.0 ignores that field, and such a prefix then begins at the follower's first entry, as before.

**Options.** Refusing the read of a plain prefix with `TRIMMED` would have stopped every new consumer at a follower with a shorter log. We first answered a cut-off follower's stale read from 0 with `TRIMMED`. The recorded check of a real cluster objected, since a read from the oldest position is never trimmed.

**Cost.** Subscribers that are behind a follower's log now load its source, where they were told `TRIMMED`.

**Also looked at.** Queries and histories fall back to the local answer too, but that says how far back it reaches.

**Tests.** `a_new_consumer_at_a_follower_begins_where_it_would_at_a_replica` and `a_follower_that_cannot_ask_for_the_oldest_entries_does_not_skip_them` both failed against the binary of 0.2.0.

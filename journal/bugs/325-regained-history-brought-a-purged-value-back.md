# 325: Regained history brought a purged value back

**Found by** an independent tester (a model), on three replicas, in the fix of [517](517-a-late-heartbeat-discarded-a-copy.md).

**How it showed.** A key was purged 4 s after a replica had begun to regain 33 MB of history over 8 Mbit/s. The value stayed in
the copy's files. When the copy replaced the store's segments, 34 s after the purge, reads of an old revision gave it for 0.14 s.

**Cause.** The pass that erases purged values reads only the store's own segments. The copy was installed as it had arrived.

**Fix.** The copy follows the purges that its store has applied (`transfer/regain.rs`). It erases their values in each piece
before staging it, since the peer may not have done so yet. If a newly purged key is already staged, it rewrites those
segments, with the code that maintenance uses. It looks once more while applying is paused for the commit, and puts the
commit off if there is more to erase.

**Rejected.** Giving the copy up at a purge. The pause between attempts doubles, and regular purges would keep it from ever ending.

**Cost.** A purge of a staged key makes the copy read its segments once, and fetch nothing meanwhile. This was not timed. The
copy notices a purge at its next response or timeout.

**Test.** `a_copy_of_history_erases_what_is_purged_before_it_or_during_it` failed before the fix. No test puts a purge into the
moment before the commit.

# A copy of the cluster took the appends of sessions that it could not check

These were left of [W9](w9-clients-mixed-histories.md).

**How it showed.** A lagging replica of a copy acknowledged an append of the original's session, which then was only in the copy. So did a follower that was out of room.
A copy whose log was too short wrote the append, and said that its outcome was unknown.

**Cause.** A mark was checked only against the local store. One that lay beyond it passed, since a replica that lags must answer appends.

**Fix.** An append waits until its mark is settled, and a refused one was never proposed (`settle_mark` in `service/marks.rs`). Whichever comes first settles it:

- The store reaches the mark.
- A peer that has reached it names its epoch there (`engine/marks.rs`). That costs no progress: whichever peer can send an append's outcome has passed the mark too.
  A follower that is out of room asks its source.
- A barrier passes and the store is still short of the mark. In the session's own history that position was decided before the barrier.

| other ways | why not |
|---|---|
| Withhold outcomes that are ahead of the store | Tried. No replica that lags answered a session that was ahead of it. |
| Judge the mark when applying | It would fork the log if two replicas' epochs differed, as they may where a release without epochs wrote. |
| Send the epochs with the outcomes | The copy would still write the append. |

**Tests.** `a_replica_that_lags_tells_its_own_sessions_from_those_of_another_history`, `a_copy_that_is_too_short_to_check_writes_nothing` in each language,
`a_full_follower_tells_its_own_sessions_from_those_of_another_history` and `a_follower_of_a_copy_acknowledges_nothing_ahead_of_its_store`.

**Cost.** Nothing while the store has reached the session's mark, as it has for a client that stays with one replica. Otherwise an append, and the later calls of its pipeline, wait for at most a round trip
to the nearest current peer, two heartbeats and 100 ms, unless those messages are lost. That was not measured. The peers' wire version goes to 8.

[A bare position](bare-positions.md) names no history, and is open.

**Attacked.** By reading, and with one unit test; no star or chain was played. We found no way to refuse an honest session, no queue without a bound, and no layout in which a peer can send an outcome and not answer the question.
But a pipeline asks about one mark at a time, and an answer added only the peer's *latest* 32 epochs. So messages that had piled up for longer, as they can in the symmetric mode, each took a round trip: 336 for 400 marks.
An answer now has the epochs that follow the question, and those take at most 7. `a_pipeline_whose_messages_have_piled_up_works_them_off_many_epochs_at_a_time` failed before.

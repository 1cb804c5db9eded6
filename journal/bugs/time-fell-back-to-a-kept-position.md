# A read by time was answered as of a much earlier position

**How it showed.** The independent check's world `model-streams`, seed 60412, asked for keys as of a time at which the log was at position 298. It got them as of position 1, where none existed.
A rollback to a time uses the same lookup, so it could have deleted keys.

**Cause.** Once the entries of a time are trimmed, the search gives the last earlier entry that is left. We counted on the read at that position being refused, since it is below the keys' floor.
But a position that somebody keeps reading stays readable below the floor, so that long listings can end.

| option | verdict |
|---|---|
| Keep only the positions of listings readable | A listing can stand at that very position too. |
| **Refuse a time that resolves to a position below the keys' floor** | Chosen. From the floor on, every version is kept, so the search cannot have missed one. |

**Its kind.** A read as of a revision used the same search. Below the floor it is now answered only if the position has exactly that revision.

The test is `a_time_whose_entries_are_gone_is_not_answered_from_an_earlier_readers_position`.

# Errors show the log too

**The problem.** At a lagging replica a compare-and-set failed with "flag is at 62", and the same client's next stale get returned position 1.
The replica had answered with [a peer's outcome](outcomes-ahead-of-values.md), and only successes advanced a session. Each client raised its session in
four to six separate places, and the lock had a private patch for this very case.

We listed everything that a call can show, and wrote a conformance case for each. All three clients failed the same ones:

| the caller is shown | what gives the position |
|---|---|
| A failed condition, a taken lease or a taken lock | `current` |
| A trimmed read or subscription | `first_position` |
| Part of a snapshot, or a subscription's head | `position`, `head` |
| "The log ends at N" | only the message |
| A condition that failed because its key was deleted, or a lease that has ended | nothing |
| A release, which also deletes the keys that are tied to the lease | nothing, for those keys |

## Options

| | |
|---|---|
| Count `current` and `first_position` in the clients | Cures the reported case. After "the key is absent", a stale get could still show the key. |
| Use the position in the pulse that comes with the answer | No change to the API. But a lagging replica's pulse has only what its peers last reported, and plain gRPC and HTTP callers get no pulse. |
| Make the first stale read after an error linearizable | A replica that is cut off could no longer answer it, and a session could not be handed on as one number. |
| Record each outcome's position in the table of request IDs | Exact, but changes the stored format, and adds to each of 1.4 million outcomes. |
| **The replica stamps each outcome with `as_of`** | Any position that includes the outcome will do: the end of its slot, or the store's position for a retry. A message of forwarded outcomes grows by one integer. |

We built only the last. Each client now has one place through which every result and every message of a subscription passes, and the player uses the
Rust client's. `api/src/shown.rs` names every field of every answer, so a new field does not compile until someone has decided whether it counts.

A snapshot that was cut short used to start again from the session's old position, and a scripted test expected that. The caller had already been shown
keys as of the snapshot, so it now starts no earlier than that one.

**Why no checker saw it.** The lab's stale sessions never wrote, and its writers never read stale. With `rereads`, a writer follows each failed condition
with a stale read, and the checker counts a session's appends. With errors left out of the session again, the player's case breaks `Sessions`:
"an answer at 1038 after 1068 was seen".

**What does not count.** A pulse's position, and so the `born` of a request ID, says nothing about the log's content. Counting it would make a client
that merely hears a current replica refuse the stale answers of its own, which is cut off. Calls on the Rust client's raw `channel`, such as `Status`, are no part of a session.

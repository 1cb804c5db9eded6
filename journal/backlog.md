# The backlog: who goes first, and when to stop trying

**The problem.** Four complaints about [overload](overload.md) had one cause: a client served its refused calls oldest first, and to their
last moment.

- Far past capacity the lab reported a broken promise of progress. Spare room went to calls with almost no time left, so their patience ran out
  with an attempt open, and a refusal became an unknown outcome.
- After `split`, an append refused as the majority returned waited behind 20 s of older ones.
- So did one refused in a stall while `overload`'s backlog drained. That fits the relapse to 8 s, in the run in which the host withheld
  processors. We planted such a stall by pausing four replicas for 0.8 s.
- A follower was one client for all its callers, so one caller's flood stood before everybody's retries.

The router's tests had missed all this, because those with a backlog had no deadline, and asked only that it drain.

**What we did.** The newest call goes first. A call that is known not to be written ends a margin before its time. One that is in doubt goes before
all others, unmarked, and to the end, since only an answer can settle it. A follower keeps no backlog, and passes `BUSY` back. The lab's rule is unchanged.

| on 14 cores of a shared machine, one run unless it says otherwise | before | after |
|---|---|---|
| `tenfold` for 40 s at 80,000 a second: unknown outcomes, and breaches | 229,201 and 14,109 | none |
| The same at 50,000, with the replicas on five cores | 88,859 and 762 | none |
| `split`: median and p99 of the appends made in the second after it heals | 12 s, and unanswered | 0.7 to 3.1 s, and 4 to 8 s (two runs) |
| `overload` with the planted stall: p99 in the worst second | 16.7 s | 6.6 s |
| `flood`, `large-values`: the others' p99 | 276, 282 | 276, 272 |

`steady` stayed at 271. The follower's change has a test, and was not timed.

## The margin

No margin that we tried left an unknown outcome on five cores: half the patience, a quarter, or four times the replica's cost and at least 2 s.
Half is the simplest, but refuses calls that would be written after 10 to 17 s. We took 2 s *plus* four times the cost, because a replica may
queue a call for a second, and a starved client is late itself. A stall longer than that can still leave an outcome unknown.

## Our mistakes on the way

- **Newest first multiplied retries**: 2,620 for 3,275 answers, where an old test allows 1,310. The oldest calls' long back-off had been the real
  brake. Now the window stays shut while even fresh calls are refused, and there are 56.
- **Then we let a call rest before its turn instead of during it.** The test passed, as its replica is 10 ms away. Beside its replica, a client
  retried without pause, and `overload` carried about a tenth less in five runs before we believed it. A test now counts the retries.
- **Reviewing waiting calls took a quarter of the lab's processor time.** The Rust client now keeps them out of its reviews. The ports do not:
  it was half a percent of a core for each client.

## A wrong answer, found by reading

A client that heard `BUSY` and then `ID_TOO_OLD` said "not written". But that last attempt could itself have been written and forgotten: in slots that
its replica skipped by a catch-up, or by an earlier try of a follower. Both now answer `OUTCOME_UNKNOWN`. It takes a cut that outlasts the table of
request IDs, and a client that outlasts both, which no test had. The replica's side has a test. The audit has since learnt to provoke it: 40 wrong answers of 40 from the old build, and none of 280 now.

## Limits

- A backlog gets only the room that the pace leaves, and does not raise it. A stall often cuts the pace to 1.5 MB/s, so what was refused
  during one takes several seconds to drain, even on fast links. After `split`, commits resumed in 0.7 and 1.7 s, and new appends were back to
  normal by 1.5 and 2.5 s. Beside a build, commits took 2.1 s, and 47 appends made after the heal were refused.
- **`overload` does not always recover within 2 s.** Of ten runs on the final code, six did, with a p99 of at most 330 from a second after the drop, and a few
  later seconds of up to 360. In the other four a replica was behind for much of the overload, and recovery took 5 s or more. In three of those it had fallen
  behind at a hiccup *before* the overload and its clients had left. The links then carried half as much.

# Late packets of a dead process set off a storm of roll calls

**How it showed.** Seed 310006174 passed the simulator's bound on work after 941 s. It has round trips of 30 s, and restarts.

**A wrong guess.** We blamed the repeats, which come at least every 750 ms whatever the round trip. But the trace has one replica at call 16,992, and 45 calls a second at
the peak, where repeats allow 10. They cost no more than the heartbeats do, so they are unchanged.

**Cause.** A replica kept one process for each peer. On that network the packets of a dead process arrive for minutes, mixed with those of its successor. Each change of name
counted as a new process. It began a call at once, and voided those under way, and the confirmation too. So the peer was not believed while the mixing lasted,
and the questions about undecided slots piled up: 411,610 of those, beside 254,780 messages of roll calls.

| option | verdict |
|---|---|
| A least time between calls | Ends the storm, but each late packet still voids the confirmation. Not built. |
| Ignore a name that was replaced | A late packet from an older process, never heard before, would shut out the live one for good. Not built. |
| **Remember four earlier processes of each peer, each with its own roll call** | Chosen. A thief now gets five guesses at a 32-bit name, where it had one. |

The seed passes, which may be chance, since the fix gives it another history. Seeds 310006506 and 310002075 were reported with it, but passed before the fix too, so their storms
are not traced. Tests: `the_late_packets_of_a_dead_process_neither_begin_calls_nor_void_them`, `a_few_wrong_guesses_at_the_name_of_a_confirmed_process_make_it_worthless`.

**Its kind.** A link also resets its receiver at each change of name (`flow/src/link/mod.rs`), which costs time only.

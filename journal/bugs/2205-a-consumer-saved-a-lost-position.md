# 2205: A consumer saved a lost position at a successor

**Open** for the case below, and otherwise fixed. **Found by** an independent tester (a model).

**How it showed.** A consumer committed an entry that the successor lacked. Every new consumer with that key then got `TRIMMED`, and deleting the key repeated the whole log.

**Cause.** A commit names only its key's position, and a new consumer subscribes from the saved number.

**Fix.** A successor now tells its clients of its gaps ([4101](4101-a-session-went-back-untold.md)). A commit of a lost position is refused by the library. One that was already under way is an open write like any other, so a new consumer goes on behind the gap. It still gets `TRIMMED` if the successor has guessed entries of its prefix, since nobody can know which of those the commit covered, and the manual says what to set.

A field in the append, for the server to check, was rejected: release 0.4.0 refuses a write with an unknown field, so every commit would fail during an upgrade.

**What is left is a refusal, and no wrong answer.** Behind a hole, or without a decision, two logs fit the same evidence: in one the commit covers a guessed entry, and in the other a lost entry had that position. Going on either skips or repeats an entry. For the guesses before the first hole the old positions are known, so a successor could record how many those are, and each library could then translate the saved position. That has not been tried.

**Cost.** None.

**Tests.** `a_client_that_has_seen_lost_entries_carries_on_and_each_wait_is_told`, in three languages. `a_consumer_whose_last_commit_named_a_guessed_entry_goes_on` is expected to fail.

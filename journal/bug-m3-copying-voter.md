# M3: A voter that copies for long stops voting (open)

**How it showed.** At peak load, a voter that had been copying a peer's state for about 70 s stopped voting. The majority needed it, so nothing
committed for a minute or more.

**Cause.** It keeps every batch in memory until the stores of a majority, not counting its own, have passed it. When it is part of a bare majority,
one store too few advances. At 384 MiB it takes no more batches, and it votes only for batches that it holds.

**Test.** `a_copying_voter_that_a_bare_majority_needs_takes_batches_for_as_long_as_it_copies` is expected to fail. One of seven is sent 480 MiB. It takes
all while four other stores advance, and refuses batches while three do.

**A cure.** Hold such batches on disk only, or let the copy's progress release them. Neither has been tried.

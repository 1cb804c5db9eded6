# A first subscriber that never got an entry, and three smaller faults

A full run of the tests on a crowded machine failed in eight places. Four had a fault of the product behind them.

**A lost wake-up.** A test of chained followers timed out once, and then passed 31 times. It had ended after 124 s, with a patience of 120 s, though a whole run takes 7 s. So it had hung early, most likely at its first subscription.
`Feeds::join` woke the task that follows the log, and only then made the `Feed` that counts as a subscriber. If the task ran in between, it found nobody and slept again. The subscriber got heartbeats
and no new entries until another joined. Release 0.1.0 has the same order. The feed is now made first. The run's logs were lost, so this is a fault that fits the timeout, and not its proven cause.

**The last member's damaged store.** A start cuts off the WAL's filler, which frees up to 256 KiB. So on a full disk a replica may now start with an empty store, where it used to wait. It then deleted the
damaged store if a peer's state did not fit, without asking whether other voters hold the log. That rule now holds after the start too. It has no test of its own, which would need a removed member that offers its state.
The existing test cuts the filler first, so that its disk has no byte to gain.

**A trimmed rollback.** A rollback reads the keys before it reaches the log, so its `TRIMMED` is not recorded under its ID. Go and Python passed it on as a refusal, though an earlier attempt might have been written.
They now say that the outcome is unknown, as Rust did.

**A local window overshot.** A response of 64 KiB could begin just below the end of the 256 KiB window. A response now takes only the room that is left.

| other failure | cause |
|---|---|
| The lab said that a trimmed log held 810 kB of 1 MiB | It did not count the entries' new metadata. It now does, to the byte. A flat allowance would have hidden a short log. |
| The lab's summary | The subscribers' figure had come between the refusals and the verdict. |
| The Rust client's list of outcomes | Transactions added five. The state machine records each under the request's ID. |

# E2: Without its name servers, a follower stopped serving stale reads

**How it showed.** A follower whose sources had names was cut off, from DNS too, and its stale reads timed out. The CLI outlasted its `--timeout` when one address was a name.

**Cause.** Each dial looked the name up on the runtime's blocking threads, every second anew. A lookup cannot be cancelled, so they filled the threads that also read the store, and the runtime waits for them when it ends.

**Fix.** A lookup runs on a thread of its own, and a dial waits for one before it starts the next. So a dial has two at most (`net/link.rs`).

**Test.** `looking_up_a_name_takes_none_of_the_runtimes_blocking_threads`, which fails with the old rule put back.

**Cost.** A short-lived thread for each dial of a name.

**Attacked.** By reading every other lookup. A follower dials QUIC by a resolved address. A replica's links still use the blocking threads, but each waits for its one lookup, so they hold one for each peer, of 32.

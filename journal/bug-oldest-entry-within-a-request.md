# The retained log can begin in the middle of a request (open)

This is left of [W2](bug-w2-half-a-batch.md), and is a wrong answer: a `Read` from the oldest position gets the end of a request, and nothing in it says so.

**Cause.** The log is trimmed by whole segments. A store seals its own between slots, but seals those that it fetches from a peer wherever a reply ends (`transfer/stretch.rs`). An entry's mark says only that another follows it.

**Test.** `a_log_that_was_fetched_is_trimmed_between_requests` is expected to fail. With requests of seven entries, the log begins at the sixth of one. It tests the store. That a `Read` from position 0 begins there was only read.

**Toward a cure.** None was tried. A fetched segment could be sealed only after an entry that is not `continued`. That leaves a fetch that is cut short, and a start that is taken from a peer. So it may be simpler for a trim
to move the first position on to the end of the request that it cuts.

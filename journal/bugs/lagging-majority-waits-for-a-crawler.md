# A majority that lagged waited for a current peer that crawled

**How it showed.** With seven processes under faults, the sound four were a bare majority whose stores were all behind, by 17,000 to 56,000 entries. The only
current stores were on a replica whose links crawled and on one that was deaf. The log advanced about 450 entries in 22 s, where 19,000 is normal, and
appends waited for up to 29 s. In the simulator they waited for 13 s, until the faults ended, and for 4 s if the crawler was cut off instead.

**Cause.** An append is answered only once some store has applied it, so one of the four had to catch up. We had suspected the requests for decisions, wrongly. A trace of each request for
batches showed that three of the four lacked 1,200 of the crawler's, which the fourth had and was never asked for.

- A peer was chosen by the first batch that we lacked, and those that a vote needs come first. Only the crawler had its newest. So the sound peers were asked for those in vain, and never for the older ones.
- While one request was under way, a further one went only to a peer that was current. The crawler and the deaf one always had one between them.
- When their requests ran out, the sound peer was busy, so the first batches went back to them.

**Fix.** A peer that cannot have the newest batches is asked for those that are applied. A peer that lags is asked for what it has applied itself. One that has failed twice in a row gets the
batches that are needed last, while another does better. The last two alone left the wait at 13 s.

One of the processes also began and abandoned a copy every 20 ms, since a slot at hand ends a copy. None now begins within a retry delay of applying a slot that a peer has dropped. That came with [M3](m3-copying-voter.md),
where a replica applies minutes of such slots.

**Tests.** `a_majority_that_lags_does_not_wait_for_a_current_peer_that_crawls`, and one for each rule in the strategy's `tests/lagging.rs` and `tests/requests.rs`.

**Cost.** None was seen.

**What the tests do not show.** In the run with processes, the four were copying state for much of the time, from sources that included the crawler, so
[a source that trickles](m16-trickling-source.md) may have added to it. A star of four, three of them copying, stood still for 10 s in the same run. Neither was reproduced.

**Attacked.** Both tests of the player still pass with a copy that gives way to the lanes. No new fault was played against the choice of peers. [A slot that trickles in](trickle-ends-a-copy.md) less often than once in a retry delay still ended a copy that had begun.

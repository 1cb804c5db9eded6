# A majority that lags waits for a current peer that crawls (open)

**How it showed.** With seven processes under faults, the sound four were a bare majority whose stores were all behind, by 17,000 to 56,000 entries. The only
current stores were on a replica whose links crawled and on one that was deaf. The log advanced about 450 entries in 22 s, where 19,000 is normal, and
appends waited for up to 29 s. Nothing was lost and no answer was wrong. It breaks the promise that a connected majority commits whatever the others do.

**The test.** `a_majority_that_lags_does_not_wait_for_a_current_peer_that_crawls` is expected to fail. Four replicas lag, and then get perfect links. Of the other three, one is
deaf, one is cut off, and one has links of 0.1 Mbit/s. Appends at the four wait for 13 s, until the faults end. If the crawler is cut off instead, they wait for 4 s:
`a_majority_that_lags_catches_up_by_itself_when_its_current_peers_are_gone`. So a peer that crawls does more harm than a dead one. Variants (0.3 Mbit/s, a longer run,
4 MB of history) waited for 9 to 10 s. With a shorter lag the crawler made little or no difference.

**Cause.** An append is answered only once some store has applied it. A replica that lags also proposes nothing: its tip stops `OPEN_SLOTS_MAX` past its
applied slot, and `is_tip_new` wants it past every peer's. So until one of the four has caught up, both order and outcomes go through the crawler. The state of each replica, second by second, showed the rest:

- The four lacked decisions. They held the batches of every slot that they knew to be decided, none was copying, and disks had no limit, so credit played no part.
- The furthest of them was 340 slots behind the crawler, and gained 240 in 11 s. The crawler gained 230, with the votes of the four, and then stood still itself.
- The other three gained 80 to 330 slots in those 11 s, although that sound peer had applied 1,500 more than they had.

We suspect `Retry::ask_for_decisions`, but did not confirm it. It asks one holder at a time, the crawler and the deaf one included, and waits for that peer's own answer time, which a full link stretches.
Each decision that trickles in also restarts the wait before `give_up_on_claims`. No cure has been tried. One would be to ask all holders once a request is late by the majority's pace.

**What the test does not show.** In the run with processes, the four were copying state for much of the time, from sources that included the crawler, so
[a source that trickles](bug-m16-trickling-source.md) may have added to it. One of them also began and abandoned a copy every 20 ms, with no bytes fetched. That fits
single slots arriving, since a slot at hand ends a copy. A star of four, three of them copying, stood still for 10 s in the same run. Neither was reproduced.

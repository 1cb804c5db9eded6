# 518: A catch-up can wait for a peer whose store hangs

**Found by** our own sweep of the simulator, at `4945d15d`. It is open.

**How it shows.** Four of some 4,400 fresh seeds were "stuck before the laggers are current under load". All are among the 500 that play shifts of lagging replicas.

| seed | after the wait of [320](320-a-lagging-replica-fed-a-revoked-peer.md) was narrowed | with that wait switched off |
|---|---|---|
| 906357706740, 906357706944 | pass | pass |
| 906357706629 | no result in 40 s | passes |
| 906357706515 | no result in 40 s | no result in 60 s |
| 906357706536 | not run | fails |

A change gives a seed another history, so a pass clears nothing. But the wait cannot be the only cause.

**What we traced,** in 906357706515 alone. Of three replicas, the first copies the state, the second is sound, and the third has a store that hangs while its heartbeats go on.
The sound one answers a few requests. From then on the catch-up asks only the hung one, again and again. The log goes on committing, but the first replica never becomes current, and its own appends dry up.
The sound replica had itself lost its disk earlier, so we suspect that it lacks entries of the tail which only the hung one has. We did not confirm that.

**No fix was tried**, and there is no test: the seed takes a quarter of an hour to give up.

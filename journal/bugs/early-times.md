# Entries' times were seconds too early

The independent check found entries with a time up to 9.8 s before they were sent, while appends were queueing. The promise is 20 ms. A rollback by time would have kept writes that came after that time.

## The causes

The queue of appends was the obvious suspect, and innocent: a command gets its time as it leaves that queue. There were three causes, all in [the check of the clock](../log-time.md).

1. **A late report looked like a slow clock.** When most peers' reports took over a second, a replica found its right clock "ahead of the median", and used the median. A paused process that read old datagrams did the same.
2. **A replica that had heard no clock added no time**, and its commands went ahead. After a restart of the whole cluster, they got the time of the last entry before the stop.
3. **The 20 ms were counted on a clock that stops while the machine is suspended.**

Reading the code found a fourth fault, in the other direction. Two wrong clocks of seven confirmed each other if each had heard only the other, and a time from the future stays for good.

## The options

| option | verdict |
|---|---|
| More slack | No slack covers every delay, and each second of it is a second that a wrong clock may add. |
| Keep each peer's quickest report | It fails after a restart under a backlog, and on a network that is always slow. It also never notices a clock that is set back. |
| Never use a median that is behind our own clock | That is no check at all. |
| **Bound each peer's clock from both sides** | Each report echoes the last one that its sender got, as in NTP. A clock is set aside only if it is over a second ahead of the median's *upper* bound. Delay only raises that bound. |

The price: a wrong clock is believed if it is ahead by less than a second plus the present delay to its peers. Its command takes that long to commit anyway. A report grew from 7 to about 26 bytes, twice a second.
A replica whose clock is set aside uses the lower bounds, and keeps each peer's best until an upper bound contradicts it. So a backlog does not move its times either.

After a start, commands wait until the clock is checked. A lower bound that is close is enough, and comes with each peer's first status, so a right clock on a quick network waits for no echo.
To wait for a majority's clocks would stall the leaf of a star. So a report says how its sender corrects its own clock, if that sender has heard a majority. Failing that, a replica judges by the echoes that it has after one second.

## The test

The simulator had checked only that the clock which is three years ahead stays out of the log. It now checks each command: the log's time there is at most 20 ms before its replica took it, and not after it was applied.
With the first cause put back, 1 of 300 seeds fails, by 1.3 s. With the second, 2 of 32 do. The independent check's two worlds, played again with the same seed by the fix's author, now keep the bound.

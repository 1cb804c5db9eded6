# M18: Replies that nobody awaited filled a new member's link

**How it showed.** Two members joined a lone founder over clean links of 2 Mbit/s. In a minute 36.7 MB reached them, and their
backfills used 4.1 MB. The audit had met the same crawl on seed 31560, and we had blamed a busy host. That guess was wrong: it
happens on an idle one.

**Cause.** A transfer keeps up to 16 requests open, each for up to 1 MiB, and gives one up when its patience ends. That drops the
stream, which sends STOP_SENDING. We assumed that QUIC then stops. In quinn-proto, `received_stop_sending` only records the code and
raises an event; the buffered bytes go on leaving until the application resets the stream. Our writer had handed over the whole reply,
finished the stream and gone, so nobody reset it. Streams are sent oldest first, so each abandoned reply went ahead of the request that
replaced it, and made that one late too. It is the same loop as on full wires: a timer adds work, and the work trips the timer.

**Options.**

| option | result |
|---|---|
| Reset the stream where the event arrives, for every kind of stream | Chosen. At least 11.9 MB of 34.6 are used. |
| Keep the writer alive until the peer has acknowledged everything, and reset there | Not built. It holds one of four serving places for a round trip longer, and each user of streams must remember it. |
| A longer patience | Not built. It only moves the rate at which the loop begins. |

Both figures are single runs on a busy machine. The 11.9 MB understates the use: the counter restarts with the backfill, once in
that minute, when the members change, and each member had taken 3.3 MB by then.

**What remains.** The part of a reply that was sent before it was abandoned is still wasted, and a change of members still restarts the
backfill. Both go away only when bulk traffic is resent on proof of loss and not on a timer.

**Cost to an append.** None: live links use no streams.

**Test.** `an_abandoned_response_does_not_hold_up_the_next` failed without the fix.

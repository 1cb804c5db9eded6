# Late calls yield to fresh ones

**The problem.** In the worst worlds with site caps, a fault of one second did harm for twenty. When a busy site paused, its clients hedged every open call to a neighbour, and then
distrusted their home. The neighbour's uplink now carried two lanes and could not, so the clients distrusted it too and moved on, each time with all their overdue calls.
Every move put another copy of those values into another lane, and every lane goes to every downlink. We saw this by tracing each second's calls by their site and their replica.

An append that is already late has missed the p99 whatever happens next. One that is fresh has not. So the clients now tell them apart:

- An attempt for a call that is more than 750 ms old is marked as backlog. The replica serves it from spare room, behind fresh appends.
- A backlog attempt that is slow earns its replica no distrust, since it was meant to wait.
- A client has at most 32 old overdue calls hedged at a time.
- The newest call still goes first, until the oldest has used half its time. Before, the oldest could be passed until they expired, which counts as a refusal.
- A client that trusts no majority forgets its distrust. It is then more likely that the client or the whole cluster had a bad moment, and going home is the cheapest guess.
  On a short excerpt of world 52003, this alone took the p99 stretch from 8.6 to 6.2.

The replica's pulse now includes the wait in admission's queue. Before, a replica could promise 230 ms and then hold an append for two seconds, and clients moved *to* it.

All three clients have these rules, and reproduce the same [recorded decisions](recorded-routing.md). With the [changes to grants](downlink-grants.md#a-second-look), world 52003 went from 30.9 to about 5.
We measured the steps on few worlds, and the worlds with the least room vary by a factor of two or more with any change, so we cannot say how much each rule earns.

# Slow requests, and the busiest keys

**The problem.** A tester (a model) had a write take 3.3 s, and the log named neither its service nor its key. Prometheus could find a hot
service, but nothing could find a hot key. The cure was allowed 2% of the data path.

## Where the time went

| design | verdict |
|---|---|
| A stamp at each stage: admitted, sent, decided, applied | Exact, but it goes through the core's calls and replies, and so through the simulator, and every fast request pays. Not built. |
| The status's reasons at the moment of the answer | By then the fault is over. Not built. |
| **The node notes its state every 250 ms, and a slow request gets the notes of its time** | Chosen. A look that comes late counts as a pause. |

So `spent` is what the node was doing, and not what this request waited for. For a second or more the two mostly agree: with two of three replicas
paused for 3 s, an append had 3,114 of its 3,210 ms as "not connected to a majority". A request that is slow by itself, such as a large
range, gets "nothing unusual in sight".

An open request keeps its start and 95 bytes of its key, inline. A slow one goes through a bounded channel to a task, since a log line may
wait 20 ms for its writer, which the door must not.

## The busiest keys

A sketch such as space-saving would hash every prefix of every key. We keep a uniform sample of up to 2,048 requests for each 5 s instead. When it is
full, half is dropped and the chance is halved, so a quiet node counts everything and a busy one takes a lock for few. Prefixes are counted only when someone asks.
Replicas send every prefix that has 1%, and the command sums them before it drops those that a longer one explains. Dropping first would give sums that do not match.

## Measured

- **Cost.** Counting, sampling and timing one request took 141 to 281 ns in a loop of 250,000, on an overloaded host. That includes the two counters that were there before. Only
  one replica pays it. A replica spends about 40 µs on each append at 50,000 a second, so this is under 1% even there. The cluster was not timed with and without it.
- **`quorumline top`** took 58 ms against three idle replicas, and 75 ms with a full sample.
- The page was looked at in Chromium, with long keys and with markup in a key.

## What is left

- A plain append whose client has disconnected leaves no line.
- `top` asks only replicas. A follower's own readers are at its `/v1/top`.

# A connection that woke itself

**The problem.** The service's threads were [the largest cost of an append](fifty-thousand.md), and their profile was flat. We had put that down to gRPC and cold caches.

**How we knew better.** With one service thread in place of four, the same load took half the processor time. So half of it was hand-offs between threads.
Sampling the stacks of `futex` calls, and not of processor time, showed that for nearly every message a task woke itself. Tokio treats that as a yield and wakes an idle worker, which wakes the next.

The figures are cores a replica in `sustained --load 0.15` (22,500 appends a second), on a busy machine at real-time priority. That priority makes wake-ups dearer, so only compare them with each other.
The replica's thread, which none of this touches, shows the noise.

| change, each on top of those that were kept | service | replica | the service's context switches a second | kept |
|---|--:|--:|--:|---|
| Before, four runs | 0.82 to 0.88 | 0.42 to 0.45 | 7,600 | |
| One service thread | 0.42 | 0.42 | | No: one listing or large value would hold up every other caller. |
| A future that never wakes, in the set of body readers | 0.85 | 0.50 | 7,100 | Yes |
| Poll a response again in place if it woke itself | 0.85 | 0.45 | 8,000 | No. We had guessed that reserving HTTP/2 capacity was the cause. It was not. |
| **The readers do not wake the task that is about to poll them** | 0.59, 0.76 | 0.43, 0.52 | 4,000, 4,200 | Yes |

There were two causes, and removing the first alone gained nothing. `FuturesUnordered` yields once it has polled all of its futures, and a pipeline's connection has only one.
And HTTP/2 woke that reader from within the connection's own task. We did not try the second cure without the first.

## Making the lab cheaper

The lab's 400 clients cost as much as the service, so we tried the same there.

| change | the clients' cores, a site | verdict |
|---|--:|---|
| Before: one work-stealing runtime | 0.68 | |
| Eight single-threaded runtimes (0cbcb7cc) | 0.68 | Removed. A client's tasks already pass a request along on one thread. |
| And start requests only once a millisecond | 0.62, and 0.05 less for pacing | Not kept. It adds half a millisecond to every measured wait. |

# 427: One paused watcher stopped all large deliveries at its node

**Found by** an independent tester (a model), on etcd's API and followers, with real processes.

**How it showed.** One client of etcd's API was paused while large values were put. The node's other watchers, its subscribers and a
follower's feed then got nothing, for ten minutes in one run.

**Cause.** A stream of watches is polled only while its client reads. It queued a response, and in the same poll joined the port's
queue for its next turn. It was never polled again, and only the first in that queue hands out turns and lets old ones lapse.

**Fix.** Whoever has to wait for a turn or a reservation does so in a task of its own, which ends with the waiter. A turn that nobody
collects lapses like one whose response is not read. The service's turn to read the store had the same fault, and is now taken and given
back by the task that reads. By reading, the other shared queues are safe: a watch waits for pages in a task already, and a
subscription begins no wait while it has a response to hand over.

**Rejected.** A task for each stream of watches. It would build responses that nobody reads, and leave the trap for the next stream.

**Cost.** A task for each turn that has to wait, and an allocation for each turn. It was not timed.

**Tests.** `a_waiter_that_is_no_longer_polled_holds_up_nobody` and `reads_that_are_no_longer_polled_keep_no_turn_from_their_service`.

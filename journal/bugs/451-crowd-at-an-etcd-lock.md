# 3,000 waiters at one etcd lock lost their connection (451)

- **Found by** a tester (a model), with 3,000 `Lock` calls for one name on one connection. The replica grew to about 300 MiB.
- **Cause.** Each waiter reads the whole queue to find the key before its own, as in etcd. The page was charged to the call as an
  unsent response, and a `Lock` call lasts until its turn, so the charges added up to the square of the queue. Also, four store threads
  read pages faster than the connection's one task could sort and drop them.
- **Fix.** A range that sorts or filters is no longer charged for the pages that it has dropped. And a service has only a bounded number
  of ranges between the store and their calls. Both hold for any such range, so also for the recipes of etcd's Go client.
- **Not done.** The work is still quadratic. An index by creation revision would cure that, at a cost to every write.
- **Test.** `a_crowd_at_one_lock_keeps_its_connection`.

# 420: A paused etcd watcher hung other watches

**Found by** an independent tester (a model), in the check of the promises.

**How it showed.** One `etcdctl watch` was paused while it replayed 40 MB, and another of its service never reached the end.
A hundred streams that did not read starved every subscriber that needed the store, and none was dropped.

**Cause.** A stream's session runs only while its client reads. It froze halfway through reading a page that others shared.
The page's memory was not listed as unsent either, so the pool never closed its connection.

**Fix.** A task of its own reads the page, and lists it as an unsent response until the session takes it. Running the whole
session in a task was rejected, since it would build responses that nobody reads.

**Cost.** One task for each page from the store. Others can still wait 10 s for memory before its holders are dropped, as
with any subscriber.

**Tests.** `a_watcher_that_does_not_read_keeps_no_page_from_the_others_of_its_service` and
`watchers_that_do_not_read_are_dropped_when_others_wait_for_their_memory` both failed before. The second showed nothing until
its watchers began at different revisions, since they shared one page.

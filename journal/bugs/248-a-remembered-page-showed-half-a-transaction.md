# 248: One replica showed, and rolled back to, half of a transaction

**Found by** an independent tester (a model), on real processes, who was asked to break the fix of [224](224-half-of-a-batch.md).
After a transaction with a limited read between two puts, one replica showed the second key's old value at the first put's position.

**The cause.** It remembered the page that it had left out, and took any read from that key for it, even the rollback planner's.

**The fix.** That memory is gone, and the planner says that its reads are no pages. [245](245-old-clients-lost-later-pages.md) has the design and its cost.

**Test.** The second half of `the_next_page_of_what_a_transaction_read_between_its_writes_is_as_of_then`.

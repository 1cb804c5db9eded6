# S6: One reader stopped all reads at a replica

**How it showed.** A service deleted 500,000 absent keys, and then asked for listings of that prefix and hung up, again and again. Other
services' reads, root's too, waited for minutes.

**Causes.** A service's account ended with its last connection, so each new connection brought fresh turns at the store's threads. Its
abandoned reads stayed in the queue. And a listing went on through deleted keys until it found a live one.

**Fix.** An account lasts while any of its reads runs. A read whose caller has left is dropped unless it has begun. A page of a listing ends
after 16,384 keys, deleted or not, and its token names the last key that it looked at.

**Tests.** `a_service_that_reconnects_gets_no_fresh_turns_while_its_work_goes_on`, `a_page_stops_among_many_deleted_keys_and_the_next_goes_on_from_there`.

**Cost.** A page can now be empty although more follow. The three clients and the CLI already went by the token.

**Attacked.** By reading only: a log read with a sparse prefix looks at one page, a listing at an old position counts every key, and subscribers read in their own turns. Nothing broke. Dropping
an abandoned read now has a test, `a_read_whose_caller_leaves_while_it_waits_for_a_thread_is_dropped`.

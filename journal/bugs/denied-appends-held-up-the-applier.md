# Denied appends held up everyone's appends

**How it showed.** An admin of one prefix sent appends that deleted 63 services' rights and then a key that it might not write. All were denied, and another service's
append waited 5.9 s on a busy machine, in which the applying thread worked for 1 s.

**Cause.** An append that seems to be denied waits for a barrier, and is then judged again. The barrier's answer did that itself, on the thread that applies or the one that votes. No
admission and no account stood before it.

**Fix.** The second judging is a task of the caller's connection. It waits for that caller's share of the threads, and is dropped if the caller leaves. The same attack now costs the applier nothing.

**Test.** `denied_appends_take_no_time_from_the_threads_that_vote_and_apply`.

**Cost.** Appends that were sent before their grant arrived can enter the lane in another order. An ordered stream still lands in order.

**Attacked.** By reading the change alone: the second judging cannot wait again, and its room is returned whether the task ends or is dropped. The order of a stream was not checked again.

# 293: Over HTTP, a restore looked like an outage

**Found by** a tester (a model), with `curl`.

**How it showed.** An event stream that resumed with `Last-Event-ID` at a restored cluster got `UNAVAILABLE`, and was told to retry in a second. Only the message's text differed from an outage, so a page
would keep its old copy for ever.

**Cause.** The fix of [450](450-subscriptions-hung-after-a-restore.md) added `other_history` to gRPC's error. HTTP's JSON lists its fields by hand, and lacked it.

**Fix.** The JSON has the field. The stream still asks for a retry, since a balancer's next node may be of the right history. So the program has to decide when to give up.

**Test.** `an_event_stream_that_resumes_after_a_restore_is_told_of_the_other_history`.

# 450: After a restore, subscriptions hung with no error

**Found by** a tester (a model), with a Python program that mirrors a prefix, across a restore at the same addresses.

**How it showed.** The subscription gave neither an event nor an error, and the program served its old copy for ever. Keep-alive loops, consumers and waits for a lock were as silent, in all three libraries.

**Cause.** A node of another cluster or history counted as unreachable, which is right for one stray address. Nothing asked whether *all* hope was gone. A refusal of the session's history also had only
its text to tell it from an outage.

**Fix.** Such a refusal has the field `other_history`. Each library notes since when each address has only refused, and ends its endless waits with `WrongCluster` once that holds for most addresses
for 5 s while none serves. The options were weighed on paper:

| option | verdict |
|---|---|
| End at the first refusal | One clone in the list, or behind a load balancer, would end every subscription during an outage of the real cluster. |
| End once every address that *answers* refuses | The same. It would also cover a restore at fewer addresses, which now remains a stated limit. |
| Take the new cluster, and begin with a snapshot | The session's promise never to go backward would break unseen, and a consumer has no snapshot. |
| Fail ordinary calls at once too | They end by themselves, and a caller that retries on "unavailable" would break on a passing refusal. |

By default a restore makes a new authority, so the client never gets as far as a refusal of its session. An unknown issuer therefore counts as a refusal. That is not authenticated,
but whoever can forge it can also cut the connection. All three gRPC libraries give only the text of that error, which the tests pin.

**Tests.** `every_wait_ends_after_a_restore_that_lacks_what_the_session_has_seen`, and three more for a backup that lacks nothing, a new authority and a lossy move, in each language.
`a_subscription_outlasts_an_outage_while_only_half_of_its_addresses_refuse` holds the limit, and `the_command_line_stops_following_and_renewing_after_a_restore` the command line.
Rust's keep-alive loop at first looked only while a renewal was under way, so a long lease heard of the restore up to a third of its time late. These tests showed that.

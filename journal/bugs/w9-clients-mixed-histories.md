# W9: Clients mixed a cluster with its copy

**How it showed.** One `tail -f` printed the original's entries and then a staging copy's, once its address led there.

**Cause.** A client knew only the cluster's ID and a position, and a copy shares both.

**Fix.** Responses carry a *mark*: a position, with the name and the start of its epoch. A session keeps the highest, and a subscription its own last one too. They send them
back, and a replica or follower that has any of those positions in another epoch refuses. It checks when a stream opens, before it starts a message's calls, and again before it
answers, since its store may have reached the mark meanwhile. The start of the epoch is what lets a copy with a shorter log notice.

A refusing replica counts as unreachable, as one of another cluster does, so a client that knows both goes on with its own. `tail -f` says on stderr why it waits.
The routers know nothing of marks. A follower's own connections carry none, since it checks its sources against its copy.

**Tests.** In each language: `a_session_and_a_subscription_refuse_a_copy_of_the_cluster`, `a_copy_that_is_connected_already_is_refused_too`.

**Cost.** Up to 29 bytes in each message, and a look at the store's epochs for each. It was not measured.

**What is left.** Plain calls, HTTP but for its events, and the CLI's bare positions carry no mark. `docs/guarantees.md` lists these.

**Attacked.** Saved sessions of every age were tried at replicas and followers through 212 kills and lost disks, mostly in the symmetric mode, and none was refused by its own cluster. The longest had 69,000 slots, too few to
forget an epoch, so `a_store_refuses_no_mark_of_its_own_however_many_epochs_it_has_forgotten` covers that. Two ways to mix histories were found and closed. A follower of a copy acknowledged an append before its store could check the mark: a follower
now checks the mark before it forwards (`a_follower_of_a_copy_acknowledges_nothing_ahead_of_its_store`). Server-sent events resumed
at a copy: now their IDs carry the mark, and so are no longer numbers (`server_sent_events_do_not_resume_at_a_copy`). [A later fix](copies-that-cannot-be-checked.md) checks the marks that are ahead of a store.

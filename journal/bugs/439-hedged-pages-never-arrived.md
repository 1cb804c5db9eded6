# 439: Hedged pages never arrived, and cost the lock

**Found by** an independent tester (a model), on three real replicas behind a link of 4 Mbit/s and 40 ms.

**How it showed.** With three addresses, a listing of 3 MB failed after 20 s and 10 MB or more, and the client lost a lock of 5 s. With one address it took 6.8 s and 3.2 MB.

**Cause.** A page made its replica silent, so the read was hedged, and then again. The three copies shared the link, none came within the 4 s before a hang-up, and renewals waited behind a copy on every connection.

**Fix**, in all three routers. A call that may be large is not hedged while [fragments](437-a-large-value-never-crossed-a-thin-link.md) keep coming, so the other connections stay free for renewals.
In eight runs the listing took 6.5 to 8.8 s and 3.2 to 4.4 MB, and no lock was lost. Five of those carried one page more than was needed. We did not trace why: a replica that falls silent before the first fragment is still hedged from.

**Test.** `a_large_page_crosses_a_thin_link_once` counts the link's bytes and holds a lock.

**Still open.** A renewal waits behind a large message on its own connection. So a client with one address, or with a transfer under way at each, loses a lock whose margin is shorter than the transfer.
A second connection for renewals would cure that, and was not built. `a_lock_outlasts_a_large_page_on_its_only_connection` is expected to fail.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).

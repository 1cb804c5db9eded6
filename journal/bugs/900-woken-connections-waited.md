# 900: A connection that its writer woke waited for hundreds of others' turns

**Found by** a run of all tests on a busy host, in which `a_lone_connection_gets_a_groups_share_of_the_thread_however_many_connections_another_group_has` failed.

**How it showed.** The lone connection usually got three to six times the crowd's bytes. In 324 runs, ten at a time on three cores, it got none in four, and under 60 kB in at least four more.
A follower beside another service's busy connections could stall in the same way. It may also be [the run that was not explained](../quic-turns.md).

**Cause.** A writer runs on another thread than the listener. Tokio puts a task that is woken from outside into a queue of its own, and a busy runtime takes one from there in every 31 tasks.
So a connection that had been idle waited 31 turns for each one that was woken before it, and had not yet reached its group's mutex. Once it was sending, acknowledgements woke it from within, and it got its share.

**Wrong guess.** We first blamed the congestion window, since the failing run had carried about its first rate, and meant to replace the test. A run with no bytes at all ruled that out.

**Fix.** The listener's runtime takes every second task from that queue (`global_queue_interval`).

**Test.** The same test, unchanged. In 304 runs under that load, the least that the lone connection got was 3.4 times the crowd's bytes.

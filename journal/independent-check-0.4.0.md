# The independent check of 0.4.0

A tester (a model) who wrote none of the code listed the promises, recorded what clients sent and got while nodes failed under load, and checked the record against each promise.

## The promises

The five of the requirements are unchanged: an acknowledged append survives, there is one order, reads are as fresh as they say, a connected majority commits, and a request ID is appended at most once.
So are those on keys, transactions, leases, locks, subscriptions, followers and etcd's API. [The audit's list](../audit/PROMISES.md) has them. These are new or changed:

| | promise | checked by |
|---|---|---|
| N1 | Each entry gives the length of its request. | The recorder |
| N2 | A read of the past names the end of a request, at every kind of node. Only a next page does not. | The recorder |
| N3 | A read by time never changes its answer, even if it is stale. | The recorder, against the final log |
| N4 | A time over a second ahead is refused, and a nearer one is not. | The recorder |
| N5 | A query within a transaction is `INVALID` without `is_next_page`. One within a batch is not. | The recorder |
| N6 | The cluster has one retention: at first the largest in the members' files, then what `set-retention` says. Every replica keeps that much, through repairs too. | The recorder |
| N7 | A rollback leaves an object readable. | The recorder |
| N8 | A restore, or a move with a loss, ends every lock and granted lease and holds new ones back. It asks before it deletes a long lease's keys. A clean move touches none. | The recorder and the audit |
| N9 | Revisions after a restore jump, and have at most 14 digits. The past before it stays readable and right. | The recorder |
| N10 | A keep-alive tells renewed, denied and ended leases apart. | The recorder, with TLS and rights |
| N11 | A cluster of 0.3.0 is upgraded and raised under load. | The audit |
| N12 | A revoked peer key gets no later value, and a purge reaches the WAL and damaged stores. | See below |

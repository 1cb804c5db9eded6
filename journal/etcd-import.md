# Importing etcd: each key keeps its revisions

## The problem

A client that moves from etcd brings revisions with it. Kubernetes hands them out as resource versions. Patroni updates a key only if its `mod_revision` is the one that it
read. etcd's locks and elections queue by `create_revision`, and a leader proves its office by comparing that number. The data model had one tool for this, `SkipToRevision`.

## Options

| option | what a client finds afterwards | |
|---|---|---|
| Skip to etcd's revision, then write the keys in batches | No revision falls, but every key's has changed. The keys of one batch share a create revision, so two waiters for a lock both find nobody ahead of them. | Rejected without building it |
| A new command that writes a key with given metadata | Everything, `version` too | Not built. A key's revision would no longer follow from its place in the log, which reads and watches by revision rely on. It would also be a format to keep for good. |
| Write in the order of the revisions, and skip each gap | Both revisions of each key. `version` starts again. | **Chosen** |
| Replay etcd's history from its compaction point | The same, and a few minutes of history | Not built. Versions would still be wrong, and clients already cope with a compaction. |
| Read a snapshot file | The same, but only as of the snapshot | Not built. It needs a reader for bbolt, and the application must stop for the whole copy. |

A key that has changed since its creation is written twice: empty at its create revision, and whole at its last. The cluster is then compacted at etcd's revision, so no read by revision
sees the empty values. A read of the log by position does.

That takes up to four requests a key, which must keep their order. The client's ordered stream already did that through failovers, and now takes transactions and skips too.
On a busy machine, with three replicas in memory, 243,189 keys of 1,000 bytes, left by 500,000 puts, took 26 s and 332 MB, the final comparison included.
The sort is in memory. A file would have put Kubernetes' secrets on one more disk, and etcd's quota bounds the size.

From then on both stores count alike, so following is simple: each revision of a watch becomes one transaction, which must get the same number. That check also catches a client that moved too early.
A second run needs no saved state. It compares the cluster with etcd as of the cluster's revision, and goes on from there.

## What was harder than it looked

- **One revision can have more changes than a transaction has operations.** If they are just the keys of one lease, the import revokes it. Otherwise it deletes runs of neighbouring keys as ranges.
  A delete of more than about 50,000 keys while it follows still ends the import.
- **The copies of leases must be kept alive**, since their holders renew only the originals. They end when the watch shows the deletes, so an expiry has etcd's revision.
- **A lease's ID can be used again.** The first version copied each ID once. The first random sequence revoked a lease and granted it again with 900,000 s in place of 86,400, and the copy kept the old time.
  The import now asks for the time to live whenever a change names the lease, and replaces the copy once it has no keys.

## Checked

The suite `import` in `testing/etcd`, which moves a running kube-apiserver too. The commands of `docs/from-etcd.md` were run as written, and once more to move Patroni, whose PostgreSQL kept running.
That second time `rights set` came before the replicas listened, so the page now waits for `status`.

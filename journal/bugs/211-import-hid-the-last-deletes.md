# 211: The import hid the deletes of the last revision

**Found by** an independent tester (a model), on real processes of 0.2.0. A watch that resumed at that revision got its puts, but neither its deletes nor an error.

**Cause.** The import copied the live keys and compacted at their revision. A watch may begin at the compaction point.

**Fix.** The import reads that revision's deletes from a watch of etcd. It copies those keys as they were, and deletes them at that revision.
If one transaction cannot, it fails before it writes, and asks for any write to etcd.

| option, weighed on paper | verdict |
|---|---|
| Compact one revision later | The store's revision would no longer be etcd's. |
| Copy the revision before, and follow from there | etcd may have compacted it, and it may hold a key that was deleted because the import refuses it. |

**Cost.** One watch. It waits 5 s if etcd is compacted at its last revision and has no event there.

**Test.** `TestImportKeepsTheDeletesOfTheLastRevision`. The refusal has no test.

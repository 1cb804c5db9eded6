# A follower answered a revision that had been compacted

For a linearizable read, a follower asks its source where the log ends, and waits until its copy is there. But a compaction makes no entry, so it moves no position.
The follower learned of it from the next heartbeat, up to a second later, and until then answered reads that the replicas refused. `skip_to_revision` had the same fault.

| option | verdict |
|---|---|
| Let a compaction make an entry | Every subscriber would get entries of a new kind, and logs that are already written would apply differently. |
| Send each read of a revision to the source | Kubernetes pages its listings that way, which is the load that a follower should take. |
| **The barrier's answer carries the revision and the compaction point** | About eight bytes, and no further round trip. The follower takes them in once its copy has reached the barrier. |

The source reads them after its own barrier and before its position, so they are recent enough and never ahead of the copy. A chain of followers passes them on.
The other state that changes without an entry is leases and streams, and a follower has always sent those reads to its source.

# Large objects

## The problem

A 50 MB routing table needed chunks and a manifest by hand. Written the obvious way, as fast as the client could send, it made another service's put wait 6.4 s on a busy host.

## The design

The server splits an upload into ordinary keys, and publishes with one transaction. No command, row or file is new, so followers, quotas, backups and history carry objects without knowing of them.

| option | why not |
|---|---|
| Larger values in the log | A slot holds a value whole, so every append behind it waits for 50 MB to cross the slowest link of a majority. |
| A store of blobs beside the log | It needs its own replication, repair, backup, quota and feed to followers. |
| Chunking in the clients | It gets failover for each chunk, but is written three times, and `curl` still needs it on the server. |

These were rejected on paper. The cost of the server's way is that a failover sends the whole object again.

**Others do not wait**, for two reasons. Chunks are admitted as backlog, so they take only spare room. And an upload has eight chunks of 128 KiB in flight, so that is all that an append can find ahead of it.
The window is fixed: it caps an upload at 1 MiB for each commit, which is 7 MB/s at 150 ms.

On a busy machine, with seven replicas on loopback, another client put a key every few milliseconds at the replica that took a 50 MB upload:

| run | the upload took | its p50 and longest wait before | during the upload |
|---|---|---|---|
| 1 | 4.4 s | 13 and 37 ms | 32 and 97 ms |
| 2 | 2.7 s | 9 and 32 ms | 38 and 73 ms |
| 3 | 2.6 s | 9 and 23 ms | 38 and 73 ms |

## Concurrent and abandoned uploads

The first sketch only had the publishing transaction delete all earlier uploads' chunks. That fails in two ways:

1. An overtaken upload goes on writing, and then publishes a manifest whose first chunks are gone. Comparing every chunk would catch that, but caps an object at 1,000 chunks.
2. The chunks of an upload whose replica died fill the quota. The next upload is then refused before it gets to the transaction that would delete them.

So an upload first writes a marker key, whose position is its number. Every later step is conditional on that position. The newest upload thereby fences all others, and may delete their chunks before it writes its own.
Two publishers that never pause can starve each other. They should hold a lock.

## What else it took

- gRPC shows a cancelled request stream as one that has ended. So the last message must say `last`, or a client that dies would publish half a table.
- The client port charged an HTTP body for all that it had ever received, so a large upload would have been shed for memory that it did not hold.
- A retry cannot reuse a request ID for the publishing transaction, since its upload has another number. The manifest records the uploader's ID instead.
- A download checks the size and hash before it sends the last chunks. A reader over HTTP, which can only count bytes, then cannot take a damaged object for whole.

# Measuring memory, where we had added up caps

**The problem.** A replica must stay under 1 GiB whatever its clients do. Each queue and table had a cap, each cap had a test, and nobody had summed them. Beside 49,000
leased keys, one service's mix of failed conditions, large appends and unread streams took a replica to between 1,089 and 1,157 MiB.

We repeated that with an allocator that counts live bytes, and reached 1,136 MiB. While the streams were open it held, in MiB:

| | |
|---|--:|
| Tables, the store and the history of slots | 320 |
| What the client port had counted | 255 |
| What the port held beyond that | 135 |
| Freed, or in partly used pages, and still resident | 190 to 400 |

So a third or more of the memory was in no cap at all. The caps that do exist add up to well over 1 GiB too, counting 384 MiB of batches and 128 MiB of unwritten entries.

| option | verdict |
|---|---|
| Halve the caps until they fit | Not built. It takes throughput and history from every replica, for the sake of a moment in which all are full, and still guesses at the allocator. |
| Count the port's buffers better | We added 32 KiB for each connection. The rest is inside libraries, and changes with their versions. |
| Refuse appends while memory is short | Not built. Appends at other replicas fill the same tables, and memory that the allocator never returned would stop writes for good. |
| **Measure the resident set, let all that can give way follow it, and add up the rest in a test** | Chosen. [operations.md](../docs/operations.md#memory) has the rule. |

The port gets a third of what is free, because a counted byte took up to about three. So it cannot overshoot even if the measurement is late.

**Adding up found four more.** None was part of the attack. They were found by reading, and we did not measure them one by one.

- The store remembered 100,000 deleted rows, whatever their length: 100 MB of leased keys. A long row now counts as several.
- A lease held its key twice.
- An append that seemed to be denied waited for a barrier outside every bound, with the whole message that it came in. That took no rights.
- A waiting append kept a string for each condition, ten times what admission counts for a short one.

| peak of the attacked replica, MiB | before | after |
|---|--:|--:|
| The attack above | 1,136 | 679 |
| 147,000 leased keys made and released, then 49,800 leases with keys of 1 KB, 2,000 services' rights, and six mixes of attacks | 1,384 | 768 |

Each is one run of three replicas on four busy cores.

**What is not shown.** The sum of 790 MiB (817 with [the links](bugs/links-outside-the-memory-sum.md)) uses estimates for a row's overhead. It leaves out the queues of datagrams, which are full only while a thread stands still,
a state copy's buffers, and batches that pile up because no majority can sync a checkpoint. Memory never became short in these attacks, so that step is tested only with a low limit.
We have not measured what returning pages at once costs in processor time.

## A flood at a follower

A service that sent batches of 1,000 small writes through a follower delayed others' linearizable reads there by up to 10 s. Their appends and stale reads suffered far less,
so it was not the port. The replicas committed faster than the follower could copy, and such a read waits for the copy. A forwarded append now counts against its caller's
share until the copy has it. In two runs each, the worst read went from 4.6 and 5.2 s to 1.4 and 1.1 s, about what an append waited. A flood that is sent straight
to the replicas is not slowed by a follower, on purpose: one slow follower must not set the cluster's pace.

# A client behind a load balancer stayed with a replica that was cut off

**What happened.** A client had one address, a TCP balancer's. Its replica lost its peers, and the balancer sent new connections elsewhere within seconds. But the open connection stayed healthy: the replica answered
every probe with "not serving". After a minute the client had lost its lock, and its subscription had seen nothing. A name with several addresses had the same fault, and a silent first address hid the rest.

| option | verdict |
|---|---|
| The replica closes its connections when it cannot commit | It would also end the stale reads that a site which is cut off relies on. |
| The client hangs up on a replica that does not serve | The same, and it loses the calls that would commit once the cut heals. |
| Every link to such a replica tries a second connection | It wastes handshakes whenever one of seven listed replicas is cut off. |
| **Only while no link serves, try a second connection, and move if that one serves** | Chosen. The pauses double from 1 to 8 s, so in an outage a full client port sees about 500 handshakes a second. |

A name's addresses are shuffled for each attempt. Go's dialer gave each address at least 2 s, so its 1 s retries never reached the second.

`a_client_leaves_a_replica_that_is_cut_off_behind_its_one_address` tests all three clients.
By hand, a name had four addresses: one silent, one cut off and two sound. Eight new clients in each language all got an append through, in 0.1 to 11 s on a busy machine.

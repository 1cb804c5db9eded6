# A power loss must be silent

**The problem.** The lab played a power loss as `kill -9`, plus the loss of unsynced writes. But the kernel closes a killed process's
sockets, so each client got a reset at once and moved to another replica. A machine without power sends nothing, and its clients must
notice the silence by themselves. The lab was giving us the easy case.

The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| Silence the site in the lab's relays | It is needed, and is part of the answer. But clients at the replica's own site connect directly, and they are the ones that use it most. |
| Relay local clients too | Every append of every scenario would pay for one more hop through the lab. |
| Stop the process, and kill it when the fault ends | Its sockets stay open, but so do its files, while the lab has to tear and drop its unsynced writes. |
| A firewall rule or a network namespace | The lab must run without root. |
| **Copy the process's sockets with `pidfd_getfd`, and then kill it** | Chosen. |

While the lab holds the copies, the kernel closes no connection, refuses no new one and sends no ICMP error. The process is stopped first,
or it could accept a connection of which the lab has no copy. When the fault ends the lab drops the copies, and
[the model of TCP](tcp-model.md) answers remote clients' next retransmission with a reset, as a restarted machine would.

**What is still kinder than life.** The kernel goes on acknowledging what local clients send, so their TCP does not back off, and they are reset
as soon as the fault ends. In a container the call needs the capability `SYS_PTRACE`; without it the lab stops and says so.

We have not measured how much the silence alone changed any scenario's figures.

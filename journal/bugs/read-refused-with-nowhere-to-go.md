# A read was refused when its client had nowhere else to go

**How it showed.** `three_deaf_first_proposers_do_not_delay_a_restart_of_the_others` failed when the roll call and the new rules for wires
met: a read at syd waited 2.66 s, where the limit is 2.5.

**Cause.** Four replicas had just restarted. syd told its clients that it was serving, learned a moment later that it lacked a few slots, and refused
the read that this had drawn. The client had no other replica that it could use. It came back seven times and doubled its pause each time, and
was resting for 500 ms when syd became current. Reads that had arrived just before the first refusal waited at syd, and were answered 450 ms sooner.

| option | result |
|---|---|
| Let a read wait while the replica hears no majority | Built first, and changed nothing: 2.66 s. We had misread the trace's clock by a quarter of a second, and syd did hear a majority. |
| Wake resting calls when a replica begins to serve | Not built. It changes three routers, and the read would still start a commit later than one that waited: about 2.53 s. |
| Spare syd the copy of 0.7 s that it makes here, because its restarted peers no longer hold those slots | Not built, and still worth doing. 0.1.0 copies too, in at least 3 of 12 seeds. |
| **Refuse reads only once the lag has lasted as long as a commit takes** | Chosen. A read needs that long anyway. The replica's heartbeat says at once that it is not serving, so a library that has a better place hedges as before. |

**What remains.** A read that arrives later, from a client with nowhere to go, still backs off.

**Cost.** None to an append. A caller without a library whose read arrives in that first moment of a long lag waits for the replica, as one that came a moment earlier does.

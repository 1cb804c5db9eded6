# A budget for handshakes

**The problem.** One thread carries all links, and it also answered every QUIC handshake. We had bounded the handshakes that were unfinished at
once, which bounds memory and not time. At 900 a second, from a caller with no certificate, that thread was 80% busy.

| option | verdict |
|---|---|
| Handshakes on another thread | quinn does the key exchange and the signature under the endpoint's lock, which the links need for every packet. Not built. |
| A second port for handshakes | A connection stays on the endpoint that accepted it. Not built. |
| Retry for everyone | It stops only forged addresses, and costs every link a round trip. Not built. |
| One token bucket | It protects the links that exist, but a restarted member would compete with the flood. Not built. |
| **One bucket for each member's address, and one for all strangers** | Chosen. |

A member's bucket pays only after a Retry has proved the address, and we ask for that only when the strangers' bucket is empty. So without
a flood, a handshake takes as long as before.

Three replicas on loopback, dev profile, a busy machine, one run each. An honest service makes 100 appends a second at the flooded replica.

| handshakes a second | median and p99 before, ms | after |
|---|---|---|
| none | 2.2; 7.5 | 2.1; 8.8 |
| 900 | 3,566; over 10,000 | 2.6; 9.3 |
| 3,000 | 68; 1,201 | 2.9; 11.1 |

We did not find out why the faster flood did less harm before. At 900 a second the thread is now 13 to 17% busy, also if the attacker never
reads an answer.

**A count of handshakes bounds time only if each is cheap.** One handshake with a hundred certificates that all name each other as issuer took
91 ms, which webpki spent searching for a path until its own budget ran out. Eleven of those a second would fill the thread. Both ports now refuse
more than two intermediate certificates before any search.

**What remains.** quinn derives keys for each first packet before we can ignore it, so a large enough flood of packets still fills the thread.

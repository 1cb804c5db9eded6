# A silent name server delayed a restarted replica by 16 s

**Found by** an independent tester (a model), on real processes with a name server of its own.

**How it showed.** A replica restarted while the name server was silent. It was ready only after 16 s, although its peers knew its address.

**Cause.** Each attempt to dial waited for its lookup, and used the last known addresses only once that had failed.

**Fix.** An attempt waits 250 ms for a new lookup, and then dials the last known addresses. The lookup goes on beside it. A link still has one lookup at a time.

**What it costs.** While a lookup is slow, attempts may go to an address that the peer has left. The handshake checks who answers. Followers and clients look names up in other code, which is unchanged.

**Test.** `a_peer_is_dialled_at_its_last_address_while_the_lookup_of_its_name_hangs` failed before.

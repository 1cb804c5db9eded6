# 4151: A link resent values to a new key

**Fixed.** **Found by** reading, when [revoked peer keys](../revoked-peer-keys.md) were designed.

**How it would show.** A replica has missed a revocation, and the honest member falls silent. The transport then writes to a thief's new connection in that member's name. New batches wait for the membership check,
but the link would still resend those that it had taken before.

**Cause.** The check guards the taking of a batch. The link keeps what it has taken in three places: for resending, for repairs, and in the queue that paces it.

**Fix.** When a connection shows a new key for a peer that had another, the link forgets all three. The transport reports the key before it writes to that connection.

That left the datagrams of the turn that was under way, if the member's own connections had all closed. So the transport now writes only to the keys that the replica's turn has taken in, and drops the rest.

**Cost.** When a member's certificate is renewed, the messages that are under way to it are not repaired by the link. Agreement asks for them again, as after any loss.

**Tests.** `what_a_link_has_forgotten_is_neither_resent_nor_repaired_and_later_batches_arrive`, and `no_value_goes_to_a_member_while_a_connection_in_its_name_has_a_key_that_a_peer_has_revoked`
for the trigger, and `no_datagram_goes_to_a_key_that_the_caller_has_yet_to_accept`. It has not been reproduced on real processes.

# A flood of handshakes kept members apart on a slow network

**How it showed.** Two members at a round trip of 30 s exchange their first datagram after 45 s. While a stranger began 40 handshakes a second at each, or 300, they had not after 280 s.

**Cause.** Two bounds were times in disguise. While the shared budget could pay, a member's handshake stood among the strangers', and the oldest of 512 gave way after 13 s.
When it could not pay, the member got a Retry, whose token expired after 15 s.

**Fix.** A handshake from a member's address never gives way to a stranger's. Forged ones can fill half of the shared places, and then members prove their addresses and use their own.
A token at the peer port lasts 20 minutes. The two members now take 45 s under the slow flood and 75 s under the fast one.

**Tests.** `a_members_slow_handshake_outlasts_any_number_of_strangers_and_forgers` and `a_member_can_prove_its_address_over_a_round_trip_of_minutes`.

**Cost.** Someone who can read a member's packets can replay its token for longer. A client port keeps the short token, since a follower that misses it goes on over TCP.

**Attacked.** By reading alone: a full table of shared places always holds a stranger's handshake to drop, and a member whose address is forged is sent on to its own places. Nothing was found.

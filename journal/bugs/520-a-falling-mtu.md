# 520: Nothing committed for seconds after the MTU fell

**Found by** a tester (a model), who dropped every packet over 1,400 bytes between real replicas of 0.3.0.

**How it showed.** No append was answered for 5 to 9 s. In the player, at 5,000 appends a second, it was 16.7 s.

**Causes.** A link resent each lost symbol at its first size, which the transport discarded once QUIC had lowered its own. The
rate estimate also took the loss for an overflow, and so slowed the recovery.

**Fix.** The link packs those symbols' messages into new ones, and takes the cut in rate back. [Packet size](../packet-size.md)
compares the designs.

**Tests.** `commits_resume_within_a_second_when_every_mtu_shrinks` in the player,
`a_message_in_flight_survives_a_fall_of_the_mtu_to_the_least_that_quic_needs` over real QUIC, and
`the_messages_of_symbols_that_no_longer_fit_arrive_once_in_smaller_ones`.

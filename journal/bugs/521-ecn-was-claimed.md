# 521: Packets claimed ECN, and nothing responded to its marks

**Found by** a reviewer (a model), who read quinn-proto's source and a handshake packet.

**How it showed.** Packets left with ECT(0). A queue such as fq_codel marks those where it would drop others, so we would have
kept our rate while other flows gave way. The effect was not measured, since the lab has no ECN.

**Cause.** quinn asks for ECT(0) by default, and reports a mark as a congestion event with no lost bytes. The links' controller
ignores that event, and the streams' window counts only lost bytes.

**Fix.** The socket sets no codepoint, for peers, followers and the client port alike. quinn stops asking at the first
acknowledgement without ECN counts. The marks on what we receive are still reported to the sender.

**Test.** `packets_do_not_claim_to_respond_to_ecn`.

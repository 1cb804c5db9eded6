# 4102: A replica passed `/readyz`, and was then without a vote

**Open**, and not reproduced. **Found by** the author of [the operators' manual](../manual-for-operators.md), in both runs of a script that was not kept.

**How it showed.** Three replicas were moved with `vouch`, one at a time. Two were stopped within a second of `/readyz` passing on all three. The third then called itself "without a vote", and `restore --succeed` asked for `--unverified`.

**What we tried.** Eight such sequences on real processes. Four waited for `/readyz` after each move, with the survivor moved first, second and last. Four, with release 0.4.0, went on after 0.2, 1, 1.8 and 2.2 s, around the 2 s for which a vouched replica waits for its majority.
The other two were killed as soon as all were ready. Each time the survivor had its vote, and the succession needed no flag.

**Our guess, by reading.** A replica that sees a majority vouched for joins their move, and starts again to do so. If the script asked the three one after the other, the survivor may have passed before that, and the others after. Each answer would then have been true when it was given, and the refusal right. Nothing is lost in either case.

**Test.** None, since we cannot show it.

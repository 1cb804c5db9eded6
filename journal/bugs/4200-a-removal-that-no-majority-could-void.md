# 4200: A removal that no majority could void landed late

**A limit**, which the manual now states. **Found by** an independent tester (a model), who tried to break the fix of [3011](3011-a-late-removal-stopped-the-cluster.md).

**How it showed.** `c` was down, and `a` was cut off while it removed `c`. Later `b` was lost, `c` was started and `a`'s link mended. The removal landed, and left `a` and the dead `b`.

**Why no fix is possible.** `a` had voted for the removal. To `a` and `c`, that is the same as if `b` had received the vote, decided the removal and told the operator. So they must decide it too. No majority could commit in between, so nothing could have voided it. The command exits with 6, and the manual says to repeat it before any member is stopped.

# 1180: In a successor, an older acknowledged write replaced a newer one

**Fixed**, in two rounds. What survivors cannot know is now named. **Found by** the independent check's worlds `successor-of-three` and `successor-of-five`, in 3 of their first 11 runs. It was never released.

**How it showed.** One writer put a key again and again, each time after the last was acknowledged. After `restore --succeed` the key had an older value, although the survivors held both writes.
Both were listed as guesses, each as written, so the operator's comparison showed nothing. The manual admitted this only for a write whose client had given up.

**Cause.** It takes a survivor that lagged. Two rules did it:

- Batches whose slot no survivor knows counted for the next slot that one knows, or came behind all. Within a slot the order is lane by lane, which is right for one slot of 4 ms, and wrong for several seconds' worth.
- A hedged or retried copy of a request, in the survivor's own lane, stood in for an original that the survivor had missed. It then took the copy's place, which is late.

**Fix.** `Remains::commands` now says of each command how well its place is known. While every slot is known to be decided, and has all its batches, the order is the slots', as before. Beyond that:

- A command keeps its place only if its slot is decided, and a decision has named its lane since the last slot that is in doubt.
- Every other goes in front of the first with a later stamp, which is the time that its replica had last put in its lane. Those stamps are at most 20 ms apart in a busy lane, and a commit across regions takes longer.
- A request that then comes after one of its client's later requests moves in front of that.

**Our first fix was wrong twice,** and 2 of 29 runs still failed. It trusted a slot that was only opened or voted on, but a survivor that wakes from a pause opens a slot that was decided seconds ago. And it sorted only within the stretch
between two known slots, but a slot's value need not name every lane, so a missed batch could land behind all of them. The price of the cure: writes that overlapped in the last round trip may now come in another order than their positions had.

**The second fix** kept each client's order in 37 of 37 runs, but in 2 a few writes still came first that were sent seconds later. They followed a hole in their lane, and so had the stamp from before it. They now take the lane's next stamp.

| option | verdict |
|---|---|
| Deal one client's requests out again, in order, among the places that they had | Rejected. One late copy then delays every later request of that client by one place, past other clients' writes. Moving the late one forwards displaces nothing else. |
| Order all guesses by stamps and sequences | Rejected. Where the slots are known, clients were told positions in the slots' order, even for writes that overlapped. |

With that fix, one client's order held in 45 of 45 runs. In 2 of them, a few writes still came before another client's older one. **We did not trace those two,** and eased the audit's rule, which was a mistake.

## The two causes that were left

An independent tester (a model) traced both in 0.4.0, with agreeing clocks and nothing sent twice.

1. The first command behind a hole was not believed, and in a quiet lane that is the write's own stamp. The write then waited for the next stamp, and went last of all.
2. Each lane's first write after a doubt went by its stamp, even behind writes of later slots. Stamps are 20 ms apart, and a commit in one room takes 2.

**Fix.** The slots that name the writes give the order. A write that may have been in an unknown slot moves only forwards, and only in front of one that was certainly sent later. From cluster version 5 each batch says where it begins, and when it was sent, to the millisecond.
At version 4 a stamp behind a hole is believed if it lies between the lane's last and the present. A key that two clients' guesses write is named in any case. [The design](../open-keys.md). The audit's rule is back.

**Cost.** 8 bytes in each batch that has commands.

**Tests.** `a_successor_keeps_every_acknowledged_write_that_a_survivor_holds_in_order_or_names_it`, `a_place_is_known_only_from_decisions_that_leave_no_doubt_of_its_lane`, and the audit's worlds.

# A catch-up onto a low disk dropped a stream's deletes

Seed 8045 failed with "a store has lost a stream after 10". The loss was real. A replica had copied its state afresh while its disk was short of space.

Such a receiver drops the deletes that it needs only to pass on to other catch-ups (`Staging::wanted_frames`). That rule is older than streams, and did not ask about floors.
So it also dropped deletes after a stream's floor, which the source had rightly sent. The keys stayed right, and other replicas kept the entries. But this replica answered `TRIMMED` inside the stream,
and could pass the gap on to a peer that caught up from it.

The receiver now keeps every entry after its key's floor, as the source states it. Keys outside streams have their floor at the copy's head, so nothing changes for them.
The deletes that are now kept count against the stream's limit, so they are bounded.

The tests had covered pinned history in catch-ups, and catch-ups onto low disks, but never both at once. `a_catch_up_onto_a_low_disk_brings_the_deletes_of_pinned_history` does.

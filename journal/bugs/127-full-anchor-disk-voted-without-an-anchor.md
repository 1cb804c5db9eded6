# 127: A replica whose anchor's disk was full at its first start voted without an anchor

**Found by** an independent tester (a model), on three real replicas, who was asked to break the fix of [106](106-anchor-was-not-synced.md).

**How it showed.** `anchor_dir` was on an ext4 disk that was full for a moment. The replica voted at once, and made no anchor for as long as it ran. Its data was later rolled back, and an acknowledged append was lost.

**Cause.** Votes waited only if the anchor's *file* found no space. If its *folder* found none, the host counted as having no place for an anchor.

**Fix.** That start waits for space, like one on a full data disk, and its warning names the anchors' folder. Nor does a replica pass over a full default place for a worse one, such as `/dev/shm`, where the anchor would have stayed.
Followers cast no votes, and start as before. Data that was set aside is not deleted to make this room.

**Cost.** Until there is space, such a replica does not open its ports. A folder that has its anchor already is not held up.

**Test.** `a_first_start_waits_until_there_is_room_for_the_anchors_folder` failed before. It sets `anchor_dir`, so the default places have no test. Nor has the keeping of data that was set aside.

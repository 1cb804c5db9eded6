# 606: A large oldest request keeps a disk low

**Found by** our own sweep, `three_small_full_disks_recover_in_every_history`, in history 1030 at 7068fe08.

**How it showed.** A lone replica with a disk of 512 KiB to itself had deleted every key, and refused puts for good (R7).

**Cause.** The log is trimmed by whole requests, so it held 169 KB against a retention of 109 KB. That left 286 KB
available, which is above the reserve of 261 KB. But a disk that is low needs two units more before it admits values
again, or 294 KB. Only further appends could push the oldest request out, and the disk refused those that store a value.

**Fix.** What the log holds beyond its retention and one segment counts towards that margin. The reserve, the retention
and trimming are unchanged.

**Cost.** While the log is that long, a disk near its reserve may change between low and not low more often.

**Real sizes,** by calculation. The request took an eighth of the disk. A batch has at most 4 MiB, which is that share of
34 MB. On 256 MB, the least that the documents allow, it also takes a table of request IDs of 20 MB or more. We did not
reproduce it with real processes.

**What failed, or was rejected.**

- The first attempt counted the excess only as far as deleting the keys could not make up for it. History 235 then stalled:
  a shared disk with 56 KB of new keys was above its reserve, and waited for the margin beside an excess of 55 KB.
- Trimming a part of a request leaves less than the retention readable (C2), or shows a part of a batch (C9).
- A lower cap on the retention breaks R9.

**Tests.** `a_low_disk_recovers_although_its_oldest_request_is_large` in the simulator, and
`a_low_disk_does_not_wait_for_space_that_only_appends_can_free` for the budget. Both fail without the fix. The sweep passes,
with the same seeds and operator.

**Still open.** If the request and the table of request IDs take the disk below the reserve itself, it stays low with no
keys. A cure would admit values below the threshold that R7 states. Deletes of absent keys push the request out.
`a_disk_without_keys_has_room_beside_a_large_oldest_request_and_many_outcomes` is the expected failure, and checks that
way out too.

With 4,500 outcomes in place of its 2,000, the table took a tenth of the disk, which then stayed within the margin even
after the request was trimmed. The table counts twice, since a checkpoint may write it afresh. So by calculation, a full
table of 50 MB keeps a disk of 256 MB low by itself. Only a lower retention or a larger disk helps then.

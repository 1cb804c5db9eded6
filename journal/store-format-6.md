# Store format 6, and one migration

**The problem.** Five formats in a row each changed the manifest. It was encoded with postcard, which is positional, so each new field meant a
new version, and another branch in the code that every start runs. Marking the batches of formats 1 and 2 was a separate call that the server had
to remember, with a flag in memory and a note on disk. Two more changes are planned: each entry gets a revision, a `create_revision`, a version, a lease,
an author and a time, and index runs get Bloom filters. Neither may cost users another migration, and both must allow a rolling upgrade.

## The manifest

| option | verdict |
|---|---|
| Postcard, with more fields at the end | Works only at the top level. A filter's place belongs to each run. |
| JSON | Readable, but about three times the size by our estimate. A checkpoint rewrites it every second, and a full disk must keep room for two. |
| **Protobuf** | Fields can be added at any depth, and prost is already a dependency. The messages are derived in Rust, so the crate needs no `protoc`. |

It still begins with the format's number, under the checksum. That is how 0.1.0 knows to say "run a newer release", and not to set the store aside as damaged.

Protobuf ignores unknown fields, which is wrong for a field that changes what the others mean. So the manifest lists **required features**, as ext4 and
ZFS do. A release that meets an unknown one refuses the store or the backup by that name, and changes no file. The list is decoded first and alone,
so that a feature may even change another field's type.

**Formats follow the cluster version.** Release 0.2.0 always writes format 6, since its upgrade is a full stop with no way back. A later release reads its new
layouts at once, but writes one, and lists its feature, only when the applied cluster version allows it. Until an operator raises that, the old binary can come back.

## How frames and runs will grow

Nothing is rewritten for either. Each block says what it holds, as frames with and without a payer do today, so old and new blocks mix in one file.

| what | how | an old block means | required feature? |
|---|---|---|---|
| An entry's metadata | A frame begins with its position, whose top byte is zero, because positions stay below 2⁵³. That byte becomes the frame's layout. Layout 1 has a varint of flags, the key's length as a varint, and a varint for each field that the flags name. | Revision and `create_revision` are the position, the version is 1, and there is no author or time. Revisions then count on from the position at which the cluster version rose. | Yes |
| The same in the index | A node begins with its height, which stays far below 16. The high half of that byte becomes the node's layout. Merges convert runs as they go. | The same | Yes, the same one |
| Bloom filters | Blocks in the run's file before its root, whose range is a new field of the run in the manifest | No filter, so the run is searched | No. Scrubs and backups pass any block on, and losing the field only costs time. |

The flag bits beside the key's length were the obvious place for new fields. They are used up, and longer keys need them back.
Protobuf for frames was rejected too: every read would parse tags, and a frame is also what peers send each other. None of this is built. All that it needs
from format 6 is that this release refuses a feature that it does not know.

## The migration

It is part of opening a store (`store/migrate`), so a replica's start, a follower's start and a restore all get it, and no caller can forget it.

| option | verdict |
|---|---|
| Copy everything into a new folder | Needs twice the disk. |
| Wait for room before starting | A replica must start on a full disk, since only it can free the space. |
| **Convert the manifest in memory, and write what fits** | From a format 5 that is trusted it writes two manifests and reads no log, unless that has unmarked entries. Older formats have their log read once, and need room for one segment. |

A catch-up that was under way is dropped and begins again, which spares us its old layouts. The row `LowDisk` stays as an ignored variant: postcard numbers
variants by their order, so its place must be kept anyway, and a disk that is too full to rewrite the rows must still load it.

`no_power_loss_or_full_disk_during_the_marking_changes_an_entry` fails the disk in four ways at each step. `tests/cluster/formats.rs` starts clusters on
folders and backups that the real binaries of formats 1 to 5 wrote. An append costs what it did.

Three things were run once with real binaries, and have no test. Folders of formats 2 and 5 started and answered stale reads on a tmpfs with no free byte, and the next start finished
their migration. A replica of 0.1.0 that was killed in the middle of a catch-up was migrated, and caught up. And 0.1.0 refused a migrated replica, follower and backup by their format. It opens the WAL
at the same time as the store, so it still rewrote the WAL's mark, and the new release then started on that folder as before.

## Batches whose ends are unknown

We had hoped that the migration would remove `unmarked_to`, the position up to which [ends are unknown](bugs/requests-from-before-the-upgrade.md). It cannot.

| option | verdict |
|---|---|
| Trim those entries | Loses retained entries: 553,669 of 1,829,805 in an earlier trial. |
| Mark them all as one request on disk | Rewrites the whole log, which a full disk cannot. Trimming keeps whole requests, so the log could double. Subscribers would still need a rule for a request too long to hold. |
| **Keep the one number** | `store/unmarked.rs` is all that readers know of it. |

Two wrong answers were left, and both are cured:

- **Formats 3 and 4 did not note which entries they had inherited.** All of such a log now counts as unmarked until the migration has examined it. The end
  of a batch that is marked counts as evidence, so a sound log loses little. It does lose a long run of one service's single appends whose outcomes are forgotten, and a follower's
  whole log: subscribers there need a snapshot. Epochs cannot tell the inherited entries, since format 2 already had them.
- **A log that is trimmed within unmarked entries began in the middle of a batch.** A read from the oldest position is now refused, with both the first position that is kept and the
  first that is known to begin a request.

**Format 5 is doubted too.** Release 0.1.0 may have made it from format 3 or 4, and so lost the same knowledge. At first we believed it, which left half of a batch visible in a log that had come through
three upgrades without being trimmed.

| option | verdict |
|---|---|
| Find a mark of the release that founded the cluster | There is none. We compared the rows, the limits fixed at founding, the lineage's first slot, epochs, certificates and the identity file: all are the same from format 2 on. |
| Doubt only a log whose outcomes are all remembered | Costs nobody anything, and leaves the wrong answer in every larger log. |
| Believe it, and say so in the manual | A wrong answer under default settings. |
| **Doubt it, unless the operator says that 0.1.0 founded the cluster** | Safe by default. Without `QUORUMLINE_FOUNDED_BY=0.1.0`, the first start reads the whole log, a follower's old log counts as one request, and so may a replica's beyond its last 1.4 million requests. |

The price falls on the many whose logs are sound, so the variable is a step of the upgrade. `a_log_that_an_earlier_upgrade_has_left_undelimited_is_read_whole` now includes format 5, and failed before.
The test of format 5's follower demanded exact ends. It still does with the variable, and allows joined batches without it, as for formats 1 to 4.

**Tests that changed.** `a_long_old_log_that_was_trimmed_within_a_request_is_not_read_from_there` demanded position 4, which nothing on the disk can show. It now demands the refusal, and that
every kept entry can still be read. That also succeeds `a_read_from_the_oldest_position_passes_over_no_more_than_the_rest_of_a_batch`. `a_start_finishes_a_marking_of_old_requests_that_was_cut_short`
checked that the server made a call that no longer exists. The fixtures of formats 1 and 2 check the marks after a real start.

# 1074: Another cluster's backup could found a successor

**Found by** the author of succession (a model), by reading. Reading on for more of its kind found the rest, and a new test the last row.

**How it showed.** `restore --succeed` took any of these, and stopped the survivors for good. Followers would then have set their entries aside, and taken the successor's.

| input | result |
|---|---|
| Another cluster's single file | A successor with that cluster's data and rights |
| The file, the archive or a survivor of a clone, which has the cluster's name | The clone's data, if that reached further. A vouched clone always does, since its positions have jumped. |
| A survivor of a cluster that had been succeeded already | Its requests were applied again |
| A folder or an S3 prefix without an archive, as after a typing error | Taken for an archive that ends at 0, so whatever only the real one had was lost |
| The real archive, and a further survivor of a clone of whole machines | The clone's data |

**Cause.** A file did not name its cluster. And the inputs were compared by their positions alone, which say nothing unless they are of one log.

**Fix.** A replica ends each backup with its cluster's name, after the final checksum, where earlier releases stop reading. Each piece of an archive states the epoch at its end.
The state that reaches furthest must have every other input's epoch at that input's last position, and each survivor's history. A file without a name is taken only if a survivor
is known to have the same log. [The journal](../succession.md#whose-data-it-is) has the options, and what cannot be told.

**Tests.** The three in `archives/foreign.rs`, which all fail with the earlier binary.

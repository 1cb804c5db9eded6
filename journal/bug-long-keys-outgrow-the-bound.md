# Long keys with short values take over twice their size on disk (open)

**How it shows.** 32 MB of live keys of 1,000 bytes, with empty values and 4 MB of retention, make a store peak at 93 MB. [The bound](../docs/guarantees.md#bounds) is 70 MB before its fixed 256 MiB, so it takes some hundreds of megabytes of such keys to pass that.

**Cause.** A live key is in a segment and in the index, and a merge of the whole index holds it a third time. The disk budget counts this, but the bound allows only twice the live state.

**Test.** `long_keys_without_values_stay_within_the_bound`, expected to fail.

**Towards a cure.** None was tried. Splitting the index by ranges of keys would make a merge's copy small, but a segment and the index alone are already twice the size. The index would have to hold less than whole keys too.

# Long keys with short values take over twice their size on disk (open)

**How it shows.** 32 MB of live keys of 1,000 bytes, with empty values and 4 MB of retention, make a store peak at 93 MB. [The bound](../../docs/guarantees.md#bounds) is 70 MB before its fixed 256 MiB, so it takes some hundreds of megabytes of such keys to pass that.

**Cause.** A live key is in a segment and in the index, and a merge of the whole index holds it a third time. The disk budget counts this, but the bound allows only twice the live state.

**Test.** `long_keys_without_values_stay_within_the_bound`, expected to fail.

**Tried.** Neither change was kept.

| change | peak |
|---|--:|
| The index's upper nodes hold only the start of a key | 89 MB |
| That, and no merge makes a run of more than 2 MB | 83 MB |

The second also makes a lookup visit a number of runs that grows with the state. A segment and the index's leaves alone take 61 MB, and by reading the rest is the joining of segments, which the fixed 256 MiB is for.
So splitting the index by ranges of keys might just meet the bound while no key is overwritten. But a segment may be 40% garbage, and then the index would have to hold less than whole keys, which a listing needs in order.

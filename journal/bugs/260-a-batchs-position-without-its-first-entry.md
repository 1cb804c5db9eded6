# 260: A batch's position stands for the keys before it, once its first entry is gone

**Open. Found by** the lead developer (a model), in two records of 180 s that an independent tester's load had made.

**How it showed.** Of 9,735 queries by position, 566 named a position within a request, where [224](224-half-of-a-batch.md) should have
moved it to the request's end. We sorted them by whether that request writes the queried keys before and after the position.

| the request writes the queried keys | queries | verdict |
|---|---|---|
| not after the position | 511 | The keys are those of the request's end. Only the position is earlier. |
| after it, and the query looks like a next page | 51 | [245](245-old-clients-lost-later-pages.md). 29 of them showed a half. |
| only after it, in any other query | 4 | This bug: the keys from before the request. |
| before and after it, in any other query | 0 | |

**Cause.** An entry says whether it continues a request, but not where that began. If the entry at the position is gone, and the next one that is
held continues a request, the position may lie in that request or before it.

| option, weighed on paper | verdict |
|---|---|
| Refuse such a position | It would refuse positions of unrelated requests too, in streams that promise to keep them. |
| Keep a stub of each request's first entry | Compactions and catch-ups would have to look ahead, across segments. |
| Store in each later entry how far back its request began | It looks right. It changes the entries on disk and on the wire, and has not been tried. |

**Test.** `a_batchs_position_stands_for_it_at_a_node_that_lacks_its_first_entry` is expected to fail.

# A running transfer joined two histories

**How it showed.** By reading, and then in direct tests. If a transfer's sources were first a copy of the cluster and then the original, the store held parts of both: pages or rounds of rows, the entries of a round
that was not exact, the tail, or the backfill. A backfill also gave up entries that only the copy had trimmed. [Only a resumed catch-up and an exact round](half-a-catch-up-from-a-copy.md) compared anything.

**Fix.** One rule replaces both checks (`store/transfer/history.rs`). Each request names the history, a position and its epoch, on which all that was received depends. Each reply says whether the source has it, and counts only if so.
A reply that depends on more of the log names the longer history, and the next requests carry that. A source that is behind names its own, which the receiver looks up in its epochs.

- A source that has forgotten the epoch does not pass. So that a long round survives, a store recalls the last 256 histories that it has named or confirmed.
- A source must not contradict the store that a catch-up adds to. That one may be forgotten, as after any long absence, where the handshake decides.
- Slots without entries change rows and leave no epoch. So the last page of rows has a digest of all of them, and a receiver whose rows differ fetches them all.

**Siblings.** A listing's `next_page` named only a position, so over HTTP its next page could come from a copy. It now names the epoch. By reading, the others are sound: a backup and a snapshot each come over one stream, and
a broken snapshot starts again. A follower checks every message, and the client libraries' pages and reads carry the session's mark.

**Tests.** Seven of `store/transfer/tests/histories.rs`, and `a_listing_over_http_does_not_go_on_at_a_copy`, failed before. The other two guard a source that is behind, and a round that outlasts the epochs.

**Cost.** The transfer protocol goes to version 5, with about 40 more bytes in a request. Each changed row is hashed at a checkpoint, and all of them at a start and at the end of a pass. A source that is first asked 87,500 epochs
after a round began cannot help with it: in the symmetric mode that is six minutes at peak. If no other can, the catch-up starts again. `next_page` is 8 bytes longer, and the earlier release refuses it.

**Limit.** A transfer takes one history, and cannot tell which is the original. That is for the handshake.

**Attacked.** A throwaway test ran 6,000 random catch-ups and backfills among five stores of two histories, half of them with only honest sources. Any request could reach the copy, replies were lost and reordered, the receiver restarted twice,
logs and horizons moved on, and the stores remembered 2, 4, 25 or all epochs. None mixed keys, rows or entries, and none starved. The check's `symmetric` and `laggards` worlds pass (seed 4711), and `long-symmetric` and `restore` (4712). A real replica rejoined a cluster that held 330 MB from `4bda1e4`
in 5 s, and had the whole retained log. So had one of a symmetric cluster that was restored from a backup of `4bda1e4`, before and after new appends. Listings were not attacked.

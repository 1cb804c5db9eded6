# Stopping restored founders

**Problem.** A cluster grows, and all its founders are then restored from images of before that ([123](bugs/123-a-restored-lone-founder.md), [124](bugs/124-restored-founders-formed-a-second-cluster.md)). They look like the small cluster after a
power loss, so they must commit. The later members keep dialling them, but the gate drops a stranger's messages unless the replica has stalled. The second cluster thus ran for good beside the true one.
Release 0.3.0 left that open, because a member that was added to a *clone* says the same to its original.

**Decision** (`agreement/src/later_members.rs`). A replica remembers the last change of members that proved a disk without a proven majority: its *unproven start*. While it has one, it asks each stranger for its signed lists and its timeline.
It exits as forked if the signatures lead from one of its own lists to one that names the stranger, and the timeline lacks the unproven start. All options below were weighed on paper.

| what shows the fork | verdict |
|---|---|
| Any stranger's word | Any key that the authority has issued could stop a cluster. |
| A signed list that our log lacks | Every clone that grows stops its original. A replica that merely lags would stop too. |
| The same, only after an unproven start | This was the plan. But a first start counts as a reboot, so *every* cluster has had an unproven start, and the condition excludes nothing. |
| The same, and founding does not count | Folders from `init` that are deployed again would never stop. A lagger after a power loss would still stop. |
| **The same, and the stranger's log lacks that start** | Chosen. A clone that was made later has the start, and so has the log of a true peer that is ahead. The timeline is unsigned, but by then the stranger has proved to be a member, and members are trusted. |

**Which start to remember.** The first seemed right, since the fork begins there. It is wrong: the first is the founding, which both logs share. The last works, because a log that parted earlier lacks every later change too.

**Doubt, or a fork.** The plan was to put the disk in doubt. But a disk in doubt waits to rejoin with its log, and this log has diverged. It would wait for good, with a status that says otherwise. A fork already has a mark, an exit code,
a runbook, and a backup of the appends that the second cluster acknowledged. And an original that a clone has stopped needs only its mark deleted, where doubt would need `vouch --accept-data-loss`.

**Where to keep it.** A field in `Standing` would be lost at a start, which writes that record before it knows the cluster version. So it is a record of its own. A founder that was away, or was restored later, or has since lost its disk, has seen no unproven start,
and would go on answering stale reads of the second log. So replicas repeat the number to each other with their reports, in a message of four bytes or so.

**Why the gate stays shut.** Admitting strangers while there is an unproven start would have reused the handshake, but it would have opened the gate of every cluster for good. The question and its answer pass beside the gate, and a stranger gets no row among the peers.
One answer a second is read from each.

**Timelines are short.** They keep 64 changes, and each reboot is one. If the true cluster has had more since the image, its timeline shows nothing, and a replica that lags that far sees the same. A linearizable read tells the two apart:
once it is confirmed, our majority has no later change, so a stranger with a signed admission is of another log. If the stranger's log has been vouched for as well, it is taken for a staging copy, which is the likelier case.

**Signatures.** `Chain::follow` counts the replica itself as a signer of every list, and demands rising versions. Both are wrong here: a lone founder is its own majority, and versions mean nothing across a fork. So `Chain::leads_to_member` does neither.

**Cost.** Clusters of four or more voters now wait 3.2 s after a majority has rebooted at once, as smaller ones did. [The guarantees](../docs/guarantees.md#restored-founders) list the limits.

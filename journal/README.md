# The journal

Why Quorumline is as it is: each problem, the options tried, their numbers, and what failed.
An entry is true as of its writing; [docs](../docs) describes the present.

**A decision stands unless its line says "Replaced" or "Partly replaced".** For the core of the design, read
[Broadcast and rounds](broadcast-and-rounds.md), [Handover](handover.md), [Packet loss](packet-loss.md),
[Agreement and strategy](agreement-and-strategy.md) and [An anchor outside the volume](anchor.md).

The entries that `df4194bc` added name commits, by hash or by subject, that are not in this history. The machine that held them was lost, and only its files were saved. So the code of the
designs that they call reverted or removed is gone.

Older entries use words that the code and [the glossary](../docs/data-model.md#glossary) have since replaced:

| in the journal | today |
|---|---|
| a run of a replica | an incarnation |
| a pulse | a heartbeat |
| a roll call | a membership check |
| a copy of the cluster | a clone |
| a copy of the state | a catch-up, or its snapshot |
| a follower's copy | its mirror, or its data |
| room | free disk space, or a link's capacity |
| one room | a local network |
| a wire | a link, or a site's shared uplink or downlink |
| the store's horizon | its compaction point |
| thinned, upkeep | compacted, maintenance |
| a shelf | spilled slots |
| a lull | an RTT probe |
| unmarked entries | undelimited entries |

## The main decisions

- [Broadcast and rounds](broadcast-and-rounds.md): recorders tell everyone, and the proposer carries the best.
- [Handover](handover.md): passing over a silent first proposer in two hops.
- [One timeout](one-timeout.md): passing over the whole order for an overdue batch, and what a restart adds.
- [Notice of a handover](notice.md): halving the gap when the first proposer changes by choice.
- [A majority's timers](majority-timers.md): no minority may lengthen a wait, or reset it by trickling. **Partly replaced:** an overdue batch now has [one timeout](one-timeout.md).
- [Three at once](three-at-once.md): why three sites that vanish together were slower on separate machines.
- [Slots and eras](slots-and-eras.md): changing the order and the voters while sixty slots are open.
- [Slow links](slow-links.md): lanes and votes go around them. **Partly replaced:** relays follow [one supplier for each batch](one-supplier.md), and control messages use [tunnels](tunnels.md).
- [Hedging order](hedging-order.md): computing who goes first.
- [Slot spacing](slot-spacing.md): how often to open a slot. **Partly replaced:** the spacing applies [only under load](self-clocked-sends.md).
- [Sends that decisions clock](self-clocked-sends.md): why one room needs no spacing.
- [Client failover](client-failover.md): noticing a lost replica before an answer is late. **Partly replaced:** its timers gave way to [client timers](client-timers.md).
- [Client timers](client-timers.md): a deadline for each call that no minority can put off.
- [Packet size](packet-size.md): when the MTU falls, lost messages are packed again. Always using the least size lost.
- [Packet loss](packet-loss.md): a sliding-window code, so that loss costs no round trip.
- [Sudden loss](sudden-loss.md): resending what was lost before the code could adapt. **Partly replaced:** links now [resend whatever is proven lost](one-supplier.md).
- [Torn lanes](torn-lanes.md): cuts that take the packets in flight, and links that are too thin. **Partly replaced:** its remedies for lost batches gave way to [one supplier for each batch](one-supplier.md).
- [Agreement and strategy](agreement-and-strategy.md): a border that the compiler keeps, and a backstop behind it.
- [Symmetric rounds](symmetric-rounds.md): waiting for every proposal, so that a round seldom fails. **Partly replaced:** [one timeout](one-timeout.md) cut the wait to one round trip.
- [Waiting for one peer](waiting-for-one-peer.md): a deaf replica stopped six, and every other place where one could.
- [Forks](forks.md): finding out that two logs differ, and who must stop. **Partly replaced:** results are now compared too, by [the hash chain](hash-chain.md).
- [Copies of a cluster](copies-of-a-cluster.md): a handshake before any process is believed. **Partly replaced:** the handshake stays, but [moves](moves-begin-a-history.md) and [the hash chain](hash-chain.md) replaced what it compares.
- [Two lives of a disk](two-lives.md): a replica that fits both histories is a witness for neither. **Replaced** by [the anchor](anchor.md) and [a move begins a history](moves-begin-a-history.md).
- [Revisions and transactions](transactions.md): two counters, reads that are made afterwards, and pricing a range delete.
- [History until compaction](uncompacted-history.md): etcd's guarantee, on a log whose other writers never compact.
- [The time of an entry](log-time.md): checking a clock before it reaches the log.
- [Leases without a key](granted-leases.md): 130,000 of them, with shared renewals and no scan.
- [Serving etcd's API](etcd-api.md): doing for a stock client what ours do for themselves.
- [etcd's watches](etcd-watches.md): two cursors for thousands of watches.
- [What a unary call costs](unary-calls.md): one write and no hand-off for a get.
- [Clients without a budget](etcd-crowds.md): four ways in which ordinary use cost a stock client its connection.
- [Certificates](certificates.md): lifetimes that cannot cost the majority, and revocation through the log.
- [Continuous backup](continuous-backup.md): why the archive holds commands, has no index, and can have holes.
- [Large rollbacks](large-rollbacks.md): the command plans, and a replica guards each step against writes and purges.
- [Automatic compaction](automatic-compaction.md): replicas submit ordinary compactions, by their own clocks.
- [Succession](succession.md): a restored cluster takes over followers and clients, by its name and with no change to the libraries.
- [Encrypted backups](encrypted-backups.md): finding out that the key is lost while the cluster is still there.
- [An anchor outside the volume](anchor.md): telling a data folder from a snapshot or a copy of it.
- [Rebooted voters](rebooted-voters.md): each vote names the quorum in which it counts.
- [Restored founders](restored-founders.md): stopping a second cluster without letting every clone stop its original.
- [A volume that holds its own anchor](own-anchor.md): what can still vouch for it, and when nothing can.
- [The source of a move](source-of-a-move.md): `vouch` and `retire` keep the old folders from starting.
- [Half a folder](half-a-folder.md): a store or a WAL that is swapped alone, and an anchor that cannot be written.
- [A move begins a history](moves-begin-a-history.md): what replaced the lineage and the vouch counters.
- [Whole backups](whole-backups.md): a replica that lacks part of the log refuses to give one.
- [Epochs](epochs.md): how a follower knows that a source has its history. **Partly replaced:** [the hash chain](hash-chain.md) now names and merges them.
- [The hash chain](hash-chain.md): comparing results, and any two histories at any distance, with a bounded table.
- [Histories and bookmarks](bookmarks.md): jumps in positions, how readers cross them, and a history for scripts.
- [Removed members](removed-members.md): a certificate outlives its membership. **Partly replaced:** a replica that missed the removal now relies on [the roll call](roll-call.md).
- [The cluster version](cluster-version.md): upgrades and rollbacks without an outage, and why messages are not protobuf.
- [Dropping cluster version 2](dropping-cluster-version-2.md): how a stopped cluster is migrated, and which old code had to stay.
- [The roll call](roll-call.md): how a replica that missed a removal tells that member from the middle of a chain. **Partly replaced:** [signed lists](signed-lists.md) replaced its reference list.
- [Revoked peer keys](revoked-peer-keys.md): how a replica that missed a revocation learns of it before it sends a value.
- [Signed lists of members](signed-lists.md): how a replica that missed several changes tells the new voters from thieves.
- [WAL and store](wal-and-store.md): two things on disk, and only one is waited for.

## The network and overload

- [One owner for each link](one-owner-for-each-link.md): what replaced nine controllers, and the count before and after.
- [Estimating a link](estimating-a-link.md): a probe, and paying for a queue once. **Partly replaced:** its controllers were merged into [one rate](one-rate.md).
- [One uplink](one-uplink.md): six links take turns at one wire, and a crowded one routes through peers. **Partly replaced:** the estimate is now [one rate](one-rate.md).
- [Grants for a downlink](downlink-grants.md): only the receiver sees the sum, so it shares it out.
- [Tunnels](tunnels.md): neighbours forward encrypted packets, in place of a relay for each kind of message.
- [One transport](one-transport.md): copies of the state are the lowest class on the links, with no controller of their own.
- [Lagging voters](lagging-voters.md): when half the replicas are catching up, and what multiplied the load.
- [Large values ahead](values-ahead.md): six copies of one value no longer hold up the lane. **Partly replaced:** values are now [scattered](scattered-values.md), and have no deadline.
- [Scattered values](scattered-values.md): one copy leaves the origin, and why no digest enters the log.
- [One stream for a lagger](lagger-stream.md): the oldest batches first, and why displaced subscribers still trail. **Reverted.**
- [Late calls](late-calls.md): a client's overdue appends yield to its fresh ones. **Partly replaced:** calls that run out of time are now [promoted](promoted-calls.md).
- [Around thin links](around-thin-links.md): the owner routes each batch.
- [Outcomes ahead of values](outcomes-ahead-of-values.md): a replica that lags still answers, so clients stay at home.
- [Peer links](peer-links.md): QUIC without its congestion control and timeouts. **Partly replaced:** [flow control](one-owner-for-each-link.md) took the place of the throttle, and catch-ups [share the links](one-transport.md).
- [One supplier for each batch](one-supplier.md): second copies kept full wires full, and what each rule against them gains.
- [Estimates on full wires](estimates-on-full-wires.md): what the estimates misread once the waste was gone. **Partly replaced:** its plateau and spare rate were merged into [one rate](one-rate.md).
- [One rate for each wire](one-rate.md): every cut is an experiment, in place of four controllers.
- [Hidden queues](hidden-queues.md): what a spike hid, how a busy host is told from a thin link, and why `shared-uplink` is slow.
- [Tolls and predictions](tolls-and-predictions.md): where the slowest appends of `shared-uplink` waited, and two rules that need no timers.
- [Full wires, measured](full-wires-measured.md): every aim for full wires, what was reached, and the bottleneck of each miss.
- [Promoted calls](promoted-calls.md): why a backlog ran out of time beside fresh appends.
- [Storms](storms.md): what kept spikes of delay from passing, and why patience beats a handover.
- [A budget for each site](site-budget.md): two attempts to end the collapse behind a policer, and what the second cost. **Partly replaced** by the next.
- [Telling a policer from random loss](policers.md): the links' own repairs are the experiment, so no trial is needed.
- [One tenant over its site's uplink](one-tenant.md): a bound in round trips protects the others until the tenant's calls go elsewhere. **Reverted.**
- [Six tests that a change of history failed](marginal-tests.md): each was a rare path of an older rule, and none a regression.
- [Landing changes that move the simulator's histories](gating-the-simulator.md): they wait on one branch, since each is a new draw of every seed.
- [Full links](full-links.md): why the cluster stopped when it should have slowed. **Replaced** by [one owner for each link](one-owner-for-each-link.md).
- [A lane that is nearly empty](least-lane.md): no link's wait can shut appends out.
- [Admission](admission.md): how much to let into a lane. **Partly replaced:** the windows now follow [the links](one-owner-for-each-link.md) and [what has been decided](admission-by-decisions.md).
- [Admission sized in time](admission-in-time.md): a ceiling that follows what was decided, and credit for clients, against collapse on starved hosts.
- [Admission by what has been decided](admission-by-decisions.md): bursts, slow stores, and why the links still have a say.
- [Overload](overload.md): heavy writers, clients that flee, and relays that feed on themselves. **Replaced** by [one owner for each link](one-owner-for-each-link.md) and [the backlog](backlog.md).
- [The backlog](backlog.md): newest first, and giving up in time to know that an append failed. **Partly replaced:** calls that run out of time are now [promoted](promoted-calls.md).
- [Paced subscriptions](paced-subscriptions.md): a subscriber gets what its link has to spare, and lags. **Partly replaced:** heavy subscriptions now use [QUIC](subscribers-over-quic.md).
- [Idle clients](idle-clients.md): three connections, and what limited 100,000 writers.
- [The client port](client-port.md): bounding what clients can make a replica hold. **Partly replaced:** limits are now [charged to services](fair-port.md).
- [A fair client port](fair-port.md): charging services, and not connections.
- [Subscribers over QUIC](subscribers-over-quic.md): why a subscriber lagged by 24 s after a failover, and its five cures.
- [Calls over UDP](calls-over-udp.md): the connection's own bytes with parity, below TLS, and a circuit breaker back to TCP.
- [What an append costs in the client](cheap-client.md): cold caches and not tasks, and a bound on the router's reviews.
- [Many watchers](fan-out.md): pages that are encoded once, and turns in place of evictions.
- [One tail for all subscribers](shared-tail.md): a subscription that is not read costs the others nothing. **Partly replaced:** pages are now [encoded once](fan-out.md) too.
- [A budget for handshakes](handshake-budget.md): strangers get a bounded part of the links' thread.

## Inside a replica

- [The engine](engine.md): threads, queues and stopping. **Partly replaced:** [who takes a turn](who-takes-a-turn.md) changed which thread runs the logic.
- [The server's modules](module-order.md): one direction, checked by a lint.
- [Agreement asserts its invariants](agreement-asserts.md) in release builds, and none depends on a peer.
- [The crates](crates.md): the server and the storage are split, and the folders show the architecture.
- [One driver](one-driver.md): a batch of inputs in and one `Ready` out, for the server and the simulator alike.
- [The door](the-door.md): pipelines on one thread, in rounds, and why there is no second protocol.
- [The door in step with the answers](the-door-in-step.md): what a message costs, four wrong guesses about why, and what reusing the WAL's files would gain.
- [Who takes a turn](who-takes-a-turn.md): fewer wake-ups, in one room and across regions.
- [Who takes a turn](who-takes-a-turn.md): fewer wake-ups, in one room and across regions. **Replaced** by the next.
- [Bursts and split slots](bursts-and-split-slots.md): where the slowest 1% of `weather-50k` come from, and why a stall of 20 ms costs more than a crash.
- [One thread for the socket and the turn](one-core-thread.md): the kernel's arrival times, no borrowed turns, and fewer copies on the links.
- [Sealed packets beside QUIC](sealed-packets.md): QUIC gets only samples. What else the `core` thread spends, and why cold memory sets its roofline.
- [A turn runs only what can show](quiet-turns.md): the strategy waits for the time to send. Slower heartbeats were reverted.
- [A vote takes two syncs in a row](two-syncs.md): why the anchor cannot be synced beside the WAL, and what that would gain.
- [Where the processor goes at 50,000 a second](fifty-thousand.md): mostly into single gRPC messages. Also the tail of `weather`.
- [The highest rate on separate machines](rate-on-separate-machines.md): what gives way when replicas share no cores.
- [A connection that woke itself](needless-wake-ups.md): a cost that no profile of processor time showed.
- [A lone put in one room](a-lone-put.md): a trace, and why neither spinning nor fewer threads wins much.
- [Against etcd](against-etcd.md): every row in one room, stock clients across regions, and what limits each miss.
- [One sync for a small group](one-sync.md): a second copy in place of a second sync.
- [The write-ahead log](write-ahead-log.md): telling a torn tail from damage. **Partly replaced:** a small group now takes [one sync](one-sync.md).
- [The store](store-layout.md): one log, thinned, with an index of positions. **Partly replaced:** [history](store-history.md) and [the work on scale](store-at-scale.md) changed the index and trimming.
- [The cluster's retention](cluster-retention.md): one value in the log, and a promise of what a majority of the disks holds.
- [Catch-up](catch-up.md): returning without a snapshot. **Partly replaced:** [skipped entries](skipped-entries.md) changed what is fetched first, and an empty store takes [whole files](whole-files.md).
- [Returning at peak](returning-at-peak.md): why catch-ups looped and crawled, and 8 GB on whole replicas. **Partly replaced:** the window for transfers gave way to [one transport](one-transport.md).
- [Rebuilding at the speed of the wire](rebuilding.md): a window that follows the link, and first figures for filling a follower and for 240 followers across regions.
- [No second copies](no-second-copies.md): relays and short deadlines starved a catch-up on full links. **Replaced** by [one supplier for each batch](one-supplier.md), which applies the idea to every replica.
- [Store format 6](store-format-6.md): a manifest that can grow, and one migration for everything older.
- [History in the store](store-history.md): a floor for each key, snapshots for long listings, and format 7.
- [The store at scale](store-at-scale.md): filters, merges in steps, and a set of live positions.
- [A cheaper apply](cheaper-apply.md): hashed tables, prefetching, and a checkpoint that does not stall it.
- [Writing each payload once](writing-payloads-once.md): the options, and why none was built.
- [Applying into pages](applying-in-pages.md): a tail of pages, a compact cache of keys, trimming that stays off the index, and why files are not reused.
- [Applying through slow syncs](slow-syncs.md): a commit's syncs overlap, and a log that is far too long is trimmed many segments at once.
- [The data path, measured](data-path-measured.md): all of `weather-50k` before and after, and a replica that exited in each new run.
- [The next release against 0.3.0](against-0.3.0.md): all of `weather-50k` and `weather`, three times each. No collapse, two thirds of the processor, and slightly longer waits at the lower rate.
- [Whole files](whole-files.md): an empty store copies a peer's index, and a damaged one keeps its sound files.
- [Only the gap](only-the-gap.md): a lagging replica keeps the slots that it has, and catches up to where they begin.
- [A follower's snapshot in order of position](snapshot-by-position.md): cheaper for both ends, and it outlasts the log.
- [Retention for each prefix](retention.md): streams with a replicated floor, and rolling back from two positions.
- [Purge](purge.md): erasing a value from every file, without letting a lagging replica fork.
- [Large objects](large-objects.md): chunks in ordinary keys, fenced by a marker.
- [Skipped entries](skipped-entries.md): a catch-up may jump only over what enough stores hold.

## What services see

- [Sessions](sessions.md): errors show the log too.
- [Points between requests](points-between-requests.md): keys are read only where a request is known to end, and no node guesses a position or a time.
- [Reads](quorum-reads.md): a linearizable read asks a majority, and falls back on an empty append.
- [Importing etcd](etcd-import.md): each key keeps its revisions, with no new command in the log.
- [Reads in one room](reads-in-one-room.md): gets from the cache stay on their thread, and what else the comparison with etcd showed.
- [Request IDs](request-ids.md): at most once, in bounded memory.
- [Leases and rights](leases-and-rights.md): both are entries. **Partly replaced:** a write of the key now [revokes the lease](revoked-leases.md), and a lease [needs no key](granted-leases.md).
- [Quotas](quotas.md): charging each key to its writer, and stopping before the disks are full. **Partly replaced:** the guard for disks gave way to [the disk budget](disk-budget.md).
- [The disk budget](disk-budget.md): every write pays, and appends are admitted on credit from a majority. **Partly replaced:** a low disk [no longer trims the log](bugs/l4-low-disk-trimmed-the-log.md).
- [Waits for room](waits-for-room.md): no wait for room may need room to end, and a refused write is a reason to wait.
- [Unequal disks and a lost one](unequal-disks.md): how a full replica gives an emptied peer its vote back.
- [Denied requests](denied-requests.md): why a denial is not recorded.
- [Forwarded requests](forwarded-requests.md): who pays when a follower names the author.
- [The memory limit](memory-limit.md): measuring memory, where we had added up caps; and a flood at a follower.
- [Shares of quotas](shares-of-quotas.md): default quotas that add up to more than the cluster has.
- [Locks](locks.md): telling a holder to stop before its lease can have ended. **Partly replaced:** waiters now [queue](lock-queue.md), and [a sweeper](lock-sweeper.md) covers the death of both guards.
- [A queue for each lock](lock-queue.md): order of arrival at one commit each, without waiting a whole TTL for a dead waiter.
- [Revoked leases](revoked-leases.md): one holder, whoever writes or deletes the key.
- [Leases across a restore](leases-across-restores.md): a hold-back, and a fence that sorts.
- [A loss ends every lease](a-loss-ends-every-lease.md), and a clean move touches none.
- [A survivor's backup lists what it has guessed](listing-a-survivors-guesses.md).
- [The lease clock](lease-clock.md): ticks in the log, for replicas that restart.
- [The sweeper](lock-sweeper.md): ending a command's children when both of its guards are killed.
- [Followers](followers.md): a client in front of a store. **Partly replaced:** the feed now uses [QUIC](lossy-followers.md), and large snapshots come [by position](snapshot-by-position.md).
- [A proxy for clients that cannot fail over](proxy.md)
- [Mirrors, and several prefixes in one order](mirrors.md)
- [Knowing that a change has arrived](waiting-for-followers.md)
- [Starting etcd's software at a site that is cut off](stale-ranges.md)
- [Slow requests, and the busiest keys](finding-the-cause.md)
- [The organisation's own certificates, and roles](identities.md)
- [At full size](full-size.md): why 100,000 writers, 1,000 followers and listings of 10 million keys failed.
- [Idle followers](idle-followers.md): what one costs, and how it could cost less.
- [Followers across lossy links](lossy-followers.md): QUIC in place of TCP, for the log alone.
- [Compressing feeds, copies and backups](compression.md): one zstd frame for each author.
- [Turns on the QUIC thread](quic-turns.md): how one service's many connections leave the followers their share.
- [Three clients](three-clients.md): Go and Python ports that must behave as the Rust one does.
- [Clients follow the members](clients-follow-members.md): replacing only an address that can never answer again.
- [The data model in three clients](the-model-in-three-clients.md): pages after a commit, keys that are bytes, and a blocking Python client.
- [Recorded routing](recorded-routing.md): three routers must reproduce one set of decisions.
- [HTTP preconditions](http-preconditions.md): `If-Match` on a log whose conditions name one position.
- [An honest lag](honest-lag.md): what a subscriber is told by a replica that is cut off, and on a quiet prefix.
- [Young clients](young-clients.md): failing over before any hedges have been saved.
- [Counters and audit lines for each service](counting-by-service.md): where to count, and who may see names.
- [Saying why appends are slow](why-slow.md): what real faults made of the first thresholds.
- [Listing the followers](listing-followers.md): reports that travel up the tree.
- [A follower gains a prefix](gaining-a-prefix.md): one snapshot, one commit, and a new service.

## How we know

- [Rehearsing an upgrade](rehearsing-an-upgrade.md): a made-up next release, and golden bytes for what it cannot show.
- [Hazards](hazards.md): each guard, and the tests that failed without it.
- [The simulator](simulator.md): its choices, and the bugs that it found.
- [The scenario player](player.md): the whole system on a virtual clock, and how it compares with the lab.
- [The player's tests](player-tests.md): where the cases of two smaller virtual worlds went, and which are not met.
- [The search](search.md): breeding the faults with which a minority makes the majority wait.
- [Import cycles](import-cycles.md): three kinds and their cures, and one driver for both simulated worlds.
- [Names](names.md): the field's words in place of our own, with a table from old to new. Older entries use the old ones.
- [A sharper simulator](sharper-simulator.md): checking the votes behind each decision, and fewer excuses.
- [Any strategy](any-strategy.md): idle, random and spiteful strategies against agreement's backstop.
- [A network adversary](network-adversary.md): it stalls fixed priorities, and fails against random ones.
- [Fuzzing](fuzzing.md): one set of targets, for seeds and for libFuzzer.
- [Mutation testing](mutants.md): breaking the code in every small way, to test the tests.
- [Relaxed tests](relaxed-tests.md): a second reader's verdict on each.
- [The second reading of 0.4.0's tests](second-reading-0.4.0.md): a verdict on each test and checker that changed.
- [The lab's checker](lab-checker.md): following positions instead of searching.
- [The lab's network](lab-network.md): delaying real packets without root. **Partly replaced:** TCP now runs through [a model](tcp-model.md).
- [A model of TCP](tcp-model.md): making calls suffer loss and back-off, and how it compares with the kernel.
- [A silent power loss](silent-power-loss.md): killing a process without closing its sockets.
- [The check of progress](progress-check.md): excusing an append by the offered load, never by the system's behaviour.
- [The lab's disk](lab-disk.md): power loss in FUSE, slow syncs in seccomp.
- [The lab's runs](lab-runs.md): whether it can be believed.
- [The lab at 50,000 a second](lab-at-fifty-thousand.md): fewer cores for the lab, and a quicker check.
- [A policer, an MTU and a processor limit](processor-limit.md): three faults for the lab and the player, and the price of work.
- [Counting costs](counting-costs.md): allocations, copies, turns and sends for each append, without noise.
- [Did 0.3.0 slow the main job?](did-0.3.0-slow-the-main-job.md): old and new replicas under one lab.
- [Real machines](real-machines.md): the same load and checker, outside the lab.
- [Runs on separate machines, before release 0.1.0](real-machines-runs.md): single faults, an hour of random ones, capped links, and etcd.
- [The cost of 0.2.0's guards](cost-of-the-guards.md): `weather` before and after, run by run.
- [Quick tests](quick-tests.md): running the tests side by side, and what that costs.
- [Races in the tests](races-in-tests.md): what an acknowledgement does not show, and how to make the rare order certain.
- [Packages](packages.md): static glibc instead of musl, and where a container keeps its anchor and gets its first folder.
- [A check that caused its own stalls](independent-check-relay.md): why its relay is now a process, and the rules that changed with it.
- [The independent check of 0.4.0](independent-check-0.4.0.md): the new promises, every run, and what it found.
- [The independent check of the rebuilt data path](independent-check-data-path.md): proxies, shortcuts, rollbacks and compaction under faults, and one wrong answer.
- [The independent check of mirrors and succession](independent-check-mirrors-and-succession.md): every run, one wrong answer, and a bulk check that shares no code.
- [Past runs of the independent check](independent-check-runs.md), and [the early ones in detail](independent-check-early-runs.md).
- [Runs up to 0.1.0](runs-up-to-0.1.0.md): every long check of the first release.
- [Runs up to 0.2.0](runs-up-to-0.2.0.md): the measurements of earlier commits that the manual once listed.
- [Runs for 0.3.0](runs-for-0.3.0.md): the last long checks of the fixes, failures included.
- [Testing 0.4.0's reads of the past and revocations](testing-reads-and-revocations-0.4.0.md): what broke, and what held.
- [Testing 0.4.0's restores](testing-restores-0.4.0.md): what a tester tried on restores, moves, the retention and migrations, and what held.
- [Upgrading to 0.1.0](upgrading-to-0.1.0.md): the notes for the one upgrade before the first release.
- [Following the runbooks](following-the-runbooks.md): what a user met in each, and what was changed.
- [Suites written for etcd](etcd-suites.md): how they run against us, what they found, and what keeps their verdict steady.
- [The baseline](baseline.md): the first version and etcd, measured.

## Bugs that are open

A number's first digit gives the kind: 1 loses data, 2 gives a wrong answer, 3 concerns security, 4 crashes or hangs, 5 stalls, 6 concerns full disks and bounds,
7 breaks another promise, and 8 is a fault of the tests.

- [530: Appends wait for seconds behind a policer](bugs/530-collapse-behind-a-policer.md)
- [612: A flood of deletes once made a disk low within its bound](bugs/612-a-flood-of-deletes-met-disk-full.md)
- [930: Rounding hides a queue on a fast link](bugs/930-rounding-hides-a-queue.md)
- [984: A closed mirror's file stayed locked for a moment](bugs/984-a-closed-mirror-stayed-locked.md)
- [985: A proxy turned a command away just after a succession](bugs/985-a-proxy-turned-commands-away-after-a-succession.md)
- [986: Appends failed while two successors ran](bugs/986-appends-failed-between-two-successors.md)

### Partly fixed

Each title names the whole bug. [The known issues](../docs/known-issues.md) say what is left of it.

- [321: A bulk writer, even without rights, stalled a follower's other services](bugs/321-bulk-writer-stalled-a-follower.md)
- [441: a client stayed with a read-only follower](bugs/441-a-client-stayed-with-a-read-only-follower.md)
- [502: A bare majority of lagging replicas commits nothing](bugs/502-a-majority-of-laggers.md)
- [503: Appends stall on hosts that are short of processors](bugs/503-stalls-on-busy-hosts.md)
- [505: Appends and stale reads wait on links that turn thin, and under spikes on full wires](bugs/505-thin-links-and-spikes.md)
- [506: Stale reads get no answer behind lagging replicas](bugs/506-reads-behind-laggers.md)
- [507: Seeds that stalled](bugs/507-seeds-that-stalled.md)
- [508: Stalls around moves](bugs/508-stalls-around-moves.md)
- [512: A catch-up threw its work away](bugs/512-catch-up-threw-its-work-away.md)
- [514: Two moves that overlapped stopped the cluster](bugs/514-overlapping-moves.md)
- [518: A catch-up can wait for a peer whose store hangs](bugs/518-a-catch-up-waits-for-a-hung-store.md)
- [602: Appends that were admitted on a large disk's credit fit no majority](bugs/602-credit-of-a-dead-disk.md)
- [603: A catch-up under load passed the bound on disk use, and might never end](bugs/603-catch-up-passes-the-disk-bound.md)
- [604: Memory was not shown to stay flat, and its bounds passed the limit](bugs/604-memory-is-not-shown-to-fit.md)
- [606: A large oldest request keeps a disk low](bugs/606-a-large-oldest-request-keeps-a-disk-low.md)
- [707: The documents contradicted each other in 16 places](bugs/707-the-documents-contradicted-each-other.md)
- [805: Some expected failures stand for regressions, or are too loose](bugs/805-expected-failures-are-too-loose.md)
- [807: Tests that have failed once, or under load](bugs/807-tests-that-failed-now-and-then.md)

### Open, from before the numbers

The letter gives the kind: L loses data, W gives a wrong answer, S lets a caller stop a replica, M stops a majority, F concerns full disks, E hangs a follower
or client, and T is a fault of the tests. Those without a letter were found while the others were being fixed.

- [T3: Four tests that miss their bounds did not run](bugs/t3-missed-bounds-were-hidden.md)
- [A replica that was away during a `vouch` cannot be the fourth of a restart](bugs/away-during-a-vouch.md)
- [A follower that starts with half of its sources forwards only once it has caught up](bugs/follower-with-half-its-sources.md)
- [A restart beside three thin replicas can take over 3 s](bugs/restart-beside-thin-replicas.md)
- [Three seeds stall for reasons that are not traced](bugs/three-seeds-stall.md)
- [Replicas stay behind for minutes when the log takes half of their downlink](bugs/laggers-stay-behind.md)
- [A replica copied the state although four peers had its slots](bugs/needless-copy-after-restarts.md)
- [Stale reads wait 20 s when their own replica lags and its downlink is full](bugs/stale-reads-behind-laggers.md)
- [Two stalls that were each seen once](bugs/two-stalls-seen-once.md)
- [Seen once, and not shown](bugs/suspected-by-reading.md)

## Bugs whose remainder is a stated limit

[Limits, not bugs](limits-not-bugs.md) says how these were told apart.

- [101: An object went back to an older version](bugs/101-an-object-went-back.md)
- [105: Lock calls that had timed out landed later](bugs/105-late-lock-calls.md)
- [106: A volume that came back five seconds old after a power loss lost acknowledged appends](bugs/106-anchor-was-not-synced.md)
- [109: A clock that was ahead once emptied a stream](bugs/109-clock-ahead-emptied-a-stream.md)
- [116: A source passed on its own gap to a replica that had lost its disk](bugs/116-source-passed-on-its-gap.md)
- [117: A survivor's last backup lacked appends that it had acknowledged, and had in its WAL](bugs/117-the-last-backup-lacked-acknowledged-appends.md)
- [123: A founder that was restored to when it was alone lost an append](bugs/123-a-restored-lone-founder.md)
- [124: Three of seven that were restored to before the cluster grew formed a second cluster](bugs/124-restored-founders-formed-a-second-cluster.md)
- [201: A response ended inside a request, and named its revision](bugs/201-responses-ended-inside-a-request.md)
- [216: Revisions that were kept were called trimmed](bugs/216-kept-revisions-were-called-trimmed.md)
- [219: A sound replica that was late passed on a faulty peer's outcome](bugs/219-a-late-replica-passed-on-a-faulty-outcome.md)
- [220: Subscribers are refused far within entries from before 0.1.0](bugs/220-subscribers-in-undelimited-entries.md)
- [222: A pause of a virtual machine made a follower understate its staleness](bugs/222-paused-machine-understated-staleness.md)
- [250: A survivor's last backup gave a confirmed position to another entry](bugs/250-a-guess-took-a-confirmed-position.md)
- [264: `Subscribe` split a transaction](bugs/264-subscribe-split-a-transaction.md)
- [317: Two services could take all of a node's subscriptions](bugs/317-two-services-took-all-subscriptions.md)
- [319: One service's large answers stalled a follower's other services](bugs/319-large-answers-stalled-a-follower.md)
- [320: A replica that had missed a revocation passed the later log to that key](bugs/320-a-lagging-replica-fed-a-revoked-peer.md)
- [322: `certify` and then `revoke` ended locks and subscriptions](bugs/322-certify-and-then-revoke-ended-locks.md)
- [323: One service's reads with a limit expired another's listing](bugs/323-limited-reads-expired-anothers-listing.md)
- [404: A failed `Lock` left its key in the queue](bugs/404-failed-lock-left-its-key.md)
- [439: Hedged pages never arrived, and cost the lock](bugs/439-hedged-pages-never-arrived.md)
- [440: Revoking a certificate left its etcd waiter in the queue](bugs/440-revocation-left-an-etcd-waiter.md)
- [442: One replica's thin link held calls that fast replicas could answer](bugs/442-one-thin-replica-held-calls.md)
- [444: A follower spread an ordered stream over its sources](bugs/444-a-follower-spread-an-ordered-stream-over-its-sources.md)
- [445: A spike of delay shut a follower's window](bugs/445-a-spike-shut-a-followers-window.md)
- [448: A library sends an ordered burst up to three times over its own thin link](bugs/448-an-ordered-burst-crosses-a-thin-link-three-times.md)
- [515: A peer that restarted 400 times filled a lagger's table of lanes](bugs/515-restarts-filled-a-laggers-lanes.md)
- [601: Replicas without room stall commits, stale reads or deletes](bugs/601-replicas-without-room.md)
- [607: Some fresh seeds cannot delete every key](bugs/607-fresh-seeds-cannot-delete-every-key.md)
- [610: Lowering a stream's limit freed nothing](bugs/610-a-lowered-limit-freed-nothing.md)
- [614: An emptied replica's vote waited for log that the cluster does not promise](bugs/614-a-vote-waited-for-log-that-is-not-promised.md)
- [701: Leases ended late after a rolling restart](bugs/701-leases-ended-late-after-restarts.md)
- [702: A lock was lost in a short silence](bugs/702-a-lock-is-lost-in-a-short-silence.md)
- [704: Large ranges were cut off, refused, or took too much memory](bugs/704-large-ranges.md)
- [705: Requests that only etcd takes](bugs/705-requests-that-only-etcd-takes.md)
- [708: Transactions were forgotten early](bugs/708-transactions-were-forgotten-early.md)
- [712: A paged listing fails after a failover](bugs/712-a-listing-fails-after-a-failover.md)
- [716: Leases ended seconds late over long links](bugs/716-leases-ended-late-over-long-links.md)
- [735: Hurried dials swamped paused replicas](bugs/735-hurried-dials-swamped-paused-replicas.md)
- [736: A follower that is upgraded on a full disk acknowledges no append](bugs/736-an-upgraded-full-follower.md)
- [738: A follower whose only source lagged forwarded nothing](bugs/738-a-lagging-source-took-no-forwarded-append.md)
- [740: Python waited in vain with an Ed25519 key](bugs/740-python-waited-with-an-ed25519-key.md)
- [F8: A small disk that the majority needs stops deletes](bugs/f8-a-small-disk-that-is-needed.md)
- [The WAL of a copying voter passes the bound on disk use](bugs/copying-voter-outgrows-the-bound.md)
- [Transfers from machines whose clocks disagree fill a link's queue](bugs/lulls-need-clocks.md)
- [A subscriber cannot begin among old entries whose batches are unmarked](bugs/requests-from-before-the-upgrade.md)
- [An earlier restore that keeps running reaches the positions of a later one](bugs/restores-meet.md)
- [A crowded replica deletes its store, and then answers no stale read](bugs/discard-stops-stale-reads.md)

## Bugs that are fixed

[What the fixes cost together](cost-of-the-fixes.md) has the measurements.

Some of these are fixed [only from cluster version 4](../docs/known-issues.md#until-the-upgrade-is-complete), or up to [the limit of the fault model](../docs/guarantees.md#the-limit-of-the-fault-model).

- [160: A reboot beside three thin replicas takes about a second longer](bugs/160-a-reboot-beside-thin-replicas-takes-longer.md)
- [118: A repeated `member replace` removed the new member](bugs/118-a-repeated-replace-removed-the-new-member.md)
- [122: A replica that restarted beside wrong clocks took their time](bugs/122-restart-beside-wrong-clocks.md)
- [126: A stale echo proved a volume that was rolled back](bugs/126-stale-echo-proved-an-old-volume.md)
- [143: A file that was deleted at a running replica was missed only at its next start](bugs/143-a-deleted-file-was-never-missed.md)
- [206: The retry of a rollback that took effect was told that it had not](bugs/206-a-retried-rollback-was-told-not-done.md)
- [208: A rollback ignored leases from release 0.1.0](bugs/208-a-rollback-ignored-old-leases.md)
- [210: A node that was behind delivered entries from before `from_time`](bugs/210-from-time-at-a-lagging-node.md)
- [224: A rollback to a batch's position published half of the batch](bugs/224-half-of-a-batch.md)
- [233: The import showed empty values that etcd never had](bugs/233-import-showed-empty-values.md)
- [236: An emptied follower bound itself to the old cluster](bugs/236-emptied-follower-bound-to-the-old-cluster.md)
- [237: A read as of a past time changed its answer](bugs/237-a-past-time-changed-its-answer.md)
- [245: Clients of 0.2.0 lost the later pages of a transaction's results](bugs/245-old-clients-lost-later-pages.md)
- [251: A rollback that 0.2.0 had written was told "not written" after the upgrade](bugs/251-a-rollback-retried-after-the-upgrade.md)
- [260: A batch's position stood for the keys before it, once its first entry is gone](bugs/260-a-batchs-position-without-its-first-entry.md)
- [267: A lease that was held was called expired, and a lease's keys were filtered](bugs/267-a-held-lease-was-called-expired.md)
- [268: A read at a batch's position can name a position within that batch](bugs/268-a-read-names-a-position-within-a-batch.md)
- [270: `get --at` printed a purged value as empty](bugs/270-get-printed-a-purged-value-as-empty.md)
- [271: At a follower of prefixes, a time or a revision stood for the next batch](bugs/271-a-time-stood-for-the-next-batch.md)
- [360: `POST /v1/txn` refused the flag that it asked for](bugs/360-a-query-over-http-could-not-set-its-flag.md)
- [361: A subscription from a time skipped entries at a lagging node](bugs/361-a-subscription-from-a-time-skipped-entries.md)
- [362: An upload published an object whose chunks a range delete had taken](bugs/362-an-upload-published-deleted-chunks.md)
- [363: One slow clock of three stopped the log's time after a restart](bugs/363-one-slow-clock-stopped-the-logs-time.md)
- [340: Appends through an emptied replica were judged by the rules of version 3](bugs/340-an-emptied-replica-wrote-by-old-rules.md)
- [306: An admin of a prefix used up the hour's purges](bugs/306-admin-used-up-the-purges.md)
- [150: A rollback of an object left it unreadable](bugs/150-a-rollback-broke-an-object.md)
- [281: A rollback said that the log was trimmed](bugs/281-a-rollback-called-the-log-trimmed.md)
- [102: A delete over HTTP took keys outside its range](bugs/102-a-range-deleted-keys-outside-it.md)
- [103: History that one low disk dropped spread by catch-ups](bugs/103-lost-history-spread.md)
- [104: The import cut long leases](bugs/104-import-cut-long-leases.md)
- [107: A follower acknowledged appends at the cluster that it had left](bugs/107-follower-acknowledged-at-two-clusters.md)
- [108: A mark of the WAL whose own sync had failed was trusted](bugs/108-unsynced-mark-was-trusted.md)
- [110: A quiet log refused renewals](bugs/110-quiet-log-refuses-renewals.md)
- [111: A new node called fresh writes too old](bugs/111-new-node-called-fresh-writes-too-old.md)
- [112: A consumer at a new follower skipped a stream's entries](bugs/112-follower-skipped-a-streams-entries.md)
- [113: Another upload under a used ID was acknowledged, and not stored](bugs/113-an-upload-under-a-used-id.md)
- [114: `"end": null` deleted to the last key](bugs/114-a-null-end-deleted-to-the-last-key.md)
- [115: A start without the manifest deleted the store](bugs/115-missing-manifest-deleted-the-store.md)
- [119: A key lost its last value at once after a large delete](bugs/119-last-value-went-at-once.md)
- [120: `vouch` accepted a copy from before the upgrade from 0.1.0](bugs/120-vouch-took-a-copy-from-before-the-upgrade.md)
- [121: A founding folder at another path counted as a first start](bugs/121-a-founding-folder-at-another-path.md)
- [125: The only copies of an append were deleted, to make room for an older state](bugs/125-the-only-copy-gave-way-to-an-older-state.md)
- [127: A replica whose anchor's disk was full at its first start voted without an anchor](bugs/127-full-anchor-disk-voted-without-an-anchor.md)
- [128: A rollback to before the first start lost an acknowledged append](bugs/128-rollback-to-before-the-first-start.md)
- [129: At version 2, renewals alone still filled the table of clients](bugs/129-renewals-filled-the-table-at-version-2.md)
- [130: A move deleted the keys of leases whose holders kept renewing](bugs/130-move-deleted-renewed-leases.md)
- [134: A follower that was 5 s behind let the leases of etcd's Go client expire](bugs/134-a-stale-follower-let-leases-expire.md)
- [135: One lease that a follower may not renew ended the client's others](bugs/135-one-denied-lease-ended-the-others.md)
- [136: A cut-off replica made a majority with two staging copies, and an append was lost](bugs/136-a-replica-joined-a-staging-minority.md)
- [137: An old snapshot at another path passed for the current volume](bugs/137-a-snapshot-took-its-own-anchor.md)
- [138: An empty replica showed revision 1 through etcd's API](bugs/138-an-empty-replica-showed-revision-1.md)
- [140: A cloned machine that had voted more often than its original passed for it](bugs/140-a-clone-with-more-votes-passed.md)
- [141: A wrong file of the right size was believed, and its gap spread](bugs/141-a-wrong-file-of-the-right-size.md)
- [142: A repair dropped sound segments, and lost entries that only they had](bugs/142-a-repair-dropped-a-sound-log.md)
- [144: A store that was a mount point was never repaired, and one behind a link kept purged values](bugs/144-a-store-on-its-own-volume.md)
- [145: The only member forgot the damage that it had found](bugs/145-the-only-member-forgot-its-damage.md)
- [146: A repair whose only source was behind dropped every sound file](bugs/146-a-repair-beside-a-source-that-was-behind.md)
- [147: Stamps that were delayed for over a minute aged a stream](bugs/147-delayed-stamps-aged-a-stream.md)
- [148: The probe of the disk swallowed a failed sync](bugs/148-a-probe-swallowed-a-failed-sync.md)
- [149: A repair that had to fetch every key dropped its sound log](bugs/149-a-repair-that-began-again-dropped-its-log.md)
- [151: A default setting trimmed a longer log after a restore](bugs/151-a-default-setting-trimmed-a-longer-log.md)
- [202: A follower installed a snapshot under a later revision](bugs/202-snapshot-under-a-later-revision.md)
- [170: A rollback to a trimmed position was retried until the client gave up](bugs/170-a-trimmed-rollback-was-never-answered.md)
- [203: A follower of 0.1.0 dropped fields, and stayed wrong after its upgrade](bugs/203-old-follower-dropped-fields.md)
- [204: An HTTP snapshot ignored its bookmark's position](bugs/204-snapshot-ignored-the-bookmark.md)
- [205: A busy subscriber was told that an old lag was fresh](bugs/205-an-old-lag-looked-fresh.md)
- [207: A rollback missed a write since `seen_position`](bugs/207-a-rollback-missed-a-write.md)
- [209: A time before the upgrade from 0.1.0 gave newer values](bugs/209-times-before-the-upgrade.md)
- [211: The import hid the deletes of the last revision](bugs/211-import-hid-the-last-deletes.md)
- [212: A later restore began at lower revisions](bugs/212-later-restore-had-lower-revisions.md)
- [213: A follower with fewer rights called a held lock gone](bugs/213-follower-called-a-held-lease-gone.md)
- [214: A purged key existed at old revisions](bugs/214-purged-key-existed.md)
- [215: Progress named a revision from before a watch began](bugs/215-progress-before-the-watch.md)
- [217: A right to forward was denied after its grant](bugs/217-granted-forward-right-was-denied.md)
- [218: A lock had two holders after a restore or a move](bugs/218-two-holders-after-a-restore.md)
- [221: Python's `subscribe()` missed an append that was made after it had returned](bugs/221-subscribe-missed-an-append.md)
- [223: A read by time skipped a gap that was filled during its search](bugs/223-search-overtaken-by-a-backfill.md)
- [225: The retry of a published upload was told "not written"](bugs/225-a-retried-upload-was-told-not-written.md)
- [226: A delete that was half done said "not written"](bugs/226-a-half-done-delete-said-not-written.md)
- [227: Keep-alives lost their request IDs, and their replies](bugs/227-keep-alives-lost-ids-and-replies.md)
- [228: A follower of a follower stored revisions that were too low](bugs/228-second-tier-revisions-too-low.md)
- [229: Rust's failed `put_object` did not advance the session](bugs/229-a-failed-upload-did-not-advance-the-session.md)
- [230: A read of the present was told `TRIMMED`](bugs/230-the-present-was-called-trimmed.md)
- [231: A look-up of a lease showed half of a transaction](bugs/231-lease-look-up-joined-moments.md)
- [232: A restored backup of 0.1.0 compacted no revision](bugs/232-old-backup-was-not-compacted.md)
- [234: A read that waited passed a position that was lost](bugs/234-a-read-passed-a-lost-position.md)
- [235: A restore mixed two backups](bugs/235-restore-mixed-two-backups.md)
- [238: `GET /v1/streams` ignored a bookmark of another log](bugs/238-streams-ignored-a-bookmark.md)
- [239: `vouch` accepted a clock that `restore` refuses](bugs/239-vouch-took-any-clock.md)
- [240: A subscription was denied by a revocation that was long undone](bugs/240-subscription-was-denied-by-an-undone-revocation.md)
- [241: etcd's mutex had two holders after a restore](bugs/241-etcd-mutex-had-two-holders.md)
- [242: At version 2, grants and renewals passed as a moved cluster started](bugs/242-leases-passed-as-a-moved-cluster-started.md)
- [243: A dead holder's fenced write passed after `vouch --accept-data-loss`](bugs/243-dead-holder-wrote-after-a-lossy-vouch.md)
- [244: A backup of 0.2.0, restored and raised, gave an etcd lock two holders](bugs/244-raise-after-a-restore-gave-two-holders.md)
- [246: At cluster version 2, a rollback was refused and then applied](bugs/246-a-refused-rollback-was-applied.md)
- [247: In a mixed cluster, an upload was refused and then published](bugs/247-an-upload-was-refused-in-a-mixed-cluster.md)
- [248: One replica showed, and rolled back to, half of a transaction](bugs/248-a-remembered-page-showed-half-a-transaction.md)
- [249: A rollback published empty keys that the import had invented](bugs/249-a-rollback-published-invented-keys.md)
- [252: Python's subscription from now replayed the whole log](bugs/252-python-replayed-the-whole-log.md)
- [253: A first response that was held up looked fresh](bugs/253-a-held-up-first-response-looked-fresh.md)
- [261: A watcher of lost history was never told](bugs/261-a-watch-crossed-a-lossy-move.md)
- [262: After a restore, a lease was confirmed although it had lost its lock's key](bugs/262-a-confirmed-lease-had-lost-its-key.md)
- [263: At cluster version 2, a grant that was written was told "not done"](bugs/263-a-written-grant-was-told-not-done.md)
- [265: The libraries' keep-alive loops do not tell of a loss](bugs/265-keep-alive-loops-hide-a-loss.md)
- [269: Python's subscription kept an earlier response's figures](bugs/269-python-kept-an-earlier-responses-figures.md)
- [280: After a restore, a Lua client's watch skipped events](bugs/280-restored-revisions-had-16-digits.md)
- [290: After a restore, a watch of an object kept its old file for ever](bugs/290-object-watch-outlived-a-restore.md)
- [291: A survivor's backup forgot a wait for leases that was under way](bugs/291-a-survivors-backup-forgot-the-wait-for-leases.md)
- [292: The raise to version 4 returned before the cluster had a retention](bugs/292-the-raise-returned-before-it-had-a-retention.md)
- [293: Over HTTP, a restore looked like an outage](bugs/293-over-http-a-restore-looked-like-an-outage.md)
- [301: A revoked key read later values through a follower](bugs/301-revoked-key-read-through-a-follower.md)
- [302: A rollback just after a purge made the secret current again](bugs/302-a-rollback-restored-a-purged-secret.md)
- [303: A service without rights stopped an edge follower's writes](bugs/303-unknown-token-stopped-a-followers-writes.md)
- [304: A large answer broke a follower's forwarding](bugs/304-large-answer-broke-forwarding.md)
- [305: An admin of a prefix spent another's quota](bugs/305-admin-spent-anothers-quota.md)
- [307: One transaction over deleted keys stalled every replica](bugs/307-deleted-keys-stalled-every-replica.md)
- [308: A removed member's key could stop stale reads, and cost a starting replica its vote](bugs/308-a-removed-members-key.md)
- [309: A lease outlived the right to its keys](bugs/309-lease-outlived-the-right-to-its-keys.md)
- [310: An etcd watch of quiet keys outlived its right](bugs/310-quiet-watch-outlived-its-right.md)
- [311: Purged secrets stayed in the WALs](bugs/311-purged-secrets-stayed-in-the-wals.md)
- [312: A shared page gave a purged value to new subscribers](bugs/312-cached-page-kept-a-purged-value.md)
- [313: Old certificates outlived a move to a new intermediate](bugs/313-old-certificates-outlived-a-new-intermediate.md)
- [314: A running client stayed with a withdrawn authority](bugs/314-client-stayed-with-a-withdrawn-authority.md)
- [315: An expired intermediate closed no connection](bugs/315-expired-intermediate-closed-no-connection.md)
- [316: Calls on leases got past rights through a follower](bugs/316-leases-passed-rights-through-a-follower.md)
- [324: A rollback of the rights undid later revocations](bugs/324-a-rollback-undid-revocations.md)
- [325: Regained history brought a purged value back](bugs/325-regained-history-brought-a-purged-value-back.md)
- [401: The libraries downloaded a large delete for ever](bugs/401-libraries-downloaded-a-large-delete-for-ever.md)
- [401: A watch with previous values never got past a large delete (the server)](bugs/401-previous-values-at-the-server.md)
- [402: One unread stream froze its connection](bugs/402-one-unread-stream-freezes-its-connection.md)
- [403: etcd's grant and compaction hung at a full follower](bugs/403-lease-grant-hung-at-a-full-follower.md)
- [405: A waiter that had given up got the lock](bugs/405-a-waiter-that-gave-up-got-the-lock.md)
- [406: A wait for an object stayed at a follower that was cut off](bugs/406-object-watch-stayed-at-a-cut-off-follower.md)
- [407: A callback hung Python's blocking clients](bugs/407-a-callback-hung-the-blocking-clients.md)
- [408: An overfull table of leases refused every write](bugs/408-overfull-lease-table.md)
- [409: A follower stayed with a source that refused it](bugs/409-follower-stayed-with-a-source-that-refused-it.md)
- [410: The founder of a cluster that grew was never mended](bugs/410-founder-was-never-mended.md)
- [411: A disk that nobody knew waited for ever if the cluster had shrunk](bugs/411-an-unknown-disk-after-a-shrink.md)
- [412: What a hung disk still did](bugs/412-hung-disks.md)
- [413: A new member waited for others that had never started](bugs/413-a-new-member-waited-for-unstarted-ones.md)
- [414: An unreadable sector was never mended](bugs/414-unreadable-sector.md)
- [415: Purges used up the file descriptors](bugs/415-purges-used-up-descriptors.md)
- [416: A connection stayed denied after a wrong clock was put right](bugs/416-a-connection-stayed-denied.md)
- [417: A founder whose store was from before the cluster grew never caught up](bugs/417-a-founders-old-store-never-caught-up.md)
- [418: Two seconds of failed reads stopped the cluster for good](bugs/418-failed-reads-stopped-the-cluster.md)
- [419: An unreadable note, identity or anchor ended every start](bugs/419-unreadable-note-identity-or-anchor.md)
- [420: A paused etcd watcher hung other watches](bugs/420-a-paused-etcd-watcher-hung-the-others.md)
- [421: A refusal beside a cut-off source stopped a follower's copy](bugs/421-refusal-beside-a-cut-off-source-stopped-the-copy.md)
- [422: A client that only uploaded got `ID_TOO_OLD` for ever](bugs/422-uploads-were-too-old-for-ever.md)
- [423: A client never returned to an address that it was given](bugs/423-a-client-never-returned-to-an-address.md)
- [424: Behind a balancer, a wait for an object stayed at a cut-off follower](bugs/424-object-watch-stayed-behind-a-balancer.md)
- [425: An interrupted blocking `lock()` was renewed for nobody](bugs/425-an-interrupted-lock-was-renewed-for-nobody.md)
- [427: One paused watcher stopped all large deliveries at its node](bugs/427-a-paused-watcher-froze-the-send-turns.md)
- [428: A `Lock` that waited at a full follower hung, and blocked the lock](bugs/428-a-waiter-at-a-full-follower-blocked-the-lock.md)
- [429: A replica that was told to stop started again](bugs/429-sigterm-was-forgotten.md)
- [430: Many uploads at once lost their connection, again and again](bugs/430-many-uploads-lost-their-connection.md)
- [431: A connection that sent all the time was closed for a missed ping](bugs/431-a-busy-connection-was-pinged-to-death.md)
- [432: An answer that took over 4 s was asked for without end](bugs/432-a-slow-answer-was-asked-for-without-end.md)
- [437: A value of 1 MB never crossed a link of 1 Mbit/s](bugs/437-a-large-value-never-crossed-a-thin-link.md)
- [438: A subscriber with several addresses stuck at one large value](bugs/438-a-subscriber-stuck-at-a-large-value.md)
- [443: The time limit of a follower's window broke an ordered stream](bugs/443-a-windows-time-limit-broke-an-ordered-stream.md)
- [446: Answers of mixed sizes shut a follower's window](bugs/446-mixed-answers-shut-a-followers-window.md)
- [447: SIGTERM made a follower abort during a snapshot](bugs/447-sigterm-aborted-a-follower.md)
- [450: After a restore, subscriptions hung with no error](bugs/450-subscriptions-hung-after-a-restore.md)
- [501: Links that were first measured under jitter seemed thin](bugs/501-links-measured-under-jitter.md)
- [504: A backfill stood still on a full link, beside a peer that also lacked the log](bugs/504-backfill-stood-still.md)
- [509: A silent name server delayed a restarted replica by 16 s](bugs/509-silent-name-server.md)
- [510: A lagging replica's appends hung after 522,000 in one catch-up](bugs/510-laggers-lane-filled.md)
- [511: One replica on thin links held a sound majority's large values to 2 MB/s](bugs/511-a-thin-replica-throttled-large-values.md)
- [513: A majority that was vouched for never met, if its members had missed different numbers of moves](bugs/513-vouched-disks-never-met.md)
- [516: A majority that was moved to new addresses never committed](bugs/516-a-move-to-new-addresses.md)
- [517: One late heartbeat discarded the copy that regains history](bugs/517-a-late-heartbeat-discarded-a-copy.md)
- [520: Nothing committed for seconds after the MTU fell](bugs/520-a-falling-mtu.md)
- [521: Packets claimed ECN, and nothing responded to its marks](bugs/521-ecn-was-claimed.md)
- [900: A connection that its writer woke waited for hundreds of others' turns](bugs/900-woken-connections-waited.md)
- [605: A delete that fitted on every disk did not go through](bugs/605-a-delete-that-fits-waits.md)
- [608: A stream that had filled the disks could not be shrunk](bugs/608-a-stream-that-filled-the-disks-could-not-shrink.md)
- [609: A nearly full disk hardly freed deleted large values](bugs/609-surveys-of-large-values.md)
- [615: A standstill copied its votes in every round of clearing the WAL](bugs/615-a-standstill-copied-its-votes-every-round.md)
- [703: Reads that had ended made an open listing expire](bugs/703-ended-reads-expired-a-listing.md)
- [706: Text with a byte order mark was refused without its cause](bugs/706-byte-order-marks.md)
- [709: A repeated `member remove` failed, and a repeated `member add` left half a folder](bugs/709-repeated-changes-of-members.md)
- [710: The scrub never ended a pass under load](bugs/710-scrub-chased-new-files.md)
- [711: A consumer of a quiet prefix was trimmed](bugs/711-a-quiet-consumer-is-trimmed.md)
- [713: Large present values failed a tiny rollback](bugs/713-large-values-failed-a-tiny-rollback.md)
- [714: Python's `put_object` of a `bytearray` said "unavailable" after 30 s](bugs/714-put-object-of-a-bytearray.md)
- [715: The import renewed leases that had ended](bugs/715-import-renewed-ended-leases.md)
- [717: An outage took twice its share of a lease](bugs/717-outage-took-twice-its-share.md)
- [718: A second move held locks back for hours](bugs/718-second-move-held-locks-for-hours.md)
- [719: A move restarted a key's time to live](bugs/719-move-restarted-a-keys-time.md)
- [720: The last member of a shrunken cluster set its only store aside](bugs/720-the-last-member-set-its-store-aside.md)
- [721: `new-authority` wrote a file that distrusted the authority in use](bugs/721-new-authority-distrusted-the-old-root.md)
- [722: A cut-off follower refused a stale tail or read of a prefix](bugs/722-cut-off-follower-refused-a-stale-tail.md)
- [723: Long leases end late after the upgrade](bugs/723-long-leases-end-late-after-the-upgrade.md)
- [724: `member replace` kept a member that had just died](bugs/724-replace-kept-a-member-that-had-just-died.md)
- [725: Reading an object failed if the nearest node was a follower of other keys](bugs/725-objects-failed-at-a-follower-of-other-keys.md)
- [726: Python's blocking client dropped callbacks at the end of a program](bugs/726-blocking-callbacks-were-dropped.md)
- [727: Go and Python kept an old key for seconds, and lost their locks](bugs/727-go-and-python-kept-an-old-key-for-seconds.md)
- [728: A removed replica did not name its successor](bugs/728-a-removed-replica-names-no-successor.md)
- [730: A hub told its followers that entries were trimmed, and had them](bugs/730-a-hub-called-its-own-entries-trimmed.md)
- [731: A full follower refused `Unlock` and `Resign`](bugs/731-a-full-follower-could-not-unlock.md)
- [732: Followers did not keep etcd's uncompacted history](bugs/732-followers-lacked-uncompacted-history.md)
- [733: Overloaded writers got unequal shares](bugs/733-overloaded-writers-get-unequal-shares.md)
- [734: A second service was refused subscriptions below both limits](bugs/734-second-service-refused-subscriptions.md)
- [737: A watch is told `COMPACTED` at a move that lost nothing](bugs/737-a-watch-is-compacted-by-a-lossless-move.md)
- [739: a `service.pem` that was out of date replaced a good one](bugs/739-an-expired-service-certificate-replaced-a-good-one.md)
- [741: No alert covered a dead follower, and a certificate's page ended when it expired](bugs/741-alerts-and-a-step-for-kubernetes.md)
- [742: four small faults with denials and credentials](bugs/742-small-faults-with-denials-and-credentials.md)
- [743: A range with a limit passed for a listing's second page](bugs/743-a-limited-range-passed-for-a-second-page.md)
- [744: A fragment swallowed a change of members](bugs/744-a-fragment-swallowed-a-change-of-members.md)
- [745: A member could be removed while half of the rest lacked the older log](bugs/745-a-member-is-removed-during-a-backfill.md)
- [746: `lease grant` did not say that leases were held back](bugs/746-a-held-back-grant-gave-no-reason.md)
- [801: Two tests had been eased until they hid bugs](bugs/801-two-tests-hid-bugs.md)
- [802: The tests' power losses did not reboot](bugs/802-power-loss-does-not-reboot.md)
- [803: The seeds drew fewer faults than they had](bugs/803-the-seeds-draw-fewer-faults.md)
- [804: The checkers excused more than the documents do](bugs/804-the-checkers-excuse-too-much.md)
- [806: The documents reported results too kindly](bugs/806-results-were-reported-too-kindly.md)
- [808: The seeds never reached the server or etcd's API](bugs/808-the-seeds-never-reached-the-server.md)
- [809: The simulator's model did not count a renewal that was held back](bugs/809-the-simulator-missed-a-refused-renewal.md)
- [830: A cut that names a lane twice](bugs/830-a-cut-that-names-a-lane-twice.md)

### Fixed, from before the numbers

- [Two old stores wait for each other if the one that must go first retains most](bugs/longest-log-must-go-first.md)
- [M11: A short fault gets appends refused when each site has one wire](bugs/m11-backlog-refused.md)
- [After a pause on full wires, a retry waits behind fresh appends](bugs/retries-wait-behind-fresh-appends.md)
- [Spikes of delay stall a cluster whose wires are half full](bugs/spikes-of-delay.md)
- [A revoked key could read what was written after its revocation](bugs/revoked-key-read-on.md)
- [Entries' times were seconds too early](bugs/early-times.md)
- [Reads of the past named wrong revisions](bugs/wrong-revisions.md)
- [A follower answered a revision that had been compacted](bugs/follower-missed-a-compaction.md)
- [Long keys with short values take over twice their size on disk](bugs/long-keys-outgrow-the-bound.md)
- [A listing that is slower than the horizon never succeeds](bugs/slow-listing-expires.md)
- [On a busy host, a flood holds up appends and a new feed stays slow](bugs/busy-hosts.md)
- [A replica that a move left running raises a false alert of a fork](bugs/false-fork-after-a-move.md)
- [Links of under 0.5 Mbit/s carry far less of the log than their rate](bugs/very-thin-links.md)
- [M18: Replies that nobody awaited filled a new member's link](bugs/m18-abandoned-replies.md)
- [A read was refused when no other replica could answer it](bugs/read-refused-with-nowhere-to-go.md)
- [L12, L13, W12: A volume that was rolled back to a snapshot lost acknowledged appends](bugs/snapshot-of-a-volume.md)
- [A copy's disk that is far behind passed for the original's](bugs/copy-from-far-behind.md)
- [L1: An old copy of a folder voted again, and an acknowledged append was lost](bugs/l1-old-copy.md)
- [A copy without its stamps passed for a folder that never had any](bugs/copy-without-stamps.md)
- [A follower's copy without its stamps was not in doubt](bugs/follower-copy-without-stamps.md)
- [L2: An old disk forgot that a witness had accused it](bugs/l2-forgotten-accuser.md)
- [L3: Damage to the last synced group of the WAL passed for a torn tail](bugs/l3-damage-passed-for-a-torn-tail.md)
- [L4: A low disk trimmed acknowledged entries](bugs/l4-low-disk-trimmed-the-log.md)
- [L5: One replica's short log shortened the others'](bugs/l5-short-log-spread.md)
- [L6: A slow backup shortened the log](bugs/l6-backup-shortened-the-log.md)
- [L7: A replica was ready before it held the log again](bugs/l7-ready-before-the-backfill.md)
- [L8: A follower acknowledged appends that only a copy of the cluster had](bugs/l8-forwarded-to-a-copy.md)
- [L8: Disks of a staging copy replaced the log](bugs/l8-staging-disks.md)
- [L9: `append --lines` lied about what it had written](bugs/l9-append-lines-lied.md)
- [L10: A restart on a full WAL dropped batches that a vote rested on](bugs/l10-restart-dropped-voted-batches.md)
- [W1: A broken upload was committed in part](bugs/w1-truncated-upload.md)
- [W2: Followers and subscribers showed half of an atomic batch](bugs/w2-half-a-batch.md)
- [W3: A retry said "not written" of an append that was in the log](bugs/w3-retry-said-not-written.md)
- [W4: One attempt's refusal was given for another that was then written](bugs/w4-refusal-for-other-attempts.md)
- [W5: A replica with an empty or old disk said that existing keys were absent](bugs/w5-lost-disk-answered-too-soon.md)
- [W6: A Python lock had two holders](bugs/w6-python-lock-outlived-its-loss.md)
- [W7: `lock` missed processes that `/proc` hides](bugs/w7-lock-missed-hidden-processes.md)
- [A stale backup was taken from a disk that nobody had verified](bugs/stale-backup-of-an-unverified-disk.md)
- [Writing over bytes whose sync has failed](bugs/failed-sync.md)
- [W8: A restore used positions and tokens again](bugs/w8-restore-reused-tokens.md)
- [W9: Clients mixed a cluster with its copy](bugs/w9-clients-mixed-histories.md)
- [W10: A follower understated its staleness](bugs/w10-follower-staleness.md)
- [W10: A lock's holder did not count the time for which it was suspended](bugs/w10-locks-ignored-suspensions.md)
- [W11: A follower deleted other programs' files, and accepted a replica's folder](bugs/w11-follower-folder.md)
- [W11: Python's `subscribe()` began late, and `lock` lost its exit code](bugs/w11-subscribe-and-sigchld.md)
- [S1: A stranger aborted a replica with a few QUIC packets](bugs/s1-drained-twice.md)
- [S2: A handshake that never ended aborted a replica](bugs/s2-endless-handshake.md)
- [S3: Strangers' QUIC packets filled a replica's memory](bugs/s3-strangers-fill-memory.md)
- [S4: Idle connections made replicas exit](bugs/s4-out-of-descriptors.md)
- [S5: A revoked follower still wrote](bugs/s5-revoked-forwarder.md)
- [S6: One reader stopped all reads at a replica](bugs/s6-read-lockout.md)
- [S7: An admin of one prefix froze every replica](bugs/s7-slow-rights.md)
- [S8: A burst of conditions held up everyone's appends](bugs/s8-work-not-charged.md)
- [S9: A caller with no rights kept a repaired replica down](bugs/s9-old-store-kept-open.md)
- [M1: Peers ignored a rejoined replica's reports of room](bugs/m1-rejoined-replica-gave-no-credit.md)
- [M2: A majority that included a copying replica refused every append](bugs/m2-copying-replica-gave-no-credit.md)
- [A majority whose stores are all behind is slow to answer again](bugs/majority-whose-stores-are-all-behind.md)
- [A slot that trickles in ends a copy of the state](bugs/trickle-ends-a-copy.md)
- [A lagger that hears only laggers stalls a star or a chain](bugs/chain-of-laggers.md)
- [A chain is slow after a restart, and a lagger passes on no outcomes](bugs/chains-are-slow.md)
- [A replica that fetched old slots lost ground while a fifth of all messages were lost](bugs/fetching-under-heavy-loss.md)
- [A misled lagger could mislead every replica](bugs/hearsay-spread-a-false-log.md)
- [The simulator had no operator for a disk that a twin had accused](bugs/twin-needed-an-operator.md)
- [A new disk asked for its vote without end](bugs/vote-asked-for-without-end.md)
- [A copy passed over its only source for ever](bugs/copy-passes-over-its-only-source.md)
- [M3: A voter that copied for long stopped voting](bugs/m3-copying-voter.md)
- [M4: A catch-up never ended while the rows changed quickly](bugs/m4-rows-never-exact.md)
- [A transfer crawls for a minute after its path has grown a second longer](bugs/longer-path-reopens-slowly.md)
- [A catch-up crawls under deep jitter](bugs/streams-under-deep-jitter.md)
- [M5: Jitter that reordered packets got appends refused](bugs/m5-deep-jitter.md)
- [A link to a peer that did not hear the replica shut its lane](bugs/deaf-peer-shut-the-lane.md)
- [Deep reordering could take a replica past 1 GiB](bugs/links-outside-the-memory-sum.md)
- [M6: One old disk that never voted stalled or stopped the intact replicas](bugs/m6-two-witnesses.md)
- [M7: A star never started if its centre had missed two rejoins](bugs/m7-star-whose-centre-was-away.md)
- [M8: A connected replica sent no batch for minutes](bugs/m8-pacer-debt.md)
- [M9: A member's second address never linked on a slow network](bugs/m9-second-address.md)
- [M10: A full pipe on standard error hung the replica](bugs/m10-full-log-pipe.md)
- [M12: A very thin link without a queue carried no large append](bugs/m12-thin-policer.md)
- [M13: After many restarts an old disk exited with 65, and after many disks a new one never voted](bugs/m13-many-restarts.md)
- [M14: A member's port with leading zeros hung a replica](bugs/m14-long-port.md)
- [M15: A replica that lagged never learned the outcomes that it had missed](bugs/m15-missed-outcomes.md)
- [M16: A peer whose WAL had hung counted as live](bugs/m16-hung-wal-counted-as-live.md)
- [M16: A silent member was removed while its log was needed](bugs/m16-silent-member-removed.md)
- [M16: A removed member can forge slots for a replica that hears nobody else](bugs/m16-members-and-slow-sources.md)
- [A replica that missed a removal carries that member's forgeries to the others](bugs/lagger-carries-forgeries.md)
- [A removal was reported before it was durable, and the removed member went on answering](bugs/removal-answered-too-soon.md)
- [The roll call found no witness just after a removal](bugs/no-witness-after-a-removal.md)
- [Late packets of a dead process set off a storm of roll calls](bugs/storm-of-roll-calls.md)
- [A disk that nobody knew waited for ever for voters that had been removed](bugs/unknown-disk-after-replacements.md)
- [M16: A source that trickled was never passed over](bugs/m16-trickling-source.md)
- [M17: A majority that was linked as a chain deadlocked in one slot](bugs/m17-chain-deadlock.md)
- [F1: Every WAL filled with slots that no store had room to apply](bugs/f1-wal-crowds-out-every-store.md)
- [F2: After a crash of all, the replay did not fit](bugs/f2-replay-does-not-fit.md)
- [F3: Two old stores waited for each other](bugs/f3-two-old-stores.md)
- [F4: A crowded replica waited for ever for a trim that had no room](bugs/f4-waiting-for-a-trim.md)
- [F5: Refused writes made a replica delete its sound store](bugs/f5-refused-writes-deleted-the-store.md)
- [F6: The WAL filled with rewrites](bugs/f6-wal-filled-with-rewrites.md)
- [F7: The index outgrew the bound on disk use](bugs/f7-index-outgrew-the-disk.md)
- [F8: A small disk kept an emptied replica from its vote, and nothing committed](bugs/f8-a-small-disk-stopped-all-commits.md)
- [F8: A replica waited for room beside its own damaged store](bugs/f8-waiting-beside-a-damaged-store.md)
- [F9: A trim that raced a catch-up made a sound store report damage](bugs/f9-trim-raced-a-catch-up.md)
- [A backfill takes nothing from a peer whose epoch it has forgotten](bugs/backfill-from-far-behind.md)
- [A copy of the cluster answers for a bare position of the original](bugs/bare-positions.md)
- [A follower that stands before the parting goes with a copy of the cluster](bugs/follower-before-the-parting.md)
- [E1: A follower hung once its source had forgotten its epoch](bugs/e1-forgotten-epoch.md)
- [E2: Without its name servers, a follower stopped serving stale reads](bugs/e2-lookups-on-the-stores-threads.md)
- [E3: A follower stayed with a source that always said BUSY](bugs/e3-busy-source.md)
- [E3: One hung store stalled readers who knew other replicas](bugs/e3-hung-store.md)
- [A lookup that hung on the disk hung the whole client port](bugs/hung-lookup-hung-the-port.md)
- [A replica whose reads had hung kept its followers and subscribers](bugs/hung-reads-kept-subscribers.md)
- [E4: `lock` renewed for ever after its command died of a real-time signal](bugs/e4-lock-real-time-signal.md)
- [E5: A full follower took no new client's appends](bugs/e5-full-follower.md)
- [E6: Clients stayed away long after a black hole](bugs/e6-handshake-wait.md)
- [E7: One garbled answer ended a Python link for good](bugs/e7-python-garbled-answer.md)
- [E8: A panic at the greatest position, and a replacement that could not be repeated](bugs/e8-greatest-position-and-repeated-replace.md)
- [T0 (b): A test took a proven fork for a failure](bugs/t0-a-test-raced-its-own-copy.md)
- [T0 (a): One low disk told clients that all were full](bugs/t0-one-low-disk-refused-for-all.md)
- [T1, T2: The simulator and the lab could not find a replica that stays behind](bugs/t1-t2-what-the-tests-excused.md)
- [A backup that spanned a restart had no stamp](bugs/backup-across-a-restart.md)
- [A wall clock that was set back while a follower was stopped understated its staleness](bugs/clock-set-back-while-stopped.md)
- [A power loss just after the folders were copied into place lost the whole log](bugs/copied-files-were-never-synced.md)
- [A copy of the cluster took the appends of sessions that it could not check](bugs/copies-that-cannot-be-checked.md)
- [A copy took the link from the lanes, and the gaps that it left cost a second copy](bugs/copy-leaves-gaps.md)
- [Denied appends held up everyone's appends](bugs/denied-appends-held-up-the-applier.md)
- [A crowded replica discarded entries that only it retained](bugs/discard-lost-the-longest-log.md)
- [A delay that drifts was taken for a queue](bugs/drifting-delay.md)
- [A flood of single deletes puts much work ahead of other appends](bugs/flood-of-deletes.md)
- [A flood of handshakes kept members apart on a slow network](bugs/flood-outlasts-slow-handshake.md)
- [A follower could not be read from its oldest position](bugs/hedged-read-at-a-follower.md)
- [A follower that was behind hopped between its sources, and never got a page](bugs/follower-hops-between-sources.md)
- [A follower took appends before it could forward them](bugs/follower-ready-before-it-could-forward.md)
- [Disks without a free byte named ways out that could not work](bugs/full-disks-named-ways-that-fail.md)
- [Beside other programs' files, a batch of deletes got `BUSY` for ever](bugs/deletes-busy-beside-other-files.md)
- [A library's debug assertion could abort a process under test](bugs/h2-debug-assertion.md)
- [A running transfer joined two histories](bugs/transfer-changes-history.md)
- [Half of a catch-up from a copy of the cluster was joined to the original's state](bugs/half-a-catch-up-from-a-copy.md)
- [A replica whose disk had hung said that it was ready](bugs/hung-disk-was-ready.md)
- [A replica that was behind when every disk filled gave up its store, and did not say why reads failed](bugs/lagger-among-full-disks.md)
- [At a replica that could not catch up, appends that the log refused kept their credit](bugs/refusals-keep-their-credit.md)
- [Small simulated disks could not delete every key](bugs/long-keys-on-small-disks.md)
- [A read by time was answered as of a much earlier position](bugs/time-fell-back-to-a-kept-position.md)
- [A majority that lagged waited for a current peer that crawled](bugs/lagging-majority-waits-for-a-crawler.md)
- [A majority waited for batches that a deaf peer would never send](bugs/unsent-at-a-deaf-owner.md)
- [The last member of a cluster deleted its damaged store](bugs/last-member-deleted-its-store.md)
- [A copy whose round took over a minute never ended under load](bugs/long-round-never-exact.md)
- [A client behind a load balancer stayed with a replica that was cut off](bugs/stuck-behind-a-balancer.md)
- [A large error lost its code](bugs/errors-overflowed-the-trailers.md)
- [A read ended at one node that lacked the data](bugs/reads-ended-at-a-node-that-lacked-them.md)
- [Replicas claimed to serve while nothing could commit](bugs/serving-while-nothing-commits.md)
- [Text was misread by the CLI, and printed raw](bugs/text-in-and-out-of-the-cli.md)
- [Hostile sources added up at a follower](bugs/many-hostile-sources.md)
- [A change of members stayed with one endpoint, even a silent one](bugs/member-change-stays-with-one-endpoint.md)
- [A replica that had discarded its store never became ready](bugs/never-ready-after-a-discard.md)
- [A new member waited for one that had never started](bugs/newcomer-waited-for-unstarted-member.md)
- [The retained log could begin in the middle of a request](bugs/oldest-entry-within-a-request.md)
- [Outcomes that a lagging replica missed were lost when its peers restarted](bugs/outcomes-lost-in-restarts.md)
- [A replica closed its ports when its file system refused to overwrite](bugs/refused-overwrites-closed-the-ports.md)
- [A removed member that kept reconnecting put padding on every link](bugs/removed-member-causes-padding.md)
- [A repaired replica had no room for the log that its peers hold](bugs/repaired-store-holds-values-twice.md)
- [A start in a crowded pool trimmed acknowledged entries](bugs/shrunken-pool-trimmed-the-log.md)
- [A slow feed stopped a follower's appends](bugs/slow-feed-stopped-appends.md)
- [A stream in pieces took a follower past 1 GiB](bugs/stream-pins-buffers.md)
- [A replica that kept pausing never believed a peer again](bugs/stutter-never-in-touch.md)
- [A subscription that had just begun held up its site's appends](bugs/subscription-overshoots.md)
- [A follower acknowledged an append at a copy whose log it could not yet tell from the original's](bugs/two-equal-logs.md)
- [A batch that no slot covered kept a WAL from being freed](bugs/uncovered-batch-pinned-the-wal.md)
- [Undecided slots fill every WAL, and no store can then apply them](bugs/undecided-slots-fill-every-wal.md)
- [An unknown command was skipped](bugs/unknown-commands-were-skipped.md)
- [A vouched folder that had never run joined staging's volumes to a replica that was away](bugs/vouched-folder-that-never-ran.md)
- [Vouched volumes from staging replaced the log beside a replica that was away](bugs/vouched-staging-volumes.md)
- [A lasting flood, or one under many names, still held up everyone](bugs/work-outgrew-the-window.md)
- [Heavy loss under jitter cut good links to nothing](bugs/busy-after-heavy-loss.md)
- [A replica behind a neighbour keeps to the pace of links that the majority does not need](bugs/behind-a-neighbour.md)
- [Appends are refused when most packets are seconds late](bugs/most-packets-seconds-late.md)
- [A short pause can leave shared uplinks overloaded for as long as the load lasts](bugs/uplinks-stay-overloaded.md)
- [A first subscriber that never got an entry, and three smaller faults](bugs/a-first-subscriber-got-nothing.md)
- [Two false alarms of the simulator's checks](bugs/false-alarms-of-the-simulator.md)
- [A catch-up onto a low disk dropped a stream's deletes](bugs/low-disk-dropped-a-streams-deletes.md)
- [A folder with no room for its first note was moved unnoticed](bugs/moved-without-a-note.md)
- [A volume that had run once on a clone passed for proven](bugs/one-run-on-a-clone.md)
- [A test of a retry without a majority hung once](bugs/a-retry-without-a-majority-hung.md)
- [3,000 waiters at one etcd lock lost their connection (451)](bugs/451-crowd-at-an-etcd-lock.md)
- [One watch too many ended an etcd client's others (452)](bugs/452-one-watch-too-many.md)
- [An emptied prefix stayed slow to read (613)](bugs/613-emptied-prefix-stays-slow.md)
- [Calls, files and probes that only etcd took (750 to 752, 960, 961)](bugs/750-what-only-etcd-took.md)
- [920: The lab's checker took a trimmed log for a loss](bugs/920-a-false-loss-from-one-byte.md)
- [921: The lab ran out of files, and blamed a replica](bugs/921-the-lab-ran-out-of-files.md)
- [922: At a high rate, a slow disk made a replica deaf](bugs/922-a-slow-disk-made-a-replica-deaf.md)
- [980: A rollback from the log ended in doubt across regions](bugs/980-a-rollback-from-the-log-ended-in-doubt.md)
- [971: A continuous backup left a hole while its replicas were killed](bugs/971-a-backup-left-a-hole-while-its-replicas-were-killed.md)
- [962: A rollback that was bound to be refused did its first steps](bugs/962-a-refused-rollback-did-its-first-steps.md)
- [970: A rollback from the log passed over a purged value](bugs/970-a-rollback-passed-over-a-purged-value.md)
- [981: An organisation's certificate could not be revoked by its file](bugs/981-a-foreign-certificate-was-not-revoked-by-its-file.md)
- [983: `wait` counted two followers as one](bugs/983-wait-counted-two-followers-as-one.md)
- [940: A failing command froze a mirror](bugs/940-a-failing-command-froze-a-mirror.md)
- [982: A subscription through a proxy silently left out entries](bugs/982-a-proxy-left-out-entries-without-a-key.md)
- [931: A compressed feed let a follower stand within a request](bugs/931-packed-feed-lost-its-stops.md) (never released)
- [611: Reads with a limit can take their replica past the bound on disk use](bugs/611-limited-reads-pass-the-disk-bound.md)
- [551: A restored machine took its witness for a clone](bugs/551-a-restored-machine-took-its-witness-for-a-clone.md)
- [552: A stream kept a disk low, and the simulated operator did not end it](bugs/552-a-stream-kept-a-disk-low.md)
- [553: A clone's log could grow after a peer had checked it](bugs/553-a-log-grew-after-it-was-checked.md)
- [550: A stream's lanes drift apart](bugs/550-a-streams-lanes-drift-apart.md) (only in code that was reverted)

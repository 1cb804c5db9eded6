# The journal

Each entry records one design decision: the problem, the options that were tried, their numbers, and what failed. An entry is
true as of its writing, and [the manual](../README.md#documentation) describes the present. Every bug has [its own
record](bugs/README.md).

For the core of the design, read about [deciding a slot](broadcast-and-rounds.md), [replacing the first proposer](handover.md),
[packet loss](packet-loss.md), [safety and speed](agreement-and-strategy.md) and [restored volumes](anchor.md). Older entries
use [words that have since been replaced](#older-words). Where a decision is partly replaced, the link after it names the later one.

## Consensus

- [How a slot is decided: broadcast votes, and rounds](broadcast-and-rounds.md)
- [Replacing a silent first proposer in two hops](handover.md)
- [Changing the first proposer on purpose](notice.md)
- [The timeout for an overdue batch](one-timeout.md)
- [Timeouts that no minority can lengthen](majority-timers.md) (partly replaced: [one-timeout](one-timeout.md))
- [Failover when three sites fail together](three-at-once.md)
- [Changing the proposers' order and the voters while slots are open](slots-and-eras.md)
- [Choosing the order of proposers](hedging-order.md)
- [How often to open a slot](slot-spacing.md) (partly replaced: [self-clocked-sends](self-clocked-sends.md))
- [Opening slots without delay on a local network](self-clocked-sends.md)
- [Rounds without a first proposer](symmetric-rounds.md) (partly replaced: [one-timeout](one-timeout.md))
- [Separating the code for safety from the code for speed](agreement-and-strategy.md)
- [Asserting the invariants in release builds](agreement-asserts.md)
- [Never waiting for one particular peer](waiting-for-one-peer.md)
- [Linearizable reads by asking a majority](quorum-reads.md)
- [Riding out spikes of delay without a handover](storms.md)
- [Why a short stall costs more than a crash](bursts-and-split-slots.md)
- [When the host withholds processor time](withheld-time.md)

## Restored disks, clones and membership

- [Detecting a restored volume with a file outside it](anchor.md)
- [An anchor on the data's own volume](own-anchor.md)
- [A store or WAL that is restored without the other](half-a-folder.md)
- [Quorums after a reboot](rebooted-voters.md)
- [Founders that are restored from before the cluster grew](restored-founders.md)
- [Keeping the old folder of a moved replica from starting](source-of-a-move.md)
- [Why positions jump after a move](moves-begin-a-history.md)
- [Keeping a cloned cluster apart from its original](copies-of-a-cluster.md) (partly replaced: [moves-begin-a-history](moves-begin-a-history.md), [hash-chain](hash-chain.md))
- [Detecting that two logs differ](forks.md) (partly replaced: [hash-chain](hash-chain.md))
- [Comparing any two logs with a hash chain](hash-chain.md)
- [How a follower checks that its source has the same log](epochs.md) (partly replaced: [hash-chain](hash-chain.md))
- [Jumps in positions, and bookmarks for scripts](bookmarks.md)
- [A removed member whose certificate is still valid](removed-members.md) (partly replaced: [roll-call](roll-call.md))
- [The membership check, for a replica that missed a removal](roll-call.md) (partly replaced: [signed-lists](signed-lists.md))
- [Signed member lists, for a replica that missed several changes](signed-lists.md)
- [Revoking a peer's key as a membership change](revoked-peer-keys.md)
- [Rolling upgrades with a cluster version](cluster-version.md)
- [Migrating clusters from before version 3](dropping-cluster-version-2.md)
- [Dropping cluster version 3](dropping-cluster-version-3.md)

## Transport and flow control

- [QUIC between peers, without its congestion control](peer-links.md) (partly replaced: [one-owner-for-each-link](one-owner-for-each-link.md), [one-transport](one-transport.md))
- [Encrypted packets beside QUIC, to save CPU](sealed-packets.md)
- [Forward error correction, so that loss costs no round trip](packet-loss.md)
- [Retransmitting when loss begins suddenly](sudden-loss.md) (partly replaced: [one-supplier](one-supplier.md))
- [Recovering when the MTU falls](packet-size.md)
- [One flow controller for each link](one-owner-for-each-link.md)
- [One estimate of each link's bandwidth](one-rate.md)
- [Probing a link's bandwidth](estimating-a-link.md) (partly replaced: [one-rate](one-rate.md))
- [Errors in bandwidth estimates on full links](estimates-on-full-wires.md) (partly replaced: [one-rate](one-rate.md))
- [Telling a queue from a delay spike or a busy host](hidden-queues.md)
- [Sharing one uplink among a site's links](one-uplink.md) (partly replaced: [one-rate](one-rate.md))
- [Sharing a downlink by grants from the receiver](downlink-grants.md)
- [Telling a rate limit from random loss](policers.md)
- [A site's budget for overhead behind a rate limit](site-budget.md) (partly replaced: [policers](policers.md))
- [Forwarding packets through neighbours](tunnels.md)
- [Routing around slow links](slow-links.md) (partly replaced: [one-supplier](one-supplier.md), [tunnels](tunnels.md))
- [Routing each batch around links with little bandwidth](around-thin-links.md)
- [Routing on shared uplinks, without timers](tolls-and-predictions.md)
- [Fetching each batch from only one peer](one-supplier.md)
- [Batches that a partition has lost in flight](torn-lanes.md) (partly replaced: [one-supplier](one-supplier.md))
- [Sending one copy of a large value from its site](scattered-values.md)
- [Keeping large values from delaying small writes](values-ahead.md) (partly replaced: [scattered-values](scattered-values.md))
- [Large values and transactions on a local network](values-ahead-in-one-room.md)
- [Catch-ups as the lowest class of traffic on the peer links](one-transport.md)
- [Committing while half the replicas catch up](lagging-voters.md)
- [Answering clients at a lagging replica](outcomes-ahead-of-values.md)
- [Bounding the CPU that strangers' handshakes take](handshake-budget.md)
- [Compressing feeds, catch-ups and backups](compression.md)

## Admission and overload

- [How many writes a replica admits](admission.md) (partly replaced: [one-owner-for-each-link](one-owner-for-each-link.md), [admission-by-decisions](admission-by-decisions.md))
- [Admitting writes at the rate of decisions](admission-by-decisions.md)
- [Avoiding collapse on hosts that are short of CPU](admission-in-time.md)
- [A minimum admission that no slow link can remove](least-lane.md)
- [Serving a backlog newest first](backlog.md) (partly replaced: [promoted-calls](promoted-calls.md))
- [A client's overdue writes yield to its fresh ones](late-calls.md) (partly replaced: [promoted-calls](promoted-calls.md))
- [Promoting writes that are about to time out](promoted-calls.md)
- [Enforcing the memory limit by measuring](memory-limit.md)
- [Bounding the memory that clients can use](client-port.md) (partly replaced: [fair-port](fair-port.md))
- [Sharing the client port by service](fair-port.md)
- [Sharing the QUIC thread by service](quic-turns.md)
- [Admission by the slowest stage](slowest-stage.md)

## Threads and CPU

- [The division into crates](crates.md)
- [The order of the server's modules](module-order.md)
- [Removing import cycles](import-cycles.md)
- [Standard terms in place of our own](names.md)
- [A replica's threads, queues and shutdown](engine.md) (partly replaced: [who-takes-a-turn](who-takes-a-turn.md))
- [One driver for the server and the simulator](one-driver.md)
- [One thread for the peer socket and the protocol](one-core-thread.md)
- [Skipping protocol work that has no effect](quiet-turns.md)
- [Serving pipelined writes in rounds on one thread](the-door.md)
- [Timing those rounds by the answers](the-door-in-step.md)
- [A guided compiler and a cheaper trim, and what keeps a replica above 0.7 cores](less-processor.md)
- [The cost of a unary gRPC call](unary-calls.md)
- [A connection that woke itself needlessly](needless-wake-ups.md)
- [Serving cached gets without changing threads](reads-in-one-room.md)
- [The latency of a single put on a local network](a-lone-put.md)
- [Bounded turns, and what a waiting call holds](bounded-turns.md)
- [A shorter path through applying, and files that are used twice](a-shorter-path.md)
- [Fewer passes over each byte, and a second thread only when `core` is full](packing-by-reference.md)

## Storage

- [Why a replica has both a WAL and a store](wal-and-store.md)
- [The WAL: telling a torn write from damage](write-ahead-log.md) (partly replaced: [one-sync](one-sync.md))
- [One sync for a small group of WAL records](one-sync.md)
- [Why the anchor is synced after the WAL](two-syncs.md)
- [Applying the log during slow syncs](slow-syncs.md)
- [The store as one compacted log with an index](store-layout.md) (partly replaced: [store-history](store-history.md), [store-at-scale](store-at-scale.md))
- [An extensible manifest, and migrating older stores](store-format-6.md)
- [Keeping old values in the store](store-history.md)
- [A store with 100 million keys](store-at-scale.md)
- [Looking a slot's keys up ahead](lookups-ahead.md)
- [Lowering the CPU cost of applying an entry](cheaper-apply.md)
- [Applying into pages, and the cache of keys](applying-in-pages.md)
- [Why values are written to both the WAL and the store](writing-payloads-once.md)
- [One retention for the whole cluster](cluster-retention.md)
- [Streams: a retention for one prefix](retention.md)
- [Erasing a value from every file](purge.md)
- [Running out of disk space safely](disk-budget.md) (partly replaced: [l4-low-disk-trimmed-the-log](bugs/l4-low-disk-trimmed-the-log.md))
- [Avoiding deadlocks on full disks](waits-for-room.md)
- [Recovering a lost disk beside a full one](unequal-disks.md)
- [Trimming where history is pinned](trimming-pinned-history.md)

## Catch-up and backups

- [Catching up from peers](catch-up.md) (partly replaced: [skipped-entries](skipped-entries.md), [whole-files](whole-files.md))
- [Fetching only the slots that a replica has missed](only-the-gap.md)
- [Which entries a catch-up may skip](skipped-entries.md)
- [Copying whole files to an empty or damaged store](whole-files.md)
- [Catching up under peak load](returning-at-peak.md) (partly replaced: [one-transport](one-transport.md))
- [Rebuilding a replica at the speed of the link](rebuilding.md)
- [Refusing a backup that would lack part of the log](whole-backups.md)
- [Encrypting backups, and noticing a lost key](encrypted-backups.md)
- [Continuous backups, and why they can have holes](continuous-backup.md)
- [A restored cluster that takes over followers and clients](succession.md)
- [Listing the writes that a last survivor cannot confirm](listing-a-survivors-guesses.md)
- [What a successor keeps, and what it names](open-keys.md)
- [Later restrictions, when an archive holds several histories](restrictions-across-histories.md)
- [A fault at the peak](a-fault-at-the-peak.md)

## Data model

- [Applying a retried write at most once](request-ids.md)
- [Sessions, so that stale reads never go back](sessions.md)
- [Revisions and transactions](transactions.md)
- [Reading the past only between two requests](points-between-requests.md)
- [Entries' timestamps, despite wrong clocks](log-time.md)
- [Keeping history until it is compacted](uncompacted-history.md)
- [Automatic compaction](automatic-compaction.md)
- [Rollbacks that exceed one transaction](large-rollbacks.md)
- [Large objects as chunks in ordinary keys](large-objects.md)
- [`If-Match` over HTTP](http-preconditions.md)

## Leases and locks

- [Leases and rights as entries in the log](leases-and-rights.md) (partly replaced: [revoked-leases](revoked-leases.md), [granted-leases](granted-leases.md))
- [Leases without a key](granted-leases.md)
- [Timing leases across restarts](lease-clock.md)
- [A lease whose key someone else writes](revoked-leases.md)
- [Stopping a lock's holder before its lease ends](locks.md) (partly replaced: [lock-queue](lock-queue.md), [lock-sweeper](lock-sweeper.md))
- [Granting a lock in order of arrival](lock-queue.md)
- [Killing a locked command's children](lock-sweeper.md)
- [Holding back new leases after a restore](leases-across-restores.md)
- [Ending all leases after a loss of data](a-loss-ends-every-lease.md)

## Security and quotas

- [Certificate lifetimes and revocation](certificates.md)
- [Using an organisation's certificates, and roles](identities.md)
- [Why a denied write is not replicated](denied-requests.md)
- [Accounting for writes that a follower forwards](forwarded-requests.md)
- [Charging each key to its writer](quotas.md) (partly replaced: [disk-budget](disk-budget.md))
- [Guaranteed shares of the cluster's quota](shares-of-quotas.md)

## etcd's API

- [Serving etcd's API to clients that cannot fail over](etcd-api.md)
- [Serving thousands of etcd watches](etcd-watches.md)
- [Keeping etcd's clients connected under heavy use](etcd-crowds.md)
- [Importing from etcd with its revisions](etcd-import.md)
- [A proxy that fails over for etcd's clients](proxy.md)
- [Starting etcd's clients at a site that is cut off](stale-ranges.md)

## Clients and subscriptions

- [Keeping the Rust, Go and Python clients alike](three-clients.md)
- [The data model in the three clients](the-model-in-three-clients.md)
- [When a client retries at another replica](client-timers.md)
- [Noticing a lost replica early](client-failover.md) (partly replaced: [client-timers](client-timers.md))
- [Failover in a client that has just started](young-clients.md)
- [Updating a client's addresses when members change](clients-follow-members.md)
- [The connections of an idle client](idle-clients.md)
- [Calls over UDP with error correction](calls-over-udp.md)
- [The CPU cost of a write in the client](cheap-client.md)
- [One log tail for all subscribers](shared-tail.md) (partly replaced: [fan-out](fan-out.md))
- [Encoding pages once for many watchers](fan-out.md)
- [Limiting a subscription to spare bandwidth](paced-subscriptions.md) (partly replaced: [subscribers-over-quic](subscribers-over-quic.md))
- [Distant subscribers over QUIC](subscribers-over-quic.md)
- [The lag that a subscriber is told](honest-lag.md)
- [Mirrors, and subscriptions to several prefixes](mirrors.md)
- [How a mirror knows a restore of its own cluster](mirrors-and-restores.md)
- [A splice below HTTP/2, and why a client and the door stay dear](a-splice-below-http2.md)

## Followers

- [The design of followers](followers.md) (partly replaced: [lossy-followers](lossy-followers.md), [snapshot-by-position](snapshot-by-position.md))
- [Feeding followers over QUIC](lossy-followers.md)
- [Sending a follower's snapshot in log order](snapshot-by-position.md)
- [Adding a prefix to a follower](gaining-a-prefix.md)
- [The cost of an idle follower](idle-followers.md)
- [Listing the followers](listing-followers.md)
- [Waiting until a change has reached the followers](waiting-for-followers.md)
- [A proxy without a past](a-proxy-without-a-past.md)

## Operations

- [Reporting why writes are slow](why-slow.md)
- [Logging slow requests, and finding the busiest keys](finding-the-cause.md)
- [Metrics and audit logs by service](counting-by-service.md)
- [Packages and containers](packages.md)
- [Shortening the README and the manual for application developers](manual-for-developers.md)
- [Shortening the manual's pages for operators](manual-for-operators.md)
- [Following the manual of 0.4.0 as a stranger](following-the-manual-0.4.0.md)
- [An operator's command that lands late](late-commands.md)

## Testing

- [The deterministic simulator](simulator.md)
- [Playing the service under seeded faults](simulating-the-service.md)
- [Checking the votes behind each decision](sharper-simulator.md)
- [Playing the lab's scenarios in simulated time](player.md)
- [Moving tests into that player](player-tests.md)
- [Searching for the worst faults](search.md)
- [Testing consensus against bad strategies](any-strategy.md)
- [Testing against an adversarial network](network-adversary.md)
- [Counting a write's costs without noise](counting-costs.md)
- [What the seeds do not play](what-the-seeds-do-not-play.md)
- [Landing changes that alter simulated histories](gating-the-simulator.md)
- [Each safety guard, and the tests that need it](hazards.md)
- [Fuzzing](fuzzing.md)
- [Mutation testing](mutants.md)
- [Testing three clients against one recording](recorded-routing.md)
- [Testing upgrades with a made-up next release](rehearsing-an-upgrade.md)
- [Running test suites that were written for etcd](etcd-suites.md)
- [The lab's checker](lab-checker.md)
- [When the lab excuses an unanswered write](progress-check.md)
- [The lab's network emulation](lab-network.md) (partly replaced: [tcp-model](tcp-model.md))
- [The lab's model of TCP](tcp-model.md)
- [The lab's disk faults](lab-disk.md)
- [Emulating a power loss](silent-power-loss.md)
- [Emulating rate limits, small MTUs and scarce CPU](processor-limit.md)
- [Running the lab at 50,000 writes a second](lab-at-fifty-thousand.md)
- [Running the lab's load on real machines](real-machines.md)
- [The independent check's relay](independent-check-relay.md)
- [Folding the independent check's harnesses into one](independent-check-one-harness.md)
- [Running tests in parallel](quick-tests.md)
- [Common races in tests of real processes](races-in-tests.md)
- [Telling a stated limit from an open bug](limits-not-bugs.md)
- [Backups and restores in seeds](archives-in-seeds.md)

## Replaced or reverted

- [Peers as witnesses of a disk's history](two-lives.md): replaced by [the anchor](anchor.md)
- [Throttling on full links](full-links.md): replaced by [one flow controller for each link](one-owner-for-each-link.md)
- [The first handling of overload](overload.md): replaced by the same, and by [the backlog](backlog.md)
- [Sparing a catch-up from duplicate batches](no-second-copies.md): replaced by [one supplier for each batch](one-supplier.md)
- [Running the protocol on whichever thread is awake](who-takes-a-turn.md): replaced by [one thread](one-core-thread.md)
- [Fetching a lagging replica's batches in log order](lagger-stream.md): reverted
- [Bounding a writer that exceeds its site's uplink](one-tenant.md): reverted

## Measurements

- [Release 0.4.0 against 0.3.0](against-0.3.0.md)
- [Why `weather` had become slower, and what running costs](the-longest-waits.md)
- [Before and after the work on the data path](data-path-measured.md)
- [Where the CPU goes at 50,000 writes a second](fifty-thousand.md)
- [The highest rate on separate machines](rate-on-separate-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [Release 0.4.0 against etcd](against-etcd-0.4.0.md)
- [Against etcd, in one data centre and with its own clients](against-etcd.md)
- [Latency on nearly full links](full-wires-measured.md)
- [Twelve troubles of hosts and links, against their targets](never-collapse-measured.md)
- [100,000 writers, 1,000 followers and 10 million keys](full-size.md)
- [Why followers of the whole log fell half a minute behind](hubs-that-lag.md)
- [When a follower leaves its source](leaving-a-late-source.md)
- [Filling a follower](filling-a-follower.md)
- [The edge and its bytes, line by line](edge-bytes-checked.md)
- [130,000 leases that run out together](leases-that-end-together.md)
- [The target's sizes, measured for 0.4.0](sizes-of-0.4.0.md)
- [Release 0.3.0 against 0.2.0](did-0.3.0-slow-the-main-job.md)
- [What the bug fixes cost in speed](cost-of-the-fixes.md)
- [What the safety guards of 0.2.0 cost in speed](cost-of-the-guards.md)
- [The figures of release 0.2.0](figures-of-0.2.0.md)
- [Runs on separate machines before 0.1.0](real-machines-runs.md)
- [Validating the lab's measurements](lab-runs.md)
- [The first version against etcd](baseline.md)
- [Where the time goes at the highest rate, and during a recovery](where-the-time-goes-at-the-limit.md)
- [The speed of 0.5.0](speed-of-0.5.0.md)

## Checks of releases

- [The worlds of successors, archives, mirrors and proxies](independent-check-of-successors.md)
- [The final independent check of 0.4.0](independent-check-final-0.4.0.md)
- [The independent check of 0.4.0](independent-check-0.4.0.md)
- [The independent check of the data path](independent-check-data-path.md)
- [The independent check of mirrors and successors](independent-check-mirrors-and-succession.md)
- [Testing 0.4.0's reads of the past and revocations](testing-reads-and-revocations-0.4.0.md)
- [Testing 0.4.0's restores and moves](testing-restores-0.4.0.md)
- [A review of the tests that 0.4.0 changed](second-reading-0.4.0.md)
- [A review of the tests that 0.5.0 changed](second-reading-0.5.0.md)
- [Six tests that failed when simulated histories changed](marginal-tests.md)
- [Following the runbooks as a user](following-the-runbooks.md)
- [A review of the tests that earlier releases relaxed](relaxed-tests.md)
- [Earlier runs of the independent check](independent-check-runs.md)
- [The first runs of the independent check](independent-check-early-runs.md)
- [The edge, line by line](the-edge-line-by-line.md)
- [The long checks of 0.4.0](runs-for-0.4.0.md)
- [The long checks of 0.3.0](runs-for-0.3.0.md)
- [The long checks of 0.2.0](runs-up-to-0.2.0.md)
- [The long checks of 0.1.0](runs-up-to-0.1.0.md)
- [Notes on upgrading to 0.1.0](upgrading-to-0.1.0.md)
- [Testing release 0.4.0 again, and the first fixes of 0.5.0](testing-the-fixes-0.5.0.md)
- [Testing the work on speed, and the second round of fixes](testing-the-speed-0.5.0.md)

## Older words

[One entry](names.md) lists the renamed identifiers.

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

The entries that `df4194bc` added name commits that are not in this history. The machine that held them was lost, and only its
files were saved, so the code of the designs that they call reverted or removed is gone.

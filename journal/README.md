# The journal

Why Quorumline is as it is: each problem, the options tried, their numbers, and what failed.
An entry is true as of its writing; [docs](../docs) describes the present.

## The main decisions

- [Broadcast and rounds](broadcast-and-rounds.md): recorders tell everyone, and the proposer carries the best.
- [Handover](handover.md): passing over a silent first proposer in two hops.
- [One timeout](one-timeout.md): passing over the whole order for an overdue batch, and what a restart adds.
- [Notice of a handover](notice.md): halving the gap when the first proposer changes by choice.
- [A majority's timers](majority-timers.md): no minority may lengthen a wait, or reset it by trickling.
- [Three at once](three-at-once.md): why three sites that vanish together were slower on separate machines.
- [Slots and eras](slots-and-eras.md): changing the order and the voters while sixty slots are open.
- [Slow links](slow-links.md): lanes and votes go around them.
- [Hedging order](hedging-order.md): computing who goes first.
- [Slot spacing](slot-spacing.md): how often to open a slot.
- [Client failover](client-failover.md): noticing a lost replica before an answer is late.
- [Client timers](client-timers.md): a deadline for each call that no minority can put off.
- [Packet loss](packet-loss.md): a sliding-window code, so that loss costs no round trip.
- [Sudden loss](sudden-loss.md): resending what was lost before the code could adapt.
- [Torn lanes](torn-lanes.md): cuts that take the packets in flight, and links that are too thin.
- [Agreement and strategy](agreement-and-strategy.md): a border that the compiler keeps, and a backstop behind it.
- [Symmetric rounds](symmetric-rounds.md): waiting for every proposal, so that a round seldom fails.
- [Waiting for one peer](waiting-for-one-peer.md): a deaf replica stopped six, and every other place where one could.
- [Forks](forks.md): finding out that two logs differ, and who must stop.
- [Copies of a cluster](copies-of-a-cluster.md): a handshake before any process is believed.
- [Two lives of a disk](two-lives.md): a replica that fits both histories is a witness for neither.
- [Whole backups](whole-backups.md): a replica that lacks part of the log refuses to give one.
- [Epochs](epochs.md): how a follower knows that a source has its history.
- [Removed members](removed-members.md): a certificate outlives its membership.
- [WAL and store](wal-and-store.md): two things on disk, and only one is waited for.

## The network and overload

- [One owner for each link](one-owner-for-each-link.md): what replaced nine controllers, and the count before and after.
- [Estimating a link](estimating-a-link.md): a probe, and paying for a queue once.
- [One uplink](one-uplink.md): six links take turns at one wire, and a crowded one routes through peers.
- [Grants for a downlink](downlink-grants.md): only the receiver sees the sum, so it shares it out.
- [Lagging voters](lagging-voters.md): when half the replicas are catching up, and what multiplied the load.
- [Large values ahead](values-ahead.md): six copies of one value no longer hold up the lane.
- [Late calls](late-calls.md): a client's overdue appends yield to its fresh ones.
- [Around thin links](around-thin-links.md): the owner routes each batch.
- [Outcomes ahead of values](outcomes-ahead-of-values.md): a replica that lags still answers, so clients stay at home.
- [Peer links](peer-links.md): QUIC without its congestion control and timeouts.
- [Full links](full-links.md): why the cluster stopped when it should have slowed.
- [A lane that is nearly empty](least-lane.md): no link's wait can shut appends out.
- [Admission](admission.md): how much to let into a lane.
- [Overload](overload.md): heavy writers, clients that flee, and relays that feed on themselves.
- [The backlog](backlog.md): newest first, and giving up in time to know that an append failed.
- [Paced subscriptions](paced-subscriptions.md): a subscriber gets what its link has to spare, and lags.
- [The client port](client-port.md): bounding what clients can make a replica hold.
- [A fair client port](fair-port.md): charging services, and not connections.
- [One tail for all subscribers](shared-tail.md): a subscription that is not read costs the others nothing.
- [A budget for handshakes](handshake-budget.md): strangers get a bounded part of the links' thread.

## Inside a replica

- [The engine](engine.md): threads, queues and stopping.
- [The server's modules](module-order.md): one direction, checked by a lint.
- [The write-ahead log](write-ahead-log.md): telling a torn tail from damage.
- [The store](store-layout.md): one log, thinned, with an index of positions.
- [Catch-up](catch-up.md): returning without a snapshot.
- [Returning at peak](returning-at-peak.md): why catch-ups looped and crawled, and 8 GB on whole replicas.
- [No second copies](no-second-copies.md): relays and short deadlines starved a catch-up on full links.
- [Skipped entries](skipped-entries.md): a catch-up may jump only over what enough stores hold.

## What services see

- [Sessions](sessions.md): errors show the log too.
- [Reads](reads-are-barriers.md): a linearizable read is an empty append.
- [Request IDs](request-ids.md): at most once, in bounded memory.
- [Leases and rights](leases-and-rights.md): both are entries.
- [Quotas](quotas.md): charging each key to its writer, and stopping before the disks are full.
- [The disk budget](disk-budget.md): every write pays, and appends are admitted on credit from a majority.
- [Waits for room](waits-for-room.md): no wait for room may need room to end, and a refused write is a reason to wait.
- [Unequal disks and a lost one](unequal-disks.md): how a full replica gives an emptied peer its vote back.
- [Denied requests](denied-requests.md): why a denial is not recorded.
- [Forwarded requests](forwarded-requests.md): who pays when a follower names the author.
- [The memory limit](memory-limit.md): measuring memory, where we had added up caps; and a flood at a follower.
- [Shares of quotas](shares-of-quotas.md): default quotas that add up to more than the cluster has.
- [Locks](locks.md): telling a holder to stop before its lease can have ended.
- [Followers](followers.md): a client in front of a store.
- [Followers across lossy links](lossy-followers.md): QUIC in place of TCP, for the log alone.
- [Three clients](three-clients.md): Go and Python ports that must behave as the Rust one does.
- [Recorded routing](recorded-routing.md): three routers must reproduce one set of decisions.
- [Young clients](young-clients.md): failing over before any hedges have been saved.

## How we know

- [Hazards](hazards.md): each guard, and the tests that failed without it.
- [The simulator](simulator.md): its choices, and the bugs that it found.
- [The scenario player](player.md): the whole system on a virtual clock, and how it compares with the lab.
- [The player's tests](player-tests.md): where the cases of two smaller virtual worlds went, and which are not met.
- [The search](search.md): breeding the faults with which a minority makes the majority wait.
- [A sharper simulator](sharper-simulator.md): checking the votes behind each decision, and fewer excuses.
- [Any strategy](any-strategy.md): idle, random and spiteful strategies against agreement's backstop.
- [A network adversary](network-adversary.md): it stalls fixed priorities, and fails against random ones.
- [Fuzzing](fuzzing.md): one set of targets, for seeds and for libFuzzer.
- [Mutation testing](mutants.md): breaking the code in every small way, to test the tests.
- [Relaxed tests](relaxed-tests.md): a second reader's verdict on each.
- [The lab's checker](lab-checker.md): following positions instead of searching.
- [The lab's network](lab-network.md): delaying real packets without root.
- [A model of TCP](tcp-model.md): making calls suffer loss and back-off, and how it compares with the kernel.
- [A silent power loss](silent-power-loss.md): killing a process without closing its sockets.
- [The check of progress](progress-check.md): excusing an append by the offered load, never by the system's behaviour.
- [The lab's disk](lab-disk.md): power loss in FUSE, slow syncs in seccomp.
- [The lab's runs](lab-runs.md): whether it can be believed.
- [Real machines](real-machines.md): the same load and checker, outside the lab.
- [The baseline](baseline.md): the first version and etcd, measured.

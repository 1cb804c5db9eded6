// Command check plays faults on real processes, records what clients see, and holds the record against the promises.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"quorumline/audit/relay"
	"quorumline/audit/rig"
)

var (
	binaryPath  = flag.String("binary", "", "the quorumline binary (set by `run`)")
	previous    = flag.String("previous", "", "the binary of the last release, without which the upgrade worlds are left out")
	next        = flag.String("next", "", "a binary of the next release, without which the world rolling-upgrade is left out")
	episodes    = flag.String("episodes", "", "in torn-disks, play only the episodes whose names match this")
	lyingDisks  = flag.Bool("lying-disks", false, "in the torn worlds, make syncs do nothing, to see the check fail")
	scratch     = flag.String("scratch", "", "an empty folder (set by `run`)")
	seed        = flag.Uint64("seed", 1, "fixes the faults, but not the timing")
	minutes     = flag.Float64("minutes", 0, "begin worlds for so long, going round with further seeds; by default each is played once")
	soakMinutes = flag.Float64("soak", 0, "play the world soak for so many minutes; without this it is left out")
	bulkRate    = flag.Int("bulk", 0, "play the world bulk at so many appends a second; without this it is left out")
	only        = flag.String("worlds", "", "play only the worlds whose names match this")
	outDir      = flag.String("out", filepath.Join(os.Getenv("CHECK_PROJECT"), "audit/out"), "where the records and logs of worlds with a breach are kept")
	rejudge     = flag.String("judge", "", "judge this record.json.gz again, and play nothing")
	keepAll     = flag.Bool("keep", false, "keep the records and logs of all worlds")
	jobs        = flag.Int("jobs", 1, "play so many worlds at once")
	part        = flag.String("part", "", "write the summary to this file (set by --jobs)")
	verbose     = flag.Bool("verbose", false, "print each fault")
)

// plan describes a world: a fresh cluster, its load and its faults.
type plan struct {
	name       string
	voters     int      // Seven, unless it has a story.
	rate       float64  // Appends a second.
	size       int      // Their mean size.
	large      bool     // A few have up to 1 MiB.
	thin       bool     // It has no followers, since those may lag without limit on thin links.
	volumes    bool     // Its old disks and copies are snapshots of volumes, and not copies of files.
	quic       bool     // UDP always reaches its followers' sources.
	ext4       bool     // Its replicas' disks are ext4, and so can lose power.
	meddled    bool     // Its replicas' calls to their disks can be failed or held.
	unsynced   bool     // Nobody syncs the new folders after they were copied to their disks.
	machines   bool     // Its hosts' own disks, which hold the anchors, are ext4 too.
	fleeting   bool     // Its hosts keep their anchors in memory, as a container without a mount does.
	honest     bool     // No disk of it is ever old, moved or lost, so no replica may be in doubt.
	allClients bool     // Its load also has guarded locks, HTTP conditions and watchers of the lag.
	dataModel  bool     // Its load also has transactions, queries, watches and granted leases.
	streams    bool     // With dataModel: also streams, reads of the past and rollbacks.
	etcd       bool     // With dataModel: also clients of etcd's API.
	queues     bool     // Its load also has waiters for locks.
	torn       bool     // See torn.go.
	bound      Time     // In a torn world, for all that must happen eventually.
	needs      []string // The rules that must object to a forgery of its record.
	bulk       bool     // It has the load of bulkload.go in place of the usual one.
	proxy      bool     // A proxy stands in for its follower of k/.
	rolls      bool     // It needs the next release.
	previous   bool     // It begins on the previous release.
	unborn     []int    // These founders do not start until an episode says so.
	tls        bool
	retained   int
	fits       bool // Its disks are small, but the retained log fits them.
	diskMB     int
	consensus  string
	story      episode // It takes the place of the usual load, and of all that follows it.
	first      episode
	episodes   []episode // Played once each, in random order.
}

const shortHistory = "history_bytes = 4000000" // So that a few seconds' absence needs a snapshot.

const endlessWait = "wait_for_all_voters = true"

// onMachines gives a world volumes and hosts that can be snapshotted and lose power.
func onMachines(p plan) plan {
	p.machines, p.ext4, p.thin, p.allClients, p.fits = true, true, true, true, true
	p.rate, p.retained, p.diskMB = 150, 16e6, 400
	return p
}

// The longest come first, so that a run of several at once ends soon.
var plans = []plan{
	{name: "soak", dataModel: true, etcd: true, queues: true, rate: 300, retained: 64e6, first: soak},
	{name: "bulk", bulk: true, story: (*world).playBulk, thin: true, fleeting: true, diskMB: 8192},
	tornPlan(plan{name: "torn-disks", unborn: []int{founders - 1}, needs: []string{everyTornRule}}, tearDisks(episodes, 1, intrudeAndRestore)),
	{name: "long-symmetric", rate: 200, retained: 16e6, consensus: shortHistory + "\nmode = \"symmetric\"", first: longAbsence},
	onMachines(plan{name: "old-volumes", episodes: oldVolumes("rolled-back", "rebooted", "new-host", "renamed", "overlaid")}),
	onMachines(plan{name: "old-volumes-twice", consensus: shortHistory, episodes: oldVolumes("rolled-back-twice", "new-host-twice", "there-and-back", "power-lost-in-doubt", "founding-folder")}),
	onMachines(plan{name: "stale-sources", episodes: []episode{staleSource(false), staleSource(true), staleSource(false)}}),
	onMachines(plan{name: "founded-twice", unborn: []int{4, 5, 6}, first: foundedTwice}),
	onMachines(plan{name: "restored-machines", episodes: []episode{restoredMachines(3), restoredMachines(3), restoredMachines(1)}}),
	onMachines(plan{name: "endless-wait", consensus: endlessWait, episodes: []episode{restoredMachines(14), restoredMachines(14), killAllSeven, soundFourRestart, rollingReboot}}),
	onMachines(plan{name: "reboots", honest: true, consensus: shortHistory, episodes: []episode{honestTrouble, honestTrouble, honestTrouble, rebootBlackout, rebootBlackout, rollingReboot}}),
	{name: "containers", fleeting: true, honest: true, allClients: true, rate: 150, first: containers},
	{name: "moves", allClients: true, rate: 150, episodes: []episode{moveMajority(false), moveMajority(true), moveEachInTurn, needlessVouch, allRolledBack}},
	{name: "removed-members", ext4: true, thin: true, allClients: true, rate: 150, diskMB: 400, retained: 16e6, fits: true, episodes: []episode{removeAndLosePower, removeAndLosePower, removedBesideLaggards, removedBesideLaggards}},
	{name: "model-crashes", dataModel: true, rate: 100, consensus: shortHistory, episodes: []episode{minorityFails, minorityFails, killAnySet, killAllSeven, soundFourRestart, majorityShifts, partialLinks, followerFails}},
	{name: "model-disks", dataModel: true, rate: 200, size: 2000, retained: 16e6, consensus: shortHistory, episodes: []episode{badDisks, badDisks, chaos, laggardsAreNeeded, followerFails}},
	{name: "model-members", dataModel: true, rate: 50, consensus: shortHistory, episodes: []episode{changeMembers, changeMembers, changeMembers, partialLinks, partialLinks, noMajority}},
	{name: "model-power", dataModel: true, ext4: true, thin: true, rate: 100, retained: 16e6, diskMB: 400, fits: true, consensus: shortHistory, episodes: []episode{blackout, blackout, powerFlickers, removedBesideLaggards}},
	{name: "model-streams", dataModel: true, streams: true, rate: 200, size: 2000, retained: 16e6, consensus: shortHistory, episodes: []episode{badDisks, badDisks, chaos, laggardsAreNeeded, changeMembers, killAllSeven}},
	{name: "model-purges", dataModel: true, streams: true, rate: 100, consensus: shortHistory, episodes: []episode{purgeSecret, purgeSecret, purgeSecret}},
	{name: "model-short", dataModel: true, rate: 50, episodes: []episode{minorityFails, killAllSeven}},
	{name: "model-chains", dataModel: true, rate: 50, consensus: shortHistory, episodes: []episode{chain, chain, chain, chain, partialLinks, partialLinks}},
	{name: "etcd-crashes", dataModel: true, etcd: true, rate: 50, consensus: shortHistory, episodes: []episode{minorityFails, sourcesFallSilent, sourcesFallSilent, killAllSeven, majorityShifts, partialLinks, followerFails}},
	{name: "etcd-disks", dataModel: true, etcd: true, rate: 150, size: 3000, retained: 16e6, consensus: shortHistory, episodes: []episode{badDisks, badDisks, chaos, laggardsAreNeeded, changeMembers, followerFails}},
	{name: "lock-queues", queues: true, rate: 100, consensus: shortHistory, episodes: []episode{deadWaiters, minorityFails, minorityFails, killAllSeven, majorityShifts, partialLinks, badDisks, followerFails}},
	{name: "refills", thin: true, rate: 100, retained: 16e6, consensus: shortHistory, first: manyKeys, episodes: []episode{refill("alone"), refill("restarted"), refill("peers-fail"), refill("peers-restart")}},
	{name: "busy-trims", rate: 50, retained: 16e6, consensus: shortHistory, first: evenKeys, episodes: []episode{badDisks, badDisks, laggardsAreNeeded, killAllSeven, followerFails}},
	{name: "damaged-files", thin: true, rate: 100, retained: 80e6, consensus: shortHistory, first: everyKindOfFile, episodes: []episode{damageOne("log-"), damageOne("log-"), damageOne("thinned-"), damageOne("rows-"), damageOne("index-"), damageOne("manifest")}},
	{name: "gained-prefixes", rate: 100, retained: 64e6, episodes: []episode{gainPrefix, gainPrefix, gainPrefix}},
	{name: "idle-clients", thin: true, rate: 50, episodes: []episode{idleClient(syscall.SIGKILL), idleClient(syscall.SIGSTOP), idleClient(syscall.SIGSTOP)}},
	{name: "objects", thin: true, rate: 20, episodes: []episode{objectsUnderFaults}},
	{name: "backup-keys-and-retire", thin: true, rate: 20, episodes: []episode{encryptedBackups, retiredFolders}},
	{name: "rolling-upgrade", rolls: true, dataModel: true, etcd: true, queues: true, rate: 50, consensus: shortHistory, first: rollingUpgrade, episodes: []episode{killAllSeven, badDisks}},
	{name: "upgrade-live", previous: true, dataModel: true, etcd: true, queues: true, rate: 50, consensus: shortHistory, first: rollingUpgrade, episodes: []episode{killAllSeven, badDisks}},
	{name: "guarded-locks", allClients: true, honest: true, rate: 150, episodes: []episode{minorityFails, minorityFails, minorityFails, killAllSeven, soundFourRestart, majorityShifts, noMajority, partialLinks, rollingRestart, briefsFaults}},
	{name: "histories", allClients: true, rate: 100, episodes: []episode{bookmarksAtACopy, lockCommands}},
	{name: "upgrade", previous: true, rate: 300, retained: 16e6, consensus: shortHistory, first: upgrade(false), episodes: []episode{killAllSeven, majorityShifts, badDisks}},
	{name: "upgrade-in-repair", previous: true, rate: 300, first: upgrade(true), episodes: []episode{soundFourRestart, takeBackup}},
	{name: "upgrade-old-copy", previous: true, thin: true, rate: 150, first: oldCopyAtTheUpgrade},
	{name: "upgrade-old-volume", previous: true, volumes: true, rate: 150, first: snapshotFromBeforeTheUpgrade},
	{name: "power-loss", ext4: true, thin: true, rate: 300, retained: 16e6, diskMB: 400, fits: true, consensus: shortHistory, episodes: []episode{blackout, blackout, blackout, blackout,
		powerFlickers, powerFlickers, disksDie, disksDie}},
	{name: "power-loss-after-founding", ext4: true, unsynced: true, thin: true, rate: 100, retained: 16e6, diskMB: 400, fits: true, first: blackout},
	{name: "power-loss-after-move", ext4: true, thin: true, rate: 100, retained: 16e6, diskMB: 400, fits: true, first: moveAndLosePower},
	{name: "io-errors", ext4: true, meddled: true, thin: true, rate: 300, retained: 16e6, diskMB: 400, fits: true, consensus: shortHistory, episodes: []episode{
		ioErrors(3, changes), ioErrors(3, changes), ioErrors(3, reads), ioErrors(3, reads), ioErrors(7, changes), ioErrors(7, changes), ioErrors(7, lackOfRoom), ioErrors(7, lackOfRoom)}},
	{name: "read-errors-everywhere", ext4: true, meddled: true, thin: true, rate: 300, retained: 16e6, diskMB: 400, fits: true, episodes: []episode{ioErrors(7, reads), ioErrors(7, reads), ioErrors(7, reads)}},
	{name: "follower-disks", ext4: true, meddled: true, rate: 100, retained: 16e6, diskMB: 400, fits: true, first: followerDisksFail},
	{name: "power-loss-after-backup", ext4: true, thin: true, rate: 100, retained: 16e6, diskMB: 400, fits: true, first: backUpAndLosePower},
	{name: "refused-writes", meddled: true, thin: true, rate: 100, episodes: []episode{refusedWrites(false), refusedWrites(true)}},
	{name: "stalled-disks", meddled: true, rate: 300, retained: 16e6, consensus: shortHistory, episodes: []episode{minorityStalls("wal"), minorityStalls("store"), minorityStalls(""),
		majorityOfSyncsStalls, allStoresStall}},
	{name: "certificates", tls: true, thin: true, rate: 300, retained: 16e6, consensus: shortHistory, episodes: []episode{newAuthority, newAuthority, newAuthority}},
	{name: "revocation", tls: true, thin: true, rate: 150, consensus: shortHistory, episodes: []episode{revokeService, revokeService, revokePeer, revokePeer}},
	{name: "large-restore", thin: true, rate: 100, first: largeRestore},
	{name: "wipe-each", thin: true, rate: 50, consensus: shortHistory, first: wipeEachInTurn},
	{name: "rejoins-then-failures", thin: true, rate: 100, retained: 64e6, first: rejoinsAndThenFailures},
	{name: "copier-is-needed", thin: true, rate: 100, retained: 64e6, diskMB: 1024, first: copierIsNeeded},
	{name: "limit-small-disk-needed", rate: 300, retained: 16e6, first: smallDiskIsNeeded(false)},
	{name: "limit-small-disk-and-rejoin", rate: 300, retained: 16e6, first: smallDiskIsNeeded(true)},
	{name: "crashes", large: true, retained: 16e6, consensus: shortHistory, episodes: []episode{minorityFails, minorityFails, minorityFails, killAnySet, killAllSeven,
		soundFourRestart, soundFourRestart, majorityShifts, majorityShifts, partialLinks, partialLinks, rollingRestart, followerFails, followerFails, takeBackup}},
	{name: "disks", retained: 16e6, consensus: shortHistory, episodes: []episode{badDisks, badDisks, badDisks, copysDisks, changeMembers, changeMembers, changeMembers, majorityShifts, takeBackup}},
	{name: "chaos", retained: 16e6, consensus: shortHistory, episodes: []episode{chaos, chaos, chaos, chaos}},
	{name: "whole-log", episodes: []episode{briefsFaults, tightQuota, noMajority, badDisks, forgetIDs, killAllSeven, soundFourRestart, takeBackup}},
	{name: "symmetric", rate: 300, retained: 16e6, consensus: shortHistory + "\nmode = \"symmetric\"", episodes: []episode{minorityFails, killAllSeven, soundFourRestart, majorityShifts, partialLinks, badDisks}},
	{name: "full-disks", rate: 300, retained: 16e6, diskMB: 256, episodes: []episode{fillAndDelete, squeeze(1, 3, false, "D38"), squeeze(4, 7, false, "D37")}},
	{name: "greedy-neighbour", retained: 16e6, diskMB: 256, consensus: shortHistory, first: squeeze(3, 3, true, "D38")},
	{name: "laggards", retained: 16e6, consensus: shortHistory, episodes: []episode{laggardsAreNeeded, laggardsAreNeeded, laggardsAreNeeded}},
	{name: "long-catch-up", thin: true, rate: 300, first: deafWhileCatchingUp},
	{name: "thin-inbound", thin: true, size: 4000, retained: 64e6, episodes: []episode{thinInbound(1, 2), thinInbound(0.2, 0.5)}},
	{name: "shared-wires", thin: true, size: 4000, retained: 64e6, first: capSites, episodes: []episode{busySiteIsCut, briefFaultThenCalm, briefFaultThenCalm, briefFaultThenCalm, overload}},
	{name: "volumes", volumes: true, retained: 16e6, consensus: shortHistory, episodes: []episode{badDisks, badDisks, badDisks, copysDisks, readsAfterRejoin(true)}},
	{name: "jitter", thin: true, rate: 150, size: 8000, retained: 64e6, first: jitter(0.2, 0.3)},
	{name: "borrowed-disks", thin: true, rate: 100, retained: 80e6, diskMB: 384, fits: true, first: allDisksAreBorrowed},
	{name: "borrowed-disk-spreads", thin: true, rate: 100, retained: 80e6, diskMB: 384, fits: true, consensus: shortHistory, first: oneDiskWasBorrowed},
	{name: "slow-backup", thin: true, rate: 100, retained: 80e6, diskMB: 384, fits: true, first: slowBackup},
	{name: "reads-after-rejoin", thin: true, rate: 300, consensus: shortHistory, episodes: []episode{readsAfterRejoin(false), readsAfterRejoin(true), readsAfterRejoin(false)}},
	{name: "drift", quic: true, first: drift},
	{name: "batches", rate: 200, first: largeBatches},
	{name: "broken-uploads", rate: 200, first: brokenUploads},
	{name: "restore", thin: true, rate: 200, first: restoreAndGoOn},
	handOver("torn-handover-of-three", 3, loseDisks),
	handOver("torn-handover-of-seven", 7, loseDisks),
	handOver("torn-source-removed", 3, removeSource),
	handOver("torn-founder-removed", 1, removeFounder),
	tornPlan(plan{name: "torn-lost-track", voters: 5, consensus: leastHistory, needs: basicNeeds}, loseTrack),
	{name: "successor-of-three", voters: 3, consensus: shortHistory, story: loseMajority},
	{name: "successor-of-five", voters: 5, proxy: true, consensus: shortHistory, story: loseMajority},
	{name: "successor-of-seven", story: loseMajority},
	{name: "archives", thin: true, rate: 100, first: archiveUnderFaults},
	{name: "mirrors-and-proxies", proxy: true, rate: 200, size: 2000, retained: 16e6, consensus: shortHistory, first: startMirrors, episodes: []episode{
		mirrorFails, mirrorFails, mirrorFails, mirrorIsTrimmedPast, followerFails, followerFails, followerFails, killAllSeven, partialLinks, badDisks}},
	{name: "peak", thin: true, rate: 5000, retained: 64e6, first: peak},
	{name: "slow-everything", thin: true, rate: 10, first: slowEverything},
	{name: "tools", thin: true, rate: 100, episodes: []episode{badRequests, alertsMetrics, starts, locks, commandsUnderFaults, documents, tenants}},
	{name: "rights-and-expiry", thin: true, rate: 20, episodes: []episode{rightsInNewCalls, expiry}},
	// `cargo xtask test` plays these two.
	tornPlan(plan{name: "torn-short", unborn: []int{founders - 1}, needs: basicNeeds, bound: 5 * time.Minute}, tearDisks(&shortEpisodes, 8, func(w *world) { w.readEverythingBack() })),
	{name: "short", rate: 100, retained: 16e6, consensus: shortHistory, episodes: []episode{minorityFails, killAllSeven, badDisks, takeBackup}},
	{name: "limit-old-disk-slow-peers", first: oldDiskInTheWindow(false)},
	{name: "limit-old-disk-restarting-peers", first: oldDiskInTheWindow(true)},
	{name: "limit-old-volume", volumes: true, first: oldDiskInTheWindow(false)},
	{name: "limit-copy-beside-stopped", first: copyBesideASleeper(true, false)},
	{name: "limit-copy-beside-cut-off", first: copyBesideASleeper(false, false)},
	{name: "limit-copy-volumes-attached", first: copyBesideASleeper(true, true)},
	{name: "limit-follower-folder", first: followerOnACopysFolder},
	{name: "limit-follower-source", first: followerWithACopysSource},
}

func play(p plan, seed uint64, out string) *Record {
	if p.story == nil {
		p.story = (*world).playEpisodes
	}
	orElse(&p.voters, founders)
	orElse(&p.rate, 500)
	orElse(&p.size, 1000)
	orElse(&p.retained, 2e9)
	orElse(&p.diskMB, 4096)
	w := &world{plan: p, out: out, dir: *scratch + "/world", began: time.Now(), waiting: map[*Append]bool{}, hosts: map[string]host{},
		rng:    rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(p.name))))),
		record: Record{World: p.name, Seed: seed, Proxy: p.proxy, Torn: p.torn, Needs: p.needs, Sound: []Sound{{}}}}
	if p.fits || p.diskMB == 4096 && !strings.Contains(p.name, "small-disk") {
		w.record.Retained = p.retained
	}
	var end func()
	w.ctx, end = context.WithCancel(context.Background())
	w.loading, w.stopLoad = context.WithCancel(w.ctx)
	place := inCities
	if p.bulk {
		place = inOneRegion
	} else if p.torn {
		place = inRoughWeather
	}
	shared, stopRelay := startPeerRelay(place(w.rng))
	defer stopRelay()
	clientsLate := new(relay.Lateness)
	w.net = relay.New(w.ctx, shared, clientsLate)
	ensure(os.MkdirAll(w.dir, 0o700))
	ensure(syscall.Mount("world", w.dir, "tmpfs", 0, "size=4g"))
	defer syscall.Unmount(w.dir, syscall.MNT_DETACH)
	defer w.mountHosts()()

	w.onPrevious.Store(p.previous)
	w.change(p.unborn, func(n *node) { n.away = true })
	w.timeSyncs()
	w.found()
	w.calls.Go(w.watch)
	w.calls.Go(w.watchMachine)
	if p.honest {
		w.watchObstacles()
	}
	w.settle("D30")
	w.story(w)
	end()
	w.calls.Wait()
	w.record.Late, w.record.RelayLate = clientsLate.P99(), shared.Late.P99()
	if r, s := &w.record, w.record.Succession; s != nil {
		s.Appends, s.Views, r.Appends, r.Views, r.Versions = r.Appends, r.Views, nil, nil, nil
	}
	w.record.closeGaps()
	return &w.record
}

func (w *world) playEpisodes() {
	w.startLoad()
	w.hold(3, 5)
	if w.first != nil {
		w.first(w)
	}
	for _, i := range w.rng.Perm(len(w.episodes)) {
		if !w.ruined {
			if w.first == nil && w.rng.IntN(4) == 0 {
				w.weather()
			}
			w.episodes[i](w)
		}
	}
	if !w.ruined {
		w.settle("D30")
	}
	w.stopLoad()
	w.finish()
}

// finish waits for the log to stand still, and reads it back from every node and backup.
func (w *world) finish() {
	var last uint64
	var since Time
	w.within(30*time.Second, func() bool {
		for _, i := range w.members() {
			if pos := w.clients[i][i].status().num(6); pos > last {
				last, since = pos, w.now()
			}
		}
		return w.now()-since > 4*time.Second
	})
	var group sync.WaitGroup
	for _, i := range w.everyone() {
		if p := w.node(i).process; p.Running() {
			group.Go(func() {
				v := View{Via: "final", Node: i}
				if i == prefixFollower {
					v.Prefix = "k/"
				}
				goal := last
				if w.ruined && i <= spare {
					goal = w.clients[i][i].status().num(6)
				} else if w.ruined {
					return
				}
				code := w.readBack(w.clients[i][i], v, goal)
				w.probe("D30", code == "OK", "%s can be read back (%s)", name(i), code)
				if w.dataModel && i != prefixFollower {
					w.readBackWithMeta(i, goal)
				}
				if w.streams && i <= spare {
					w.readBackStream(i, goal)
				}
				w.measure(i, p)
			})
		}
	}
	group.Wait()
	w.mirrorsArrive(last)
	for _, b := range w.backups {
		w.restore(b)
	}
}

// summary adds up the worlds.
type summary struct {
	Checks, Breaches map[string]int
	Broken           map[string][]string
	Proved           map[string]bool
	Counts, Faults   map[string]int
	Unsure           []string
}

// add judges a record, prints its breaches, and says whether it had none.
func (s *summary) add(r *Record) (clean bool) {
	r.printUsage()
	m, label := newModel(r), fmt.Sprintf("%s (seed %d)", r.World, r.Seed)
	verdict, clean := judge(m), m.holes == 0 && len(r.Unplayed) == 0
	sizes := fmt.Sprintf("%d appends, %d views, %d entries", len(r.Appends), len(r.Views), m.end)
	if r.Succession != nil {
		sizes = m.succession.String()
	}
	if r.Bulk != nil {
		unsure := len(s.Unsure)
		sizes = s.addBulk(r.Bulk, label, verdict)
		clean = clean && len(s.Unsure) == unsure
	}
	fmt.Printf("%s: %s, %d faults; at p99 the relay was %v late, and the clients %v\n", label, sizes, len(r.Faults), r.RelayLate, r.Late)
	r.printOverload()
	if m.holes > 0 {
		s.Unsure = append(s.Unsure, fmt.Sprintf("%s: no replica showed %d of the entries", label, m.holes))
	}
	if len(r.Requests) > 0 && !m.ledger.whole {
		clean, s.Unsure = false, append(s.Unsure, label+": no replica showed the metadata of some entries")
	}
	for _, what := range r.Unplayed {
		s.Unsure = append(s.Unsure, fmt.Sprintf("%s was not played as meant. Not true: %s", label, what))
	}
	for _, promise := range promises() {
		t := verdict[promise]
		if t == nil {
			continue
		}
		s.Checks[promise] += t.checks
		if s.Breaches[promise] += t.breaches; t.breaches > 0 {
			clean, s.Broken[promise] = false, append(s.Broken[promise], label)
			fmt.Printf("    %s is broken, %d times:\n        %s\n", promise, t.breaches, strings.Join(t.examples, "\n        "))
		}
	}
	for _, rule := range rules {
		if len(r.Usage) > 0 && rule.promise != "A57" {
			continue // Each forgery rebuilds the model, which takes too long for a soak's record.
		}
		if needed := r.needs(rule); (needed || !r.Torn && !s.Proved[rule.title]) && m.holes == 0 && verdict["B2"].breaches == 0 {
			tried, noticed := rule.objects(m)
			if s.Proved[rule.title] = noticed; needed && !tried {
				clean, s.Unsure = false, append(s.Unsure, fmt.Sprintf("%s: the rule %q had nothing to check", label, rule.title))
			} else if tried && !noticed {
				clean, s.Unsure = false, append(s.Unsure, fmt.Sprintf("%s: a forgery passed the rule %q", label, rule.title))
			}
		}
	}
	s.Counts["appends"] += len(r.Appends)
	for _, a := range r.Appends {
		for _, t := range a.Tries {
			s.Counts[t.Code]++
		}
	}
	for _, q := range r.Requests {
		for _, a := range q.Answers {
			s.Counts[q.Kind+" "+a.Code]++
		}
	}
	for _, v := range r.Views {
		s.Counts[v.Via]++
		if v.Node > spare {
			s.Counts["at a follower"]++
		}
	}
	for _, f := range r.Faults {
		s.Faults[f.Name]++
	}
	return clean
}

// additions are the promises of ADDITIONS.md that have a rule.
var additions = strings.Fields("A1 A3 A14 A15 A16 A17 A18 A19 A20 A21 A22 A23 A24 A25 A26 A27 A28 A29 A30 A31 A32 A33 A34 A35 A36 A37 A38 A39 A40 A41 A42 A43 A44 A45 A46 A47 A48 A49 A50 A51 A52 A53 A54 A55 A56 A57 A58 A59 A67 A68 A69 A70 A74")

func promises() (all []string) {
	for i := 1; i <= 17; i++ {
		all = append(all, fmt.Sprint("B", i))
	}
	for i := 1; i <= 63; i++ {
		all = append(all, fmt.Sprint("D", i))
	}
	return slices.Concat(all, additions)
}

func (s *summary) print() (code int) {
	var unchecked, unproved []string
	fmt.Println()
	for _, promise := range promises() {
		if checks := s.Checks[promise]; checks == 0 {
			unchecked = append(unchecked, promise)
		} else if s.Breaches[promise] > 0 {
			fmt.Printf("%-4s BROKEN %9d checks, %d breaches, in %s\n", promise, checks, s.Breaches[promise], strings.Join(s.Broken[promise], ", "))
		} else {
			fmt.Printf("%-4s kept   %9d checks\n", promise, checks)
		}
	}
	for _, r := range rules {
		if !s.Proved[r.title] {
			unproved = append(unproved, r.promise)
		}
	}
	fmt.Printf("not checked: %s\n\ncalls: %s\nfaults: %s\n", strings.Join(unchecked, " "), listCounts(s.Counts), listCounts(s.Faults))
	fmt.Printf("%d of %d rules objected to a doctored record; not shown for %v\n", len(rules)-len(unproved), len(rules), unproved)
	for _, why := range s.Unsure {
		fmt.Println("unsure:", why)
	}
	line, code := s.verdict()
	fmt.Println(line)
	return code
}

// verdict gives the last line and the exit code.
func (s *summary) verdict() (line string, code int) {
	broken := slices.DeleteFunc(promises(), func(promise string) bool { return s.Broken[promise] == nil })
	switch {
	case len(broken) > 0:
		return "FAIL: " + strings.Join(broken, " "), 1
	case len(s.Unsure) > 0 || len(s.Checks) == 0:
		return "NO VERDICT", 2
	}
	return "PASS", 0
}

func listCounts(counts map[string]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(key, " ", counts[key]))
	}
	return strings.Join(parts, ", ")
}

func (s *summary) playHere(p plan, seed uint64) {
	out := filepath.Join(*outDir, fmt.Sprint(p.name, "-", seed))
	ensure(os.RemoveAll(out))
	ensure(os.MkdirAll(out, 0o700))
	if r := play(p, seed, out); !s.add(r) || *keepAll {
		ensure(r.save(filepath.Join(out, "record.json.gz")))
	} else {
		ensure(os.RemoveAll(out))
	}
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == meddleArgument {
		execMeddled(os.Args[2:])
	}
	if len(os.Args) > 1 && os.Args[1] == relayArgument {
		relayPeers()
		return
	}
	flag.Parse()
	s := &summary{map[string]int{}, map[string]int{}, map[string][]string{}, map[string]bool{}, map[string]int{}, map[string]int{}, nil}
	if *rejudge != "" {
		s.add(loadRecord(*rejudge))
		os.Exit(s.print())
	}
	chosen := slices.DeleteFunc(plans, func(p plan) bool {
		return !regexp.MustCompile(*only).MatchString(p.name) || p.previous && *previous == "" || p.rolls && *next == "" || p.name == "soak" && *soakMinutes == 0 || p.bulk && *bulkRate == 0
	})
	var group sync.WaitGroup
	var mu sync.Mutex
	began, busy := time.Now(), make(chan struct{}, max(1, *jobs))
	for i := 0; len(chosen) > 0; i++ {
		if busy <- struct{}{}; *minutes == 0 && i == len(chosen) || *minutes > 0 && time.Since(began).Minutes() >= *minutes {
			break
		}
		p, seed := chosen[i%len(chosen)], *seed+uint64(i/len(chosen))
		group.Go(func() {
			if *jobs > 1 || p.torn && *part == "" {
				s.playApart(p, seed, &mu)
			} else {
				s.playHere(p, seed)
			}
			<-busy
		})
	}
	if group.Wait(); *part != "" {
		ensure(os.WriteFile(*part, must(json.Marshal(s)), 0o600))
		return
	}
	os.Exit(s.print())
}

var ensure = rig.Ensure

func must[T any](v T, err error) T { return rig.Must(v, err) }

func orElse[T comparable](v *T, otherwise T) {
	if *v == *new(T) {
		*v = otherwise
	}
}

func seconds(s float64) Time { return Time(s * float64(time.Second)) }

// sleep says whether the context outlasted it.
func sleep(ctx context.Context, d Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

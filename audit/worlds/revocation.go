package main

// Certificates that are revoked while replicas fail.

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// Revocation is what a replica did for a revoked key, after it had shown at Heard that it has the revoking entry.
type Revocation struct {
	Node       int
	Heard      Time
	LastLetIn  Time // The start of the last call that it answered.
	StreamEnds Time // When a subscription from before the revocation last got anything.
}

func init() {
	const title = "a revoked key is shut out within a second, and for good"
	rules = append(rules, rule{"A37", title, true, func(m *model, t *tally) {
		for _, r := range m.Revocations {
			t.require(max(r.LastLetIn, r.StreamEnds) <= r.Heard+time.Second+m.Late, "%+v", r)
		}
	}})
	forgeries[title] = func(f forger) bool {
		f.Revocations = append(slices.Clone(f.Revocations), Revocation{LastLetIn: time.Minute})
		return len(f.Revocations) > 1
	}
}

// steal has a thief subscribe at a replica, and call it again and again on new connections.
func (w *world) steal(ctx context.Context, key *tls.Config, r *Revocation, group *sync.WaitGroup) {
	group.Go(func() {
		web := http.Transport{TLSClientConfig: key.Clone()}
		res, err := web.RoundTrip(must(http.NewRequestWithContext(ctx, "GET", "https://"+address(r.Node)+"/v1/subscribe?prefix=k/1", nil)))
		if w.expect(err == nil && res.StatusCode == 200, "a service subscribes at %s", name(r.Node)) {
			for _, err := io.CopyN(io.Discard, res.Body, 200); err == nil; _, err = io.CopyN(io.Discard, res.Body, 200) {
				r.StreamEnds = w.now()
			}
		}
	})
	group.Go(func() {
		for sleep(ctx, 20*time.Millisecond) {
			if start := w.now(); getsIn(key, address(r.Node)) {
				r.LastLetIn = start
			}
		}
	})
}

// revokeService revokes one of a service's two keys while three replicas are cut off. Then all restart, and two lose their disks or get old ones.
func revokeService(w *world) {
	w.settle("D30")
	cluster, service := filepath.Join(w.dir, "nodes"), fmt.Sprint("service", int(w.now()))
	folder := func(which string) string { return filepath.Join(w.dir, service+which) }
	w.mustCLI("certify", service, "--cluster", cluster, "--out", folder("stolen"))
	w.mustCLI("certify", service, "--cluster", cluster, "--out", folder("kept"))
	rights := put(".rights/"+service, 0)
	rights.Text = "read k/\nread none/\n"
	w.expect(w.roam(w.draft(Append{Writes: []Write{rights}}), patience).Code == "OK", "a service is given rights")
	w.settle("D30")
	stolen, kept := credentials(folder("stolen")), credentials(folder("kept"))
	ctx, stop := context.WithCancel(w.ctx)
	var thieves, witnesses sync.WaitGroup
	seen := make([]Revocation, founders)
	for i := range seen {
		seen[i].Node = i
		w.steal(ctx, stolen, &seen[i], &thieves)
	}
	away, rest := w.split(3, 3)
	old := w.snapshot("old", rest[1])
	w.hold(1, 1)
	w.note("revoke", "a service's key, while %v are cut off", away)
	w.net.Both(away, others(), cut)
	before := w.acked.Load()
	w.revoke(filepath.Join(folder("stolen"), "service.pem"))
	for i := range seen {
		witnesses.Go(func() {
			w.expect(w.within(time.Minute, func() bool {
				r := w.clients[i][i].call(w.briefly(time.Second), callGet, out{}.text(1, revokedKeys).bytes(2, out{}.flag(1, true)), false)
				return r.code == "OK" && r.body.sub(1).num(1) > before
			}), "%s gets the revocation", name(i))
			seen[i].Heard = w.now()
		})
	}
	w.hold(2, 4)
	w.heal()
	witnesses.Wait()
	w.hold(1.5, 1.5)
	w.note("kill-all", "and each starts alone")
	w.kill(w.members()...)
	w.net.Both(others(), others(), cut)
	w.start(w.members()...)
	w.hold(3, 3)
	w.settle("D30")
	w.note("wipe", "%v, and %v gets a disk from before the revocation", rest[0], rest[1])
	w.kill(rest[:2]...)
	w.swap(rest[0], "")
	w.swap(rest[1], old(rest[1]))
	w.settle("D26")
	stop()
	thieves.Wait()
	for i, r := range seen {
		w.expect(r.LastLetIn > 0, "the key got in at %s before it was revoked", name(i))
		w.probe("A37", w.within(5*time.Second, func() bool { return getsIn(kept, address(i)) }), "the service's other key gets in at %s", name(i))
	}
	w.locked(func() { w.record.Revocations = append(w.record.Revocations, seen...) })
}

const revokedKeys = ".rights/revoked/certificates"

func (w *world) revoke(certificate string) {
	var text string
	w.probe("A37", w.within(patience, func() bool {
		var err error
		text, err = w.cli("certificate", "revoke", certificate, w.endpoints(), "--credentials", filepath.Join(w.dir, "nodes", "root"))
		return err == nil
	}), "a certificate can be revoked (%.200s)", text)
}

// revokePeer renews a member's key and revokes the old one. With the old one back, that member must make no majority with three others.
func revokePeer(w *world) {
	w.settle("D30")
	some, rest := w.split(4, 4)
	i, old := some[0], filepath.Join(w.dir, "old-tls")
	w.note("revoke", "the peer key of %v", i)
	recertify := func() { w.mustCLI("recertify", "--config", w.config(i), "--cluster", filepath.Join(w.dir, "nodes")) }
	copyDir(filepath.Join(w.home(i), "tls"), old)
	recertify()
	w.hold(2, 2)
	w.revoke(filepath.Join(old, "peer.pem"))
	w.hold(2, 2)
	w.settle("A37")
	w.kill(append(rest, i)...)
	for _, file := range []string{"peer.pem", "peer.key"} {
		ensure(os.WriteFile(filepath.Join(w.home(i), "tls", file), must(os.ReadFile(filepath.Join(old, file))), 0o600))
	}
	if w.coin() {
		w.note("kill", "%v", some[1:])
		w.kill(some[1:]...)
		w.start(some[1:]...)
	}
	w.change(some[:1], func(n *node) { n.unfit = true })
	w.launch(true, some[:1])
	w.hold(0.5, 0.5)
	w.silent("A37", beyondTheGrace, nil, some)
	w.kill(i)
	recertify()
	w.settle("A37")
}

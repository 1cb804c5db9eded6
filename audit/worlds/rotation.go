package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quorumline/audit/rig"
)

// reloadTime is three times what is promised.
const reloadTime = 3 * time.Second

// rotateWithALaggard follows the steps of docs/security.md under load, but leaves one replica its old certificates.
func rotateWithALaggard(w *world) {
	n := w.shuffled()
	laggard, rest := n[0], slices.Concat(n[1:], followers)
	oldRoot, oldPeer := rig.KeyPair(filepath.Join(w.root.dir, "service")), rig.KeyPair(filepath.Join(w.tlsDir(laggard), "peer"))
	next := filepath.Join(w.dir, "next")
	newRoot := filepath.Join(next, "root")
	w.note("new authority", "but not at %d", laggard)
	w.mustCLI("new-authority", "--cluster", w.founded(), "--out", next)
	trust := func(file string, folders ...string) {
		for _, folder := range folders {
			ensure(os.WriteFile(filepath.Join(folder, "authority.pem"), must(os.ReadFile(filepath.Join(next, "authority", file))), 0o644))
		}
	}
	recertify := func(authority string, set ...int) {
		for _, i := range set {
			w.mustCLI("recertify", "--config", w.config(i), "--cluster", authority)
		}
	}
	var folders []string
	for _, i := range rest {
		folders = append(folders, w.tlsDir(i))
	}
	// Each visit is a new connection.
	visit := func(who string, visitor func() *service, want bool) {
		together(rest, func(i int) {
			w.want("D55", fmt.Sprint(who, " gets in at ", name(i), ": ", want), true, w.eventually(func() bool {
				s := visitor()
				defer s.hangUp()
				return s.at(i).try(getCall("w/progress", true), alone).code == "OK" == want
			}))
		})
	}
	thief := func() *service { return w.presenting("old root", newRoot, oldRoot) }
	heir := func() *service { return w.service("root", newRoot) }

	visit("the new root, before it is trusted,", heir, false)
	for _, file := range []string{"server.pem", "peer.key", "authority.pem"} {
		ensure(os.WriteFile(filepath.Join(w.tlsDir(n[1]), file), []byte("unusable"), 0o600))
	}
	time.Sleep(reloadTime)
	visit("the old root, despite unusable files,", thief, true)
	recertify(w.founded(), n[1])

	trust("authority.pem", append(folders, w.tlsDir(laggard), w.root.dir, w.app.dir)...)
	w.root.renew(w.root.dir)
	w.app.renew(w.app.dir)
	visit("the new root", heir, true)

	w.issuer.Store(&next)
	recertify(next, n[1:]...)
	for _, i := range followers {
		w.certify(name(i), "--host=127.0.0.1")
	}
	w.app.renew(w.certify(w.app.name).dir)
	w.root.renew(newRoot)
	identities.Store(credentials(newRoot))
	trust("new.pem", newRoot)
	visit("one that trusts only the new authority", heir, true)
	visit("the old root, while both are trusted,", thief, true)

	trust("new.pem", folders...)
	visit("the old root", thief, false)
	visit("the new root, at the end,", heir, true)
	time.Sleep(reloadTime)
	w.stranded("D55", n[:1])

	recertify(next, laggard)
	trust("new.pem", w.tlsDir(laggard), w.app.dir, filepath.Join(next, "authority"))
	w.commits(n)
	w.crash(laggard)
	w.want("D55", "an old peer certificate", "refused", w.knock(n[1], oldPeer))
	w.want("D55", "a new peer certificate", "linked", w.knock(n[1], rig.KeyPair(filepath.Join(w.tlsDir(laggard), "peer"))))
	// A follower that has not taken up its new certificate cannot come back to a source that restarts.
	for i, sources := range [][]int{n, followers[:1]} {
		w.crash(sources...)
		w.mendAll()
		w.commits(followers[i : i+1])
	}
}

func (w *world) tlsDir(i int) string {
	if i > spare {
		return w.serviceDir(name(i))
	}
	return filepath.Join(w.home(i), "tls")
}

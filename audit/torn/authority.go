package torn

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
)

// reloadTime is three times what is promised.
const reloadTime = 3 * time.Second

// newAuthority follows the steps of docs/security.md under load, but leaves one replica its old certificates.
func newAuthority(c *cluster) {
	n := c.shuffled()
	laggard, nodes := n[0], slices.Concat(n[1:], c.followers)
	oldRoot, oldPeer := rig.KeyPair(filepath.Join(c.root.dir, "service")), rig.KeyPair(filepath.Join(laggard.tlsDir(), "peer"))
	next := filepath.Join(options.Scratch, "next")
	fault("new authority", laggard)
	rig.Must(command("new-authority", "--cluster", c.dir, "--out", next))
	newRoot := filepath.Join(next, "root")
	trust := func(file string, folders ...string) {
		for _, folder := range folders {
			rig.Ensure(os.WriteFile(filepath.Join(folder, "authority.pem"), rig.Must(os.ReadFile(filepath.Join(next, "authority", file))), 0o644))
		}
	}
	var folders []string
	each(nodes, func(n *node) { folders = append(folders, n.tlsDir()) })
	// Each visit is a new connection.
	visit := func(who string, visitor func() *service, want bool) {
		together(nodes, func(n *node) {
			probe(check.Renewal, fmt.Sprint(who, " gets in at ", n, ": ", want), true, eventually(func() bool {
				s := visitor()
				defer s.hangUp()
				return code(s.at(n).ask(getCall("w/progress", true), false)) == check.OK == want
			}))
		})
	}
	thief := func() *service { return presenting("old root", newRoot, oldRoot) }
	heir := func() *service { return newService("root", newRoot) }

	visit("the new root, before it is trusted,", heir, false)
	for _, name := range []string{"server.pem", "peer.key", "authority.pem"} {
		rig.Ensure(os.WriteFile(filepath.Join(n[1].tlsDir(), name), []byte("unusable"), 0o600))
	}
	time.Sleep(reloadTime)
	visit("the old root, despite unusable files,", thief, true)
	rig.Must(command("recertify", "--config", n[1].config, "--cluster", c.dir))

	trust("authority.pem", append(folders, laggard.tlsDir(), c.root.dir, c.app.dir)...)
	c.root.renew(c.root.dir)
	c.app.renew(c.app.dir)
	visit("the new root", heir, true)

	c.nextAuthority.Store(&next)
	each(n[1:], func(n *node) { rig.Must(command("recertify", "--config", n.config, "--cluster", next)) })
	each(c.followers, func(n *node) { c.certify(n.name, "--host", host(n.address)) })
	c.app.renew(c.certify(c.app.name).dir)
	c.root.renew(newRoot)
	c.root.dir = newRoot
	trust("new.pem", newRoot)
	visit("one that trusts only the new authority", heir, true)
	visit("the old root, while both are trusted,", thief, true)

	trust("new.pem", folders...)
	visit("the old root", thief, false)
	visit("the new root, at the end,", heir, true)
	time.Sleep(reloadTime)
	c.stranded(check.Renewal, n[:1])
	rig.Must(command("recertify", "--config", laggard.config, "--cluster", next))
	trust("new.pem", laggard.tlsDir(), c.app.dir, filepath.Join(next, "authority"))
	c.commits(n)

	laggard.kill()
	probe(check.Renewal, "an old peer certificate", "refused", c.knock(n[1], oldPeer))
	probe(check.Renewal, "a new peer certificate", "linked", c.knock(n[1], rig.KeyPair(filepath.Join(laggard.tlsDir(), "peer"))))

	// A follower that has not taken up its new certificate cannot come back to a source that restarts.
	for i, sources := range [][]*node{n, c.followers[:1]} {
		each(sources, (*node).kill)
		c.mend()
		c.commits(c.followers[i : i+1])
	}
}

func (n *node) tlsDir() string {
	if n.isFollower() {
		return filepath.Join(options.Scratch, "service-"+n.name)
	}
	return filepath.Join(filepath.Dir(n.config), "tls")
}

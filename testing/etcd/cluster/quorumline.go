package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

var Quorumline System = quorumline{}

type quorumline struct{}

func (quorumline) program(c *Cluster, arguments ...string) *exec.Cmd {
	command := exec.Command(Binary(), arguments...)
	command.Env = append(os.Environ(), "QUORUMLINE_ANCHOR_DIR="+filepath.Join(c.folder, "anchors"))
	return command
}

func (quorumline) config(c *Cluster, node int) string {
	return filepath.Join(c.Data(node), "../config.toml")
}

func (q quorumline) found(c *Cluster) error {
	found := q.program(c, "init", "--open", "--out", filepath.Join(c.folder, "nodes"))
	for node := range c.Replicas {
		found.Args = append(found.Args, "--member", name(node)+"="+c.At(peerPort+node)+","+c.Address(node))
	}
	err := run(found)
	for node := 0; node < c.Replicas && err == nil; node++ {
		err = q.configure(c, node)
	}
	return err
}

func (q quorumline) configure(c *Cluster, node int) error {
	routes := "[routes]"
	for peer := range c.Replicas {
		if peer != node {
			relay, err := c.relayDatagrams(node, peer)
			if err != nil {
				return err
			}
			routes += fmt.Sprintf("\n%s = %q", name(peer), relay)
		}
	}
	text, err := os.ReadFile(q.config(c, node))
	if err != nil {
		return err
	}
	return os.WriteFile(q.config(c, node), []byte(strings.Replace(string(text), "[routes]", routes, 1)), 0o600)
}

func (q quorumline) command(c *Cluster, node int) *exec.Cmd {
	if node < c.Replicas {
		return q.program(c, "serve", "--config", q.config(c, node))
	}
	if node >= c.Replicas+c.Followers {
		return q.program(c, "proxy", "--open", "--listen", c.Address(node), "--sources", c.Addresses())
	}
	return q.program(c, "follow", "--open", "--data", c.Data(node), "--listen", c.Address(node), "--sources", c.Addresses())
}

// Addresses lists the replicas as Quorumline's commands take them.
func (c *Cluster) Addresses() string {
	return strings.ReplaceAll(strings.Join(c.Endpoints()[:c.Replicas], ","), "http://", "")
}

func (q quorumline) replaceDisk(c *Cluster, node int) error {
	if err := os.RemoveAll(c.Data(node)); err != nil {
		return err
	}
	return run(q.program(c, "rejoin", "--config", q.config(c, node)))
}

// MoveWithLoss kills Quorumline's replicas, and starts them again as after a move whose source is lost.
func (c *Cluster) MoveWithLoss() (err error) {
	var q quorumline
	for node := range c.Replicas {
		c.Kill(node)
	}
	for node := 0; node < c.Replicas && err == nil; node++ {
		err = run(q.program(c, "vouch", "--source-lost", "--config", q.config(c, node)))
	}
	for node := 0; node < c.Replicas && err == nil; node++ {
		err = c.Restart(node)
	}
	return err
}

package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Etcd is the control.
var Etcd System = etcd{}

type etcd struct{}

func (etcd) peerURL(c *Cluster, node int) string { return "http://" + c.At(relayPort+node) }

func (e etcd) found(c *Cluster) error {
	for to := range c.Replicas {
		err := c.relayStreams(to, func(opening []byte) int {
			for from := range c.Replicas {
				if bytes.Contains(opening, []byte("X-Peerurls: "+e.peerURL(c, from))) {
					return from
				}
			}
			// Only probes do not name their sender.
			return to
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (e etcd) command(c *Cluster, node int) *exec.Cmd {
	var members []string
	for member := range c.Replicas {
		members = append(members, name(member)+"="+e.peerURL(c, member))
	}
	command := exec.Command(Tool("etcd"), "--name", name(node), "--data-dir", c.Data(node), "--log-level=warn",
		"--listen-client-urls", c.Endpoint(node), "--advertise-client-urls", c.Endpoint(node),
		"--listen-peer-urls", "http://"+c.At(peerPort+node), "--initial-advertise-peer-urls", e.peerURL(c, node),
		"--initial-cluster", strings.Join(members, ","), "--strict-reconfig-check=false")
	if _, err := os.Stat(c.log(node)); err == nil {
		command.Args = append(command.Args, "--initial-cluster-state=existing")
	}
	if c.Replicas == 1 {
		// A lone member only shows what etcd answers, and should not time out on a busy disk.
		command.Args = append(command.Args, "--unsafe-no-fsync")
	}
	if c.ProgressInterval != 0 {
		command.Args = append(command.Args, "--watch-progress-notify-interval", c.ProgressInterval.String())
	}
	return command
}

func (e etcd) replaceDisk(c *Cluster, node int) error {
	helper := 0
	for c.nodes[helper] == nil {
		helper++
	}
	answer, err := c.Call(helper, "POST", "/v3/cluster/member/list", "{}")
	if err != nil {
		return err
	}
	var list struct{ Members []struct{ ID, Name string } }
	if err := json.Unmarshal(answer, &list); err != nil {
		return err
	}
	for _, member := range list.Members {
		if member.Name == name(node) {
			if _, err := c.Call(helper, "POST", "/v3/cluster/member/remove", fmt.Sprintf(`{"ID": %q}`, member.ID)); err != nil {
				return err
			}
		}
	}
	if _, err := c.Call(helper, "POST", "/v3/cluster/member/add", fmt.Sprintf(`{"peerURLs": [%q]}`, e.peerURL(c, node))); err != nil {
		return err
	}
	return os.RemoveAll(c.Data(node))
}

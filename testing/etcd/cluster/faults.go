package cluster

import "syscall"

// A Fault is a way in which a replica fails.
type Fault string

const (
	Killed Fault = "killed"
	Paused Fault = "paused"
	// CutOff parts a replica from its peers. Its clients still reach it.
	CutOff Fault = "cut off"
	// Wiped kills a replica, which comes back with an empty disk.
	Wiped Fault = "wiped"
)

func (c *Cluster) Fail(fault Fault, node int) error {
	switch fault {
	case Killed, Wiped:
		c.Kill(node)
	case Paused:
		return c.nodes[node].Signal(syscall.SIGSTOP)
	case CutOff:
		c.isCutOff[node].Store(true)
	}
	return nil
}

// Recover ends a fault, and waits until the replica answers again.
func (c *Cluster) Recover(fault Fault, node int) (err error) {
	switch fault {
	case Killed:
		err = c.Restart(node)
	case Wiped:
		if err = c.System.replaceDisk(c, node); err == nil {
			err = c.Restart(node)
		}
	case Paused:
		err = c.nodes[node].Signal(syscall.SIGCONT)
	case CutOff:
		c.isCutOff[node].Store(false)
	}
	if err != nil {
		return err
	}
	return c.AwaitReady(node)
}

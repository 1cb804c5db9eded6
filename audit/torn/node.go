package torn

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"quorumline/audit/pb"
	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
	"quorumline/audit/torn/disk"
)

// A node is a replica or a follower.
type node struct {
	name, address              string
	peerListen, peerAdvertised string
	config                     string
	args                       []string
	disk                       *disk.Disk
	process                    *rig.Program
}

var healthy = disk.Health{SyncTime: time.Millisecond}

func (n *node) String() string { return n.name }

func (n *node) isFollower() bool { return n.config == "" }

// Each run has loopback addresses of its own, and ports below those that the kernel hands out.
var portsTaken atomic.Int32

func freeAddress() string {
	for {
		address := fmt.Sprintf("127.%d.%d.%d:%d", 64+os.Getpid()>>16, os.Getpid()>>8&255, os.Getpid()&255, 7000+portsTaken.Add(1))
		if l, err := net.Listen("tcp", address); err == nil {
			l.Close()
			return address
		}
	}
}

func command(args ...string) (string, error) {
	output, err := exec.Command(options.Binary, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("quorumline %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return string(output), err
}

func (n *node) member() string { return n.name + "=" + n.peerAdvertised + "," + n.address }

func (n *node) configure(old, new string) {
	text := string(rig.Must(os.ReadFile(n.config)))
	if !strings.Contains(text, old) {
		panic(n.config + " lacks " + old)
	}
	rig.Ensure(os.WriteFile(n.config, []byte(strings.Replace(text, old, new, 1)), 0o644))
}

func (n *node) adopt(clusterDir string) {
	n.config = filepath.Join(clusterDir, n.name, "config.toml")
	n.args = []string{"serve", "--config", n.config}
}

// install moves a replica's data to a disk that can lose power, and puts it behind its relay.
func (n *node) install(clusterDir string) {
	n.adopt(clusterDir)
	mount := filepath.Join(options.Scratch, "disk-"+n.name)
	rig.Ensure(os.Mkdir(mount, 0o755))
	n.disk = rig.Must(disk.Mount(mount, options.LyingDisks))
	n.disk.Replace(rig.Must(disk.Load(filepath.Join(clusterDir, n.name, "data"))))
	n.configure(`data_dir = "data"`, fmt.Sprintf("data_dir = %q", mount+"/data"))
	n.configure("[listen]", fmt.Sprintf("[listen]\npeer = %q", n.peerListen))
}

func (n *node) running() bool { return n.process.Running() }

// start also wakes a paused node, and mends its disk.
func (n *node) start() {
	if n.disk != nil {
		n.disk.SetHealth(healthy)
	}
	if n.running() {
		n.process.Process.Signal(syscall.SIGCONT)
		return
	}
	p := rig.Prepare(exec.Command(options.Binary, n.args...), filepath.Join(options.Out, n.name+".log"), now())
	p.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	rig.Ensure(p.Start())
	n.process = p
	go p.Reap(func(string) {
		probe(check.Exits, fmt.Sprint(n, " had a cause for ", p.ProcessState), true, p.Expected.Load())
	})
}

func (n *node) signal(s syscall.Signal) {
	if n.running() {
		n.weigh()
		n.process.Expected.Store(true)
		n.process.Process.Signal(s)
	}
}

// weigh checks the most memory that the process has ever held.
func (n *node) weigh() {
	if peak := n.process.Memory("VmHWM:"); peak > 0 {
		probe(check.Memory, fmt.Sprint(n, " peaked at ", peak>>20, " MiB"), true, peak < 1<<30)
	}
}

func (n *node) stop() {
	if n.signal(syscall.SIGKILL); n.process != nil {
		<-n.process.Done
	}
}

func (n *node) kill() {
	fault("kill", n)
	n.stop()
}

func (n *node) pause() {
	fault("pause", n)
	n.process.Process.Signal(syscall.SIGSTOP)
}

func (n *node) wipe() {
	fault("wipe", n)
	n.stop()
	n.disk.SetHealth(healthy)
	n.disk.Replace(nil)
	rig.Must(command("rejoin", "--config", n.config))
}

func (n *node) rollBack(to *disk.Tree) {
	fault("roll back", n)
	n.stop()
	n.disk.Replace(to)
}

func (n *node) expectExit(cause string, code int) {
	eventually(func() bool { return !n.running() })
	n.stop()
	probe(check.Exits, fmt.Sprint("exit code of ", n, " after ", cause), code, n.process.ProcessState.ExitCode())
}

func (n *node) status(root *service) *pb.StatusResponse {
	status := &pb.StatusResponse{}
	if root.at(n).invoke("Cluster/Status", &pb.StatusRequest{}, status) != nil {
		return &pb.StatusResponse{Obstacle: "no answer"}
	}
	return status
}

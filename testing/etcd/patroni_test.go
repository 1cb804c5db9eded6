package etcd

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorumline/testing/etcd/cluster"
)

// Patroni divides retry_timeout among the seven hosts. Its defaults, 30 and 10, would leave a busy machine 1.4 s for a call.
const (
	leaderTTL     = 45 * time.Second
	patroniConfig = `
scope: shop
name: %[1]s
restapi: {listen: "%[2]s", connect_address: "%[2]s"}
etcd3: {hosts: "%[4]s"}
watchdog: {mode: "off"}
bootstrap:
  dcs: {ttl: %[5]v, loop_wait: 1, retry_timeout: 22}
  initdb: [no-sync, {locale: C}]
postgresql:
  listen: "%[3]s"
  connect_address: "%[3]s"
  data_dir: %[1]s
  pgpass: %[1]s.pgpass
  authentication: {superuser: {username: postgres}, replication: {username: replicator}}
  parameters: {unix_socket_directories: "", fsync: "off", shared_buffers: 16MB, dynamic_shared_memory_type: mmap}
  pg_hba: [host all all 127.0.0.0/8 trust, host replication all 127.0.0.0/8 trust]
  basebackup: [no-sync, {checkpoint: fast}]
`
)

// TestPatroni runs a primary and a standby, whose Patroni is given the addresses of seven replicas.
func TestPatroni(t *testing.T) {
	t.Parallel()
	c, folder := start(t, cluster.UnderTest(), 7, 0), patroniFolder(t)
	primary := startPatroni(t, c, folder, 0)
	primary.await("select pg_is_in_recovery()", "f")
	standby := startPatroni(t, c, folder, 1)
	primary.await("create table if not exists orders (fault text)", "")
	standby.await("select count(*) from orders", "0")
	leader, began := readKey(t, c.Endpoint(0), "leader"), time.Now()
	require.Equal(t, "pg0", string(leader.Value))
	started := primary.query("select pg_postmaster_start_time()")

	faults, orders := []cluster.Fault{cluster.Killed, cluster.Paused, cluster.CutOff}, 0
	// For longer than the leader's lease, so that it must have been renewed.
	for ; orders < len(faults) || time.Since(began) < leaderTTL; orders++ {
		fault, first := faults[orders%len(faults)], primary.replicaInUse(c)
		victims, survivor := []int{first, (first + 1) % 7, (first + 3) % 7}, c.Endpoint((first+2)%7)
		for _, victim := range victims {
			require.NoError(t, c.Fail(fault, victim))
		}
		failed := time.Now()
		primary.query(fmt.Sprintf("insert into orders values ('%s')", fault))
		written, err := strconv.ParseInt(primary.query("select pg_current_wal_lsn() - '0/0'"), 10, 64)
		require.NoError(t, err)
		await(t, "the primary publishes its position", func() error {
			var status struct{ Optime int64 }
			require.NoError(t, json.Unmarshal(readKey(t, survivor, "status").Value, &status))
			return unless(status.Optime >= written, "it is %d of %d", status.Optime, written)
		})
		t.Logf("with replicas %v %s, Patroni wrote again after %v", victims, fault, time.Since(failed))
		require.Equal(t, leader.CreateRevision, readKey(t, survivor, "leader").CreateRevision, "the leader key was lost")
		for _, victim := range victims {
			require.NoError(t, c.Recover(fault, victim))
		}
		require.Equal(t, started, primary.query("select pg_postmaster_start_time()"), "the primary was demoted")
	}

	standby.await("select count(*), pg_is_in_recovery() from orders", fmt.Sprint(orders, "|t"))
	primary.kill()
	standby.await("select count(*), pg_is_in_recovery() from orders", fmt.Sprint(orders, "|f"))
	standby.query("insert into orders values ('failover')")
	require.Equal(t, "pg1", string(readKey(t, c.Endpoint(0), "leader").Value))
}

func readKey(t *testing.T, endpoint, name string) (found *mvccpb.KeyValue) {
	client := connect(t, endpoint)
	defer client.Close()
	await(t, "Patroni's key is read", func() error {
		response, err := client.Get(patiently(t), "/service/shop/"+name)
		if err == nil && len(response.Kvs) == 1 {
			found = response.Kvs[0]
		}
		return unless(found != nil, "%s is absent: %v", name, err)
	})
	return found
}

// PostgreSQL does not run as root. So root runs it as `nobody`, from a copy in a folder which that user can reach.
const nobody = 65534

func patroniFolder(t *testing.T) string {
	folder, err := os.MkdirTemp("", "patroni-")
	require.NoError(t, err)
	t.Cleanup(func() { await(t, "PostgreSQL's folder is removed", func() error { return os.RemoveAll(folder) }) })
	_, err = output(exec.Command("cp", "--archive", cluster.Tool("patroni"), filepath.Join(folder, "programs")))
	require.NoError(t, err)
	if os.Geteuid() == 0 {
		_, err = output(exec.Command("chown", "--recursive", "--no-dereference", fmt.Sprint(nobody), folder))
		require.NoError(t, err)
	}
	return folder
}

type patroni struct {
	t                *testing.T
	data, log, serve string
	process          *cluster.Process
}

func startPatroni(t *testing.T, c *cluster.Cluster, folder string, number int) *patroni {
	name := fmt.Sprint("pg", number)
	data := filepath.Join(folder, name)
	p := &patroni{t: t, data: data, log: data + ".log", serve: c.At(cluster.FreePort + number)}
	config := fmt.Appendf(nil, patroniConfig, name, c.At(cluster.FreePort+10+number), p.serve, c.Addresses(), leaderTTL.Seconds())
	require.NoError(t, os.WriteFile(data+".yml", config, 0o644))
	require.NoError(t, os.Chmod(data+".yml", 0o644))
	programs := filepath.Join(folder, "programs/bin")
	command := exec.Command(filepath.Join(programs, "python"), "-m", "patroni", data+".yml")
	command.Dir, command.Env = folder, []string{"PATH=" + programs + ":/usr/bin:/bin", "HOME=" + folder}
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	p.process = spawn(t, command, p.log)
	t.Cleanup(p.kill)
	return p
}

// kill ends Patroni and PostgreSQL as the death of their machine would: the leader key stays until its lease expires.
func (p *patroni) kill() {
	p.process.Kill()
	text, _ := os.ReadFile(filepath.Join(p.data, "postmaster.pid"))
	_ = os.Remove(filepath.Join(p.data, "postmaster.pid"))
	if pid, err := strconv.Atoi(strings.Split(string(text), "\n")[0]); err == nil && pid > 0 {
		_ = syscall.Kill(pid, syscall.SIGQUIT)
	}
}

func (p *patroni) try(sql string) (string, error) {
	return output(exec.CommandContext(patiently(p.t), cluster.Tool("patroni/bin/psql"), "postgresql://postgres@"+p.serve,
		"--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--command", sql))
}

func (p *patroni) query(sql string) string {
	p.t.Helper()
	answer, err := p.try(sql)
	require.NoError(p.t, err)
	return answer
}

func (p *patroni) await(sql, wanted string) {
	p.t.Helper()
	await(p.t, sql+" gives "+wanted, func() error {
		answer, err := p.try(sql)
		return unless(err == nil && answer == wanted, "the answer is %q: %v", answer, err)
	})
}

func (p *patroni) replicaInUse(c *cluster.Cluster) int {
	text, err := os.ReadFile(p.log)
	require.NoError(p.t, err)
	choices := regexp.MustCompile(`Selected new etcd server (\S+)`).FindAllStringSubmatch(string(text), -1)
	require.NotEmpty(p.t, choices)
	return slices.Index(c.Endpoints(), choices[len(choices)-1][1])
}

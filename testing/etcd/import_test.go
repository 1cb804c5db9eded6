package etcd

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"quorumline/testing/etcd/cluster"
)

func importCommand(t *testing.T, from string, to *cluster.Cluster, flags ...string) *exec.Cmd {
	arguments := []string{"import-etcd", "--from", from, "--endpoints", to.Addresses(), "--timeout=2m"}
	return exec.CommandContext(t.Context(), cluster.Binary(), append(arguments, flags...)...)
}

func requireRefusal(t *testing.T, command *exec.Cmd, code int, reason string) {
	t.Helper()
	_, err := output(command)
	require.ErrorContains(t, err, reason)
	require.Equal(t, code, command.ProcessState.ExitCode(), err)
}

// follow imports etcd while `meanwhile` changes it.
func follow(t *testing.T, from, to *cluster.Cluster, meanwhile func()) {
	log := filepath.Join(t.TempDir(), "import.log")
	process := spawn(t, importCommand(t, from.Endpoint(0), to, "--follow"), log)
	awaitInLog(t, log, "Following etcd")
	meanwhile()
	require.NoError(t, process.Signal(os.Interrupt))
	require.NoError(t, process.Wait())
}

// contents has the revision, the keys and the leases.
func contents(t *testing.T, client *clientv3.Client) map[string]string {
	all := must(client.Get(patiently(t), "", clientv3.WithPrefix()))(t)
	found := map[string]string{"revision": fmt.Sprint(all.Header.Revision)}
	for _, kv := range all.Kvs {
		found["key "+string(kv.Key)] = fmt.Sprintf("%d %d %d %d %q", kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease, kv.Value)
	}
	for _, lease := range must(client.Leases(patiently(t)))(t).Leases {
		found[fmt.Sprint("lease ", lease.ID)] = fmt.Sprint(must(client.TimeToLive(patiently(t), lease.ID))(t).GrantedTTL)
	}
	return found
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}

func TestImportFollowsEveryKindOfChange(t *testing.T) {
	t.Parallel()
	from, to, ctx := start(t, cluster.Etcd, 1, 0), start(t, cluster.Quorumline, 3, 0), t.Context()
	old, moved := connect(t, from.Endpoint(0)), connect(t, to.Endpoint(0))
	d, via := newDice(0), overGRPC(t, from.Address(0))
	churn := func() {
		for range 300 {
			if m, request := d.request(); m != compactMethod {
				ctx, cancel := context.WithCancel(ctx)
				via(ctx, m, request)()
				cancel()
			}
		}
	}
	churn()
	// Every other key is leased, so the end of the lease deletes more scattered keys than a transaction can name.
	scattered := must(old.Grant(ctx, 3600))(t).ID
	for batch := range 24 {
		var puts []clientv3.Op
		for i := range clientv3.LeaseID(100) {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("many/%02d/%02d", batch, i), "x", clientv3.WithLease(i%2*scattered)))
		}
		must(old.Txn(ctx).Then(puts...).Commit())(t)
	}
	must(old.Put(ctx, "large", strings.Repeat("v", 1_500_000)))(t)
	began := must(old.Get(ctx, "any"))(t).Header.Revision

	follow(t, from, to, func() {
		must(old.Revoke(ctx, scattered))(t)
		must(old.Txn(ctx).Then(clientv3.OpDelete("many/", clientv3.WithPrefix()), clientv3.OpPut("few", "x")).Commit())(t)
		require.NoError(t, to.Fail(cluster.Killed, 1))
		churn()
		require.NoError(t, to.Recover(cluster.Killed, 1))
	})
	require.Equal(t, contents(t, old), contents(t, moved))
	_, err := moved.Get(ctx, "large", clientv3.WithRev(began-1))
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
	require.EqualValues(t, 2400, must(moved.Get(ctx, "many/", clientv3.WithPrefix(), clientv3.WithRev(began)))(t).Count)

	// A second run goes on from there, and a leader is still the leader after the move.
	churn()
	session := must(concurrency.NewSession(old, concurrency.WithTTL(3600)))(t)
	election := concurrency.NewElection(session, "chair")
	require.NoError(t, election.Campaign(ctx, "elected"))
	require.NoError(t, election.Proclaim(ctx, "in etcd"))
	must(old.Grant(ctx, 7200))(t)
	require.Contains(t, must(output(importCommand(t, from.Endpoint(0), to)))(t), "Imported")
	require.Equal(t, contents(t, old), contents(t, moved))
	session = must(concurrency.NewSession(moved, concurrency.WithLease(session.Lease())))(t)
	require.NoError(t, concurrency.ResumeElection(session, "chair", election.Key(), election.Rev()).Proclaim(ctx, "moved"))

	must(old.Put(ctx, "late", "x"))(t)
	before := contents(t, moved)
	requireRefusal(t, importCommand(t, from.Endpoint(0), to), 1, "Import into a new cluster")
	require.Equal(t, before, contents(t, moved))
}

func TestImportOutlastsLeasesAndARestartOfEtcd(t *testing.T) {
	t.Parallel()
	from, to, ctx := start(t, cluster.Etcd, 1, 0), start(t, cluster.Quorumline, 1, 0), t.Context()
	old, moved := connect(t, from.Endpoint(0)), connect(t, to.Endpoint(0))
	const ttl = 40
	must(old.Put(ctx, "held", "x", clientv3.WithLease(must(concurrency.NewSession(old, concurrency.WithTTL(ttl)))(t).Lease())))(t)
	follow(t, from, to, func() {
		unrenewed := must(moved.Grant(ctx, ttl+2))(t).ID
		await(t, "a lease that nobody renews has expired", func() error {
			return unless(must(moved.TimeToLive(ctx, unrenewed))(t).TTL == -1, "it has not")
		})
		require.NoError(t, from.Recover(cluster.Killed, 0))
		old = connect(t, from.Endpoint(0))
		must(old.Put(ctx, "restarted", "x"))(t)
	})
	require.Contains(t, contents(t, moved), "key held")
	require.Equal(t, contents(t, old), contents(t, moved))
}

func TestImportKeepsLongLeasesAndDropsEndedOnes(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*testing.T, *clientv3.Client, *clientv3.Client){
		"long": func(t *testing.T, old, _ *clientv3.Client) {
			must(old.Put(t.Context(), "licence", "x", clientv3.WithLease(must(old.Grant(t.Context(), 9_000_000_000))(t).ID)))(t)
		},
		"ended": func(t *testing.T, old, moved *clientv3.Client) {
			ctx := t.Context()
			lease := must(old.Grant(ctx, 3600))(t).ID
			must(old.Put(ctx, "lock", "", clientv3.WithLease(lease)))(t)
			await(t, "the lease is copied", func() error { return unless(must(moved.TimeToLive(ctx, lease))(t).TTL > 0, "it is not") })
			must(old.Revoke(ctx, lease))(t)
			await(t, "the copy has ended", func() error { return unless(must(moved.TimeToLive(ctx, lease))(t).TTL == -1, "it has not") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			from, to := start(t, cluster.Etcd, 1, 0), start(t, cluster.Quorumline, 1, 0)
			old, moved := connect(t, from.Endpoint(0)), connect(t, to.Endpoint(0))
			follow(t, from, to, func() { change(t, old, moved) })
			require.Equal(t, contents(t, old), contents(t, moved))
		})
	}
}

func TestImportKeepsTheDeletesOfTheLastRevision(t *testing.T) {
	t.Parallel()
	for _, isCompacted := range []bool{false, true} {
		from, to, ctx := start(t, cluster.Etcd, 1, 0), start(t, cluster.Quorumline, 1, 0), t.Context()
		old, moved := connect(t, from.Endpoint(0)), connect(t, to.Endpoint(0))
		for _, key := range []string{"a1", "a2", "b", "c"} {
			must(old.Put(ctx, key, "x"))(t)
		}
		changes := []clientv3.Op{clientv3.OpDelete("a", clientv3.WithPrefix()), clientv3.OpDelete("c"), clientv3.OpPut("d", "x")}
		last := must(old.Txn(ctx).Then(changes...).Commit())(t).Header.Revision
		if isCompacted {
			must(old.Compact(ctx, last, clientv3.WithCompactPhysical()))(t)
		}
		must(output(importCommand(t, from.Endpoint(0), to)))(t)
		require.Equal(t, contents(t, old), contents(t, moved))
		var events []string
		for _, event := range (<-moved.Watch(patiently(t), "", clientv3.WithPrefix(), clientv3.WithRev(last))).Events {
			events = append(events, fmt.Sprintf("%s %s", event.Type, event.Kv.Key))
		}
		require.Equal(t, []string{"DELETE a1", "DELETE a2", "DELETE c", "PUT d"}, events)
	}
}

func TestImportShowsNoValueThatAKeyNeverHad(t *testing.T) {
	t.Parallel()
	from, to := start(t, cluster.Etcd, 1, 0), start(t, cluster.Quorumline, 1, 0)
	old := connect(t, from.Endpoint(0))
	must(old.Put(t.Context(), "key", "value 1"))(t)
	must(old.Put(t.Context(), "key", "value 2"))(t)
	must(output(importCommand(t, from.Endpoint(0), to)))(t)
	history := must(output(exec.Command(cluster.Binary(), "history", "key", "--endpoints", to.Addresses())))(t)
	for entry := range strings.SplitSeq(history, "\n") {
		require.Contains(t, entry, "value ")
	}
}

func TestImportRefusesWhatItCannotCopy(t *testing.T) {
	t.Parallel()
	from, to, ctx := start(t, cluster.Etcd, 1, 0), start(t, cluster.Quorumline, 1, 0), t.Context()
	old, moved := connect(t, from.Endpoint(0)), connect(t, to.Endpoint(0))
	requireRefusal(t, importCommand(t, from.At(cluster.FreePort), to), 1, "cannot reach etcd")
	requireRefusal(t, importCommand(t, "https://"+from.Address(0), to), 2, "needs --cacert")
	must(old.Put(ctx, "!first", "x"))(t)
	for key, reason := range map[string]string{".rights/guest": "rights and quotas", strings.Repeat("k", 5000): "the limit is 4096"} {
		must(old.Put(ctx, key, "admin"))(t)
		requireRefusal(t, importCommand(t, from.Endpoint(0), to), 2, reason)
		require.Equal(t, map[string]string{"revision": "1"}, contents(t, moved))
		must(old.Delete(ctx, key))(t)
	}

	log := filepath.Join(t.TempDir(), "import.log")
	process := spawn(t, importCommand(t, from.Endpoint(0), to, "--follow"), log)
	awaitInLog(t, log, "Following etcd")
	must(moved.Put(ctx, "too early", "x"))(t)
	must(old.Put(ctx, "next", "x"))(t)
	awaitInLog(t, log, "another client has written")
	require.ErrorContains(t, process.Wait(), "exit status 11")
}

func TestImportWithCertificatesAndAPassword(t *testing.T) {
	t.Parallel()
	to, folder := start(t, cluster.Quorumline, 1, 0), t.TempDir()
	in := func(program, arguments string) *exec.Cmd {
		command := exec.Command(program, strings.Fields(arguments)...)
		command.Dir = folder
		return command
	}
	const issue = "req -x509 -newkey rsa:2048 -nodes "
	must(output(in("openssl", issue+"-subj /CN=authority -keyout ca.key -out ca.crt")))(t)
	must(output(in("openssl", issue+"-subj /CN=etcd -keyout tls.key -out tls.crt -CA ca.crt -CAkey ca.key "+
		"-addext basicConstraints=CA:false -addext subjectAltName=IP:"+to.Host)))(t)
	url, peer := "https://"+to.At(cluster.FreePort), "http://"+to.At(cluster.FreePort+1)
	spawn(t, in(cluster.Tool("etcd"), fmt.Sprintf("--listen-client-urls %[1]s --advertise-client-urls %[1]s --listen-peer-urls %[2]s "+
		"--initial-advertise-peer-urls %[2]s --initial-cluster default=%[2]s --unsafe-no-fsync "+
		"--client-cert-auth --trusted-ca-file ca.crt --cert-file tls.crt --key-file tls.key", url, peer)), filepath.Join(folder, "etcd.log"))
	const certificates = "--cacert ca.crt --cert tls.crt --key tls.key "
	for _, step := range []string{"put secret x", "user add root:password", "user grant-role root root", "auth enable"} {
		must(output(in(cluster.Tool("etcdctl"), certificates+"--dial-timeout=2m --command-timeout=2m --endpoints "+url+" "+step)))(t)
	}
	as := func(user string) *exec.Cmd {
		command := importCommand(t, url, to, strings.Fields(certificates+user)...)
		command.Dir = folder
		return command
	}
	requireRefusal(t, as(""), 1, "permission denied")
	requireRefusal(t, as("--user root:wrong"), 1, "authentication failed")
	require.Equal(t, "Imported up to revision 2. Keys: 1. Leases: 0.", must(output(as("--user root:password")))(t))
}

// TestImportWithOpenSSLsDefaults has a self-signed server, and a client whose certificate may be of X.509 version 1.
func TestImportWithOpenSSLsDefaults(t *testing.T) {
	t.Parallel()
	to, folder := start(t, cluster.Quorumline, 1, 0), t.TempDir()
	in := func(command *exec.Cmd) *exec.Cmd {
		command.Dir = folder
		return command
	}
	for _, step := range []string{
		"req -x509 -newkey rsa:2048 -nodes -subj /CN=etcd -keyout ca.key -out ca.crt -addext subjectAltName=IP:" + to.Host,
		"req -x509 -newkey rsa:2048 -nodes -subj /CN=etcd -keyout other.key -out other.crt -addext subjectAltName=IP:" + to.Host,
		"req -new -newkey rsa:2048 -nodes -subj /CN=client -keyout tls.key -out tls.csr",
		"x509 -req -in tls.csr -CA ca.crt -CAkey ca.key -out tls.crt",
	} {
		must(output(in(exec.Command("openssl", strings.Fields(step)...))))(t)
	}
	url, peer := "https://"+to.At(cluster.FreePort), "http://"+to.At(cluster.FreePort+1)
	spawn(t, in(exec.Command(cluster.Tool("etcd"), strings.Fields(fmt.Sprintf("--listen-client-urls %[1]s --advertise-client-urls %[1]s "+
		"--listen-peer-urls %[2]s --initial-advertise-peer-urls %[2]s --initial-cluster default=%[2]s --unsafe-no-fsync "+
		"--client-cert-auth --trusted-ca-file ca.crt --cert-file ca.crt --key-file ca.key", url, peer))...)), filepath.Join(folder, "etcd.log"))
	files := func(authority string) []string {
		return []string{"--cacert", authority, "--cert", "tls.crt", "--key", "tls.key"}
	}
	put := append(files("ca.crt"), "--dial-timeout=2m", "--command-timeout=2m", "--endpoints", url, "put", "k", "v")
	must(output(in(exec.Command(cluster.Tool("etcdctl"), put...))))(t)
	requireRefusal(t, in(importCommand(t, url, to, files("other.crt")...)), 1, "--cacert does not vouch")
	require.Equal(t, "Imported up to revision 2. Keys: 1. Leases: 0.", must(output(in(importCommand(t, url, to, files("ca.crt")...))))(t))
}

// TestImportOfKubernetes takes the steps of docs/etcd.md.
func TestImportOfKubernetes(t *testing.T) {
	t.Parallel()
	from, to := start(t, cluster.Etcd, 1, 0), start(t, cluster.Quorumline, 3, 0)
	a, before := newAPIServer(t, to), ""
	a.serve(from)
	a.run("create namespace shop", "")
	a.run("apply -f -", configMaps(10, "red"))
	follow(t, from, to, func() {
		a.run("apply -f -", configMaps(5, "green"))
		before = a.run(listMaps, "")
		a.process.Kill()
	})
	a.serve(to)
	require.Equal(t, before, a.run(listMaps, ""))
	a.run("apply -f -", configMaps(10, "blue"))
	require.Equal(t, 10, strings.Count(a.run(listMaps, ""), "blue"))
}

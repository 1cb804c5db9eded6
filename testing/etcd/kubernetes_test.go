package etcd

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorumline/testing/etcd/cluster"
)

// An apiserver is a real kube-apiserver, which `kubectl` calls as an administrator.
type apiserver struct {
	t       *testing.T
	folder  string
	host    string
	process *cluster.Process
}

func newAPIServer(t *testing.T, c *cluster.Cluster) *apiserver {
	a := &apiserver{t: t, folder: t.TempDir(), host: c.Host}
	require.NoError(t, os.WriteFile(filepath.Join(a.folder, "tokens"), []byte("token,admin,1,system:masters\n"), 0o600))
	_, err := output(exec.Command("openssl", "genrsa", "-out", filepath.Join(a.folder, "accounts.key"), "2048"))
	require.NoError(t, err)
	return a
}

func (a *apiserver) serve(c *cluster.Cluster, flags ...string) {
	await(a.t, "kube-apiserver is ready", func() error {
		// It exits if its own start takes too long, which a busy machine can cause. A kubelet would restart it too.
		if a.process == nil || a.process.HasEnded() {
			a.t.Log("starting kube-apiserver")
			command := exec.Command(cluster.Tool("kubernetes/bin/kube-apiserver"), append(flags,
				"--etcd-servers", strings.Join(c.Endpoints(), ","), "--cert-dir=.", "--token-auth-file=tokens", "--authorization-mode=RBAC",
				"--bind-address", a.host, "--advertise-address", a.host, fmt.Sprint("--secure-port=", cluster.FreePort),
				"--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.0.0.0/24", "--service-account-issuer=test",
				"--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key")...)
			command.Dir, command.Env = a.folder, append(os.Environ(), "GOMAXPROCS=4")
			a.process = spawn(a.t, command, filepath.Join(a.folder, "apiserver.log"))
		}
		_, err := a.try("get --raw /readyz", "")
		return err
	})
}

func (a *apiserver) kubectl(arguments string) *exec.Cmd {
	return exec.CommandContext(a.t.Context(), cluster.Tool("kubernetes/bin/kubectl"), append(strings.Fields(arguments),
		"--kubeconfig", os.DevNull, "--cache-dir", a.folder, "--token=token", "--insecure-skip-tls-verify",
		fmt.Sprintf("--server=https://%s:%d", a.host, cluster.FreePort))...)
}

func (a *apiserver) try(arguments, input string) (string, error) {
	command := a.kubectl(arguments)
	command.Stdin = strings.NewReader(input)
	return output(command)
}

func (a *apiserver) run(arguments, input string) string {
	a.t.Helper()
	text, err := a.try(arguments, input)
	require.NoError(a.t, err)
	return text
}

// insist repeats a command that a fault or a compaction may interrupt.
func (a *apiserver) insist(arguments, input string) (text string) {
	a.t.Helper()
	await(a.t, arguments+" succeeds", func() (err error) {
		text, err = a.try(arguments, input)
		return err
	})
	return text
}

func configMaps(count int, colour string) (yaml string) {
	for i := range count {
		yaml += fmt.Sprintf("---\napiVersion: v1\nkind: ConfigMap\nmetadata: {name: map-%02d, namespace: shop, labels: {half: h%d}}\n", i, i%2)
		yaml += "data: {colour: " + colour + "}\n"
	}
	return yaml
}

const (
	listMaps = "get configmaps -n shop --chunk-size 7 --no-headers -o custom-columns=:metadata.name,:metadata.resourceVersion,:data.colour"

	widgetDefinition = `
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: widgets.example.com}
spec:
  group: example.com
  scope: Namespaced
  names: {plural: widgets, kind: Widget}
  versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object}}}]`
	widget = `
apiVersion: example.com/v1
kind: Widget
metadata: {name: cog, namespace: shop}`
	event = `
apiVersion: v1
kind: Event
metadata: {name: opened, namespace: shop}
involvedObject: {namespace: shop}`
)

func TestKubernetes(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.UnderTest(), 3, 0)
	a := newAPIServer(t, c)
	a.serve(c, "--event-ttl=20s")

	a.run("create namespace shop", "")
	a.run("apply -f -", configMaps(20, "red"))
	require.Equal(t, 20, strings.Count(a.insist(listMaps, ""), "red"))
	require.Equal(t, 10, strings.Count(a.insist(listMaps+" -l half=h1", ""), "red"))
	a.run("create -f -", event)

	watched := filepath.Join(a.folder, "watch.log")
	spawn(t, a.kubectl("get configmaps -n shop --watch --output-watch-events -o jsonpath={.type},{.object.metadata.name},{.object.data.colour};"), watched)
	awaitInLog(t, watched, "ADDED,map-19,red")
	outdated := a.run("get configmap map-00 -n shop -o yaml", "")
	a.run("apply -f -", configMaps(1, "green"))
	_, err := a.try("replace -f -", outdated)
	require.ErrorContains(t, err, "the object has been modified")

	a.run("create deployment web -n shop --image=web", "")
	a.run("scale deployment web -n shop --replicas=3", "")
	a.run("expose deployment web -n shop --port=80", "")
	a.run("apply -f -", widgetDefinition)
	a.insist("apply -f -", widget)

	for node, colour := range []string{"cyan", "magenta", "yellow"} {
		require.NoError(t, c.Fail(cluster.Killed, node))
		a.insist("apply -f -", configMaps(3, colour))
		awaitInLog(t, watched, "MODIFIED,map-02,"+colour)
		require.NoError(t, c.Recover(cluster.Killed, node))
	}
	a.insist("delete configmaps -n shop -l half=h1", "")
	awaitInLog(t, watched, "DELETED,map-19,red")
	before := a.insist(listMaps, "")

	// Without its cache, every page and every watch comes from the store.
	a.process.Kill()
	a.serve(c, "--watch-cache=false", "--etcd-compaction-interval=2s")
	require.Equal(t, before, a.insist(listMaps, ""))
	require.Equal(t, "3", a.run("get deployment web -n shop -o jsonpath={.spec.replicas}", ""))
	require.Equal(t, "widget.example.com/cog", a.insist("get widgets -n shop -o name", ""))
	await(t, "old revisions are compacted", func() error {
		_, err := a.try("get --raw /api/v1/configmaps?resourceVersion=2&resourceVersionMatch=Exact", "")
		return unless(strings.Contains(fmt.Sprint(err), "too old"), "the answer is %v", err)
	})
	await(t, "the event's lease expires", func() error {
		return unless(a.run("get events -n shop -o name", "") == "", "the event is still there")
	})
}

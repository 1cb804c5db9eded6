package etcd

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorumline/testing/etcd/cluster"
)

// Each line is a command. What follows " < " is its input, with | for a line break.
const etcdctlScript = `get absent -w fields
put fruit/apple red
put fruit/banana yellow
put fruit/apple green --prev-kv
put fruit/cherry < dark|red
get fruit/ --prefix -w fields
get fruit/ --prefix --limit 2 --keys-only
get fruit/ --prefix --count-only -w fields
get fruit/ --prefix --sort-by MODIFY --order DESCEND
get fruit/b --from-key --print-value-only
get fruit/apple fruit/c --rev 3 --hex
get fruit/ --prefix --min-mod-rev 4
get fruit/apple --consistency s -w json
get fruit/apple --rev 99
txn < value("fruit/apple") = "green"||put won yes|get fruit/apple||put won no||
txn -w json < mod("fruit/apple") > "99"||put won yes||del won|get won||
put absent --ignore-value
put leased x --lease 1234
lease timetolive 1234
lease revoke 1234
lease keep-alive --once 1234
lease list
del fruit/banana --prev-kv
compaction 4 --physical
compaction 4
compaction 99
get fruit/apple --rev 3
watch fruit/apple --rev 2
del fruit/ --prefix
alarm list
get a --from-key -w json`

func etcdctl(t *testing.T, c *cluster.Cluster, arguments string) *exec.Cmd {
	command := exec.CommandContext(patiently(t), cluster.Tool("etcdctl"), "--endpoints", c.Endpoint(0))
	for _, timeout := range []string{"dial", "command", "keepalive"} {
		command.Args = append(command.Args, "--"+timeout+"-timeout="+cluster.Patience.String())
	}
	command.Args = append(command.Args, strings.Fields(arguments)...)
	return command
}

func TestEtcdctl(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.UnderTest(), 3, 0)
	run := func(t *testing.T, arguments string) string {
		text, err := etcdctl(t, c, arguments).CombinedOutput()
		require.NoError(t, err, "%s: %s", arguments, text)
		return string(text)
	}
	background := func(t *testing.T, arguments string) (*cluster.Process, string) {
		log := filepath.Join(t.TempDir(), "output")
		return spawn(t, etcdctl(t, c, arguments), log), log
	}

	t.Run("prints what it does for etcd", func(t *testing.T) {
		control := start(t, cluster.Etcd, 1, 0)
		varying := regexp.MustCompile(`(?i)(cluster_?id|member_?id|raft_?term)" ?: ?\d+|\{"level".*\n`)
		for line := range strings.SplitSeq(etcdctlScript, "\n") {
			arguments, input, _ := strings.Cut(line, " < ")
			transcript := func(c *cluster.Cluster) string {
				command := etcdctl(t, c, arguments)
				command.Stdin = strings.NewReader(strings.ReplaceAll(input, "|", "\n"))
				text, _ := command.CombinedOutput()
				return varying.ReplaceAllString(string(text), "") + command.ProcessState.String()
			}
			assert.Equal(t, transcript(control), transcript(c), line)
		}
	})

	t.Run("members", func(t *testing.T) {
		for _, arguments := range []string{"member list", "endpoint status --cluster", "endpoint health --cluster"} {
			text := run(t, arguments)
			for _, endpoint := range c.Endpoints() {
				assert.Contains(t, text, endpoint, arguments)
			}
		}
	})

	t.Run("leases and watches", func(t *testing.T) {
		revision := regexp.MustCompile(`"Revision" : (\d+)`).FindStringSubmatch(run(t, "put any x -w fields"))[1]
		_, watched := background(t, "watch node/ --prefix --prev-kv --rev "+revision)
		lease := strings.Fields(run(t, "lease grant 3600"))[1]
		run(t, "put node/a up --lease "+lease)
		assert.Regexp(t, `granted with TTL\(3600s\), remaining\(3\d\d\ds\), attached keys\(\[node/a\]\)`, run(t, "lease timetolive --keys "+lease))
		assert.Contains(t, run(t, "lease keep-alive --once "+lease), "keepalived with TTL(3600)")
		assert.Contains(t, run(t, "lease list"), lease)
		run(t, "lease revoke "+lease)
		awaitInLog(t, watched, "PUT\nnode/a\nup\nDELETE\nnode/a\nup\nnode/a\n")
		lease = strings.Fields(run(t, "lease grant 1"))[1]
		await(t, "the lease expires", func() error {
			text := run(t, "lease timetolive "+lease)
			return unless(strings.Contains(text, "already expired"), "%s", text)
		})
	})

	t.Run("locks and elections", func(t *testing.T) {
		holder, held := background(t, "lock --ttl 600 door")
		awaitInLog(t, held, "door/")
		_, waited := background(t, "lock --ttl 600 door echo entered")
		await(t, "the second is in line", func() error {
			text := run(t, "get door/ --prefix --keys-only")
			return unless(strings.Count(text, "door/") == 2, "%s", text)
		})
		assert.NotContains(t, cluster.Tail(waited), "entered")
		require.NoError(t, holder.Signal(os.Interrupt))
		awaitInLog(t, waited, "entered")

		_, observed := background(t, "elect --listen chair")
		first, _ := background(t, "elect chair first")
		awaitInLog(t, observed, "first")
		background(t, "elect chair second")
		require.NoError(t, first.Signal(os.Interrupt))
		awaitInLog(t, observed, "second")
	})
}

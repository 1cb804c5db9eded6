package torn

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"quorumline/audit/pb"
	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
)

const (
	mebibyte = 1 << 20
	retained = 16 * mebibyte
)

// restore founds a cluster of three from a backup, on ordinary disks and with little retention.
// Its positions are its own, so it is judged by probes and stays out of the record.
func restore(old *cluster, before letter, position uint64) {
	file := filepath.Join(options.Scratch, "backup")
	rig.Ensure(old.operate(old.members, "backup", file, "--plain"))
	oldCluster := clusterID(old.root.at(old.members[0]))
	old.shutDown()

	c := &cluster{dir: filepath.Join(options.Scratch, "restored")}
	defer c.shutDown()
	args := []string{"restore", file, "--out", c.dir}
	for i := range 3 {
		c.all = append(c.all, &node{name: fmt.Sprint("restored", i+1), address: freeAddress(), peerAdvertised: freeAddress()})
		args = append(args, "--member", c.all[i].member())
	}
	rig.Must(command(args...))
	c.members, c.root = c.all, newService("root", filepath.Join(c.dir, "root"))
	each(c.members, func(n *node) { n.adopt(c.dir) })
	c.mend()
	c.settle()
	for _, n := range c.members {
		probe(check.Backups, fmt.Sprint(n, " has the same log"), true, slices.Equal(c.client(c.root).wholeLog(n), history.Log))
		probe(check.Backups, "a retry gets its first outcome", position, answered(c.root.at(n), appendCall(before.request)).GetAppend().GetPosition())
		session := &pb.SubscribeRequest{From: 1, Cluster: oldCluster}
		probe(check.Backups, "an old session", "WRONG_CLUSTER", c.root.at(n).firstOf("Log/Subscribe", session, &pb.SubscribeResponse{}))
		stranger := presenting("old root", c.root.dir, rig.KeyPair(filepath.Join(old.root.dir, "service")))
		probe(check.Backups, "the old root gets in", false, code(stranger.at(n).ask(getCall("w/progress", true), false)) == check.OK)
	}
	trim(c, before.request, position)
}

func clusterID(l *line) uint64 {
	var response pb.PipelineResponse
	l.firstOf("Log/Pipeline", &pb.PipelineRequest{}, &response)
	return response.Pulse.GetCluster()
}

// trim writes 25 times the retained log, past a dead replica and a subscriber that does not read.
func trim(c *cluster, early *pb.AppendRequest, earlyPosition uint64) {
	rig.Ensure(c.operate(c.members, "set-retention", fmt.Sprint(retained), "--accept-data-loss"))
	each(c.members, func(n *node) {
		n.stop()
		n.start()
	})
	c.settle()
	live, dead := c.members[0], c.members[2]
	line := c.root.at(live)
	// A restored log goes on after a gap, whose end is its position until the first new entry.
	start := answered(line, getCall(early.Writes[0].Key, false)).GetGet().GetPosition()
	probe(check.Backups, "positions go on above the old cluster's", true, start > history.Log[len(history.Log)-1].Position)
	dead.kill()
	ctx, cancel := context.WithTimeout(context.Background(), 5*patience)
	defer cancel()
	idle := rig.Must(line.open(ctx, "Log/Subscribe", &pb.SubscribeRequest{From: start + 1}))

	const keys = 4
	var latest [keys]check.Entry
	var peak [keys]int64
	var writers sync.WaitGroup
	for k := range keys {
		id := c.client(c.root).identity
		writers.Go(func() {
			for i := range uint64(100) {
				w := &pb.Write{Key: fmt.Sprint("big/", k), Value: unique(mebibyte)[:mebibyte]}
				r := &pb.AppendRequest{Id: &pb.RequestId{Client: id, Born: earlyPosition, Sequence: i + 1}, Writes: []*pb.Write{w}}
				answer := answered(line, appendCall(r))
				latest[k] = check.Entry{Position: answer.GetAppend().GetPosition(), Key: w.Key, Value: digest(w.Value)}
				peak[k] = max(peak[k], diskUse(filepath.Dir(live.config)))
				if !probe(check.Bounds, "the largest value", check.OK, code(answer)) {
					return
				}
			}
		})
	}
	writers.Wait()
	const liveState = (keys + 2) * mebibyte
	used := slices.Max(peak[:])
	probe(check.Bounds, fmt.Sprint("a peak of ", used, " bytes is in bounds"), true, used <= retained*3/2+2*liveState+256*mebibyte)

	next, err := start+1, error(nil)
	for gapless := true; gapless && err == nil && next <= start+100*keys; {
		var r pb.SubscribeResponse
		err = idle.RecvMsg(&r)
		for _, e := range r.Entries {
			gapless, next = gapless && e.Position == next, next+1
		}
	}
	probe(check.Bounds, "a subscriber that fell behind is told, with no gap", "TRIMMED", code(failure(err)))

	dead.start()
	c.settle()
	c.members[1].kill()
	line = c.root.at(dead)
	for _, want := range latest {
		probe(check.Bounds, "a key at the replica that was dead", []check.Entry{want}, entries(answered(line, getCall(want.Key, false)).GetGet().GetEntry()))
	}
	probe(check.Bounds, "a trimmed key lives on", earlyPosition, answered(line, getCall(early.Writes[0].Key, false)).GetGet().GetEntry().GetPosition())
	probe(check.Bounds, "a retry of a trimmed append", earlyPosition, answered(line, appendCall(early)).GetAppend().GetPosition())
	probe(check.Bounds, "a trimmed range", "TRIMMED", code(answered(line, &pb.Call{Request: &pb.Call_Read{Read: &pb.ReadRequest{From: 1}}})))
	kept := &pb.ReadRequest{From: start + 100*keys - retained/mebibyte + 1}
	probe(check.Bounds, "the retained range", check.OK, code(answered(line, &pb.Call{Request: &pb.Call_Read{Read: kept}})))
	for what, writes := range map[string][]*pb.Write{
		"a value too large": {{Key: "x", Value: make([]byte, mebibyte+1)}},
		"a key too long":    {{Key: string(unique(4096))}},
		"a batch too long":  slices.Repeat([]*pb.Write{{Value: []byte("x")}}, 1001),
	} {
		probe(check.Bounds, what, "INVALID", code(answered(line, appendCall(&pb.AppendRequest{Writes: writes}))))
	}
}

// answered repeats a call for as long as the API says to, and does not record it.
func answered(l *line, call *pb.Call) (answer *pb.Answer) {
	eventually(func() bool {
		answer = l.ask(call, false)
		return !slices.Contains([]string{check.NoAnswer, "OUTCOME_UNKNOWN", "BUSY", "UNAVAILABLE"}, code(answer))
	})
	return answer
}

func diskUse(folder string) (bytes int64) {
	filepath.Walk(folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

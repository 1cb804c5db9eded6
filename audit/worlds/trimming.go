package main

// The end of `torn-disks`: a cluster of three is restored on ordinary disks, and then given little retention.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"quorumline/audit/pb"
	"quorumline/audit/rig"
)

// restoredThree's positions are its own, so its appends stay out of the record.
type restoredThree struct {
	*side
	root *service
}

func (r restoredThree) at(i int) *client { return r.root.dial(r.addresses[i]) }

func (r restoredThree) stop(set ...int) {
	for _, i := range set {
		r.measure(i, r.running[i])
		r.running[i].Expected.Store(true)
		r.running[i].Process.Kill()
		<-r.running[i].Done
	}
}

func (r restoredThree) serve(set ...int) {
	for _, i := range set {
		r.running[i] = r.spawn(fmt.Sprint("restored", i), false, "serve", "--config", r.file(i, "config.toml"))
	}
	for i, p := range r.running {
		r.isWhole(fmt.Sprint("restored replica ", i), r.at(i), p)
	}
}

func (w *world) restoreAndTrim(last *Append) {
	b := backup{path: filepath.Join(*scratch, "backup"), began: w.now(), end: w.root.at(w.members()[0]).fullStatus().Position}
	ensure(w.operate(w.members(), "backup", b.path, "--plain"))
	var greeting pb.PipelineResponse
	w.root.at(w.members()[0]).firstOf("Log/Pipeline", &pb.PipelineRequest{}, &greeting)
	w.kill(others()...)

	s := &side{world: w, home: filepath.Join(*scratch, "restored")}
	w.mustCLI(append([]string{"restore", b.path, "--out", s.home}, s.enrol()...)...)
	r := restoredThree{s, w.service("root", filepath.Join(s.home, "root"))}
	s.access = []string{"--endpoints", strings.Join(s.addresses, ","), "--credentials", r.root.dir, "--timeout", w.bound.String()}
	r.serve(0, 1, 2)
	defer r.stop(0, 1, 2)
	stranger := w.presenting("old root", r.root.dir, rig.KeyPair(filepath.Join(w.root.dir, "service")))
	for i, address := range s.addresses {
		w.readBackup(r.at(i), b, "", fmt.Sprint("restored replica ", i))
		w.want("D45", "a retry gets its first outcome", last.acknowledged().Pos, w.answered(r.at(i), last.asCall()).position())
		session := &pb.SubscribeRequest{From: 1, Cluster: greeting.Pulse.GetCluster()}
		w.want("D45", "an old session", "WRONG_CLUSTER", r.at(i).firstOf("Log/Subscribe", session, &pb.SubscribeResponse{}))
		w.want("D45", "the old root gets in", false, stranger.dial(address).try(getCall("w/progress", true), alone).code == "OK")
	}
	r.trim(last, b.end)
}

// position is that of an acknowledged append, or 0.
func (r reply) position() uint64 {
	if r.code != "OK" {
		return 0
	}
	return r.body.num(1)
}

// trim writes 25 times the retained log, past a dead replica and a subscriber that does not read.
func (r restoredThree) trim(early *Append, oldEnd uint64) {
	const retained, keys, live, dead = 16 * mebibyte, 4, 0, 2
	if code, text := r.command("set-retention", fmt.Sprint(retained), "--accept-data-loss"); code != 0 {
		panic(text)
	}
	r.stop(0, 1, 2)
	r.serve(0, 1, 2)
	c, earlyKey, earlyPosition := r.at(live), early.Writes[0].Key, early.acknowledged().Pos
	// A restored log goes on after a gap, whose end is its position until the first new entry.
	start := r.answered(c, getCall(earlyKey, false)).body.num(2)
	r.want("D45", "positions go on above the old cluster's", true, start > oldEnd)
	r.note("kill", "restored replica %d", dead)
	r.stop(dead)
	idle := c.begin(r.briefly(5*r.bound), "Log/Subscribe", &pb.SubscribeRequest{From: start + 1})

	var latest [keys]Entry
	var peak int
	var atPeak string
	together([]int{0, 1, 2, 3}, func(k int) {
		id := r.newID(0)
		for id.Born = earlyPosition; id.Seq < 100; {
			id.Seq++
			write := &pb.Write{Key: fmt.Sprint("big/", k), Value: bytes.Repeat(fmt.Appendf(nil, "%d.%05d ", k, id.Seq), mebibyte/8)}
			answer := r.answered(c, appendCall(&pb.AppendRequest{Id: &pb.RequestId{Client: id.Client, Born: id.Born, Sequence: id.Seq}, Writes: []*pb.Write{write}}))
			latest[k] = entryOf(answer.position(), write.Key, write.Value, false)
			used, largest := diskUse(r.file(live, ""))
			r.locked(func() {
				if used > peak {
					peak, atPeak = used, fmt.Sprintf("at %.1f s, with %s", r.now().Seconds(), largest)
				}
			})
			if !r.want("D20", "the largest value", "OK", answer.code) {
				return
			}
		}
	})
	const liveState = (keys + 2) * mebibyte
	r.probe("D20", peak <= retained*3/2+2*liveState+256*mebibyte, "a peak of %d bytes is in bounds (%s)", peak, atPeak)

	next, err := start+1, error(nil)
	for gapless := true; gapless && err == nil && next <= start+100*keys; {
		var response pb.SubscribeResponse
		err = idle(&response)
		for _, e := range response.Entries {
			gapless, next = gapless && e.Position == next, next+1
		}
	}
	r.want("D20", "a subscriber that fell behind is told, with no gap", "TRIMMED", failure(err).code)

	r.serve(dead)
	r.stop(1)
	c = r.at(dead)
	for _, want := range latest {
		r.want("D20", "a key at the replica that was dead", []Entry{want}, r.answered(c, getCall(want.Key, false)).body.entries(1))
	}
	r.want("D20", "a trimmed key lives on", earlyPosition, r.answered(c, getCall(earlyKey, false)).body.sub(1).num(1))
	r.want("D20", "a retry of a trimmed append", earlyPosition, r.answered(c, early.asCall()).position())
	r.want("D20", "a trimmed range", "TRIMMED", r.answered(c, readCall(&pb.ReadRequest{From: 1})).code)
	r.want("D20", "the retained range", "OK", r.answered(c, readCall(&pb.ReadRequest{From: start + 100*keys - retained/mebibyte + 1})).code)
	for what, writes := range map[string][]*pb.Write{
		"a value too large": {{Key: "x", Value: make([]byte, mebibyte+1)}},
		"a key too long":    {{Key: strings.Repeat("k", 4097)}},
		"a batch too long":  slices.Repeat([]*pb.Write{{Value: []byte("x")}}, 1001),
	} {
		r.want("D20", what, "INVALID", r.answered(c, appendCall(&pb.AppendRequest{Writes: writes})).code)
	}
}

// diskUse also names the files of over 4 MiB. Folders count too.
func diskUse(folder string) (bytes int, largest string) {
	filepath.Walk(folder, func(path string, info os.FileInfo, err error) error {
		if err != nil {
			return nil
		}
		if bytes += int(info.Size()); info.Size() > 4*mebibyte {
			largest += fmt.Sprintf("%s %d MiB, ", path[len(folder)+1:], info.Size()>>20)
		}
		return nil
	})
	return bytes, largest
}

package main

// A continuous backup under faults, and restores of it to several points.

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"
)

// archiveLag is twice what the manual promises, and the patience of the job's own calls.
const archiveLag = 10*time.Second + patience

func (w *world) archive() string { return filepath.Join(w.dir, "archive") }

func (w *world) startArchiving(label string) *process {
	return w.spawn(label, true, "backup", "--follow", w.archive(), "--snapshot-every=20s", w.endpoints())
}

// signedBy is the option by which a restore trusts the archive of the cluster that was founded in a folder.
func signedBy(founded string) string {
	return "--signed-by=" + filepath.Join(founded, "authority", "authority.pem")
}

// archiveUnderFaults has two jobs share an archive. The replicas remember all that the jobs miss, so it must have no hole.
func archiveUnderFaults(w *world) {
	jobs := []*process{w.startArchiving("job0"), w.startArchiving("job1")}
	w.expect(w.within(patience, func() bool { paths, _ := files(w.archive()); return len(paths) > 1 }), "the archive is begun")
	var points []backup
	for _, fault := range []episode{minorityFails, minorityFails, partialLinks, minorityFails} {
		i := w.rng.IntN(2)
		w.note("kill", "job %d, while the other is paused", i)
		jobs[i].Process.Kill()
		jobs[1-i].Process.Signal(syscall.SIGSTOP)
		w.hold(0, 3)
		points = append(points, w.markArchive())
		jobs[i] = w.startArchiving(fmt.Sprint("job", i))
		jobs[1-i].Process.Signal(syscall.SIGCONT)
		fault(w)
	}
	w.settle("D30")
	last := w.markArchive()
	time.Sleep(archiveLag)
	for _, job := range jobs {
		w.probe("A67", job.Running(), "a job goes on through the faults")
		job.Process.Kill()
		<-job.Done
	}
	w.stopLoad()
	copyDir(w.archive(), filepath.Join(w.out, "archive"))
	trust := signedBy(filepath.Join(w.dir, "nodes"))
	for _, b := range append(points, last) {
		b.options = []string{trust, fmt.Sprint("--to=", b.end)}
		w.backups = append(w.backups, b)
	}
	w.spoilArchive(last, trust)
}

// markArchive makes a write, whose position is then a point that the archive owes.
func (w *world) markArchive() backup {
	b := backup{path: w.archive(), began: w.now()}
	b.end = w.roam(w.draft(Append{Site: w.rng.IntN(founders), Writes: []Write{put("k/mark", 30)}}), 3*patience).Pos
	w.expect(b.end > 0, "a point of the archive is marked")
	return b
}

// spoilArchive damages every piece of the log. A restore may still find a snapshot that is late enough, and otherwise must found nothing.
func (w *world) spoilArchive(point backup, trust string) {
	spoilt, out := w.archive()+".spoilt", filepath.Join(w.dir, "spoilt")
	copyDir(w.archive(), spoilt)
	pieces, _ := files(filepath.Join(spoilt, "log"))
	for _, path := range pieces {
		data := must(os.ReadFile(path))
		data[w.rng.IntN(len(data))] ^= 4
		ensure(os.WriteFile(path, data, 0o600))
	}
	w.note("bad-backup", "%d pieces have a flipped bit", len(pieces))
	text, err := w.cli("restore", spoilt, trust, fmt.Sprint("--to=", point.end), "--open", "--hold-leases=0s", "--out", out, "--member", memberSpec(0))
	founded, _ := filepath.Glob(filepath.Join(out, "*", "config.toml"))
	w.probe("A68", err != nil && len(founded) == 0 || lastPosition(text) == point.end && regexp.MustCompile(` 0 pieces`).MatchString(text),
		"nothing is founded from damaged pieces (%.300s)", text)
}

// lastPosition finds in the words of `restore` how far its backup reaches.
func lastPosition(text string) uint64 {
	if found := regexp.MustCompile(`holds the keys as of position (\d+)`).FindStringSubmatch(text); found != nil {
		return must(strconv.ParseUint(found[1], 10, 64))
	}
	return 0
}

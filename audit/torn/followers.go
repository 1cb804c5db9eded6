package torn

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
)

func (n *node) copyDir() string { return filepath.Join(options.Scratch, "copy-"+n.name) }

func orphanFollower(c *cluster) {
	source, orphan := c.followers[0], c.followers[1]
	c.commits(c.followers)
	source.pause()
	time.Sleep(500 * time.Millisecond)
	orphan.kill()
	orphan.start()
	c.stranded(check.Minority, []*node{orphan})
	probe(check.Recovery, "a cut-off follower serves after a restart, and says how stale it is", true, eventually(func() bool {
		read, answered := c.client(c.app).read(orphan, check.Read{Kind: "get", Key: "w/progress", Stale: true})
		return answered && read.Staleness != nil
	}))

	source.stop()
	path := largestFile(source.copyDir())
	data := rig.Must(os.ReadFile(path))
	data[c.random.IntN(len(data))] ^= 1
	rig.Ensure(os.WriteFile(path, data, 0o644))
	fault("corrupt", fmt.Sprint(source, " ", filepath.Base(path)))
	source.start()
	c.commits(c.followers)
}

func largestFile(folder string) (largest string) {
	var size int64
	filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Size() > size {
			largest, size = path, info.Size()
		}
		return nil
	})
	return largest
}

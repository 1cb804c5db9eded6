//go:build unix && !aix

package quorumline

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"quorumline.example/quorumline/internal/pb"
)

func TestAClosedMirrorFileOpensAgainWhileAChildHasItsDescriptors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "copy")
	for range 2 {
		file, _, err := openMirrorFile(path, &pb.Keys{}, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		inherited, err := unix.Dup(int(file.lock.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(inherited) })
		for range 2 {
			if _, _, err := openMirrorFile(path, &pb.Keys{}, nil, nil); err == nil {
				t.Fatal("two mirrors have the file")
			}
		}
		if err := file.close(); err != nil {
			t.Fatal(err)
		}
	}
}

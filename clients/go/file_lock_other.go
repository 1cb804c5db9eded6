//go:build !unix || aix

package quorumline

import (
	"errors"
	"os"
)

func lockFile(*os.File) error {
	return errors.New("a mirror can have a file only on a system with flock")
}

func unlockFile(*os.File) error { return nil }

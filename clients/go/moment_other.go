//go:build !linux

package quorumline

import "time"

var processStart = time.Now()

// This may leave out suspensions, which then show as steps of the wall clock.
func bootClock() time.Duration {
	return time.Since(processStart)
}

//go:build !linux

package quorumline

import "time"

// The time of day stands in for it. If that is set forward, a lock is given up too early, which is safe.
func bootClock() time.Duration {
	return time.Duration(time.Now().UnixNano())
}

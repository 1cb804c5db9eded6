package torn

// The world `torn-short`, which the test command plays so that the check keeps up with the system. Only a breach may fail it,
// never a busy machine or a draw that did not come up.

import (
	"time"

	"quorumline/audit/torn/check"
)

const (
	shortEpisodes = "^(empty, old and damaged disks at once|no disk has free space|power off all seven)$"
	shortShare    = 8 // It has one in so many of the workers.
	shortPatience = 5 * time.Minute
)

// Every rule is applied. These must also have had something to check, and catch their forgeries: the episodes
// themselves make what they need, whatever the load got done.
var ShortRules = []string{
	"acknowledged appends survive", "replicas hold one dense log", "nothing is invented", "an ID is appended at most once",
	check.Progress, check.Recovery, check.Exits, check.FullDisks, check.PeerPort, check.Memory,
}

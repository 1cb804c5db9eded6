package quorumline

import (
	"time"

	"golang.org/x/sys/unix"
)

func bootClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic("quorumline: cannot read the boot clock: " + err.Error())
	}
	return time.Duration(now.Nano())
}

"""Time for locks and staleness, which must count the time for which the machine was suspended.

The event loop's clock leaves that out, and so do its timers. A moment is therefore read on a second clock
too, and has come once either clock says so.
"""

import asyncio
import sys
import threading
import time
from dataclasses import dataclass
from math import inf

from . import _limits as limits

# Anything less may be the clocks' rounding.
_STEP_MIN = 1e-3


def _read_clocks() -> tuple[float, float, float]:
    """The uptime, the time of day and the uptime again. Outside Linux only the second counts suspensions."""
    if sys.platform != "linux":
        return time.monotonic(), time.time(), time.monotonic()
    boot, read = time.CLOCK_BOOTTIME, time.clock_gettime
    return read(boot), read(time.CLOCK_REALTIME), read(boot)


class Steps:
    """How far the wall clock has been set forward against the boot clock.

    Some hypervisors stop the guest's boot clock during a pause, and its wall clock is then set forward. A
    step for another reason only overstates an age, which is safe.
    """

    def __init__(self) -> None:
        self.total = 0.0
        self._booted_at = inf  # The latest that the machine can have booted, by the wall clock as it stood.
        self._lock = threading.RLock()  # A signal's handler may read the clock too.

    def read(self) -> float:
        """The machine's uptime, plus the steps since the first call."""
        with self._lock:
            # Reading two clocks takes time, so it gives only bounds for when the machine booted.
            before, wall, after = _read_clocks()
            if wall - after > self._booted_at + _STEP_MIN:
                self.total += wall - before - self._booted_at
                self._booted_at = inf
            self._booted_at = min(self._booted_at, wall - before)
            return after + self.total


STEPS = Steps()


def clock_with_suspensions() -> float:
    return STEPS.read()


@dataclass(frozen=True, slots=True)
class Moment:
    loop: asyncio.AbstractEventLoop
    monotonic: float
    with_suspensions: float

    @staticmethod
    def now() -> "Moment":
        loop = asyncio.get_running_loop()
        return Moment(loop, loop.time(), clock_with_suspensions())

    def __add__(self, seconds: float) -> "Moment":
        return Moment(self.loop, self.monotonic + seconds, self.with_suspensions + seconds)

    def when(self) -> float:
        """When it comes by the event loop's clock, unless the machine is suspended before that."""
        left = self.with_suspensions - clock_with_suspensions()
        return min(self.monotonic, self.loop.time() + left)

    def has_come(self) -> bool:
        return self.when() <= self.loop.time()

    def next_check(self) -> float:
        return min(self.when(), self.loop.time() + limits.LOCK_CHECK_INTERVAL)

    async def reached(self) -> None:
        while not self.has_come():
            await asyncio.sleep(self.next_check() - self.loop.time())

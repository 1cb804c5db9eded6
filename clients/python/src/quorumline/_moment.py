"""Time for locks and staleness, which must count the time for which the machine was suspended.

The event loop's clock leaves that out, and so do its timers. A moment is therefore read on a second clock
too, and has come once either clock says so.
"""

import asyncio
import sys
import time
from dataclasses import dataclass

from . import _limits as limits


def clock_with_suspensions() -> float:
    """Outside Linux it is the time of day. If that is set forward, a lock is only given up too early."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) if sys.platform == "linux" else time.time()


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

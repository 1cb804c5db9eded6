"""What one pipeline tells about its replica.

A replica owes us a pulse soon after each message, and steadily while it holds a call. So a pause, a crash and
a spiking link all look the same, as a pulse that is late.
"""

from collections import deque
from dataclasses import dataclass, field
from enum import IntEnum
from math import inf
from typing import NamedTuple

from ..v1.log_pb2 import Pulse
from . import limits


class Standing(IntEnum):
    """Best first."""

    SERVING = 0
    STRANDED = 1  # It answers, but says that it cannot commit.
    SILENT = 2
    DISCONNECTED = 3


class Unconfirmed(NamedTuple):
    """A message that no pulse has counted yet. With no calls it is a probe."""

    sent_at: float
    calls: int
    size: int


@dataclass(slots=True)
class Health:
    standing: Standing = Standing.DISCONNECTED
    round_trip: float = 0  # Unsmoothed: a spike must count at once, and so must its end.
    distance: float = inf  # The least round trip ever measured.
    expected_wait: float = 0  # 0 if it has no idea yet.
    heard_at: float = 0
    busy_until: float = 0
    is_overloaded: bool = False
    slack: float = limits.SLACK_MIN
    unconfirmed: deque[Unconfirmed] = field(default_factory=deque)
    confirmed: int = 0
    calls_held: int = 0
    probing: bool = False

    def handle_sent(self, now: float, calls: int, size: int) -> None:
        self.probing |= calls == 0
        self.unconfirmed.append(Unconfirmed(now, calls, size))

    def handle_pulse(self, now: float, pulse: Pulse, answers: int) -> None:
        self._adapt_slack(now)
        while self.confirmed < pulse.received and self.unconfirmed:
            message = self.unconfirmed.popleft()
            self.confirmed += 1
            self.calls_held += message.calls
            took = now - message.sent_at
            if message.calls == 0:
                self.probing, self.round_trip = False, took
            else:
                # The pulse may have waited for its turn, so this only brackets the round trip.
                self.round_trip = min(max(self.round_trip, took - limits.PULSE_INTERVAL - self.slack), took)
        self.distance = min(self.distance, self.round_trip)
        self.calls_held -= answers
        self.heard_at = now
        self.expected_wait = pulse.expected_wait_us * 1_000
        self.is_overloaded = pulse.overloaded
        self.standing = Standing.SERVING if pulse.serving else Standing.STRANDED

    def _adapt_slack(self, now: float) -> None:
        """A pulse that is only a little late was jitter, which we allow for from now on."""
        late = now - self.pulse_due()
        if late <= 0:
            calm = min(now - self.heard_at, limits.SLACK_MEMORY)
            self.slack -= (self.slack - limits.SLACK_MIN) * calm // limits.SLACK_MEMORY
        elif late < limits.SLACK_MAX:
            self.slack = min(self.slack + min(late, self.slack), limits.SLACK_MAX)

    def pulse_due(self) -> float:
        """When the replica counts as silent unless we hear from it: never, if it owes us nothing."""
        earliest = self.heard_at if self.calls_held > 0 else inf
        if self.unconfirmed:
            sent_at, _, size = self.unconfirmed[0]
            transfer = size * limits.SECOND // limits.THIN_LINK_BYTES_PER_S
            earliest = min(earliest, sent_at + self.round_trip + transfer)
        slack = self.slack + (limits.SLACK_OVERLOADED if self.is_overloaded else 0)
        return earliest + limits.PULSE_INTERVAL + slack + self.round_trip // 8

    def hang_up_due(self) -> float:
        """When to replace a silent connection, which TCP could keep dead long after an outage."""
        return self.pulse_due() + max(limits.CONNECTION_PATIENCE, self.round_trip * 8)

    def is_gone(self, now: float) -> bool:
        return self.standing == Standing.SILENT and now >= self.pulse_due() + limits.GONE_AFTER

    def may_probe(self) -> bool:
        """One probe at a time is enough: it is answered the moment that the replica is back."""
        return self.standing != Standing.DISCONNECTED and not self.probing

"""What one pipeline tells about its replica.

A replica owes us a pulse soon after each message, and steadily while it holds a call. So a pause, a crash and
a spiking link all look the same, as a pulse that is late.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from math import inf
from typing import NamedTuple

from ..v1.log_pb2 import Answer, Pulse
from . import limits
from .transit import fragment_patience


class Standing(IntEnum):
    """Best first."""

    SERVING = 0
    DISTRUSTED = 1  # It says that it can commit, but has let an append become overdue.
    STRANDED = 2  # It answers, but says that it cannot commit.
    SILENT = 3
    DISCONNECTED = 4


class Unconfirmed(NamedTuple):
    """A message that no pulse has counted yet. With no calls it is a probe."""

    sent_at: float
    calls: int
    size: int


class Prospect(NamedTuple):
    """What the router knows of a replica as the source of a subscription. Its times are in seconds."""

    is_failing: bool  # It is silent, or says that it cannot commit.
    is_local: bool
    distance: float  # The least round trip, and the latest.
    round_trip: float
    position: int  # How far the log has come, by its latest pulse.
    behind_at: int | None  # Its last position, if it says that it is behind its peers.


@dataclass(slots=True)
class Health:
    standing: Standing = Standing.DISCONNECTED
    round_trip: float = 0  # Unsmoothed: a spike must count at once, and so must its end.
    distance: float = inf  # The least round trip ever measured.
    expected_wait: float = 0  # 0 if it has no idea yet.
    heard_at: float = 0
    busy_until: float = 0
    # It is a follower that would not forward an append, so until this time appends go elsewhere if they can.
    read_only_until: float = 0
    is_overloaded: bool = False
    position: int = 0  # From its latest pulse, as is the next.
    behind_at: int | None = None
    slack: float = limits.SLACK_MIN
    unconfirmed: deque[Unconfirmed] = field(default_factory=deque)
    confirmed: int = 0
    calls_held: int = 0
    probing: bool = False
    says_serving: bool = False
    allowed_round_trip: float = 0  # The round trip that the timers allow for.
    grown_at: float = 0  # When that last grew.
    # It is distrusted until it has answered the attempt with this tag, and for OVERDUE after that.
    owed: int | None = None
    distrusted_until: float = 0
    answered_up_to: float = 0  # The newest call that it has answered was sent at this time.
    next_trial: float = 0  # When it may next be sent an overdue call on credit.
    calm_since: float = 0  # When it connected, or last ended a silence of CONNECTION_PATIENCE.
    # No pulse passes a large answer on a thin link. So each hang-up doubles the wait for the next, until a
    # connection stays calm.
    hang_ups: int = 0
    fragment_at: float = 0  # When the pipeline's latest fragment came, and a subscription's.
    feed_fragment_at: float = 0
    fragment_due: float = 0  # When the next fragment is due. It is 0 once a whole response has followed.
    # The same, as of the last one that came while a pulse was late. It bridges the gap to the next message.
    slow_until: float = 0
    # When the first and the last were sent of the latest messages in a row that met no queue.
    clear: tuple[float, float] | None = None

    def count_hang_up(self) -> None:
        self.hang_ups = min(self.hang_ups + 1, limits.HANG_UP_DOUBLINGS_MAX)

    def prospect(self) -> Prospect:
        is_failing, is_local = (
            self.standing > Standing.DISTRUSTED,
            self.distance < limits.LOCAL_ROUND_TRIP_MAX,
        )
        distance, round_trip = self.distance / limits.SECOND, self.round_trip / limits.SECOND
        return Prospect(is_failing, is_local, distance, round_trip, self.position, self.behind_at)

    def handle_sent(self, now: float, calls: int, size: int) -> None:
        self.probing |= calls == 0
        self.unconfirmed.append(Unconfirmed(now, calls, size))

    def handle_pulse(self, now: float, pulse: Pulse, answers: Sequence[Answer]) -> None:
        if now >= self.pulse_due() + limits.CONNECTION_PATIENCE:
            self.calm_since = now
        elif now >= self.calm_since + limits.CONNECTION_PATIENCE:
            self.hang_ups = 0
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
            self._adapt_allowed_round_trip(now, message.sent_at)
            is_clear = self.round_trip <= self.distance + self.distance // 8 + limits.CLEAR_JITTER
            first = self.clear[0] if self.clear else message.sent_at
            self.clear = (first, message.sent_at) if is_clear else None
        if self.owed is not None:
            self.distrusted_until = now + limits.OVERDUE
            if any(answer.tag == self.owed for answer in answers):
                self.owed = None
        self.distance = min(self.distance, self.round_trip)
        self.calls_held -= len(answers)
        self.heard_at, self.fragment_due = now, 0
        self.expected_wait = pulse.expected_wait_us * 1_000
        self.is_overloaded = pulse.overloaded
        self.position = pulse.position
        self.behind_at = pulse.behind_at if pulse.HasField("behind_at") else None
        self.says_serving = pulse.serving
        if not pulse.serving:
            self.standing = Standing.STRANDED
        else:
            self.standing = Standing.DISTRUSTED if now < self.distrusted_until else Standing.SERVING

    def upload_sent_at(self) -> float:
        """When the oldest large message that is not confirmed was sent, or never."""
        return next((it.sent_at for it in self.unconfirmed if it.size > limits.UNFRAGMENTED_BYTES_MAX), inf)

    def handle_fragment(self, now: float) -> None:
        sent_at = self.unconfirmed[0].sent_at if self.unconfirmed else now
        since = min(sent_at, self.heard_at) if self.calls_held > 0 else sent_at
        self.fragment_at = now
        self.fragment_due = now + fragment_patience(self.allowed_round_trip, now - since)
        if self.pulse_due() <= now:
            self.slow_until = self.fragment_due

    def handle_feed_fragment(self, now: float) -> None:
        # Only hanging up bounds what waits to be sent.
        if sum(message.size for message in self.unconfirmed) <= limits.OPEN_BYTES_MAX:
            self.feed_fragment_at = now

    def is_clear_of(self, holder: "Health", sent_at: float) -> bool:
        """Whether its path has shown no queue beside the transfer of what `holder` was sent at this time."""
        if self.calm_since > sent_at and self.distance > holder.distance + limits.HIDDEN_QUEUE_MAX:
            return False
        return self.clear is not None and self.clear[1] >= max(self.clear[0], sent_at) + limits.CLEAR_TIME

    def in_transit_until(self, sent_at: float) -> float:
        """Until when an attempt that was sent at this time, or its answer, counts as being on its way."""
        if sent_at >= self.fragment_at:
            return 0
        return max(self.slow_until, self.fragment_due if self.standing == Standing.SILENT else 0)

    def _adapt_allowed_round_trip(self, now: float, sent_at: float) -> None:
        """A message that sat out a cut took seconds, and says nothing about the next one.

        So, as with Karn's rule for TCP, a long round trip only doubles the allowance, and only a message sent
        after that can double it again.
        """
        if self.round_trip <= self.allowed_round_trip:
            self.allowed_round_trip = self.round_trip
        elif sent_at >= self.grown_at:
            self.allowed_round_trip = min(self.round_trip, self.allowed_round_trip * 2 + limits.SLACK_MIN)
            self.grown_at = now

    def distrust(self, now: float, held: int | None) -> None:
        """It has let an append become overdue, by holding the attempt with this tag or by being busy."""
        if self.standing == Standing.SERVING:
            self.standing = Standing.DISTRUSTED
            self.owed, self.distrusted_until = held, now + limits.OVERDUE

    def forgive(self) -> None:
        self.owed, self.distrusted_until = None, 0
        if self.standing == Standing.DISTRUSTED:
            self.standing = Standing.SERVING

    def takes_overdue_call(self, now: float, made_at: float) -> bool:
        """Whether it gets an overdue call on credit.

        It does if it has answered a later call, which shows that it does better. Otherwise it gets one in
        each OVERDUE, to find that out.
        """
        return self.answered_up_to > made_at or now >= self.next_trial

    def is_sound(self, now: float) -> bool:
        """By its own word it can commit and has room, and we have no reason to think that it is gone."""
        return self.says_serving and not self.is_full(now) and not self.is_gone(now)

    def is_full(self, now: float) -> bool:
        return self.is_overloaded or now < self.busy_until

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
            round_trips = (1 + size // limits.TCP_FIRST_WINDOW_BYTES).bit_length()
            earliest = min(earliest, sent_at + self.allowed_round_trip * round_trips + transfer)
        slack = limits.SLACK_MAX if self.is_overloaded else self.slack
        return earliest + limits.PULSE_INTERVAL + slack + self.allowed_round_trip // 8

    def hang_up_due(self) -> float:
        """When to replace a silent connection, which TCP could keep dead long after an outage."""
        patience = limits.CONNECTION_PATIENCE * (1 << self.hang_ups)
        since = max(self.pulse_due(), self.fragment_at, self.feed_fragment_at)
        return since + max(patience, self.allowed_round_trip * 8)

    def is_gone(self, now: float) -> bool:
        return self.standing == Standing.SILENT and now >= self.pulse_due() + limits.SLACK_MAX

    def may_probe(self) -> bool:
        """One probe at a time is enough: it is answered the moment that the replica is back."""
        return self.standing != Standing.DISCONNECTED and not self.probing

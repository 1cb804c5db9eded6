"""The open calls. After any `handle_*`, and at the time that it last returned, call `tick`."""

from dataclasses import dataclass, field
from math import inf
from typing import Protocol

from ..v1 import log_pb2
from ..v1.error_pb2 import Error
from ..v1.log_pb2 import PipelineRequest, PipelineResponse, Pulse
from . import limits
from .call import Attempt, Call, Result
from .health import Health, Prospect, Standing
from .replicas import Replicas
from .rest import Rest
from .restraint import Backlog, Budget

# A tag names the call and the attempt, so that a late refusal is not taken for that of a newer attempt.
ATTEMPTS_PER_CALL = 1 << 16


class Network(Protocol):
    def send(self, replica: int, message: PipelineRequest) -> None: ...

    def hang_up(self, replica: int) -> None:
        """Closes a connection and makes another. The router already counts it as lost."""


@dataclass(slots=True)
class Message:
    """With no calls it is a probe."""

    request: PipelineRequest = field(default_factory=PipelineRequest)
    size: int = 0


class Router:
    def __init__(self, now: float, count: int, network: Network) -> None:
        self._network = network
        self._replicas = Replicas(count)
        self._calls: dict[int, Call] = {}  # The open calls, but for those that wait in the backlog.
        self._last_id = 0
        self._budget = Budget()
        self._backlog = Backlog()
        self._rest = Rest(now, count)
        self._unsent: list[list[Message]] = [[] for _ in range(count)]
        self._pending: list[int] = []  # Not looked at since they were made or refused.
        self._review_at = inf  # When every call is next looked at.
        self._paused_until = now  # No review begins before this time.
        self._reviewed: list[Standing] = []  # The standings at the last review.
        self._active_until = self._next_tick = now + limits.PROBE_IDLE
        # The last call came at least `LONE_CALL_GAP` after any other, and no subscription has probed since.
        self._was_lone_call = False
        self._lone_from = now  # A call before this time is not a lone one.
        self._was_stalled = False  # The last tick came late, and judged nobody silent.

    @property
    def favourite(self) -> int:
        return self._replicas.favourite

    @property
    def resting(self) -> set[int]:
        """The replicas to leave undialled. A tick may change that."""
        return self._rest.resting

    def handle_call(self, now: float, call: Call) -> int:
        """Returns the call's ID."""
        self._last_id += 1
        # The first call of an ordered stream looked like any other until now.
        if self._leave_backlog(call.follows):
            self._pending.append(call.follows)
        if predecessor := self._calls.get(call.follows):
            predecessor.followed_by = self._last_id
        self._budget.earn(now, call.size)
        for rank in range(1, limits.PROMOTIONS_MAX + 1) if call.request.HasField("append") else ():
            if self._leave_backlog(oldest := self._backlog.promote(now, rank, self._replicas)):
                self._pending.append(oldest)
        call.made_at = now
        self._calls[self._last_id] = call
        self._pending.append(self._last_id)
        self._rest.handle_call(now)
        self._handle_use(now, is_lone_call=now >= self._lone_from)
        return self._last_id

    def handle_cancel(self, id: int) -> None:
        """Ends a call as if its time had run out."""
        self._leave_backlog(id)
        self._fail(id, None)

    def handle_close(self) -> None:
        for id in [*self._calls, *self._backlog.calls]:
            self.handle_cancel(id)

    def _leave_backlog(self, id: int) -> bool:
        """Says whether the call was waiting there."""
        if call := self._backlog.remove(id):
            self._calls[id] = call
        return call is not None

    def handle_doubt(self, now: float, replica: int | None = None) -> None:
        """Someone who makes no calls, such as a subscriber, doubts a replica: by default the favourite."""
        self._handle_use(now, is_lone_call=False)
        self._rest.wake_all(now)
        replica = self.favourite if replica is None else replica
        health = self._replicas.health[replica]
        if health.may_probe() and health.pulse_due() == inf:
            self._send(now, replica, Message())

    def prospect(self, replica: int) -> Prospect:
        return self._replicas.health[replica].prospect()

    def is_worth_dialling(self, replica: int) -> bool:
        """Whether a call that is running out of time should have this replica dialled afresh."""
        is_unheard = self._replicas.health[replica].standing >= Standing.SILENT
        return is_unheard and self.prospect(self.favourite).is_failing

    def _handle_use(self, now: float, *, is_lone_call: bool) -> None:
        self._active_until, self._lone_from = now + limits.PROBE_IDLE, now + limits.LONE_CALL_GAP
        self._was_lone_call = is_lone_call

    def handle_connected(self, now: float, replica: int, round_trip: float, pulse: Pulse) -> None:
        self._replicas.health[replica] = Health(
            round_trip=round_trip,
            allowed_round_trip=round_trip,
            heard_at=now,
            calm_since=now,
            hang_ups=self._replicas.health[replica].hang_ups,
        )
        self._replicas.health[replica].handle_pulse(now, pulse, [])
        # The handshake gives only a rough round trip, a very rough one if the replica was paused.
        self._send(now, replica, Message())
        self._review_at = now

    def handle_disconnected(self, replica: int) -> None:
        self._replicas.health[replica] = Health(hang_ups=self._replicas.health[replica].hang_ups)
        for call in self._calls.values():
            call.abandon(replica)

    def handle_response(self, now: float, replica: int, response: PipelineResponse) -> None:
        self._replicas.health[replica].handle_pulse(now, response.pulse, response.answers)
        for answer in response.answers:
            id = answer.tag // ATTEMPTS_PER_CALL
            if id not in self._calls:
                continue
            # An answer of an unknown kind reads as an empty error, whose code is OUTCOME_UNKNOWN.
            if answer.WhichOneof("response") in ("error", None):
                self._handle_error(now, replica, answer.tag, answer.error)
            else:
                health, attempt = self._replicas.health[replica], self._calls[id].attempts.get(replica)
                if attempt and attempt.tag == answer.tag:
                    health.answered_up_to = max(health.answered_up_to, attempt.sent_at)
                    self._replicas.handle_answered(now, replica, self._calls[id].made_at)
                self._finish(id, Result(answer), True)

    def handle_fragment(self, now: float, replica: int) -> None:
        """Some of a large response has come on a pipeline, or word that some of a large request has."""
        # A transfer that no call waits for must not keep its connection: new calls would pile up behind it.
        sent_by = self._replicas.health[replica].upload_sent_at()
        attempts = (call.attempts.get(replica) for call in self._calls.values())
        if any(attempt and attempt.sent_at <= sent_by for attempt in attempts):
            self._replicas.health[replica].handle_fragment(now)

    def handle_feed_fragment(self, now: float, replica: int) -> None:
        """Some of a subscription's large response has come on the same connection as a replica's pipeline."""
        self._replicas.health[replica].handle_feed_fragment(now)

    def _handle_error(self, now: float, replica: int, tag: int, error: Error) -> None:
        id = tag // ATTEMPTS_PER_CALL
        call = self._calls[id]
        if replica not in call.attempts or call.attempts[replica].tag != tag:
            return
        early = call.attempts.pop(replica).early
        # No one replica may make a call, or the whole backlog, rest for longer than this.
        error.retry_after_ms = min(error.retry_after_ms, limits.OVERDUE // limits.MS)
        passing = error.code in (Error.OUTCOME_UNKNOWN, Error.BUSY, Error.UNAVAILABLE)
        if error.code == Error.TRIMMED or error.not_kept:
            if error.not_kept and call.request.HasField("append"):
                self._replicas.health[replica].read_only_until = now + limits.DETOUR
            error, is_final = call.handle_lacking(now, replica, self._replicas, error)
            self._rest.wake_all(now)  # A replica that rests may have a longer log.
            passing = not is_final or now < self._rest.waking_until
        if error.code == Error.ID_TOO_OLD and call.last_heard_busy() and not call.in_doubt:
            # An ID that aged while it was being refused has not been used, unless an open attempt says so.
            call.not_before = now + limits.BACKOFF_MAX
            if not call.attempts:
                self._finish(id, Result(None, None, call.refusal, False), True)
            return None
        if not (passing or (error.code == Error.OUT_OF_ORDER and early)):
            return self._fail(id, error)
        if error.code == Error.BUSY:
            if call.is_unordered():
                self._backlog.handle_busy(id)
            self._replicas.health[replica].busy_until = now + error.retry_after_ms * limits.MS
            if call.refusal is None:
                self._backlog.closed_until = self._replicas.health[replica].busy_until
        call.handle_refusal(now, replica, self._replicas.bounded(self._replicas.cost(replica)), error)
        self._pending.append(id)

        # What followed it to that replica will be refused as out of order, and must follow it again.
        while call.followed_by in self._calls:
            call = self._calls[call.followed_by]
            call.abandon(replica)
            self._review_at = now

    def _fail(self, id: int, error: Error | None) -> None:
        """Ends a call with an error, or with none because its time ran out."""
        while call := self._calls.get(id):
            in_doubt = call.in_doubt or bool(call.attempts)
            self._finish(id, Result(None, error, call.refusal, in_doubt), error is not None)
            if error is not None and error.code == Error.OUT_OF_ORDER:
                id = call.followed_by

    def _finish(self, id: int, result: Result, is_answered: bool) -> None:
        """A final refusal is an answer too: it shows the backlog that the replica has room."""
        self._backlog.handle_finished(id, is_answered)
        self._calls.pop(id).finish(result)

    def tick(self, now: float) -> float:
        """Does what is due, and returns when there is next something to do."""
        self._was_stalled = now > self._next_tick + limits.OWN_STALL and not self._was_stalled
        if not self._was_stalled:
            self._notice_silence(now)
        changed = self._replicas.choose(now)
        self._choose_connections(now)
        favourite = self._replicas.health[self._replicas.favourite]
        self._backlog.handle_service(now, favourite.standing <= Standing.DISTRUSTED)
        changed |= self._replicas.count_majority(now)
        reviewed, self._reviewed = self._reviewed, [health.standing for health in self._replicas.health]

        due, self._pending = self._pending, []
        if changed or reviewed != self._reviewed:
            self._review_at = now
        if now >= self._review_at and now >= self._paused_until:
            late = sum(now > call.made_at + limits.OVERDUE for call in self._calls.values())
            self._paused_until = now + min(limits.REVIEW_PAUSE_PER_LATE_CALL * late, limits.BACKOFF_MAX)
            self._review_at, due = inf, sorted(self._calls)
        # Reviewing many calls takes a while, so it is done less often.
        gap = min(limits.OWN_STALL + limits.REVIEW_GAP_PER_CALL * len(self._calls), limits.BACKOFF_MAX)
        for id in due:
            self._review_at = min(self._review_at, max(self._advance(now, id), now + gap))
        while id := self._backlog.poll_due(now, self._replicas):
            self._leave_backlog(id)
            self._review_at = min(self._review_at, max(self._advance(now, id), now + gap))
        self._next_tick = max(self._flush_and_plan(now), now + limits.OWN_STALL * self._was_stalled)
        return self._next_tick

    def _has_calls(self) -> bool:
        return bool(self._calls or self._backlog.calls)

    def _choose_connections(self, now: float) -> None:
        is_served = self._replicas.health[self.favourite].standing == Standing.SERVING
        if self._backlog.calls or (self._calls and not is_served) or self._late_at() <= now:
            self._rest.wake_all(now)
        self._rest.tick(now, self._replicas, self._has_calls())
        for replica in sorted(self.resting):
            if self._replicas.health[replica].standing != Standing.DISCONNECTED:
                self.handle_disconnected(replica)
                self._network.hang_up(replica)

    def _late_at(self) -> float:
        """When a call shows that the replicas that rest are needed. While any does, the calls are few."""
        if not self.resting:
            return inf
        allowed = min(2 * self._replicas.cost(self.favourite) + limits.PROBE_EAGER, limits.OVERDUE)
        times = (call.made_at + allowed if call.refusal is None else 0 for call in self._calls.values())
        return min(times, default=inf)

    def _notice_silence(self, now: float) -> None:
        for replica, health in enumerate(self._replicas.health):
            if health.hang_up_due() <= now:
                health.count_hang_up()
                self.handle_disconnected(replica)
                self._network.hang_up(replica)
            elif health.pulse_due() <= now:
                health.standing = Standing.SILENT

    def _advance(self, now: float, id: int) -> float:
        """Does what a call needs now, and returns when to look at it again."""
        call = self._calls.get(id)
        if call is None or (ends_at := call.ends_at(self._replicas)) <= now:
            self._fail(id, None)
            return inf
        if call.needs_turn() and not self._backlog.has_turn(id):
            self._backlog.insert(id, self._calls.pop(id))
            return inf
        if predecessor := self._calls.get(call.follows):
            to, due = call.behind(now, predecessor)
        else:
            to, due, is_rescue = call.next(now, self._replicas)
            if to is not None and is_rescue and call.handle_overdue(now, self._replicas, to):
                if call.attempts:
                    self._budget.spend(now, call.size)
            elif (
                to is not None
                and due <= now
                and not call.moves_freely(now, to, self._replicas)
                and not self._budget.try_spend(now, call.size, call.is_failing_over(self._replicas))
            ):
                due = now + limits.PROBE_EAGER
        if to is not None and due <= now:
            if call.in_doubt or call.attempts or call.refusal is not None:
                self._rest.put_off(now)
            call.sent += 1
            call.request.tag = id * ATTEMPTS_PER_CALL + call.sent % ATTEMPTS_PER_CALL
            # After an outage every open call is sent again at once. Those must not crowd out fresh ones.
            is_late = call.is_shed() or now > call.made_at + limits.OVERDUE
            call.request.backlog = is_late and call.is_unordered() and not call.is_promoted
            call.is_promoted = False
            early, cost = predecessor is not None, self._replicas.cost(to)
            attempt = Attempt(call.request.tag, early, now, cost, call.request.backlog)
            call.handle_sent(to, attempt, self._replicas)
            self._gather(to, call)
            _, due, _ = call.next(now, self._replicas)
        return min(due, ends_at)

    def _gather(self, replica: int, call: Call) -> None:
        """Adds a call to the messages that leave at the end of this tick."""
        messages, request = self._unsent[replica], call.request
        if not messages or messages[-1].size >= limits.MESSAGE_FILL_BYTES:
            messages.append(Message())
        messages[-1].request.calls.append(request)  # A copy.
        messages[-1].size += call.size + log_pb2.Call(tag=request.tag, backlog=request.backlog).ByteSize()

    def _send(self, now: float, replica: int, message: Message) -> None:
        self._replicas.health[replica].handle_sent(now, len(message.request.calls), message.size)
        self._network.send(replica, message.request)

    def _flush_and_plan(self, now: float) -> float:
        for replica, messages in enumerate(self._unsent):
            for message in messages:
                self._send(now, replica, message)
            messages.clear()
        # Between rare calls, probes would be most of the replicas' work for this client.
        can_wait = self._was_lone_call and self.favourite in self._replicas.serving()
        active = (now < self._active_until and not can_wait) or bool(self._calls)
        times = [
            max(self._review_at, self._paused_until),
            now + limits.PROBE_IDLE,
            self._late_at() if self._has_calls() else self._rest.review_at,
            max(self._backlog.next_due(self._replicas), now + limits.OWN_STALL),
        ]
        for replica, health in enumerate(self._replicas.health):
            if (due := self._replicas.probe_due(replica, active)) <= now:
                self._send(now, replica, Message())
            else:
                times.append(due)
            times.append(health.hang_up_due() if health.standing == Standing.SILENT else health.pulse_due())
        return min(times)

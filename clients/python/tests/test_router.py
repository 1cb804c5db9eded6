"""The Rust router's weathers and bounds. Times are simulated milliseconds, so they are exact."""

import unittest
from collections import deque
from math import inf

from quorumline._routing import Call, Router
from quorumline._routing.limits import MS
from quorumline.v1 import log_pb2 as pb
from quorumline.v1.error_pb2 import Error

COMMIT, NEIGHBOUR, NOTICE = 150, 60, 55


def pop_due(queue, now):
    while queue and queue[0][0] <= now:
        yield queue.popleft()[1]


class Replica:
    def __init__(self, round_trip):
        self.one_way, self.commit, self.room = round_trip // 2, COMMIT, inf
        self.paused = self.loses_calls = False
        self.hang_up()

    def hang_up(self):
        self.connected, self.received, self.sent_at = False, 0, 0
        self.inbound, self.outbound, self.open = deque(), deque(), deque()

    def serve(self, now):
        answers, probed = [], False
        for message in pop_due(self.inbound, now):
            self.received += 1
            probed |= not message.calls
            for call in message.calls:
                if len(self.open) < self.room:
                    self.open.append((now, call.tag))
                else:
                    answers.append(pb.Answer(tag=call.tag, error=Error(code=Error.BUSY, retry_after_ms=100)))
        if not self.loses_calls:
            answers += [pb.Answer(tag=tag, append={}) for tag in pop_due(self.open, now - self.commit)]
        if probed or answers or (self.open and now >= self.sent_at + 20):
            self.sent_at = now
            self.outbound.append(
                (now + self.one_way, pb.PipelineResponse(answers=answers, pulse=self.pulse()))
            )

    def pulse(self):
        return pb.Pulse(serving=True, expected_wait_us=self.commit * 1_000, received=self.received)


class World:
    """A router among make-believe replicas."""

    def __init__(self, *round_trips):
        self.now = self.copies = self.answered = self.next_tick = 0
        self.patience, self.failures = inf, []
        self.replicas = [Replica(round_trip) for round_trip in round_trips]
        self.router = Router(0, len(round_trips), self)
        self.run(1_000)

    def send(self, index, message):
        self.copies += len(message.calls)
        self.replicas[index].inbound.append((self.now + self.replicas[index].one_way, message))

    def hang_up(self, index):
        self.replicas[index].hang_up()

    def run(self, duration, gap=None):
        """Lets time pass, with a call every `gap`. Returns their waits, which fill in as they end."""
        waits = []
        for elapsed in range(duration):
            self.now += 1
            if woken := gap and elapsed % gap == 0:
                self.call(waits)
            for index, replica in enumerate(self.replicas):
                if not replica.paused and not replica.connected:
                    self.router.handle_connected(
                        self.now * MS, index, 2 * replica.one_way * MS, replica.pulse()
                    )
                    replica.connected = woken = True
                elif not replica.paused:
                    replica.serve(self.now)
                for response in pop_due(replica.outbound, self.now):
                    self.router.handle_response(self.now * MS, index, response)
                    woken = True
            if woken or self.next_tick <= self.now * MS:
                self.next_tick = self.router.tick(self.now * MS)
        return waits

    def call(self, waits):
        index, made_at = len(waits), self.now

        def finish(result):
            if result.answer is None:
                self.failures.append(result)
            else:
                waits[index] = self.now - made_at
                self.answered += 1

        waits.append(inf)
        self.copies -= 1
        self.router.handle_call(self.now * MS, Call(pb.Call(), 0, (self.now + self.patience) * MS, finish))


def calm():
    world = World(0, NEIGHBOUR, 120, 200)
    world.run(5_000, 5)
    return world


class Weather(unittest.TestCase):
    def test_calm_weather_uses_the_nearest_replica_and_sends_nothing_twice(self):
        world = World(200, 120, 0, 60)
        waits = world.run(10_000, 5)
        world.run(1_000)
        self.assertLessEqual(max(waits), COMMIT + 2)
        self.assertEqual(world.copies, 0)

    def test_a_pause_is_noticed_long_before_an_answer_is_late_and_home_is_used_again_after(self):
        world = calm()
        before = world.run(200, 5)
        world.replicas[0].paused = True
        first, during = world.run(100, 5), world.run(30_000, 5)
        world.replicas[0].paused = False
        world.run(200, 5)
        after = world.run(1_000, 5)
        world.run(1_000)
        self.assertLessEqual(max(before), COMMIT + NOTICE + NEIGHBOUR + COMMIT)
        self.assertLessEqual(max(first), NOTICE + NEIGHBOUR + COMMIT)
        self.assertLessEqual(max(during), NEIGHBOUR + COMMIT + 2)
        self.assertLessEqual(max(after), COMMIT + 2)
        self.assertLessEqual(world.copies, 50)

    def test_a_stall_of_the_whole_cluster_adds_no_load(self):
        world = calm()
        for replica in world.replicas:
            replica.commit = 900
        world.run(5_000, 5)
        self.assertEqual(world.copies, 0)

    def test_hedges_stay_within_their_budget_when_nothing_is_answered(self):
        world = calm()
        for replica in world.replicas:
            replica.loses_calls = True
        calls = len(world.run(30_000, 5))
        self.assertIn(world.copies, range(1, calls // 4))

    def test_retries_do_not_multiply_an_overload_and_its_backlog_drains_afterwards(self):
        world = World(10)
        world.replicas[0].room = 50
        waits = world.run(10_000, 1)
        self.assertGreater(world.answered, 3_000)
        self.assertLess(world.copies, world.answered * 2 / 5)
        world.run(60_000)
        self.assertLess(max(waits), 60_000)

    def test_calls_that_an_overload_sheds_are_never_left_in_doubt(self):
        world = World(10)
        world.patience, world.replicas[0].room, world.replicas[0].commit = 4_000, 50, 500
        world.run(10_000, 2)
        world.run(5_000)
        self.assertEqual({failure.in_doubt for failure in world.failures}, {False})

    def test_a_call_refused_as_an_outage_ends_does_not_wait_behind_its_backlog(self):
        world = World(10)
        world.replicas[0].room = 0
        world.run(5_000, 2)
        last = world.run(20, 2)
        world.replicas[0].room = 20
        world.run(2_000)
        self.assertLess(max(last), 2_000)

    def test_calls_in_doubt_are_settled_though_the_overload_lasts(self):
        world = World(0, NEIGHBOUR)
        world.replicas[0].paused, world.replicas[1].room = True, 0
        doubted = world.run(10, 2)
        world.run(6_000, 2)
        world.replicas[1].room = 20
        world.run(3_000, 20)
        self.assertLess(max(doubted), 9_000)

    def test_a_whole_backlog_asks_a_busy_replica_no_more_often_than_one_call_may(self):
        world = World(0)
        world.replicas[0].room = 0
        world.run(5_000, 2)
        self.assertLessEqual(world.copies, 5_000 / 100)

"""This router must make the Rust router's decisions. clients/recordings/README.md describes the files."""

import re
import unittest
from decimal import Decimal
from functools import partial
from math import inf
from pathlib import Path

from quorumline._routing import Call, Router
from quorumline.v1 import log_pb2 as pb
from quorumline.v1.error_pb2 import Error

END = "nothing more"


class Recordings(unittest.TestCase):
    def test_each_is_reproduced(self):
        paths = sorted((Path(__file__).parents[2] / "recordings").glob("*.txt"))
        self.assertTrue(paths, "clients/recordings holds no recordings")
        for path in paths:
            with self.subTest(path.name):
                self.replay(path)

    def replay(self, path):
        recorded = [*path.read_text().splitlines(), END]
        player = Player(recorded[0])
        for at, line in enumerate(recorded):
            if at == len(player.lines):
                player.play(line)
            if player.lines[at] != line:
                before = "\n".join(recorded[max(at - 8, 0) : at])
                self.fail(
                    f"\nclients/recordings/{path.name}:{at + 1}: the first difference, after\n{before}\n"
                    f"recorded: {line}\n  Python: {player.lines[at]}"
                )


class Player:
    """Feeds a router recorded inputs, and writes down each with the decisions that it causes."""

    def __init__(self, first_line):
        self.router = Router(0, int(first_line.split()[1]), self)
        self.lines, self.favourite, self.next_tick = [first_line], 0, None
        self.resting = []

    def play(self, line):
        if line[0] == " " or line == END:
            return self.lines.append(END)
        self.lines.append(line)
        now, name, *arguments = line.split()
        getattr(self, f"play_{name}")(parse_time(now), *arguments)

    def play_call(self, now, id, size, follows, give_up_at):
        call = Call(
            pb.Call(append={}), int(size), parse_time(give_up_at), partial(self.finish, id), int(follows)
        )
        self.router.handle_call(now, call)

    def play_doubt(self, now):
        self.router.handle_doubt(now)

    def play_fragment(self, now, replica):
        self.router.handle_fragment(now, int(replica))

    def play_feed_fragment(self, now, replica):
        self.router.handle_feed_fragment(now, int(replica))

    def play_connected(self, now, replica, *words):
        self.router.handle_connected(now, int(replica), parse_time(words[4]), parse_pulse(*words[:4]))

    def play_disconnected(self, _, replica):
        self.router.handle_disconnected(int(replica))

    def play_response(self, now, replica, *words):
        response = pb.PipelineResponse(pulse=parse_pulse(*words[:4]), answers=map(parse_answer, words[4:]))
        self.router.handle_response(now, int(replica), response)

    def play_tick(self, now):
        next_tick = self.router.tick(now)
        if self.favourite != self.router.favourite:
            self.favourite = self.router.favourite
            self.decide("favourite", self.favourite)
        if self.resting != sorted(self.router.resting):
            self.resting = sorted(self.router.resting)
            self.decide("resting", *self.resting)
        if self.next_tick != next_tick:
            self.next_tick = next_tick
            self.decide("next", f"{Decimal(next_tick) / 1_000_000:.6f}".removesuffix(".000000"))

    def decide(self, *words):
        self.lines.append("  " + " ".join(map(str, words)))

    def send(self, replica, message):
        tags = [f"{call.tag >> 16}.{call.tag & 0xFFFF}{'*' * call.backlog}" for call in message.calls]
        self.decide("send" if tags else "probe", replica, *tags)

    def hang_up(self, replica):
        self.decide("hang_up", replica)

    def finish(self, id, result):
        if result.answer is not None:
            return self.decide("answered", id)
        verb, error = (
            ("gave_up", result.last_refusal) if result.refusal is None else ("refused", result.refusal)
        )
        code = "-" if error is None else Error.Code.Name(error.code)
        self.decide(verb, id, code, "in_doubt" if result.in_doubt else "not_written")


def parse_time(text):
    return inf if text == "never" else int(Decimal(text) * 1_000_000)


def parse_pulse(state, position, expected_wait_us, received):
    return pb.Pulse(
        serving=state.startswith("serving"),
        overloaded=state.endswith("overloaded"),
        position=int(position),
        expected_wait_us=int(expected_wait_us),
        received=int(received),
    )


def parse_answer(text):
    call, attempt, outcome, *rest = re.split("[.=/]", text)
    tag = int(call) << 16 | int(attempt)
    if outcome == "ok":
        return pb.Answer(tag=tag, append={})
    if outcome == "unreadable":
        return pb.Answer(tag=tag)
    return pb.Answer(
        tag=tag, error=Error(code=outcome, retry_after_ms=int(rest[0]), not_kept="not_kept" in rest)
    )

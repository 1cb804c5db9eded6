"""What a user needs before the first call: addresses, and dependencies that can load the package."""

import re
import unittest
from pathlib import Path

from quorumline import Client, errors
from quorumline._members import is_host_and_port

PROJECT = Path(__file__).parent.parent


class Setup(unittest.TestCase):
    def test_a_malformed_address_is_refused(self):
        for address in [
            "",
            "a",
            "a:",
            ":1",
            "a:0",
            "a:65536",
            "a:x",
            "a b:1",
            "a,b:1",
            "u@a:1",
            "http://a:1",
        ]:
            with self.subTest(address), self.assertRaises(errors.Invalid):
                Client(["127.0.0.1:1", address])
        self.assertTrue(is_host_and_port("[::1]:7400") and is_host_and_port("log_1.example.:7400"))

    def test_the_oldest_protobuf_that_we_allow_can_load_the_stubs(self):
        def version(path, before):
            return [*map(int, re.search(rf"{before}([\d.]+)", (PROJECT / path).read_text())[1].split("."))]

        generator = version("src/quorumline/v1/log_pb2.py", "Protobuf Python Version: ")
        self.assertGreaterEqual(version("pyproject.toml", "protobuf>="), generator)

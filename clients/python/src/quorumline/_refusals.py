"""Tells an outage from a cluster that will never serve this session again, as after a restore.

One address that refuses may be a clone's, beside a cluster that is only down. So most addresses must refuse,
and must have done so for a while, since one name can lead to several nodes, and new credentials may be on
their way.
"""

from . import _limits as limits
from .v1.error_pb2 import Error

# OpenSSL's words for a certificate of an unknown authority. Only the text of TLS's error comes through gRPC.
_UNKNOWN_AUTHORITY = ("unable to get local issuer certificate", "signed certificate in certificate chain")


class RefusedError(Exception):
    """The node is of another cluster, or another history, than the session."""


def is_refusal(failure: Error) -> bool:
    return failure.other_history or any(words in failure.message for words in _UNKNOWN_AUTHORITY)


class Refusals:
    def __init__(self, addresses: int) -> None:
        # Since when each address has refused the session at every attempt to connect.
        self._since: list[float | None] = [None] * addresses

    def handle_failure(self, now: float, replica: int, *, is_refusal: bool) -> None:
        if not is_refusal:
            self._since[replica] = None
        elif self._since[replica] is None:
            self._since[replica] = now

    def handle_connected(self, replica: int) -> None:
        self._since[replica] = None

    def lasting(self, now: float) -> int:
        """How many addresses have refused for long enough."""
        return sum(since is not None and now >= since + limits.REFUSAL_PATIENCE for since in self._since)

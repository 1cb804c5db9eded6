"""Joins the fragments in which a node sends a large response."""

from collections.abc import Callable
from typing import Any

import grpc
from google.protobuf.message import DecodeError

from . import _limits as limits

# The header of a call whose large responses may come in fragments.
TAKES_FRAGMENTS = ("quorumline-fragments", "1")


async def read_whole(call: Any, handle_fragment: Callable[[], None]) -> Any:
    """Like the call's own `read`, it gives a response, `EOF`, or None for bytes that do not parse."""
    joined = bytearray()
    while len(joined) <= limits.MESSAGE_BYTES_MAX:
        response = await call.read()
        if response is grpc.aio.EOF or response is None or not response.HasField("fragment"):
            return response
        handle_fragment()
        joined += response.fragment
        if response.is_last_fragment:
            try:
                return response.FromString(bytes(joined))
            except DecodeError:
                break
    return None

"""The Python client for Quorumline, a strongly consistent shared log.

A `Client` keeps a connection to every address and uses the one that answers soonest. When that replica falls
silent, which shows within about 50 ms, open calls are sent to the next best under the same request IDs, so
each append is written once.
"""

from . import errors
from ._client import Client, Election, OrderedStream
from ._credentials import Credentials
from ._lock import Lock
from ._observer import Leader, Observer
from ._subscription import Event, Snapshot, SnapshotBegin, SnapshotEnd, Subscription, Tail
from ._values import (
    AsOf,
    Batch,
    Entry,
    GetResult,
    Lease,
    ListResult,
    Mark,
    ReadResult,
    RequestId,
    Session,
)

__all__ = [
    "AsOf",
    "Batch",
    "Client",
    "Credentials",
    "Election",
    "Entry",
    "Event",
    "GetResult",
    "Leader",
    "Lease",
    "ListResult",
    "Lock",
    "Mark",
    "Observer",
    "OrderedStream",
    "ReadResult",
    "RequestId",
    "Session",
    "Snapshot",
    "SnapshotBegin",
    "SnapshotEnd",
    "Subscription",
    "Tail",
    "errors",
]

"""The Python client for Quorumline, a strongly consistent shared log.

A `Client` connects to every address and uses the one that answers soonest. When that replica falls
silent, which shows within about 50 ms, open calls are sent to the next best under the same request IDs, so
each append is written once. It needs asyncio; `quorumline.blocking.Client` does not.
"""

from . import errors
from ._client import Client, Election, OrderedStream
from ._consumer import Consumer
from ._credentials import Credentials
from ._granted import LeaseInfo
from ._lock import Lock
from ._mirror import Change, Mirror
from ._objects import Object
from ._observer import Leader, Observer
from ._ops import (
    ALL_KEYS,
    Compare,
    DeleteOp,
    Key,
    KeyRange,
    Keys,
    Op,
    Prefix,
    Prefixes,
    PutOp,
    ReadOp,
    Txn,
    rest_of,
)
from ._past import HistoryResult, StreamInfo
from ._subscription import Event, Snapshot, SnapshotBegin, SnapshotEnd, Subscription, Tail
from ._txn import Committed, OpResult, QueryResult, RangeResult, TxnResult
from ._values import (
    AsOf,
    Batch,
    Entry,
    GetResult,
    Lease,
    LeaseEnd,
    LeaseId,
    ListResult,
    Mark,
    Meta,
    ReadResult,
    RequestId,
    Session,
)

__all__ = [
    "ALL_KEYS",
    "AsOf",
    "Batch",
    "Change",
    "Client",
    "Committed",
    "Compare",
    "Consumer",
    "Credentials",
    "DeleteOp",
    "Election",
    "Entry",
    "Event",
    "GetResult",
    "HistoryResult",
    "Key",
    "KeyRange",
    "Keys",
    "Leader",
    "Lease",
    "LeaseEnd",
    "LeaseId",
    "LeaseInfo",
    "ListResult",
    "Lock",
    "Mark",
    "Meta",
    "Mirror",
    "Object",
    "Observer",
    "Op",
    "OpResult",
    "OrderedStream",
    "Prefix",
    "Prefixes",
    "PutOp",
    "QueryResult",
    "RangeResult",
    "ReadOp",
    "ReadResult",
    "RequestId",
    "Session",
    "Snapshot",
    "SnapshotBegin",
    "SnapshotEnd",
    "StreamInfo",
    "Subscription",
    "Tail",
    "Txn",
    "TxnResult",
    "errors",
    "rest_of",
]

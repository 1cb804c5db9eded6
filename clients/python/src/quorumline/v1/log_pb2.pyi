from quorumline.v1 import append_pb2 as _append_pb2
from quorumline.v1 import error_pb2 as _error_pb2
from quorumline.v1 import history_pb2 as _history_pb2
from quorumline.v1 import lease_pb2 as _lease_pb2
from quorumline.v1 import read_pb2 as _read_pb2
from quorumline.v1 import txn_pb2 as _txn_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class PipelineRequest(_message.Message):
    __slots__ = ("calls", "mark", "is_local")
    CALLS_FIELD_NUMBER: _ClassVar[int]
    MARK_FIELD_NUMBER: _ClassVar[int]
    IS_LOCAL_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    mark: _read_pb2.Mark
    is_local: bool
    def __init__(self, calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ..., mark: _Optional[_Union[_read_pb2.Mark, _Mapping]] = ..., is_local: _Optional[bool] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ("tag", "append", "get", "read", "list", "query", "leases", "history", "streams", "backlog", "forwarded_keys")
    TAG_FIELD_NUMBER: _ClassVar[int]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    LIST_FIELD_NUMBER: _ClassVar[int]
    QUERY_FIELD_NUMBER: _ClassVar[int]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    BACKLOG_FIELD_NUMBER: _ClassVar[int]
    FORWARDED_KEYS_FIELD_NUMBER: _ClassVar[int]
    tag: int
    append: _append_pb2.AppendRequest
    get: _read_pb2.GetRequest
    read: _read_pb2.ReadRequest
    list: _read_pb2.ListRequest
    query: _txn_pb2.QueryRequest
    leases: _lease_pb2.LeasesRequest
    history: _history_pb2.HistoryRequest
    streams: _history_pb2.StreamsRequest
    backlog: bool
    forwarded_keys: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, tag: _Optional[int] = ..., append: _Optional[_Union[_append_pb2.AppendRequest, _Mapping]] = ..., get: _Optional[_Union[_read_pb2.GetRequest, _Mapping]] = ..., read: _Optional[_Union[_read_pb2.ReadRequest, _Mapping]] = ..., list: _Optional[_Union[_read_pb2.ListRequest, _Mapping]] = ..., query: _Optional[_Union[_txn_pb2.QueryRequest, _Mapping]] = ..., leases: _Optional[_Union[_lease_pb2.LeasesRequest, _Mapping]] = ..., history: _Optional[_Union[_history_pb2.HistoryRequest, _Mapping]] = ..., streams: _Optional[_Union[_history_pb2.StreamsRequest, _Mapping]] = ..., backlog: _Optional[bool] = ..., forwarded_keys: _Optional[_Iterable[int]] = ...) -> None: ...

class PipelineResponse(_message.Message):
    __slots__ = ("answers", "pulse", "mark", "members", "lost", "shortcut_token", "fragment", "is_last_fragment")
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    PULSE_FIELD_NUMBER: _ClassVar[int]
    MARK_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    SHORTCUT_TOKEN_FIELD_NUMBER: _ClassVar[int]
    FRAGMENT_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FRAGMENT_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    pulse: Pulse
    mark: _read_pb2.Mark
    members: MemberAddresses
    lost: _containers.RepeatedCompositeFieldContainer[_read_pb2.Gap]
    shortcut_token: int
    fragment: bytes
    is_last_fragment: bool
    def __init__(self, answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ..., pulse: _Optional[_Union[Pulse, _Mapping]] = ..., mark: _Optional[_Union[_read_pb2.Mark, _Mapping]] = ..., members: _Optional[_Union[MemberAddresses, _Mapping]] = ..., lost: _Optional[_Iterable[_Union[_read_pb2.Gap, _Mapping]]] = ..., shortcut_token: _Optional[int] = ..., fragment: _Optional[bytes] = ..., is_last_fragment: _Optional[bool] = ...) -> None: ...

class MemberAddresses(_message.Message):
    __slots__ = ("version", "addresses")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    version: int
    addresses: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, version: _Optional[int] = ..., addresses: _Optional[_Iterable[str]] = ...) -> None: ...

class Answer(_message.Message):
    __slots__ = ("tag", "append", "get", "read", "list", "query", "leases", "history", "streams", "error")
    TAG_FIELD_NUMBER: _ClassVar[int]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    LIST_FIELD_NUMBER: _ClassVar[int]
    QUERY_FIELD_NUMBER: _ClassVar[int]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    tag: int
    append: _append_pb2.AppendResponse
    get: _read_pb2.GetResponse
    read: _read_pb2.ReadResponse
    list: _read_pb2.ListResponse
    query: _txn_pb2.QueryResponse
    leases: _lease_pb2.LeasesResponse
    history: _history_pb2.HistoryResponse
    streams: _history_pb2.StreamsResponse
    error: _error_pb2.Error
    def __init__(self, tag: _Optional[int] = ..., append: _Optional[_Union[_append_pb2.AppendResponse, _Mapping]] = ..., get: _Optional[_Union[_read_pb2.GetResponse, _Mapping]] = ..., read: _Optional[_Union[_read_pb2.ReadResponse, _Mapping]] = ..., list: _Optional[_Union[_read_pb2.ListResponse, _Mapping]] = ..., query: _Optional[_Union[_txn_pb2.QueryResponse, _Mapping]] = ..., leases: _Optional[_Union[_lease_pb2.LeasesResponse, _Mapping]] = ..., history: _Optional[_Union[_history_pb2.HistoryResponse, _Mapping]] = ..., streams: _Optional[_Union[_history_pb2.StreamsResponse, _Mapping]] = ..., error: _Optional[_Union[_error_pb2.Error, _Mapping]] = ...) -> None: ...

class Pulse(_message.Message):
    __slots__ = ("cluster", "position", "serving", "expected_wait_us", "received", "overloaded", "only_forwards", "behind_at", "credit_bytes")
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    SERVING_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_WAIT_US_FIELD_NUMBER: _ClassVar[int]
    RECEIVED_FIELD_NUMBER: _ClassVar[int]
    OVERLOADED_FIELD_NUMBER: _ClassVar[int]
    ONLY_FORWARDS_FIELD_NUMBER: _ClassVar[int]
    BEHIND_AT_FIELD_NUMBER: _ClassVar[int]
    CREDIT_BYTES_FIELD_NUMBER: _ClassVar[int]
    cluster: int
    position: int
    serving: bool
    expected_wait_us: int
    received: int
    overloaded: bool
    only_forwards: bool
    behind_at: int
    credit_bytes: int
    def __init__(self, cluster: _Optional[int] = ..., position: _Optional[int] = ..., serving: _Optional[bool] = ..., expected_wait_us: _Optional[int] = ..., received: _Optional[int] = ..., overloaded: _Optional[bool] = ..., only_forwards: _Optional[bool] = ..., behind_at: _Optional[int] = ..., credit_bytes: _Optional[int] = ...) -> None: ...

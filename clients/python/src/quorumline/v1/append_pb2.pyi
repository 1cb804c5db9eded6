from quorumline.v1 import history_pb2 as _history_pb2
from quorumline.v1 import lease_pb2 as _lease_pb2
from quorumline.v1 import txn_pb2 as _txn_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class RequestId(_message.Message):
    __slots__ = ("client", "born", "sequence")
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    BORN_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    client: int
    born: int
    sequence: int
    def __init__(self, client: _Optional[int] = ..., born: _Optional[int] = ..., sequence: _Optional[int] = ...) -> None: ...

class AppendRequest(_message.Message):
    __slots__ = ("id", "writes", "conditions", "after", "holding", "acquire", "renew", "release", "claim", "withdraw", "forwarded_for", "force", "txn", "grant", "keep_alive", "revoke", "compact", "skip_to_revision", "roll_back", "retain", "purge", "keeps_history")
    ID_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    HOLDING_FIELD_NUMBER: _ClassVar[int]
    ACQUIRE_FIELD_NUMBER: _ClassVar[int]
    RENEW_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    CLAIM_FIELD_NUMBER: _ClassVar[int]
    WITHDRAW_FIELD_NUMBER: _ClassVar[int]
    FORWARDED_FOR_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    GRANT_FIELD_NUMBER: _ClassVar[int]
    KEEP_ALIVE_FIELD_NUMBER: _ClassVar[int]
    REVOKE_FIELD_NUMBER: _ClassVar[int]
    COMPACT_FIELD_NUMBER: _ClassVar[int]
    SKIP_TO_REVISION_FIELD_NUMBER: _ClassVar[int]
    ROLL_BACK_FIELD_NUMBER: _ClassVar[int]
    RETAIN_FIELD_NUMBER: _ClassVar[int]
    PURGE_FIELD_NUMBER: _ClassVar[int]
    KEEPS_HISTORY_FIELD_NUMBER: _ClassVar[int]
    id: RequestId
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    conditions: _containers.RepeatedCompositeFieldContainer[Condition]
    after: int
    holding: int
    acquire: Acquire
    renew: int
    release: int
    claim: Claim
    withdraw: Withdraw
    forwarded_for: str
    force: bool
    txn: _txn_pb2.Txn
    grant: _lease_pb2.Grant
    keep_alive: _lease_pb2.KeepAlive
    revoke: int
    compact: int
    skip_to_revision: int
    roll_back: _history_pb2.RollBack
    retain: _history_pb2.Retain
    purge: bytes
    keeps_history: bool
    def __init__(self, id: _Optional[_Union[RequestId, _Mapping]] = ..., writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ..., conditions: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., after: _Optional[int] = ..., holding: _Optional[int] = ..., acquire: _Optional[_Union[Acquire, _Mapping]] = ..., renew: _Optional[int] = ..., release: _Optional[int] = ..., claim: _Optional[_Union[Claim, _Mapping]] = ..., withdraw: _Optional[_Union[Withdraw, _Mapping]] = ..., forwarded_for: _Optional[str] = ..., force: _Optional[bool] = ..., txn: _Optional[_Union[_txn_pb2.Txn, _Mapping]] = ..., grant: _Optional[_Union[_lease_pb2.Grant, _Mapping]] = ..., keep_alive: _Optional[_Union[_lease_pb2.KeepAlive, _Mapping]] = ..., revoke: _Optional[int] = ..., compact: _Optional[int] = ..., skip_to_revision: _Optional[int] = ..., roll_back: _Optional[_Union[_history_pb2.RollBack, _Mapping]] = ..., retain: _Optional[_Union[_history_pb2.Retain, _Mapping]] = ..., purge: _Optional[bytes] = ..., keeps_history: _Optional[bool] = ...) -> None: ...

class Acquire(_message.Message):
    __slots__ = ("key", "value", "ttl_ms", "guarded")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    GUARDED_FIELD_NUMBER: _ClassVar[int]
    key: str
    value: bytes
    ttl_ms: int
    guarded: bool
    def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., guarded: _Optional[bool] = ...) -> None: ...

class Claim(_message.Message):
    __slots__ = ("key", "value", "ttl_ms", "waiter", "place_ttl_ms")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    WAITER_FIELD_NUMBER: _ClassVar[int]
    PLACE_TTL_MS_FIELD_NUMBER: _ClassVar[int]
    key: str
    value: bytes
    ttl_ms: int
    waiter: int
    place_ttl_ms: int
    def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., waiter: _Optional[int] = ..., place_ttl_ms: _Optional[int] = ...) -> None: ...

class Withdraw(_message.Message):
    __slots__ = ("key", "waiter")
    KEY_FIELD_NUMBER: _ClassVar[int]
    WAITER_FIELD_NUMBER: _ClassVar[int]
    key: str
    waiter: int
    def __init__(self, key: _Optional[str] = ..., waiter: _Optional[int] = ...) -> None: ...

class TurnRequest(_message.Message):
    __slots__ = ("waiter", "ticket")
    WAITER_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    waiter: int
    ticket: int
    def __init__(self, waiter: _Optional[int] = ..., ticket: _Optional[int] = ...) -> None: ...

class TurnResponse(_message.Message):
    __slots__ = ("token", "fence")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    token: int
    fence: str
    def __init__(self, token: _Optional[int] = ..., fence: _Optional[str] = ...) -> None: ...

class Write(_message.Message):
    __slots__ = ("key", "value", "delete", "lease", "lease_id", "ttl_ms")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    LEASE_ID_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    key: str
    value: bytes
    delete: bool
    lease: int
    lease_id: int
    ttl_ms: int
    def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ..., delete: _Optional[bool] = ..., lease: _Optional[int] = ..., lease_id: _Optional[int] = ..., ttl_ms: _Optional[int] = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ("key", "position")
    KEY_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    key: str
    position: int
    def __init__(self, key: _Optional[str] = ..., position: _Optional[int] = ...) -> None: ...

class AppendResponse(_message.Message):
    __slots__ = ("position", "as_of", "fence", "revision", "txn", "lease_id", "ttls_ms", "denied", "ticket", "changed_keys")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    LEASE_ID_FIELD_NUMBER: _ClassVar[int]
    TTLS_MS_FIELD_NUMBER: _ClassVar[int]
    DENIED_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    CHANGED_KEYS_FIELD_NUMBER: _ClassVar[int]
    position: int
    as_of: int
    fence: str
    revision: int
    txn: _txn_pb2.TxnResult
    lease_id: int
    ttls_ms: _containers.RepeatedScalarFieldContainer[int]
    denied: _containers.RepeatedScalarFieldContainer[bool]
    ticket: int
    changed_keys: int
    def __init__(self, position: _Optional[int] = ..., as_of: _Optional[int] = ..., fence: _Optional[str] = ..., revision: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnResult, _Mapping]] = ..., lease_id: _Optional[int] = ..., ttls_ms: _Optional[_Iterable[int]] = ..., denied: _Optional[_Iterable[bool]] = ..., ticket: _Optional[int] = ..., changed_keys: _Optional[int] = ...) -> None: ...

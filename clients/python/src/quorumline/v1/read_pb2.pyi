from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Entry(_message.Message):
    __slots__ = ("position", "key", "value", "deleted", "continued", "token", "fence", "binary_key", "meta", "previous", "purged_by")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    CONTINUED_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    BINARY_KEY_FIELD_NUMBER: _ClassVar[int]
    META_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    PURGED_BY_FIELD_NUMBER: _ClassVar[int]
    position: int
    key: str
    value: bytes
    deleted: bool
    continued: bool
    token: int
    fence: str
    binary_key: bytes
    meta: Meta
    previous: Entry
    purged_by: int
    def __init__(self, position: _Optional[int] = ..., key: _Optional[str] = ..., value: _Optional[bytes] = ..., deleted: _Optional[bool] = ..., continued: _Optional[bool] = ..., token: _Optional[int] = ..., fence: _Optional[str] = ..., binary_key: _Optional[bytes] = ..., meta: _Optional[_Union[Meta, _Mapping]] = ..., previous: _Optional[_Union[Entry, _Mapping]] = ..., purged_by: _Optional[int] = ...) -> None: ...

class Meta(_message.Message):
    __slots__ = ("revision", "create_revision", "version", "author", "time_ms", "lease_id", "lease_token", "lease_end", "place", "request_length")
    class LeaseEnd(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        NONE: _ClassVar[Meta.LeaseEnd]
        EXPIRED: _ClassVar[Meta.LeaseEnd]
        RELEASED: _ClassVar[Meta.LeaseEnd]
    NONE: Meta.LeaseEnd
    EXPIRED: Meta.LeaseEnd
    RELEASED: Meta.LeaseEnd
    REVISION_FIELD_NUMBER: _ClassVar[int]
    CREATE_REVISION_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    AUTHOR_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    LEASE_ID_FIELD_NUMBER: _ClassVar[int]
    LEASE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    LEASE_END_FIELD_NUMBER: _ClassVar[int]
    PLACE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_LENGTH_FIELD_NUMBER: _ClassVar[int]
    revision: int
    create_revision: int
    version: int
    author: str
    time_ms: int
    lease_id: int
    lease_token: int
    lease_end: Meta.LeaseEnd
    place: int
    request_length: int
    def __init__(self, revision: _Optional[int] = ..., create_revision: _Optional[int] = ..., version: _Optional[int] = ..., author: _Optional[str] = ..., time_ms: _Optional[int] = ..., lease_id: _Optional[int] = ..., lease_token: _Optional[int] = ..., lease_end: _Optional[_Union[Meta.LeaseEnd, str]] = ..., place: _Optional[int] = ..., request_length: _Optional[int] = ...) -> None: ...

class Keys(_message.Message):
    __slots__ = ("key", "prefix", "range", "prefixes")
    KEY_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    prefix: bytes
    range: KeyRange
    prefixes: PrefixList
    def __init__(self, key: _Optional[bytes] = ..., prefix: _Optional[bytes] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ..., prefixes: _Optional[_Union[PrefixList, _Mapping]] = ...) -> None: ...

class PrefixList(_message.Message):
    __slots__ = ("prefixes",)
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    prefixes: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, prefixes: _Optional[_Iterable[str]] = ...) -> None: ...

class KeyRange(_message.Message):
    __slots__ = ("start", "end")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ...) -> None: ...

class Epoch(_message.Message):
    __slots__ = ("first", "name")
    FIRST_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    first: int
    name: int
    def __init__(self, first: _Optional[int] = ..., name: _Optional[int] = ...) -> None: ...

class Gap(_message.Message):
    __slots__ = ("first", "end", "history_id", "began_at_micros")
    FIRST_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    BEGAN_AT_MICROS_FIELD_NUMBER: _ClassVar[int]
    first: int
    end: int
    history_id: int
    began_at_micros: int
    def __init__(self, first: _Optional[int] = ..., end: _Optional[int] = ..., history_id: _Optional[int] = ..., began_at_micros: _Optional[int] = ...) -> None: ...

class Mark(_message.Message):
    __slots__ = ("first", "position", "epoch")
    FIRST_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    first: int
    position: int
    epoch: int
    def __init__(self, first: _Optional[int] = ..., position: _Optional[int] = ..., epoch: _Optional[int] = ...) -> None: ...

class Consistency(_message.Message):
    __slots__ = ("stale", "min_position")
    STALE_FIELD_NUMBER: _ClassVar[int]
    MIN_POSITION_FIELD_NUMBER: _ClassVar[int]
    stale: bool
    min_position: int
    def __init__(self, stale: _Optional[bool] = ..., min_position: _Optional[int] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ("key", "consistency", "with_epochs", "with_meta", "report")
    KEY_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    WITH_EPOCHS_FIELD_NUMBER: _ClassVar[int]
    WITH_META_FIELD_NUMBER: _ClassVar[int]
    REPORT_FIELD_NUMBER: _ClassVar[int]
    key: str
    consistency: Consistency
    with_epochs: bool
    with_meta: bool
    report: bytes
    def __init__(self, key: _Optional[str] = ..., consistency: _Optional[_Union[Consistency, _Mapping]] = ..., with_epochs: _Optional[bool] = ..., with_meta: _Optional[bool] = ..., report: _Optional[bytes] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ("entry", "position", "staleness_ms", "epochs", "moves", "awaited_moves", "revision", "compacted_revision")
    ENTRY_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    EPOCHS_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    AWAITED_MOVES_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    COMPACTED_REVISION_FIELD_NUMBER: _ClassVar[int]
    entry: Entry
    position: int
    staleness_ms: int
    epochs: _containers.RepeatedCompositeFieldContainer[Epoch]
    moves: int
    awaited_moves: int
    revision: int
    compacted_revision: int
    def __init__(self, entry: _Optional[_Union[Entry, _Mapping]] = ..., position: _Optional[int] = ..., staleness_ms: _Optional[int] = ..., epochs: _Optional[_Iterable[_Union[Epoch, _Mapping]]] = ..., moves: _Optional[int] = ..., awaited_moves: _Optional[int] = ..., revision: _Optional[int] = ..., compacted_revision: _Optional[int] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("limit", "prefix", "consistency", "with_meta", "from_time_ms", "forwards", "beyond_streams")
    FROM_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    WITH_META_FIELD_NUMBER: _ClassVar[int]
    FROM_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    FORWARDS_FIELD_NUMBER: _ClassVar[int]
    BEYOND_STREAMS_FIELD_NUMBER: _ClassVar[int]
    limit: int
    prefix: str
    consistency: Consistency
    with_meta: bool
    from_time_ms: int
    forwards: int
    beyond_streams: bool
    def __init__(self, limit: _Optional[int] = ..., prefix: _Optional[str] = ..., consistency: _Optional[_Union[Consistency, _Mapping]] = ..., with_meta: _Optional[bool] = ..., from_time_ms: _Optional[int] = ..., forwards: _Optional[int] = ..., beyond_streams: _Optional[bool] = ..., **kwargs) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("entries", "position", "next", "staleness_ms")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    position: int
    next: int
    staleness_ms: int
    def __init__(self, entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., position: _Optional[int] = ..., next: _Optional[int] = ..., staleness_ms: _Optional[int] = ...) -> None: ...

class ListRequest(_message.Message):
    __slots__ = ("prefix", "limit", "page", "consistency", "with_meta")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    WITH_META_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    limit: int
    page: bytes
    consistency: Consistency
    with_meta: bool
    def __init__(self, prefix: _Optional[str] = ..., limit: _Optional[int] = ..., page: _Optional[bytes] = ..., consistency: _Optional[_Union[Consistency, _Mapping]] = ..., with_meta: _Optional[bool] = ...) -> None: ...

class ListResponse(_message.Message):
    __slots__ = ("entries", "position", "next_page", "staleness_ms")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    position: int
    next_page: bytes
    staleness_ms: int
    def __init__(self, entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., position: _Optional[int] = ..., next_page: _Optional[bytes] = ..., staleness_ms: _Optional[int] = ...) -> None: ...

class SubscribeRequest(_message.Message):
    __slots__ = ("prefix", "snapshot", "cluster", "prefixes", "marks", "keys", "with_meta", "with_previous", "from_revision", "from_time_ms", "is_idle", "snapshot_by_position", "takes_packs", "with_ancestry")
    FROM_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    MARKS_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    WITH_META_FIELD_NUMBER: _ClassVar[int]
    WITH_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    FROM_REVISION_FIELD_NUMBER: _ClassVar[int]
    FROM_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    IS_IDLE_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_BY_POSITION_FIELD_NUMBER: _ClassVar[int]
    TAKES_PACKS_FIELD_NUMBER: _ClassVar[int]
    WITH_ANCESTRY_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    snapshot: bool
    cluster: int
    prefixes: _containers.RepeatedScalarFieldContainer[str]
    marks: _containers.RepeatedCompositeFieldContainer[Mark]
    keys: Keys
    with_meta: bool
    with_previous: bool
    from_revision: int
    from_time_ms: int
    is_idle: bool
    snapshot_by_position: bool
    takes_packs: bool
    with_ancestry: bool
    def __init__(self, prefix: _Optional[str] = ..., snapshot: _Optional[bool] = ..., cluster: _Optional[int] = ..., prefixes: _Optional[_Iterable[str]] = ..., marks: _Optional[_Iterable[_Union[Mark, _Mapping]]] = ..., keys: _Optional[_Union[Keys, _Mapping]] = ..., with_meta: _Optional[bool] = ..., with_previous: _Optional[bool] = ..., from_revision: _Optional[int] = ..., from_time_ms: _Optional[int] = ..., is_idle: _Optional[bool] = ..., snapshot_by_position: _Optional[bool] = ..., takes_packs: _Optional[bool] = ..., with_ancestry: _Optional[bool] = ..., **kwargs) -> None: ...

class SubscribePacedRequest(_message.Message):
    __slots__ = ("subscribe",)
    SUBSCRIBE_FIELD_NUMBER: _ClassVar[int]
    subscribe: SubscribeRequest
    def __init__(self, subscribe: _Optional[_Union[SubscribeRequest, _Mapping]] = ...) -> None: ...

class SubscribeResponse(_message.Message):
    __slots__ = ("part", "entries", "position", "staleness_ms", "head", "peers_head", "wants_ack", "cluster_version", "epochs", "mark", "gaps", "moves", "revision", "compacted_revision", "stop_position", "stop_revision", "is_checked", "time_ms", "uncompacted_position", "uncompacted_revision", "standstills", "clock_ms", "head_age_ms", "packs", "ancestry", "fragment", "is_last_fragment")
    class Part(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        TAIL: _ClassVar[SubscribeResponse.Part]
        SNAPSHOT: _ClassVar[SubscribeResponse.Part]
    TAIL: SubscribeResponse.Part
    SNAPSHOT: SubscribeResponse.Part
    PART_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    PEERS_HEAD_FIELD_NUMBER: _ClassVar[int]
    WANTS_ACK_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    EPOCHS_FIELD_NUMBER: _ClassVar[int]
    MARK_FIELD_NUMBER: _ClassVar[int]
    GAPS_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    COMPACTED_REVISION_FIELD_NUMBER: _ClassVar[int]
    STOP_POSITION_FIELD_NUMBER: _ClassVar[int]
    STOP_REVISION_FIELD_NUMBER: _ClassVar[int]
    IS_CHECKED_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    UNCOMPACTED_POSITION_FIELD_NUMBER: _ClassVar[int]
    UNCOMPACTED_REVISION_FIELD_NUMBER: _ClassVar[int]
    STANDSTILLS_FIELD_NUMBER: _ClassVar[int]
    CLOCK_MS_FIELD_NUMBER: _ClassVar[int]
    HEAD_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    PACKS_FIELD_NUMBER: _ClassVar[int]
    ANCESTRY_FIELD_NUMBER: _ClassVar[int]
    FRAGMENT_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FRAGMENT_FIELD_NUMBER: _ClassVar[int]
    part: SubscribeResponse.Part
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    position: int
    staleness_ms: int
    head: int
    peers_head: int
    wants_ack: bool
    cluster_version: int
    epochs: _containers.RepeatedCompositeFieldContainer[Epoch]
    mark: Mark
    gaps: _containers.RepeatedCompositeFieldContainer[Gap]
    moves: int
    revision: int
    compacted_revision: int
    stop_position: int
    stop_revision: int
    is_checked: bool
    time_ms: int
    uncompacted_position: int
    uncompacted_revision: int
    standstills: _containers.RepeatedCompositeFieldContainer[TimeSpan]
    clock_ms: int
    head_age_ms: int
    packs: _containers.RepeatedScalarFieldContainer[bytes]
    ancestry: Ancestry
    fragment: bytes
    is_last_fragment: bool
    def __init__(self, part: _Optional[_Union[SubscribeResponse.Part, str]] = ..., entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., position: _Optional[int] = ..., staleness_ms: _Optional[int] = ..., head: _Optional[int] = ..., peers_head: _Optional[int] = ..., wants_ack: _Optional[bool] = ..., cluster_version: _Optional[int] = ..., epochs: _Optional[_Iterable[_Union[Epoch, _Mapping]]] = ..., mark: _Optional[_Union[Mark, _Mapping]] = ..., gaps: _Optional[_Iterable[_Union[Gap, _Mapping]]] = ..., moves: _Optional[int] = ..., revision: _Optional[int] = ..., compacted_revision: _Optional[int] = ..., stop_position: _Optional[int] = ..., stop_revision: _Optional[int] = ..., is_checked: _Optional[bool] = ..., time_ms: _Optional[int] = ..., uncompacted_position: _Optional[int] = ..., uncompacted_revision: _Optional[int] = ..., standstills: _Optional[_Iterable[_Union[TimeSpan, _Mapping]]] = ..., clock_ms: _Optional[int] = ..., head_age_ms: _Optional[int] = ..., packs: _Optional[_Iterable[bytes]] = ..., ancestry: _Optional[_Union[Ancestry, _Mapping]] = ..., fragment: _Optional[bytes] = ..., is_last_fragment: _Optional[bool] = ...) -> None: ...

class Ancestry(_message.Message):
    __slots__ = ("origin", "resumed_at")
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    RESUMED_AT_FIELD_NUMBER: _ClassVar[int]
    origin: Mark
    resumed_at: int
    def __init__(self, origin: _Optional[_Union[Mark, _Mapping]] = ..., resumed_at: _Optional[int] = ...) -> None: ...

class TimeSpan(_message.Message):
    __slots__ = ("start_ms", "end_ms")
    START_MS_FIELD_NUMBER: _ClassVar[int]
    END_MS_FIELD_NUMBER: _ClassVar[int]
    start_ms: int
    end_ms: int
    def __init__(self, start_ms: _Optional[int] = ..., end_ms: _Optional[int] = ...) -> None: ...

"""What a transaction is made of: keys, comparisons and operations."""

from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from enum import Enum
from operator import index
from typing import Any, Final, Generic, TypeVar

from . import _limits as limits
from ._values import Lease, LeaseId, key_bytes, lease_fields
from .errors import Invalid
from .v1 import read_pb2, txn_pb2

Key = str | bytes
"""Any bytes. Text stands for its UTF-8, and the `Entry.key` of a key that is not UTF-8 for that key."""


@dataclass(frozen=True, slots=True)
class Prefix:
    """The keys that begin with this."""

    prefix: Key


@dataclass(frozen=True, slots=True)
class Prefixes:
    """For a watch, which then has the entries of all of them in one order. It takes nodes of 0.4.0."""

    prefixes: Sequence[str]


@dataclass(frozen=True, slots=True)
class KeyRange:
    """The keys from `start` on and before `end`, compared as bytes. Without an end it has no bound."""

    start: Key
    end: Key | None = None


class _All(Enum):
    KEYS = 0


ALL_KEYS: Final = _All.KEYS
"""The only way to delete every key: an empty prefix may be a variable that was never set."""

Keys = Key | Prefix | Prefixes | KeyRange | _All
"""One key, or a range. That leaves out rights and quotas, unless it lies within `.rights/` or `.quotas/`."""


def keys_message(keys: Keys) -> read_pb2.Keys:
    match keys:
        case Prefix(prefix):
            return read_pb2.Keys(prefix=key_bytes(prefix))
        case Prefixes(str()):
            raise Invalid("give a list of prefixes, not one string")
        case Prefixes(prefixes):
            if len(each := sorted(set(prefixes))) == 1:
                return keys_message(Prefix(each[0]))
            return read_pb2.Keys(prefixes=read_pb2.PrefixList(prefixes=each))
        case KeyRange(_, "" | b""):
            raise Invalid("the end of a range cannot be empty; leave it out for no bound")
        case KeyRange(start, end):
            bounds = read_pb2.KeyRange(start=key_bytes(start), end=key_bytes(end or b""))
            return read_pb2.Keys(range=bounds)
        case _All():
            return read_pb2.Keys(prefix=b"")
        case "" | b"":
            raise Invalid("a key cannot be empty")
    return read_pb2.Keys(key=key_bytes(keys))


def changed_keys_message(keys: Keys) -> read_pb2.Keys:
    """For keys that are to be deleted or rolled back."""
    match keys:
        case Prefix("" | b"") | KeyRange("" | b"", None):
            raise Invalid("to change every key, give ALL_KEYS in place of an empty prefix or start")
    return keys_message(keys)


def rest_of(keys: Keys, next_key: Key) -> Keys:
    """Those of the keys from a result's `next_key` on."""
    match keys:
        case Prefix(prefix) if stem := key_bytes(prefix).rstrip(b"\xff"):
            return KeyRange(next_key, stem[:-1] + bytes([stem[-1] + 1]))
        case Prefix() | _All():
            return KeyRange(next_key)
        case KeyRange(_, end):
            return KeyRange(next_key, end)
    return keys


_Operand = TypeVar("_Operand", bytes, int)


class Field(Generic[_Operand]):
    """One side of a comparison. Finish it with `==`, `!=`, `<` or `>`."""

    def __init__(self, keys: Keys, name: str) -> None:
        self._keys, self._name = keys_message(keys), name

    def __eq__(self, operand: _Operand) -> "Compare":  # type: ignore[override]
        return self._compare(txn_pb2.Compare.EQUAL, operand)

    def __ne__(self, operand: _Operand) -> "Compare":  # type: ignore[override]
        return self._compare(txn_pb2.Compare.NOT_EQUAL, operand)

    def __lt__(self, operand: _Operand) -> "Compare":
        return self._compare(txn_pb2.Compare.LESS, operand)

    def __gt__(self, operand: _Operand) -> "Compare":
        return self._compare(txn_pb2.Compare.GREATER, operand)

    def _compare(self, relation: Any, operand: Any) -> "Compare":
        message = txn_pb2.Compare(keys=self._keys, relation=relation)
        setattr(message, self._name, operand if self._name == "value" else index(operand))
        return Compare(message)


class Compare:
    """A condition of a `Txn`, such as `Compare.value("flags/dark") == b"on"`. `Meta` explains the fields.

    It holds if it does for each of the keys that exist. If none does, a comparison of values fails, and any
    other sees 0.
    """

    def __init__(self, message: txn_pb2.Compare) -> None:
        self._message = message

    def __bool__(self) -> bool:
        # Python would silently drop one side of `a and b`, or of `1 < version < 5`.
        raise TypeError("only the cluster can evaluate a comparison: list each one in a Txn's `when`")

    @staticmethod
    def exists(keys: Keys) -> "Compare":
        return Compare.version(keys) > 0

    @staticmethod
    def absent(keys: Keys) -> "Compare":
        return Compare.version(keys) == 0

    @staticmethod
    def value(keys: Keys) -> Field[bytes]:
        return Field(keys, "value")

    @staticmethod
    def position(keys: Keys) -> Field[int]:
        return Field(keys, "position")

    @staticmethod
    def revision(keys: Keys) -> Field[int]:
        return Field(keys, "revision")

    @staticmethod
    def create_revision(keys: Keys) -> Field[int]:
        return Field(keys, "create_revision")

    @staticmethod
    def version(keys: Keys) -> Field[int]:
        return Field(keys, "version")

    @staticmethod
    def lease_id(keys: Keys) -> Field[int]:
        return Field(keys, "lease_id")


@dataclass(frozen=True, slots=True)
class ReadOp:
    """Reads the latest entries of some keys, in order."""

    keys: Keys
    _: KW_ONLY
    limit: int = 0  # 0 for all.
    keys_only: bool = False  # Leaves out the values, and with them each entry's author, time and fence.
    count: bool = False  # Also counts all the keys, whatever the limit.
    count_only: bool = False  # Counts them, and returns no entries.
    at_revision: int = 0  # If not 0, reads as of this revision, or raises `Compacted` or `FutureRevision`.


@dataclass(frozen=True, slots=True)
class PutOp:
    """Writes one key. `lease`, `lease_id` and `ttl` are as in `Batch.put`."""

    key: Key
    value: bytes = b""
    _: KW_ONLY
    lease: Lease | None = None
    lease_id: LeaseId | None = None
    ttl: float | None = None
    with_previous: bool = False  # The result has the entry that it replaces, if any.
    # With either of these the key must exist, or the transaction raises `KeyAbsent`.
    keep_value: bool = False
    keep_lease: bool = False


@dataclass(frozen=True, slots=True)
class DeleteOp:
    """Deletes those of the keys that exist. More than about 50,000 raise `TooManyKeys`: see `delete_all`."""

    keys: Keys
    _: KW_ONLY
    limit: int = 0  # If not 0, deletes only the first so many.
    with_previous: bool = False  # The result has the entries that it deletes.


@dataclass(frozen=True, slots=True, kw_only=True)
class Txn:
    """Carries out `then` if every comparison in `when` holds, and else `otherwise`, all under one revision.

    Every comparison, a nested one too, sees the keys as they were before. Each operation sees those before
    it. The caller needs the rights for both branches.
    """

    when: Sequence[Compare] = ()
    then: Sequence["Op"] = ()
    otherwise: Sequence["Op"] = ()


Op = ReadOp | PutOp | DeleteOp | Txn


def txn_message(txn: Txn, depth: int = 0) -> txn_pb2.Txn:
    # A replica could not even decode a much deeper one, which would break the pipeline for all calls.
    if depth >= limits.TXN_LEVELS_MAX:
        raise Invalid(f"a transaction can have {limits.TXN_LEVELS_MAX} levels")
    if not all(isinstance(part, Sequence) for part in (txn.when, txn.then, txn.otherwise)):
        raise TypeError("a Txn's `when`, `then` and `otherwise` are lists")
    return txn_pb2.Txn(
        compares=[compare._message for compare in txn.when],
        then=[_op_message(op, depth) for op in txn.then],
        otherwise=[_op_message(op, depth) for op in txn.otherwise],
    )


def _op_message(op: Op, depth: int) -> txn_pb2.Op:
    match op:
        case ReadOp():
            read = txn_pb2.ReadOp(keys=keys_message(op.keys), limit=op.limit, keys_only=op.keys_only)
            read.count, read.count_only, read.at_revision = op.count, op.count_only, op.at_revision
            return txn_pb2.Op(read=read)
        case PutOp():
            put = txn_pb2.PutOp(key=key_bytes(op.key), **lease_fields(op.lease, op.lease_id, op.ttl))
            put.value, put.with_previous = op.value, op.with_previous
            put.keep_value, put.keep_lease = op.keep_value, op.keep_lease
            return txn_pb2.Op(put=put)
        case DeleteOp():
            delete = txn_pb2.DeleteOp(keys=changed_keys_message(op.keys), with_previous=op.with_previous)
            delete.limit = op.limit
            return txn_pb2.Op(delete=delete)
        case Txn():
            return txn_pb2.Op(txn=txn_message(op, depth + 1))
    raise TypeError(f"{op!r} is not a ReadOp, a PutOp, a DeleteOp or a Txn")

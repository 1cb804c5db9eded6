"""What can go wrong, sorted by what the caller should do about it.

The client has already retried whatever is worth retrying. An append that fails was not written and never will
be, except with `OutcomeUnknown` and `IdTooOld`.
"""

from typing import TYPE_CHECKING

from .v1 import error_pb2

if TYPE_CHECKING:
    from ._values import RequestId


class Error(Exception):
    """The base of all the others."""


class OutcomeUnknown(Error):
    """It may have been written, or may yet be. Sending it again under `id` is safe."""

    def __init__(self, id: "RequestId", reason: str) -> None:
        super().__init__(f"the outcome of append {id} is unknown: {reason}")
        self.id = id


class Unavailable(Error):
    """No replica took the call before the client's patience ran out."""


class ConditionFailed(Error):
    """`current` says at which position each key stood: 0 if it was absent."""

    def __init__(self, message: str, current: dict[str, int]) -> None:
        super().__init__(message)
        self.current = current


class Trimmed(Error):
    """The position is no longer kept: the log, or the past of those keys, begins at `first_position`."""

    def __init__(self, message: str, first_position: int) -> None:
        super().__init__(message)
        self.first_position = first_position


class Compacted(Error):
    """The revision is before the compaction point, which is `revision`."""

    def __init__(self, message: str, revision: int) -> None:
        super().__init__(message)
        self.revision = revision


class FutureRevision(Error):
    """The log has reached only `revision`."""

    def __init__(self, message: str, revision: int) -> None:
        super().__init__(message)
        self.revision = revision


class KeyAbsent(Error):
    """A put was to keep the value or the lease of a key that does not exist."""


class TooManyKeys(Error):
    """A transaction would compare or delete too much at once."""


class LeaseExists(Error):
    """A lease has the ID that was asked for."""


class IdTooOld(Error):
    """This attempt was not written, but the cluster no longer knows whether an earlier one was."""


class IdReused(Error):
    """The request ID was already used for other content."""


class OutOfOrder(Error):
    """An earlier append of this ordered stream failed."""


class LeaseGone(Error):
    """The lease has ended, or never was."""


class LeaseInDoubt(Error):
    """The holder of a `Lock` must stop. The lease has not run out yet, but soon may."""


class TableFull(Error):
    """The cluster holds as many leased keys, or services with rights, as it can."""


class QuotaExceeded(Error):
    """The append would take this service, or the cluster, over a quota. Deletes still work."""


class DiskFull(Error):
    """The replicas' disks are nearly full, and take no more values. Reads and deletes still work."""


class FuturePosition(Error):
    """The log has not reached the position."""


class PageExpired(Error):
    """The listing was read too slowly: start again from its first page."""


class Denied(Error):
    """The service lacks the right."""


class Invalid(Error):
    """The request is malformed or too large."""


class WrongCluster(Invalid):
    """The session has seen a log that is gone, as after a restore.

    Make a new client, and read again what you have cached.
    """


class Closed(Error):
    """The client, or the subscription, has been closed."""


_Code = error_pb2.Error
_KINDS: dict[int, type[Error]] = {
    _Code.INVALID: Invalid,
    _Code.WRONG_CLUSTER: WrongCluster,
    _Code.ID_REUSED: IdReused,
    _Code.ID_TOO_OLD: IdTooOld,
    _Code.OUT_OF_ORDER: OutOfOrder,
    _Code.FUTURE_POSITION: FuturePosition,
    _Code.PAGE_EXPIRED: PageExpired,
    _Code.DENIED: Denied,
    _Code.LEASE_GONE: LeaseGone,
    _Code.TABLE_FULL: TableFull,
    _Code.QUOTA_EXCEEDED: QuotaExceeded,
    _Code.DISK_FULL: DiskFull,
    _Code.KEY_ABSENT: KeyAbsent,
    _Code.LEASE_EXISTS: LeaseExists,
    _Code.TOO_MANY_KEYS: TooManyKeys,
}


def _error_of(refusal: error_pb2.Error) -> Error:
    if refusal.code == _Code.CONDITION_FAILED:
        return ConditionFailed(refusal.message, {at.key: at.position for at in refusal.current})
    if refusal.code == _Code.TRIMMED:
        return Trimmed(refusal.message, refusal.first_position)
    if refusal.code == _Code.COMPACTED:
        return Compacted(refusal.message, refusal.revision)
    if refusal.code == _Code.FUTURE_REVISION:
        return FutureRevision(refusal.message, refusal.revision)
    return _KINDS.get(refusal.code, Unavailable)(refusal.message)

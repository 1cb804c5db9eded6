package quorumline

import (
	"cmp"
	"errors"
	"fmt"

	"quorumline.example/quorumline/internal/pb"
)

// The kinds of failure, for [errors.Is]. The client has already retried whatever is worth retrying.
// An append that fails was not written and never will be, except with ErrOutcomeUnknown and ErrIDTooOld.
var (
	// ErrOutcomeUnknown means that the append may have been written, or may yet be.
	// Sending it again under [Error.ID] is safe.
	ErrOutcomeUnknown = errors.New("the outcome is unknown")
	// ErrUnavailable means that no replica took the call before patience ran out or the context ended.
	ErrUnavailable = errors.New("the cluster is unavailable")
	// ErrConditionFailed comes with [Error.Current].
	ErrConditionFailed = errors.New("a condition failed")
	// ErrTrimmed comes with [Error.FirstPosition].
	ErrTrimmed = errors.New("the position is no longer kept")
	// ErrIDTooOld means that this attempt was not written, but the cluster no longer knows about earlier ones.
	ErrIDTooOld = errors.New("the request ID is too old to check")
	// ErrLeaseInDoubt means that the holder of a [Lock] must stop. The lease has not run out yet, but soon may.
	ErrLeaseInDoubt = errors.New("the lease may end at any moment")
	// ErrQuotaExceeded means that the append would take this service, or the cluster, over a quota.
	ErrQuotaExceeded = errors.New("a quota is used up")
	// ErrDiskFull means that the replicas' disks take no more values. Reads and deletes still work.
	ErrDiskFull = errors.New("the disks are nearly full")
	// ErrCompacted and ErrFutureRevision come with [Error.Revision].
	ErrCompacted      = errors.New("the revision has been compacted")
	ErrFutureRevision = errors.New("the log has not reached the revision")
	// ErrKeyAbsent means that a put was to keep the value or the lease of a key that does not exist.
	ErrKeyAbsent = errors.New("the key is absent")
	// ErrTooManyKeys means that a transaction would compare or delete too much at once.
	ErrTooManyKeys = errors.New("too many keys")
	// ErrWrongCluster means that the session has seen a log that is gone, as after a restore. Make a new client, and
	// read again what you have cached. It also counts as ErrInvalid.
	ErrWrongCluster = fmt.Errorf("%w session", ErrInvalid)

	ErrLeaseExists    = errors.New("a lease has that ID")
	ErrIDReused       = errors.New("the request ID was used for other content")
	ErrOutOfOrder     = errors.New("an earlier append of this ordered stream failed")
	ErrLeaseGone      = errors.New("the lease has ended")
	ErrTableFull      = errors.New("a table is full")
	ErrFuturePosition = errors.New("the log has not reached the position")
	ErrPageExpired    = errors.New("the listing was read too slowly")
	ErrDenied         = errors.New("denied")
	ErrInvalid        = errors.New("invalid")
	ErrClosed         = errors.New("closed")
)

// Error has the details of a failed call, for [errors.As].
type Error struct {
	Kind          error // One of this package's Err values.
	Message       string
	ID            RequestID   // With ErrOutcomeUnknown.
	Current       []Condition // With ErrConditionFailed: where the keys stood.
	FirstPosition uint64      // With ErrTrimmed: the first position that is kept, of the log or of those keys' past.
	Revision      uint64      // With ErrCompacted, the compaction point. With ErrFutureRevision, the log's revision.

	cause error // The context's error or ErrClosed, if that is why we gave up.
}

func (e *Error) Error() string {
	return fmt.Sprintf("quorumline: %v: %s", e.Kind, e.Message)
}

func (e *Error) Is(kind error) bool { return errors.Is(e.Kind, kind) }
func (e *Error) Unwrap() error      { return e.cause }

func errorf(kind error, format string, arguments ...any) *Error {
	return &Error{Kind: kind, Message: fmt.Sprintf(format, arguments...)}
}

var kinds = map[pb.Error_Code]error{
	pb.Error_INVALID:          ErrInvalid,
	pb.Error_WRONG_CLUSTER:    ErrWrongCluster,
	pb.Error_CONDITION_FAILED: ErrConditionFailed,
	pb.Error_ID_REUSED:        ErrIDReused,
	pb.Error_ID_TOO_OLD:       ErrIDTooOld,
	pb.Error_OUT_OF_ORDER:     ErrOutOfOrder,
	pb.Error_TRIMMED:          ErrTrimmed,
	pb.Error_FUTURE_POSITION:  ErrFuturePosition,
	pb.Error_PAGE_EXPIRED:     ErrPageExpired,
	pb.Error_DENIED:           ErrDenied,
	pb.Error_LEASE_GONE:       ErrLeaseGone,
	pb.Error_TABLE_FULL:       ErrTableFull,
	pb.Error_QUOTA_EXCEEDED:   ErrQuotaExceeded,
	pb.Error_DISK_FULL:        ErrDiskFull,
	pb.Error_COMPACTED:        ErrCompacted,
	pb.Error_FUTURE_REVISION:  ErrFutureRevision,
	pb.Error_KEY_ABSENT:       ErrKeyAbsent,
	pb.Error_LEASE_EXISTS:     ErrLeaseExists,
	pb.Error_TOO_MANY_KEYS:    ErrTooManyKeys,
}

func errorOf(refusal *pb.Error) *Error {
	err := &Error{Kind: cmp.Or(kinds[refusal.Code], ErrUnavailable), Message: refusal.Message, FirstPosition: refusal.FirstPosition, Revision: refusal.Revision}
	for _, current := range refusal.Current {
		err.Current = append(err.Current, Condition{current.Key, current.Position})
	}
	return err
}

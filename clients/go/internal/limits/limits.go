// Package limits holds the client's bounds and delays, which are those of the Rust client.
// A wrong delay costs time or a duplicate send, never a right answer.
package limits

import "time"

// What both ends of a connection agree on.
const (
	CallBytesMax      = 4 << 20
	MessageBytesMax   = 8 << 20
	PulseInterval     = 20 * time.Millisecond
	HeartbeatInterval = time.Second
)

const (
	// Further calls wait for room.
	OpenBytesMax = 64 << 20
	// What a call counts for beyond its encoded size.
	CallOverheadBytes = 512
	// Calls share a message up to this size.
	MessageFillBytes = 64 << 10
	// A node sends a larger response in fragments, and reports a larger request while it arrives.
	UnfragmentedBytesMax = 24 << 10
	// Enough for one stream to fill a long, fast link.
	StreamWindowBytes = 8 << 20
	// So large that subscriptions which nobody reads do not stall the calls beside them.
	ConnectionWindowBytes = 1 << 30
	// A subscription takes in this much while its user is busy, and then stops acknowledging.
	ReadAheadBytes = 1 << 20
	// RequestBytesMax is the most of one request that a subscription puts together.
	RequestBytesMax = 128 << 20
	// What an entry counts for in that, beyond its key and its value.
	EntryOverheadBytes = 64

	// How late a pulse may be before its replica counts as silent. False alarms raise it; calm lowers it.
	// A replica that says it is overloaded has the most. A pulse that is SlackMax later again is no hiccup, so the
	// calls that its replica holds move whatever the hedging budget says.
	SlackMin    = 25 * time.Millisecond
	SlackMax    = 250 * time.Millisecond
	SlackMemory = 10 * time.Second
	// The most that a slow transfer earns, beyond SlackMax and a round trip, for its next fragment.
	FragmentGraceMax = 2 * time.Second
	// A round trip shows no queue if it exceeds the least one by no more than this and an eighth.
	ClearJitter = 5 * time.Millisecond
	// A path that shows no queue for this long beside a transfer does not share the transfer's thin link.
	ClearTime = 400 * time.Millisecond
	// The least round trip of a connection that was opened beside a transfer may include the transfer's queue. It is
	// believed only if it exceeds that of the transfer's own connection by no more than this.
	HiddenQueueMax = 100 * time.Millisecond
	// A large message is given time to cross a link this slow.
	ThinLinkBytesPerSecond = 8e6
	// TCPFirstWindowBytes gives it a round trip for each time that TCP's window must double from this size.
	TCPFirstWindowBytes = 14_000
	// If our own timer is this late we were not listening, and take as long again to read what came.
	OwnStall = 5 * time.Millisecond
	// The least gain for which calls move to a replica that is farther away.
	MoveGainMin = 20 * time.Millisecond

	// Between probes: of a replica that may beat the favourite, of any other, and once the client is idle.
	ProbeEager  = 100 * time.Millisecond
	ProbeActive = 3 * time.Second
	ProbeIdle   = 30 * time.Second
	// LoneCallGap: after a call that came this long after any other, the client probes as if it were not in use.
	LoneCallGap = 5 * time.Second
	// A client keeps only so many connections, once it has had no trouble, no subscription and few calls for RestDelay.
	IdleConnections = 3
	RestDelay       = 10 * time.Second
	// Its calls are few unless it has made BusyCalls more than one in each BusyCallGap.
	BusyCallGap = 500 * time.Millisecond
	BusyCalls   = 10
	// For this long after a failover, every replica is probed eagerly.
	Unsettled = 2 * time.Second

	// Hedges add at most this share to the calls, plus a trickle, averaged over the budget's memory.
	HedgeShare            = 0.2
	HedgeTricklePerSecond = 2.0
	HedgeMemory           = 10 * time.Second
	// The rate of a client that began to make calls more recently than this is averaged over this time.
	HedgeAgeMin = 100 * time.Millisecond
	// A call weighs one more in the budget for each time it holds this.
	HedgeUnitBytes = 2 << 10
	// While a majority is sound, a call that is this much later than expected is overdue, and goes to another replica.
	Overdue = 750 * time.Millisecond
	// How many overdue calls may try beyond the backlog's window.
	OverdueCallsMax = 32
	// A replica that is nearer than this is at the client's own site, and its cost is divided by the discount.
	LocalRoundTripMax = 5 * time.Millisecond
	LocalDiscount     = 4
	// How many refused calls each new append may take along as fresh ones, and how many each answer pays for.
	PromotionsMax = 2
	// The longest that a replica queues a call. It is part of the margin with which a refused call ends before its time.
	ShedMargin = 2 * time.Second
	// Keeps the reviews of all open calls to a small share of a core.
	ReviewGapPerCall = 25 * time.Microsecond
	// After a review, even news of a replica waits this long for each call that was older than Overdue.
	ReviewPausePerLateCall = 100 * time.Microsecond

	BackoffMin = 10 * time.Millisecond
	BackoffMax = 500 * time.Millisecond
	// The least time for which a silent connection is kept. It also takes the place of Overdue while no majority is
	// sound, or the client's own site is overloaded.
	ConnectionPatience = 4 * time.Second
	// How often it doubles while one new connection after another falls silent.
	HangUpDoublingsMax = 5
	// Between fresh attempts to open a socket, while the first is still under way.
	Redial = time.Second
	// A renewal that no replica answers asks for fresh connections whenever another part in HurrySteps of its remaining
	// time has passed. A link pauses between two such attempts, and the longer the more are open, so at most 45 are.
	HurrySteps         = 4
	HurryGapMin        = 10 * time.Millisecond
	HurryGapPerAttempt = time.Millisecond
	HurryPatience      = 2 * time.Second
	// A dial that takes this long has lost its first packet, which TCP sends again after a second.
	KnockResent = 900 * time.Millisecond
	// How often a link that has stopped knocking looks whether the silence is over.
	KnockPoll = 100 * time.Millisecond
	// A session is over once most addresses have refused it for this long, while no other serves.
	RefusalPatience = 5 * time.Second
	// A node that has no room for a connection says when to try again. We wait at most this long.
	CrowdedPauseMax = 10 * time.Second
	// StrandedPauseMax bounds the pauses, which double from Redial, between tries for a replica that serves.
	StrandedPauseMax = 8 * time.Second
	// CredentialsInterval is how often the folder of credentials is read again.
	CredentialsInterval = time.Second
	// How long a call is tried, unless the caller says otherwise.
	Patience = 20 * time.Second
	// An identity unused for this long is replaced, since the cluster may have forgotten it.
	IdentityIdle = time.Minute
	// So is one that was unused while the log grew by this many entries, each of which may be a new client's.
	IdentityIdlePositions = 25_000
	// A stream whose first response seemed over a second old is opened again after this long, once it has caught up.
	RedatingDelay = 5 * time.Second
	// How long a subscription stays with another replica when the favourite cannot feed it.
	Detour = 5 * time.Second
	// After leaving a replica because it is behind, a subscription stays away for AwayTimeMin, unless that has caught
	// up. If the replica has then overtaken it, it does not try again for HomeTimeMin.
	AwayTimeMin = 2 * time.Second
	HomeTimeMin = 20 * time.Second
	// A subscription is heavy once it has taken a second's worth more than this rate.
	HeavyBytesPerSecond = 128e3
	// It stays heavy for this long, and a connection over QUIC is kept for as long after it was last asked for.
	HeavyMemory = 30 * time.Second
	// Between a heavy subscription's probes of its source and of the favourite.
	ProbeHeavy = 200 * time.Millisecond
	// A heavy subscription keeps connections over QUIC ready to this many replicas besides its source.
	Standbys = 2
	// It keeps its source while that takes no longer than this to deliver a position known to exist.
	LagMax = 500 * time.Millisecond
	// A new source gets at least TrialRoundTrips. The time doubles with each move in vain, up to TrialMax.
	TrialRoundTrips = 10
	TrialMax        = 16 * time.Second
	// A connection over QUIC fails when nothing has arrived for this long.
	QUICSilenceMax = 4 * time.Second
	// How often a listing starts again because its position can no longer be listed.
	ListRestartsMax = 8
	// How many keys DeleteAll deletes in each transaction.
	DeletedKeys = 1000
	// How deeply transactions can be nested, the outermost included.
	TxnLevelsMax = 32
	// The largest object, and how much of one each message of an upload has.
	ObjectBytesMax     = 256 << 20
	ObjectMessageBytes = 64 << 10
	// An object's transfer that makes no progress for this long begins again, and then bears twice as much.
	ObjectStall = 10 * time.Second

	// A lock is renewed this many times in each time to live.
	LockRenewalsPerTTL = 3
	// The share of a lease's time to live for which a lock's holder relies on it. The rest allows for clocks that
	// run at different rates, and gives the holder time to stop. Unlike the delays above, a promise rests on it.
	LockTrustedShare = 0.9
	// How long a waiter keeps its place in a lock's queue without claiming it again, and so how long a dead one can
	// hold the queue up. On a slow network it is PlaceTTLCommits times what the last claim took.
	PlaceTTL        = 5 * time.Second
	PlaceTTLCommits = 4

	// A consumer of a quiet prefix saves its position this often while the retained log is written once over.
	ConsumerSavesPerLog = 8
	// How many unanswered claims of uploads a client remembers.
	StrayClaimsMax = 1024
	// How often a lock reads the clock, so that it soon notices that the machine has been suspended.
	LockCheckInterval = 50 * time.Millisecond
)

// Backoff is the pause after so many failures in a row.
func Backoff(failures int) time.Duration {
	return min(BackoffMin<<min(failures, 16), BackoffMax)
}

const (
	// MirrorSlackBytes says when a mirror's file is written afresh: once it has doubled, and grown by this much more.
	MirrorSlackBytes = 1 << 20
	// MirrorRecordBytes ends a record of that file, with the entry that takes it past this size.
	MirrorRecordBytes = 1 << 20
)

const (
	// DatingSpan is after how long any stream is opened again, since the allowance for the node's clock makes its
	// responses seem ever older.
	DatingSpan = 300 * time.Second
	// ScoutPatience is how long a mirror that is refused waits for an address to show which cluster it leads to.
	ScoutPatience = 20 * time.Second
	// A log whose node does not tell its ancestry counts as restored beyond JumpedPositionMin, and JumpMin beyond a
	// mirror's position.
	JumpedPositionMin = 1 << 50
	JumpMin           = 1_000_000
)

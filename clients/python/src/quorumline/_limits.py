"""The client's bounds and delays, which are those of the Rust client. Times are in seconds.

A wrong delay costs time or a duplicate send, never a right answer.
"""

from ._routing import limits as router

# What both ends of a connection agree on.
CALL_BYTES_MAX = 4 << 20
MESSAGE_BYTES_MAX = 8 << 20
HEARTBEAT_INTERVAL = 1.0

# Further calls wait for room.
OPEN_BYTES_MAX = router.OPEN_BYTES_MAX
# What a call counts for beyond its encoded size.
CALL_OVERHEAD_BYTES = 512
# The longest that new calls wait for the message before them to be written.
GATHERING_MAX = 0.002
# A subscription takes in this much while its user is busy, and then stops acknowledging.
READ_AHEAD_BYTES = 1 << 20
# The most of one request that a subscription puts together.
REQUEST_BYTES_MAX = 128 << 20
# What an entry counts for in that, beyond its encoded size.
ENTRY_OVERHEAD_BYTES = 64

# These mean the same as in the router, which counts nanoseconds.
PROBE_EAGER = router.PROBE_EAGER / router.SECOND
PROBE_ACTIVE = router.PROBE_ACTIVE / router.SECOND
BACKOFF_MAX = router.BACKOFF_MAX / router.SECOND
CONNECTION_PATIENCE = router.CONNECTION_PATIENCE / router.SECOND

# How long a call is tried, unless the caller says otherwise.
PATIENCE = 20.0
# While no replica serves, each link looks for another behind its address. Its pauses double up to this.
STRANDED_PAUSE_MAX = 8.0
# How often the folder of credentials is read again.
CREDENTIALS_INTERVAL = 1.0
# An identity unused for this long is replaced, since the cluster may have forgotten it.
IDENTITY_IDLE = 60.0
# So is one that was unused while the log grew by this many entries, each of which may be a new client's.
IDENTITY_IDLE_POSITIONS = 25_000
# By how much the clocks of a cluster's nodes are taken to differ.
CLOCK_SKEW_MAX = 1.0
# A stream whose first response seemed over a second old is opened again after this long.
REDATING_DELAY = 5.0
# How long a subscription stays with another replica when the favourite cannot feed it.
DETOUR = 5.0
# After leaving a replica because it is behind, a subscription stays away for this long, unless that has
# caught up. If the replica has then overtaken it, it does not try again for `HOME_TIME_MIN`.
AWAY_TIME_MIN = 2.0
HOME_TIME_MIN = 20.0
# A subscription is heavy once it has taken a second's worth more than this rate.
HEAVY_BYTES_PER_S = 128e3
# It stays heavy for this long, and a connection over QUIC is kept for as long after it was last asked for.
HEAVY_MEMORY = 30.0
# Between a heavy subscription's probes of its source and of the favourite.
PROBE_HEAVY = 0.2
# A heavy subscription keeps connections over QUIC ready to this many replicas besides its source.
STANDBYS = 2
# It keeps its source while that takes no longer than this to deliver a position known to exist.
LAG_MAX = 0.5
# A new source gets at least so many round trips. The time doubles with each move in vain, up to `TRIAL_MAX`.
TRIAL_ROUND_TRIPS = 10
TRIAL_MAX = 16.0
# A connection over QUIC fails when nothing has arrived for this long, and is tried again after `REDIAL`.
QUIC_SILENCE_MAX = 4.0
REDIAL = 1.0
# A session is over once most addresses have refused it for this long, while no other serves.
REFUSAL_PATIENCE = 5.0
# A renewal that no replica answers asks for fresh connections whenever another part in `HURRY_STEPS` of its
# remaining time has passed. A link pauses between two such attempts, and the longer the more are open, so at
# most 45 are.
HURRY_STEPS = 4
HURRY_GAP_MIN = 0.01
HURRY_GAP_PER_ATTEMPT = 0.001
HURRY_PATIENCE = 2.0
# A dial that takes this long has lost its first packet, which TCP sends again after a second.
KNOCK_RESENT = 0.9
# How often a link that has stopped knocking looks whether the silence is over.
KNOCK_POLL = 0.1
# A node that has no room for a connection says when to try again. We wait at most this long.
CROWDED_PAUSE_MAX = 10.0
# Enough for one stream to fill a long, fast link.
STREAM_WINDOW_BYTES = 8 << 20
# How often a listing starts again because its position can no longer be listed.
LIST_RESTARTS_MAX = 8
# How many keys `delete_all` deletes in each transaction.
DELETED_KEYS = 1000
# How deeply transactions can be nested, the outermost included.
TXN_LEVELS_MAX = 32
# The largest object, and how much of one each message of an upload has.
OBJECT_BYTES_MAX = 256 << 20
OBJECT_MESSAGE_BYTES = 64 << 10
# An object's transfer that makes no progress for this long begins again, and then bears twice as much.
OBJECT_STALL = 10.0

# A lock is renewed this many times in each time to live.
LOCK_RENEWALS_PER_TTL = 3
# The share of a lease's time to live for which a lock's holder relies on it. The rest allows for clocks that
# run at different rates, and gives the holder time to stop. Unlike the delays above, a promise rests on it.
LOCK_TRUSTED_SHARE = 0.9
# How long a waiter keeps its place in a lock's queue without claiming it again, and so how long a dead one
# can hold the queue up. On a slow network it is `PLACE_TTL_COMMITS` times what the last claim took.
PLACE_TTL = 5.0
PLACE_TTL_COMMITS = 4
# A consumer of a quiet prefix saves its position this often while the retained log is written once over.
CONSUMER_SAVES_PER_LOG = 8
# How many unanswered claims of uploads a client remembers.
STRAY_CLAIMS_MAX = 1024
# How often a lock reads the clock, so that it soon notices that the machine has been suspended.
LOCK_CHECK_INTERVAL = 0.05
# Until it ends, the block of a lost lock is cancelled this often in a time to live, or once a second.
LOCK_CANCELLATIONS_PER_TTL = 200


def backoff(failures: int) -> float:
    """The pause after so many failures in a row."""
    return router.backoff(failures) / router.SECOND


# A mirror's file is written afresh once it has doubled, and grown by this much more.
MIRROR_SLACK_BYTES = 1 << 20
# A record of that file ends with the entry that takes it past this size.
MIRROR_RECORD_BYTES = 1 << 20
# Any stream is opened again after this long, since the allowance for the node's clock makes its responses
# seem ever older.
DATING_SPAN = 300.0
# How long a mirror that is refused waits for an address to show which cluster it leads to.
SCOUT_PATIENCE = 20.0
# A log whose node does not tell its ancestry counts as restored beyond this position, and this far beyond a
# mirror's.
JUMPED_POSITION_MIN = 1 << 50
JUMP_MIN = 1_000_000

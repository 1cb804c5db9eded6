"""The router's bounds and delays, which are those of the Rust router.

Its times are whole nanoseconds, as in Rust and Go. With seconds in floating point, a timer that is due at
this very moment would be due or not by the luck of rounding.
"""

MS = 1_000_000
SECOND = 1_000 * MS

# What both ends of a connection agree on.
PULSE_INTERVAL = 20 * MS

# Calls share a message up to this size.
MESSAGE_FILL_BYTES = 64 << 10
# A node sends a larger response in fragments, and reports a larger request while it arrives.
UNFRAGMENTED_BYTES_MAX = 24 << 10
# The bytes of all open calls.
OPEN_BYTES_MAX = 64 << 20
# The most that a slow transfer earns, beyond SLACK_MAX and a round trip, for its next fragment.
FRAGMENT_GRACE_MAX = 2 * SECOND
# A round trip shows no queue if it exceeds the least one by no more than this and an eighth.
CLEAR_JITTER = 5 * MS
# A path that shows no queue for this long beside a transfer does not share the transfer's thin link.
CLEAR_TIME = 400 * MS
# The least round trip of a connection that was opened beside a transfer may include the transfer's queue.
# It is believed only if it exceeds that of the transfer's own connection by no more than this.
HIDDEN_QUEUE_MAX = 100 * MS

# How late a pulse may be before its replica counts as silent. False alarms raise it; calm lowers it.
SLACK_MIN = 25 * MS
# The most that the slack grows to, and the slack of a replica that says it is overloaded. A pulse that is
# this much later again is no hiccup, so the calls that its replica holds move whatever the budget says.
SLACK_MAX = 250 * MS
SLACK_MEMORY = 10 * SECOND
# A large message is given time to cross a link this slow.
THIN_LINK_BYTES_PER_S = 8_000_000
# It is also given a round trip for each time that TCP's window must double from this size.
TCP_FIRST_WINDOW_BYTES = 14_000
# If our own timer is this late we were not listening, and take as long again to read what came.
OWN_STALL = 5 * MS
# The least gain for which calls move to a replica that is farther away.
MOVE_GAIN_MIN = 20 * MS

# Between probes: of a replica that may beat the favourite, of any other, and once the client is idle.
PROBE_EAGER = 100 * MS
PROBE_ACTIVE = 3 * SECOND
PROBE_IDLE = 30 * SECOND
# After a call that came this long after any other, the client probes as if it were not in use.
LONE_CALL_GAP = 5 * SECOND
# A client keeps only so many connections, once it has had no trouble, no subscription and few calls for
# `REST_DELAY`. Its calls are few unless it has made `BUSY_CALLS` more than one in each `BUSY_CALL_GAP`.
IDLE_CONNECTIONS = 3
REST_DELAY = 10 * SECOND
BUSY_CALL_GAP = 500 * MS
BUSY_CALLS = 10
# For this long after a failover, every replica is probed eagerly.
UNSETTLED = 2 * SECOND

# Hedges add at most this share to the calls, plus a trickle, averaged over the budget's memory.
HEDGE_SHARE = 0.2
HEDGE_TRICKLE_PER_S = 2.0
HEDGE_MEMORY = 10 * SECOND
# The rate of a client that began to make calls more recently than this is averaged over this time.
HEDGE_AGE_MIN = 100 * MS
# A call weighs one more in the budget for each time it holds this.
HEDGE_UNIT_BYTES = 2 << 10
# While a majority is sound, a call this much later than expected is overdue, and goes to another replica.
OVERDUE = 750 * MS
# How many overdue calls may try beyond the backlog's window.
OVERDUE_CALLS_MAX = 32
# A replica that is nearer than this is at the client's own site, and its cost is divided by the discount.
LOCAL_ROUND_TRIP_MAX = 5 * SECOND // 1000
LOCAL_DISCOUNT = 4
# How many refused calls each new append may take along as fresh ones, and how many each answer pays for.
PROMOTIONS_MAX = 2
# The longest that a replica queues a call. It is part of the margin with which a refused call ends early.
SHED_MARGIN = 2 * SECOND
# Keeps the reviews of all open calls to a small share of a core.
REVIEW_GAP_PER_CALL = 25_000
# After a review, even news of a replica waits this long for each call that was older than OVERDUE.
REVIEW_PAUSE_PER_LATE_CALL = 100_000

BACKOFF_MIN = 10 * MS
BACKOFF_MAX = 500 * MS
# The least time for which a silent connection is kept. It also takes the place of OVERDUE while no majority
# is sound, or the client's own site is overloaded.
CONNECTION_PATIENCE = 4 * SECOND
# How often it doubles while one new connection after another falls silent.
HANG_UP_DOUBLINGS_MAX = 5


def backoff(failures: int) -> int:
    """The pause after so many failures in a row."""
    return min(BACKOFF_MIN << min(failures, 16), BACKOFF_MAX)


# How long appends pass over a follower that would not forward one.
DETOUR = 5 * SECOND

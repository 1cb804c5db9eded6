"""The client's bounds and delays, which are those of the Rust client. Times are in seconds.

A wrong delay costs time or a duplicate send, never a right answer.
"""

# What both ends of a connection agree on.
CALL_BYTES_MAX = 4 << 20
MESSAGE_BYTES_MAX = 8 << 20
PULSE_INTERVAL = 0.02
HEARTBEAT_INTERVAL = 1.0

# Further calls wait for room.
OPEN_BYTES_MAX = 64 << 20
# What a call counts for beyond its encoded size.
CALL_OVERHEAD_BYTES = 512
# Calls share a message up to this size.
MESSAGE_FILL_BYTES = 64 << 10

# How late a pulse may be before its replica counts as silent. False alarms raise it; calm lowers it.
SLACK_MIN = 0.025
SLACK_MAX = 0.2
SLACK_MEMORY = 10.0
SLACK_OVERLOADED = 0.25  # More for a replica that says it is overloaded.
# A large message is given time to cross a link this slow.
THIN_LINK_BYTES_PER_S = 8e6
# If our own timer is this late we were not listening, and take as long again to read what came.
OWN_STALL = 0.005
# Healthy replicas learn of an entry within this of one another.
LAG_NORMAL = 0.1
SIGHTINGS_MAX = 16
# The least gain for which calls move to a replica that is farther away.
MOVE_GAIN_MIN = 0.02

# Between probes: of a replica that may beat the favourite, of any other, and once the client is idle.
PROBE_EAGER = 0.1
PROBE_ACTIVE = 3.0
PROBE_IDLE = 30.0
# For this long after a failover, every replica is probed eagerly.
UNSETTLED = 2.0

# Hedges add at most this share to the calls, plus a trickle, averaged over the budget's memory.
HEDGE_SHARE = 0.2
HEDGE_TRICKLE_PER_S = 2.0
HEDGE_MEMORY = 10.0
# A pulse this late lets its replica's calls move without the budget.
GONE_AFTER = 0.25
# A call weighs one more in the budget for each time it holds this.
HEDGE_UNIT_BYTES = 64 << 10
# Added to four times the expected wait before a call is hedged with no other sign of trouble.
OVERDUE = 1.0
# Added to four times the expected wait for the margin with which a refused call ends before its time.
SHED_MARGIN = 2.0
# Keeps the reviews of all open calls to a small share of a core. Four times Rust's, as a review is slower.
REVIEW_GAP_PER_CALL = 100e-6

BACKOFF_MIN = 0.01
BACKOFF_MAX = 0.5
# The least time for which a silent connection is kept.
CONNECTION_PATIENCE = 4.0
# How long a call is tried, unless the caller says otherwise.
PATIENCE = 20.0
# An identity unused for this long is replaced, since the cluster may have forgotten it.
IDENTITY_IDLE = 60.0
# How long a subscription stays with another replica when the favourite cannot feed it.
DETOUR = 5.0
# How often a listing starts again because its position can no longer be listed.
LIST_RESTARTS_MAX = 8

# A lock is renewed this many times in each time to live.
LOCK_RENEWALS_PER_TTL = 3
# The share of a lease's time to live for which a lock's holder relies on it. The rest allows for clocks that
# run at different rates, and gives the holder time to stop. Unlike the delays above, a promise rests on it.
LOCK_TRUSTED_SHARE = 0.9


def backoff(failures: int) -> float:
    """The pause after so many failures in a row."""
    return min(BACKOFF_MIN * (1 << min(failures, 16)), BACKOFF_MAX)

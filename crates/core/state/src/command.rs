//! What can be asked of the log, and which requests are well formed.

use bytes::Bytes;

use crate::invalid::{Invalid, at_most, require, validate_key};
use crate::limits::*;
use crate::payer::Scope;
use crate::quotas::{self, Quota};
use crate::versions::VersionCommand;
use crate::write::{Write, validate_leased_key};
use crate::{KeyPrint, LeaseId, RequestId, Retention, ServiceName, Txn, is_control_key};
use crate::{policy, rights};

/// What a lane carries. Applying any command twice is the same as applying it once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Changes nothing, and encodes to no bytes. Once it is applied, so is everything that was
    /// acknowledged before it was submitted.
    Barrier,
    Request(Request),
    /// A member names its release, or an operator raises the cluster version.
    Version(VersionCommand),
    /// A replica saw a lease's time run out. Void if the lease has been renewed since.
    Expire {
        token: u64,
        renewals: u64,
    },
    /// Expires a granted lease, unless it has been renewed since.
    ExpireGranted {
        id: u64,
        renewals: u64,
    },
    /// Moves the log's time forward to so many milliseconds since 1970, if it is not there yet. A replica puts this in
    /// front of the other commands in its lane.
    Time {
        ms: u64,
    },
    /// The same, from a replica that has seen only the last `measured_ms` pass on a clock that cannot be set. Only those age
    /// a stream. Before cluster version 3 it is encoded as a plain time.
    MeasuredTime {
        ms: u64,
        measured_ms: u64,
        /// The replica knew that the log's time was ahead of its clock. Any other stamp that is behind was merely delayed.
        is_behind: bool,
    },
    /// A replica saw [`LEASE_TICK_MS`] pass since this many ticks had taken effect. Void if another tick came first, so
    /// no time is counted twice. From the ticks, a replica that restarts learns how old each lease is at least.
    Tick {
        ticks: u64,
    },
    /// Moves the [`crate::Stopwatch`], from cluster version 3 on.
    Reading(crate::Reading),
    /// Settles or changes how much of the log the cluster retains.
    LogRetention(crate::LogRetentionCommand),
    /// Changes the [`crate::KnownFollowers`], from cluster version 5 on.
    Followers(crate::FollowersCommand),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The author, whose rights apply. Each service has its own IDs.
    pub service: ServiceName,
    /// The followers that passed it on, in order. The replica authenticated the last, which alone vouches for
    /// the other names. Copies of one request may differ in this.
    pub forwarders: Vec<ServiceName>,
    /// The keys that the author and the followers have shown. The request is denied if one is revoked. Copies of one
    /// request may differ in this, and before cluster version 3 it is not encoded.
    pub key_prints: Vec<KeyPrint>,
    pub id: RequestId,
    /// In an ordered stream, the sequence number of the same client's request that must have an outcome first. Attempts
    /// of one request may differ in this.
    pub after: Option<u64>,
    pub operation: Operation,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    Append(Batch),
    /// Writes an absent key and starts a lease on it. The entry's position is the lease's token.
    Acquire {
        key: Bytes,
        value: Bytes,
        ttl_ms: u64,
        /// Whether the holder is one process, rather than anyone who knows the token. Only a release with `force` then
        /// frees the key early.
        guarded: bool,
    },
    Renew {
        token: u64,
    },
    /// Deletes the lease's key, and the keys tied to it.
    Release {
        token: u64,
        /// The caller knows that the holder has stopped, so a successor need not wait.
        force: bool,
    },
    Txn {
        txn: Txn,
        /// As in a [`Batch`].
        holding: Option<u64>,
        /// See [`crate::Allowance`]. Copies of one request may differ in this.
        allowance: u64,
        /// If it writes, the history of all keys is [kept until it is compacted](crate::Uncompacted).
        keeps_history: bool,
    },
    /// From cluster version 3 on.
    RollBack {
        roll_back: Box<crate::RollBack>,
        /// The plan. Attempts of one request may differ in this.
        txn: Txn,
        holding: Option<u64>,
    },
    /// Starts a lease that has no key of its own. Without an `id`, the machine chooses one.
    Grant {
        id: Option<u64>,
        ttl_ms: u64,
    },
    /// Starts the time of each of these granted leases again.
    KeepAlive {
        ids: Vec<u64>,
    },
    /// Ends a granted lease, and deletes the keys tied to it.
    Revoke {
        id: u64,
    },
    /// Gives up reading the keys as of any revision before this one.
    Compact {
        revision: u64,
    },
    /// Makes the log's revision at least this, so that a client which comes from another store never sees it fall.
    SkipToRevision {
        revision: u64,
    },
    /// Sets or ends the retention of the keys with this prefix.
    Retain {
        prefix: Bytes,
        retention: Option<Retention>,
        /// As in a condition on [`crate::SETTINGS_KEY`]. From cluster version 5 on.
        seen: Option<u64>,
    },
    /// Deletes a key, and has every store erase its earlier values.
    Purge {
        key: Bytes,
    },
    Claim(Claim),
    /// Gives up a waiter's place, or frees the lock if the waiter has got that meanwhile.
    Withdraw {
        key: Bytes,
        waiter: u64,
    },
}

/// Acquires a guarded lock if it is this waiter's turn. Otherwise it takes a place in the key's queue, or renews that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    pub key: Bytes,
    pub value: Bytes,
    pub ttl_ms: u64,
    /// Random. It is also the ID of the place's lease.
    pub waiter: u64,
    /// How long the place lasts without another claim.
    pub place_ttl_ms: u64,
}

/// Writes that take consecutive positions if every condition holds, and otherwise none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub writes: Vec<Write>,
    pub conditions: Vec<Condition>,
    /// The token of a lease that must still be held.
    pub holding: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Condition {
    pub key: Bytes,
    /// Where the key's latest entry must be. 0 requires that the key is absent.
    pub position: u64,
}

impl Command {
    pub fn expiry(lease: LeaseId, renewals: u64) -> Self {
        match lease {
            LeaseId::Token(token) => Self::Expire { token, renewals },
            LeaseId::Granted(id) => Self::ExpireGranted { id, renewals },
        }
    }

    /// Whether it writes rights or a quota that do not parse. The replica that took the request has validated it, so
    /// that replica knows words that this release lacks.
    pub(crate) fn has_unknown_words(&self) -> bool {
        let Self::Request(request) = self else { return false };
        request.operation.writes().any(|write| match (&write.key, &write.value) {
            (Some(key), Some(text)) if key == crate::COMPACTION_KEY => {
                crate::AutoCompaction::parse(text).is_err()
            }
            (Some(key), Some(text)) if key == crate::REQUEST_IDS_KEY => {
                crate::RequestIdLimits::parse(text).is_err()
            }
            (Some(key), Some(text)) if rights::is_rights_key(key) => {
                policy::validate(key, Some(text)).is_err()
            }
            (Some(key), Some(text)) if quotas::is_quota_key(key) => {
                Scope::of_key(key).is_none() || Quota::parse(text).is_err()
            }
            _ => false,
        })
    }
}

impl Request {
    /// An unconditional append by the root service.
    pub fn append(id: RequestId, writes: Vec<Write>) -> Self {
        let operation = Operation::Append(Batch { writes, ..Batch::default() });
        Self {
            service: ServiceName::root(),
            forwarders: Vec::new(),
            key_prints: Vec::new(),
            id,
            after: None,
            operation,
        }
    }

    /// The service whose quota the request's keys count against. That is the author, except that `root` has
    /// no quota: a follower that claims its name pays itself.
    pub(crate) fn payer(&self) -> &ServiceName {
        self.forwarders.last().filter(|_| self.service.is_root()).unwrap_or(&self.service)
    }

    /// Checks all that does not depend on the state. Only valid requests may be submitted.
    pub fn validate(&self) -> Result<(), Invalid> {
        require(
            self.after.is_none_or(|after| after < self.id.sequence),
            "a request can only follow one with a lower sequence number",
        )?;
        match &self.operation {
            Operation::Append(batch) => batch.validate(),
            Operation::Acquire { key, value, ttl_ms, .. } => validate_lock(key, value, *ttl_ms),
            Operation::Claim(Claim { key, value, ttl_ms, waiter, place_ttl_ms }) => {
                validate_lock(key, value, *ttl_ms)?;
                require(*waiter != 0, "a waiter's ID cannot be 0")?;
                require(
                    (LEASE_TTL_MS_MIN..=*ttl_ms).contains(place_ttl_ms),
                    "a place's time to live must be between one second and the lock's",
                )
            }
            Operation::Withdraw { key, .. } => validate_leased_key(key),
            Operation::Txn { txn, allowance, .. } => {
                let most = txn.allowance_max(quorumline_version::ClusterVersion::NEWEST);
                require(*allowance <= most, "a transaction's allowance is too large")?;
                txn.validate()
            }
            Operation::RollBack { txn, .. } => {
                txn.validate().and_then(|()| txn.validate_at(quorumline_version::ClusterVersion::FIRST))
            }
            Operation::Grant { id, ttl_ms } => {
                require(*id != Some(0), "a lease's ID cannot be 0")?;
                require(
                    (LEASE_TTL_MS_MIN..=GRANTED_TTL_MS_MAX).contains(ttl_ms),
                    "a lease's time to live must be between one second and 9,000,000,000 seconds",
                )
            }
            Operation::KeepAlive { ids } => {
                require(!ids.is_empty(), "a keep-alive needs at least one lease")?;
                at_most("the number of leases in a keep-alive", ids.len(), KEEP_ALIVE_LEASES_MAX)
            }
            Operation::SkipToRevision { revision } => {
                require(*revision <= FIRST_POSITION_MAX, "a revision must stay well below 2^53")
            }
            Operation::Purge { key } => {
                require(!is_control_key(key), "rights and quotas cannot be purged")?;
                validate_key(key)
            }
            Operation::Retain { prefix, retention, .. } => Retention::validate(prefix, *retention),
            Operation::Renew { .. }
            | Operation::Release { .. }
            | Operation::Revoke { .. }
            | Operation::Compact { .. } => Ok(()),
        }
    }
}

impl Operation {
    /// A batch's writes, or the puts on every branch of a transaction.
    pub fn writes(&self) -> impl Iterator<Item = &Write> {
        let (writes, puts) = match self {
            Self::Append(batch) => (&batch.writes[..], None),
            Self::Txn { txn, .. } | Self::RollBack { txn, .. } => (&[][..], Some(txn.all_puts())),
            _ => (&[][..], None),
        };
        writes.iter().chain(puts.into_iter().flatten())
    }

    /// Checks what depends on the cluster version. An earlier release stops at a command that it cannot read.
    pub fn validate_at(&self, version: quorumline_version::ClusterVersion) -> Result<(), Invalid> {
        let is_policy = |write: &Write| write.key.as_deref().is_some_and(policy::is_policy_key);
        let deletes_policy = || matches!(self, Self::Txn { txn, .. } if txn.all_deleted().any(|keys| policy::is_policy_key(keys.common_prefix())));
        require(
            version >= quorumline_version::ClusterVersion::V4
                || !(self.writes().any(is_policy) || deletes_policy()),
            "roles and identities need cluster version 4: run `quorumline raise-version 4`",
        )?;
        let grants_backup = |write: &Write| {
            write.key.as_deref().is_some_and(|key| rights::subject(key).is_some())
                && rights::rights_in(write.value.as_deref()).has_backup_rule()
        };
        require(
            version >= quorumline_version::ClusterVersion::V4 || !self.writes().any(grants_backup),
            "the right `backup` needs cluster version 4: run `quorumline raise-version 4`",
        )?;
        let sets_compaction =
            |write: &Write| write.key.as_ref().is_some_and(|key| key == crate::COMPACTION_KEY);
        require(
            version >= quorumline_version::ClusterVersion::V4 || !self.writes().any(sets_compaction),
            "automatic compaction needs cluster version 4: run `quorumline raise-version 4`",
        )?;
        match self {
            Self::Txn { txn, .. } => txn.validate_at(version),
            Self::Retain { seen: Some(_), .. } => require(
                version >= quorumline_version::ClusterVersion::V5,
                "a condition on a stream's settings needs cluster version 5",
            ),
            _ => Ok(()),
        }
    }

    /// Whether it stores a lease, a stream, or a value other than rights or a quota.
    pub(crate) fn is_growth(&self) -> bool {
        let grows =
            |write: &Write| write.value.is_some() && !write.key.as_deref().is_some_and(is_control_key);
        matches!(
            self,
            Self::Acquire { .. }
                | Self::Claim(_)
                | Self::Grant { .. }
                | Self::Retain { retention: Some(_), .. }
        ) || self.writes().any(grows)
    }
}

impl Batch {
    fn validate(&self) -> Result<(), Invalid> {
        require(!self.writes.is_empty(), "an append needs at least one entry")?;
        at_most("the number of entries in a batch", self.writes.len(), BATCH_WRITES_MAX)?;
        at_most("the number of conditions", self.conditions.len(), BATCH_CONDITIONS_MAX)?;
        self.writes.iter().try_for_each(|write| write.validate(VALUE_BYTES_MAX))?;
        self.conditions.iter().try_for_each(|condition| validate_key(&condition.key))?;
        at_most("a batch's size in bytes", self.payload_bytes(), BATCH_BYTES_MAX)
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        let written = self.writes.iter().flat_map(|write| [&write.key, &write.value]).flatten();
        written.chain(self.conditions.iter().map(|condition| &condition.key)).map(Bytes::len).sum()
    }
}

fn validate_lock(key: &[u8], value: &[u8], ttl_ms: u64) -> Result<(), Invalid> {
    require(
        (LEASE_TTL_MS_MIN..=LEASE_TTL_MS_MAX).contains(&ttl_ms),
        "a lease's time to live must be between one second and one day",
    )?;
    require(!is_control_key(key), "rights and quotas cannot be leased")?;
    validate_leased_key(key)?;
    at_most("a value's size in bytes", value.len(), VALUE_BYTES_MAX)
}

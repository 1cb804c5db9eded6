//! Commands as bytes.
//!
//! Written by hand so that decoded keys and values are slices of the lane's buffer, not copies.
//! Numbers are LEB128; an optional number or string starts with 0 for none.
//!
//! ```text
//! barrier    (no bytes)
//! request    version, REQUEST, service, issued_at, nonce (8 bytes), sequence, after?, operation
//!            version, FORWARDED, count, forwarders, and the same from `service` on
//!            version, KEY_PRINTS, count, prints (8 bytes each), and either of those from its kind on
//!            version, ALLOWANCE, allowance, and any of those from its kind on
//! advertise  version, ADVERTISE, member, release, oldest and newest cluster version, count, members
//! raise      version, RAISE, cluster version, count, members
//! expire     version, EXPIRE, token, renewals
//!            version, EXPIRE_GRANTED, ID, renewals
//! tick       version, TICK, ticks
//! time       version, TIME, milliseconds
//!            version, MEASURED_TIME, milliseconds, measured milliseconds
//! reading    version, READING, run, from and to milliseconds, cursor
//! retention  version, OFFER_RETENTION, member, bytes, count, members
//!            version, SET_RETENTION, bytes, changes
//!            version, SET_RETENTION_BY, bytes or 0, changes, milliseconds
//! followers  version, FOLLOWERS, count, those heard, count, those forgotten
//! ```
//!
//! A request's fingerprint is the hash of its encoded operation.

mod followers;
mod log_retention;
mod plain;
mod retain;
mod roll_back;
mod txn;

use bytes::{Buf, BufMut, Bytes};
use quorumline_version::{ClusterVersion, Formats, VersionRange, rehearsal};

pub(crate) use self::plain::{Plain, Put};
use crate::digest::digest;
use crate::format::{Malformed, Rules};
use crate::limits::FIRST_POSITION_MAX;
use crate::versions::{Release, VersionCommand};
use crate::{
    Batch, Claim, ClientId, Command, Condition, KeyPrint, Operation, Reading, Request, RequestId, RequestKey,
    ServiceName, Tie, Write,
};

const REQUEST: u64 = 0;
const EXPIRE: u64 = 1;
/// Written before release 0.1.0, which already gave it no effect.
const LOW_DISK: u64 = 2;
const FORWARDED: u64 = 3;
const ADVERTISE: u64 = 4;
const RAISE: u64 = 5;
const TICK: u64 = 8;
const TIME: u64 = 9;
const EXPIRE_GRANTED: u64 = 10;
const ALLOWANCE: u64 = 11;
const KEY_PRINTS: u64 = 12;
const MEASURED_TIME: u64 = 13;
const READING: u64 = 14;
const OFFER_RETENTION: u64 = 15;
const SET_RETENTION: u64 = 16;
const SET_RETENTION_BY: u64 = 17;
const FOLLOWERS: u64 = 25;

const APPEND: u64 = 0;
const ACQUIRE: u64 = 1;
const RENEW: u64 = 2;
const RELEASE: u64 = 3;
// Kinds of their own, not flags, so that a request which is retried across the upgrade from 0.1.0 keeps its fingerprint.
const ACQUIRE_GUARDED: u64 = 4;
const RELEASE_FORCED: u64 = 5;
const TXN: u64 = 6;
const GRANT: u64 = 7;
const KEEP_ALIVE: u64 = 8;
const REVOKE: u64 = 9;
const COMPACT: u64 = 10;
const SKIP_TO_REVISION: u64 = 11;
const RETAIN: u64 = 12;
const PURGE: u64 = 13;
const CLAIM: u64 = 14;
const WITHDRAW: u64 = 15;
const TXN_KEEPING_HISTORY: u64 = 16;
const ROLL_BACK: u64 = 17;
const RETAIN_IF_UNCHANGED: u64 = 18;

const TIE_TOKEN: u64 = 1;
const TIE_GRANTED: u64 = 2;
const TIE_TTL: u64 = 3;

impl Command {
    /// Encodes it for the first cluster version, as an old WAL holds it. To submit it, use [`Self::encode_at`].
    pub fn encode(&self) -> Bytes {
        self.encode_at(ClusterVersion::FIRST)
    }

    /// `version` must be one that the log has already reached.
    pub fn encode_at(&self, version: ClusterVersion) -> Bytes {
        match *self {
            Self::Barrier => Bytes::new(),
            Self::Request(ref request) => request.encode_at(version).1,
            Self::Version(ref command) => {
                let mut out = Writer(Vec::new());
                out.version(version).version_command(command);
                out.0.into()
            }
            Self::LogRetention(ref command) => {
                let mut out = Writer(Vec::new());
                out.version(version).log_retention(command);
                out.0.into()
            }
            Self::Followers(ref command) => {
                let mut out = Writer(Vec::new());
                out.version(version).followers(command);
                out.0.into()
            }
            Self::Tick { ticks } => {
                let mut out = Writer(Vec::new());
                out.version(version).number(TICK).number(ticks);
                out.0.into()
            }
            Self::Reading(Reading { run, from_ms, to_ms, cursor }) => {
                let mut out = Writer(Vec::new());
                out.version(version).number(READING).number(run).number(from_ms).number(to_ms).number(cursor);
                out.0.into()
            }
            Self::MeasuredTime { ms, measured_ms, is_behind } if version >= ClusterVersion::V3 => {
                let mut out = Writer(Vec::new());
                out.version(version)
                    .number(MEASURED_TIME)
                    .number(ms)
                    .number(measured_ms)
                    .number(is_behind.into());
                out.0.into()
            }
            Self::Time { ms } | Self::MeasuredTime { ms, .. } => {
                let mut out = Writer(Vec::new());
                out.version(version).number(TIME).number(ms);
                out.0.into()
            }
            Self::ExpireGranted { id, renewals } => {
                let mut out = Writer(Vec::new());
                out.version(version).number(EXPIRE_GRANTED).number(id).number(renewals);
                out.0.into()
            }
            Self::Expire { token, renewals } => {
                let mut out = Writer(Vec::new());
                out.version(version).number(EXPIRE).number(token).number(renewals);
                out.0.into()
            }
        }
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, Malformed> {
        decode(bytes).map(|(command, ..)| command)
    }

    /// The [`crate::Allowance`] of an encoded command. It reads only the first few bytes.
    pub fn allowance_of(bytes: &[u8]) -> u64 {
        let mut input = Reader { command: &Bytes::new(), rest: bytes };
        let has_one = input.rules().and_then(|_| input.number()) == Ok(ALLOWANCE);
        if has_one { input.number().unwrap_or(0) } else { 0 }
    }
}

impl Request {
    /// [`Self::encode_at`] the first cluster version, as an old WAL holds it.
    pub fn encode(&self) -> (RequestKey, Bytes) {
        self.encode_at(ClusterVersion::FIRST)
    }

    /// The key under which this request will be answered, and the command to submit. The key is the same at every
    /// `version`, so that a retry is recognised across a raise.
    pub fn encode_at(&self, version: ClusterVersion) -> (RequestKey, Bytes) {
        let size_hint = match &self.operation {
            Operation::Append(batch) => {
                batch.payload_bytes() + 8 * (batch.writes.len() + batch.conditions.len())
            }
            Operation::Txn { txn, .. } => txn.payload_bytes() + 32,
            _ => 0,
        };
        let names = [&self.service].into_iter().chain(&self.forwarders).map(|name| name.as_str().len());
        let mut out =
            Writer(Vec::with_capacity(48 + 8 * self.key_prints.len() + names.sum::<usize>() + size_hint));
        out.version(version);
        if let Operation::Txn { allowance: allowance @ 1.., .. } = self.operation {
            out.number(ALLOWANCE).number(allowance);
        }
        if version >= ClusterVersion::V3 && !self.key_prints.is_empty() {
            out.number(KEY_PRINTS).number(self.key_prints.len() as u64);
            self.key_prints.iter().for_each(|print| out.0.put_u64_le(print.0));
        }
        match self.forwarders.len() {
            0 => out.number(REQUEST),
            count => out.number(FORWARDED).number(count as u64),
        };
        for name in self.forwarders.iter().chain([&self.service]) {
            out.string(name.as_str().as_bytes());
        }
        out.number(self.id.client.issued_at).0.put_u64_le(self.id.client.nonce);
        out.number(self.id.sequence).optional_number(self.after);
        let operation_start = out.0.len();
        out.operation(&self.operation);
        (self.key(fingerprint(&self.operation, &out.0[operation_start..])), out.0.into())
    }

    pub(crate) fn key(&self, fingerprint: u64) -> RequestKey {
        RequestKey { service: self.service.clone(), id: self.id, fingerprint }
    }
}

fn fingerprint(operation: &Operation, encoded: &[u8]) -> u64 {
    match operation {
        Operation::RollBack { roll_back, holding, .. } => {
            digest(&Writer(Vec::new()).wish(roll_back, *holding).0)
        }
        _ => digest(encoded),
    }
}

/// The format version that a command begins with.
pub(crate) fn claimed_version(bytes: &Bytes) -> Option<u64> {
    Reader::of(bytes).number().ok()
}

/// Decodes a command and, for a request, its fingerprint and its rules.
pub(crate) fn decode(bytes: &Bytes) -> Result<(Command, u64, Rules), Malformed> {
    if bytes.is_empty() {
        return Ok((Command::Barrier, 0, Rules::Forwarders));
    }
    let mut input = Reader::of(bytes);
    let rules = input.rules()?;
    let (allowance, kind) = match input.number()? {
        ALLOWANCE if rules >= Rules::Revisions => (input.number()?, input.number()?),
        kind => (0, kind),
    };
    let (key_prints, kind) = match kind {
        KEY_PRINTS if rules >= Rules::V0_3 => (input.list(Reader::key_print)?, input.number()?),
        kind => (Vec::new(), kind),
    };
    let (mut command, fingerprint) = match kind {
        REQUEST => input.request(Vec::new(), key_prints, rules)?,
        FORWARDED if rules >= Rules::Shares => {
            let forwarders = match rules {
                Rules::Shares => vec![input.name()?],
                _ => input.list(Reader::name)?,
            };
            input.request(forwarders, key_prints, rules)?
        }
        _ if !key_prints.is_empty() => return Err(Malformed::Garbled),
        TICK if rules >= Rules::V0_2 => (Command::Tick { ticks: input.number()? }, 0),
        TIME if rules >= Rules::Revisions => (Command::Time { ms: input.number()? }, 0),
        MEASURED_TIME if rules >= Rules::V0_3 => {
            let (ms, measured_ms, flag @ 0..=1) = (input.number()?, input.number()?, input.number()?) else {
                return Err(Malformed::Garbled);
            };
            (Command::MeasuredTime { ms, measured_ms, is_behind: flag == 1 }, 0)
        }
        READING if rules >= Rules::V0_3 => {
            let (run, from_ms, to_ms) = (input.number()?, input.number()?, input.number()?);
            (Command::Reading(Reading { run, from_ms, to_ms, cursor: input.number()? }), 0)
        }
        OFFER_RETENTION if rules >= Rules::V0_4 => (Command::LogRetention(input.offer_of_retention()?), 0),
        SET_RETENTION if rules >= Rules::V0_4 => (Command::LogRetention(input.change_of_retention()?), 0),
        SET_RETENTION_BY if rules >= Rules::V0_5 => {
            (Command::LogRetention(input.timely_change_of_retention()?), 0)
        }
        FOLLOWERS if rules >= Rules::V0_5 => (Command::Followers(input.followers()?), 0),
        EXPIRE_GRANTED if rules >= Rules::Revisions => {
            (Command::ExpireGranted { id: input.number()?, renewals: input.number()? }, 0)
        }
        LOW_DISK if rules < Rules::V0_2 => return Ok((Command::Barrier, 0, rules)),
        ADVERTISE if rules >= Rules::V0_2 => (Command::Version(input.advertisement()?), 0),
        RAISE if rules >= Rules::V0_2 => (Command::Version(input.raise()?), 0),
        EXPIRE => (Command::Expire { token: input.number()?, renewals: input.number()? }, 0),
        number => return Err(Malformed::Unknown { what: "kind", number }),
    };
    match &mut command {
        Command::Request(Request { operation: Operation::Txn { allowance: field, .. }, .. }) => {
            *field = allowance
        }
        _ if allowance > 0 => return Err(Malformed::Garbled),
        _ => {}
    }
    if rules >= Rules::V0_2 && command.has_unknown_words() {
        return Err(Malformed::UnknownWords);
    }
    if input.rest.is_empty() { Ok((command, fingerprint, rules)) } else { Err(Malformed::Garbled) }
}

struct Writer(Vec<u8>);

impl Writer {
    fn version(&mut self, version: ClusterVersion) -> &mut Self {
        self.number(version.formats().command);
        if rehearsal::is_next(version) { self.number(rehearsal::MARKER.into()) } else { self }
    }

    fn version_command(&mut self, command: &VersionCommand) -> &mut Self {
        let members = match command {
            VersionCommand::Advertise { member, release: Release { name, supports }, members } => {
                self.number(ADVERTISE).number((*member).into()).string(name.as_bytes());
                self.number(supports.oldest.0.into()).number(supports.newest.0.into());
                members
            }
            VersionCommand::Raise { to, members } => {
                self.number(RAISE).number(to.0.into());
                members
            }
        };
        members.iter().fold(self.number(members.len() as u64), |out, id| out.number((*id).into()))
    }

    fn operation(&mut self, operation: &Operation) -> &mut Self {
        match operation {
            Operation::Append(batch) => self.number(APPEND).batch(batch),
            Operation::Acquire { key, value, ttl_ms, guarded } => {
                let kind = if *guarded { ACQUIRE_GUARDED } else { ACQUIRE };
                self.number(kind).string(key).string(value).number(*ttl_ms)
            }
            Operation::Renew { token } => self.number(RENEW).number(*token),
            Operation::Release { token, force } => {
                self.number(if *force { RELEASE_FORCED } else { RELEASE }).number(*token)
            }
            Operation::Txn { txn, holding, keeps_history, .. } => self
                .number(if *keeps_history { TXN_KEEPING_HISTORY } else { TXN })
                .txn(txn)
                .optional_number(*holding),
            Operation::RollBack { roll_back, txn, holding } => {
                self.wish(roll_back, *holding).stage(roll_back.stage).txn(txn)
            }
            Operation::Grant { id, ttl_ms } => self.number(GRANT).optional_number(*id).number(*ttl_ms),
            Operation::KeepAlive { ids } => {
                ids.iter().fold(self.number(KEEP_ALIVE).number(ids.len() as u64), |out, id| out.number(*id))
            }
            Operation::Revoke { id } => self.number(REVOKE).number(*id),
            Operation::Compact { revision } => self.number(COMPACT).number(*revision),
            Operation::SkipToRevision { revision } => self.number(SKIP_TO_REVISION).number(*revision),
            Operation::Claim(Claim { key, value, ttl_ms, waiter, place_ttl_ms }) => self
                .number(CLAIM)
                .string(key)
                .string(value)
                .number(*ttl_ms)
                .number(*waiter)
                .number(*place_ttl_ms),
            Operation::Withdraw { key, waiter } => self.number(WITHDRAW).string(key).number(*waiter),
            Operation::Purge { key } => self.number(PURGE).string(key),
            Operation::Retain { prefix, retention, seen } => self.retain(prefix, *retention, *seen),
        }
    }

    fn batch(&mut self, batch: &Batch) -> &mut Self {
        self.number(batch.writes.len() as u64);
        for write in &batch.writes {
            self.write(write);
        }
        self.number(batch.conditions.len() as u64);
        for condition in &batch.conditions {
            self.string(&condition.key).number(condition.position);
        }
        self.optional_number(batch.holding)
    }

    fn write(&mut self, write: &Write) -> &mut Self {
        self.optional_string(write.key.as_deref()).optional_string(write.value.as_deref());
        match write.lease {
            None => self.number(0),
            Some(Tie::Token(token)) => self.number(TIE_TOKEN).number(token),
            Some(Tie::Granted(id)) => self.number(TIE_GRANTED).number(id),
            Some(Tie::Ttl(ttl_ms)) => self.number(TIE_TTL).number(ttl_ms),
        }
    }

    fn number(&mut self, mut number: u64) -> &mut Self {
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
        self
    }

    fn optional_number(&mut self, number: Option<u64>) -> &mut Self {
        match number {
            Some(number) => self.number(1).number(number),
            None => self.number(0),
        }
    }

    fn string(&mut self, string: &[u8]) -> &mut Self {
        self.optional_string(Some(string))
    }

    fn optional_string(&mut self, string: Option<&[u8]>) -> &mut Self {
        self.number(string.map_or(0, |string| string.len() as u64 + 1));
        self.0.extend_from_slice(string.unwrap_or_default());
        self
    }
}

struct Reader<'a> {
    command: &'a Bytes,
    /// What has yet to be read of it.
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    fn of(command: &'a Bytes) -> Self {
        Self { command, rest: command }
    }

    fn rules(&mut self) -> Result<Rules, Malformed> {
        Ok(match self.number()? {
            1 => Rules::First,
            2 => Rules::Quotas,
            3 => Rules::Shares,
            4 => Rules::Forwarders,
            5 => Rules::V0_2,
            number => match Formats::find(|formats| formats.command == number) {
                Some(ClusterVersion::FIRST) => Rules::Revisions,
                Some(ClusterVersion::V3) => Rules::V0_3,
                Some(ClusterVersion::V4) => Rules::V0_4,
                Some(ClusterVersion::V5) => Rules::V0_5,
                Some(next) if rehearsal::is_next(next) && self.number()? == rehearsal::MARKER.into() => {
                    Rules::V0_5
                }
                _ => return Err(Malformed::Version(number)),
            },
        })
    }

    fn advertisement(&mut self) -> Result<VersionCommand, Malformed> {
        let member = self.small_number()?;
        let name = String::from_utf8(self.string()?.into()).map_err(|_| Malformed::Garbled)?;
        let supports = VersionRange { oldest: self.cluster_version()?, newest: self.cluster_version()? };
        let members = self.list(Self::small_number)?;
        Ok(VersionCommand::Advertise { member, release: Release { name, supports }, members })
    }

    fn raise(&mut self) -> Result<VersionCommand, Malformed> {
        Ok(VersionCommand::Raise { to: self.cluster_version()?, members: self.list(Self::small_number)? })
    }

    fn cluster_version(&mut self) -> Result<ClusterVersion, Malformed> {
        self.small_number().map(ClusterVersion)
    }

    fn small_number(&mut self) -> Result<u32, Malformed> {
        self.number()?.try_into().map_err(|_| Malformed::Garbled)
    }

    fn name(&mut self) -> Result<ServiceName, Malformed> {
        self.optional_slice()?.and_then(ServiceName::parse).ok_or(Malformed::Garbled)
    }

    fn key_print(&mut self) -> Result<KeyPrint, Malformed> {
        self.rest.try_get_u64_le().map(KeyPrint).map_err(|_| Malformed::Garbled)
    }

    fn request(
        &mut self,
        forwarders: Vec<ServiceName>,
        key_prints: Vec<KeyPrint>,
        rules: Rules,
    ) -> Result<(Command, u64), Malformed> {
        let service = self.name()?;
        let issued_at = self.number()?;
        let nonce = self.rest.try_get_u64_le().map_err(|_| Malformed::Garbled)?;
        let id = RequestId { client: ClientId { issued_at, nonce }, sequence: self.number()? };
        let after = self.optional_number()?;
        let (encoded, operation) = (self.rest, self.operation(rules)?);
        let fingerprint = fingerprint(&operation, encoded);
        Ok((Command::Request(Request { service, forwarders, key_prints, id, after, operation }), fingerprint))
    }

    fn operation(&mut self, rules: Rules) -> Result<Operation, Malformed> {
        let unknown = |number| Err(Malformed::Unknown { what: "operation", number });
        Ok(match self.number()? {
            number @ ACQUIRE_GUARDED.. if rules < Rules::V0_2 => return unknown(number),
            number @ TXN.. if rules < Rules::Revisions => return unknown(number),
            ROLL_BACK if rules >= Rules::V0_3 => self.roll_back(rules)?,
            APPEND => Operation::Append(Batch {
                writes: self.list(|input| input.write(rules))?,
                conditions: self
                    .list(|input| Ok(Condition { key: input.string()?, position: input.number()? }))?,
                holding: self.optional_number()?,
            }),
            kind @ (ACQUIRE | ACQUIRE_GUARDED) => Operation::Acquire {
                key: self.string()?,
                value: self.string()?,
                ttl_ms: self.number()?,
                guarded: kind == ACQUIRE_GUARDED,
            },
            RENEW => Operation::Renew { token: self.number()? },
            kind @ (RELEASE | RELEASE_FORCED) => {
                Operation::Release { token: self.number()?, force: kind == RELEASE_FORCED }
            }
            kind @ (TXN | TXN_KEEPING_HISTORY) => Operation::Txn {
                txn: self.txn(1, rules)?,
                holding: self.optional_number()?,
                allowance: 0,
                keeps_history: kind == TXN_KEEPING_HISTORY,
            },
            GRANT => Operation::Grant { id: self.optional_number()?, ttl_ms: self.number()? },
            KEEP_ALIVE => Operation::KeepAlive { ids: self.list(Self::number)? },
            REVOKE => Operation::Revoke { id: self.number()? },
            COMPACT => Operation::Compact { revision: self.number()? },
            SKIP_TO_REVISION => match self.number()? {
                revision @ ..=FIRST_POSITION_MAX => Operation::SkipToRevision { revision },
                _ => return Err(Malformed::Garbled),
            },
            CLAIM => Operation::Claim(Claim {
                key: self.string()?,
                value: self.string()?,
                ttl_ms: self.number()?,
                waiter: self.number()?,
                place_ttl_ms: self.number()?,
            }),
            WITHDRAW => Operation::Withdraw { key: self.string()?, waiter: self.number()? },
            PURGE => Operation::Purge { key: self.string()? },
            RETAIN => self.retain(None)?,
            RETAIN_IF_UNCHANGED if rules >= Rules::V0_5 => {
                self.number().and_then(|it| self.retain(Some(it)))?
            }
            number => return unknown(number),
        })
    }

    fn write(&mut self, rules: Rules) -> Result<Write, Malformed> {
        Ok(Write {
            origin: None,
            key: self.optional_string()?,
            value: self.optional_string()?,
            lease: match self.number()? {
                0 => None,
                kind if kind == TIE_TOKEN || rules < Rules::Revisions => Some(Tie::Token(self.number()?)),
                TIE_GRANTED => Some(Tie::Granted(self.number()?)),
                TIE_TTL => Some(Tie::Ttl(self.number()?)),
                number => return Err(Malformed::Unknown { what: "tie", number }),
            },
        })
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T, Malformed>) -> Result<Vec<T>, Malformed> {
        let count = self.number()?;
        // The count is unchecked, so it must not size a large allocation.
        let mut items = Vec::with_capacity(count.min(64) as usize);
        for _ in 0..count {
            items.push(item(self)?);
        }
        Ok(items)
    }

    #[inline]
    fn number(&mut self) -> Result<u64, Malformed> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = *self.rest.split_off_first().ok_or(Malformed::Garbled)?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Malformed::Garbled)
    }

    fn optional_number(&mut self) -> Result<Option<u64>, Malformed> {
        match self.number()? {
            0 => Ok(None),
            _ => self.number().map(Some),
        }
    }

    fn string(&mut self) -> Result<Bytes, Malformed> {
        self.optional_string()?.ok_or(Malformed::Garbled)
    }

    fn optional_string(&mut self) -> Result<Option<Bytes>, Malformed> {
        Ok(self.optional_slice()?.map(|slice| self.command.slice_ref(slice)))
    }

    #[inline]
    fn optional_slice(&mut self) -> Result<Option<&'a [u8]>, Malformed> {
        let Some(length) = self.number()?.checked_sub(1) else { return Ok(None) };
        let slice = usize::try_from(length).ok().and_then(|length| self.rest.split_off(..length));
        slice.map(Some).ok_or(Malformed::Garbled)
    }
}

//! What must stay forbidden or erased, even in a restore to a point before that was decided.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;

use bytes::Bytes;
use quorumline_state::{ClusterVersion, Machine, RIGHTS_PREFIX, RightsChanges, RightsKeys};
use quorumline_store::Store;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::piece::{decode, encode, read_record, write_record};

const RECORD_BYTES_MAX: usize = 1 << 30;
const PAGE_BYTES: usize = 4 << 20;

/// The body of a piece of restrictions. Its fields are part of the format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restrictions {
    /// The rights are those at this position, and the purges include all up to it.
    pub position: u64,
    pub(crate) rights: RightsKeys,
    /// The position and time of each key's latest purge, as far as the log remembers.
    pub(crate) purges: BTreeMap<Bytes, (u64, u64)>,
    /// The spans of time during which the log's time stood still.
    pub(crate) standstills: Vec<Range<u64>>,
    /// See [`Machine::longest_ttls_ms`]. It is a second record, which may be absent.
    #[serde(skip)]
    pub(crate) longest_ttls_ms: (u64, u64),
    /// A third record, which release 0.4.0 neither writes nor reads.
    #[serde(skip)]
    pub(crate) context: Option<Context>,
    /// A fourth record, from cluster version 5 on.
    #[serde(skip)]
    pub(crate) changes: Option<RightsChanges>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Context {
    pub forks: Vec<Fork>,
    /// The purges that a restore has only repeated. A store does not know them before cluster version 5.
    pub repeated: Option<Vec<Bytes>>,
    /// The archive had the log up to this position before it got this piece.
    pub archived_to: u64,
    /// How much of the log the signer keeps.
    pub retained_bytes: u64,
}

/// Where one history of the log took over from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fork {
    /// The last position that it has of the other.
    pub from: u64,
    /// The position that stands for its first state.
    pub first: u64,
    pub began_at_ms: u64,
}

impl Fork {
    pub fn all_of(machine: &Machine) -> Vec<Self> {
        let forks = machine.histories().jumps().iter().map(|jump| Self {
            from: jump.gap.start - 1,
            first: jump.gap.end - 1,
            began_at_ms: jump.history.began_at_micros / 1000,
        });
        forks.collect()
    }
}

impl Restrictions {
    /// For an archive that has the log up to the position `archived_to`.
    pub fn of(store: &Store, archived_to: u64) -> Result<Self> {
        let (mut rights, mut after, mut at) = (BTreeMap::new(), None::<Bytes>, None);
        let position = loop {
            let page = store.list(RIGHTS_PREFIX.as_bytes(), after.as_deref(), at, usize::MAX, PAGE_BYTES)?;
            // Copy them, since a value that is kept would otherwise keep its whole block in memory.
            let copy = |bytes: Option<Bytes>| Bytes::copy_from_slice(&bytes.unwrap_or_default());
            rights.extend(page.entries.into_iter().map(|it| (copy(it.key), copy(it.value))));
            if !page.more {
                break page.position;
            }
            (after, at) = (page.last_key, Some(page.position));
        };
        let retained_bytes = store.wanted_retention();
        Ok(store.with_machine(|machine| {
            let purges = machine.purges();
            let knows_repeats = machine.cluster_version() >= ClusterVersion::V5;
            let repeated = knows_repeats.then(|| purges.repeated().cloned().collect());
            Self {
                position,
                rights,
                purges: purges
                    .with_times()
                    .map(|(key, position, ms)| (key.clone(), (position, ms)))
                    .collect(),
                standstills: machine.standstills().to_vec(),
                longest_ttls_ms: machine.longest_ttls_ms(),
                context: Some(Context {
                    forks: Fork::all_of(machine),
                    repeated,
                    archived_to,
                    retained_bytes,
                }),
                changes: machine.rights_changes().and_then(|it| it.up_to(position)),
            }
        })?)
    }

    /// Whether the archive needs these, given that it has `earlier`. A purge that `earlier` has from beyond its position is
    /// recorded again, since release 0.4.0 reads only the piece with the highest position.
    pub fn supersede(&self, earlier: &Self) -> bool {
        (&self.rights, &self.purges, &self.standstills)
            != (&earlier.rights, &earlier.purges, &earlier.standstills)
            || self.longest_ttls_ms != earlier.longest_ttls_ms
            || self.changes != earlier.changes
            || earlier.purges.values().any(|(position, _)| *position > earlier.position)
    }

    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        write_record(out, &encode(self))?;
        write_record(out, &encode(&self.longest_ttls_ms))?;
        let Some(context) = &self.context else { return Ok(()) };
        write_record(out, &encode(context))?;
        self.changes.iter().try_for_each(|changes| write_record(out, &encode(changes)))
    }

    pub fn read(mut body: impl Read) -> Result<Self> {
        let first = decode(&read_record(&mut body, RECORD_BYTES_MAX)?.unwrap_or_default())?;
        let ttls_ms = read_record(&mut body, RECORD_BYTES_MAX)?.map(|it| decode(&it)).transpose()?;
        let context = read_record(&mut body, RECORD_BYTES_MAX)?.map(|it| decode(&it)).transpose()?;
        let changes = read_record(&mut body, RECORD_BYTES_MAX)?.map(|it| decode(&it)).transpose()?;
        Ok(Self { longest_ttls_ms: ttls_ms.unwrap_or_default(), context, changes, ..first })
    }
}

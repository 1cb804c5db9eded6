//! What a roll call sends. A message carries its own route, so the replicas that relay it keep no state.

use serde::{Deserialize, Serialize};

use super::notary::Notary;
use crate::checkpoint::Checkpoint;
use crate::limits::{MEMBERS_MAX, SIGNATURE_BYTES_MAX};
use crate::members::MemberId;

/// Begins all that we sign. The same keys sign TLS handshakes, which begin with 64 spaces.
const DOMAIN: &[u8] = b"quorumline roll call 1\0";

/// Who the members are, by one replica's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// The version of the members. An empty store has none, and its contacts stand in for the voters.
    pub version: Option<u64>,
    pub voters: Vec<MemberId>,
    /// The members that have no vote yet.
    pub joining: Vec<MemberId>,
    /// The highest ID that the log has used.
    pub last_id: MemberId,
}

impl Roll {
    pub fn of(applied: &Checkpoint) -> Self {
        let ids = |votes: bool| {
            let members = applied.members().list.iter();
            members
                .filter(|member| (member.disk.is_some() || !applied.known) == votes)
                .map(|it| it.id)
                .collect()
        };
        let version = applied.known.then_some(applied.members().version);
        Self { version, voters: ids(true), joining: ids(false), last_id: applied.last_id }
    }

    pub fn has_removed(&self, id: MemberId) -> bool {
        self.version.is_some()
            && id <= self.last_id
            && !self.voters.contains(&id)
            && !self.joining.contains(&id)
    }

    /// Whether every majority of the voters that would stay if `peer` were removed includes one who `is_witness`.
    pub fn rules_out_removal(&self, peer: MemberId, is_witness: impl Fn(MemberId) -> bool) -> bool {
        let others = self.voters.iter().filter(|id| **id != peer);
        2 * others.clone().filter(|id| is_witness(**id)).count() >= others.count()
    }

    fn is_in_range(&self) -> bool {
        self.voters.len() + self.joining.len() <= MEMBERS_MAX
    }
}

/// Shows that an answer was made after a call. Only the caller can tell the nonce from the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Challenge {
    pub number: u64,
    pub nonce: [u8; 16],
}

/// One member's roll, as of some time after a challenge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub challenge: Challenge,
    pub roll: Roll,
    /// A statement that goes straight to its caller needs none, since the connection has proved the same key.
    pub signature: Option<Vec<u8>>,
}

impl Statement {
    pub fn signed(self, notary: &dyn Notary) -> Self {
        Self { signature: notary.sign(&self.text()), ..self }
    }

    pub fn is_signed_by(&self, signer: MemberId, notary: &dyn Notary) -> bool {
        self.signature.as_ref().is_some_and(|signature| notary.verify(signer, &self.text(), signature))
    }

    /// A reference outlives an upgrade, so this leaves out the version of the wire's format.
    fn text(&self) -> Vec<u8> {
        postcard::to_extend(&(self.challenge, &self.roll), DOMAIN.to_vec()).expect("writing to memory")
    }

    fn is_in_range(&self) -> bool {
        self.roll.is_in_range() && self.signature.as_ref().is_none_or(|it| it.len() <= SIGNATURE_BYTES_MAX)
    }
}

/// Another member's signed statement, however old. It shows a replica that lags that its holder has not invented that roll.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reference {
    pub signer: MemberId,
    pub statement: Statement,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    Call {
        challenge: Challenge,
        /// The version of the caller's roll. It has use only for a later reference.
        version: Option<u64>,
        wants_signature: bool,
    },
    Answer {
        statement: Statement,
        reference: Option<Box<Reference>>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Routed {
    /// Who had it before the sender, beginning with its author.
    pub behind: Vec<MemberId>,
    /// Who should get it after the receiver, beginning with the last.
    pub ahead: Vec<MemberId>,
    pub content: Content,
}

impl Routed {
    pub fn is_in_range(&self) -> bool {
        self.behind.len() + self.ahead.len() <= MEMBERS_MAX
            && match &self.content {
                Content::Call { .. } => true,
                Content::Answer { statement, reference } => {
                    statement.is_in_range() && reference.as_ref().is_none_or(|it| it.statement.is_in_range())
                }
            }
    }

    pub fn describe(&self) -> String {
        let [behind, ahead] =
            [&self.behind, &self.ahead].map(|ids| Vec::from_iter(ids.iter().map(|id| id.0)));
        let content = match &self.content {
            Content::Call { challenge, .. } => format!("roll call {}", challenge.number),
            Content::Answer { statement: Statement { challenge, roll, .. }, .. } => {
                format!("roll {:?} for call {}", roll.version, challenge.number)
            }
        };
        format!("{content}, from {behind:?}, on to {ahead:?}")
    }
}

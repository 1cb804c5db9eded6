//! What a membership check sends. A message carries its own route, so the replicas that relay it keep no state.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::chain::Chain;
use super::keyring::Keyring;
use crate::checkpoint::Checkpoint;
use crate::limits::{MEMBERS_MAX, SIGNATURE_BYTES_MAX};
use crate::members::{MemberId, Members};

/// Begins all that we sign. The same keys sign TLS handshakes, which begin with 64 spaces.
const DOMAIN: &[u8] = b"quorumline roll call 1\0";

/// Who the members are, by one replica's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MembershipView {
    /// The version of the members. An empty store has none, and its contacts stand in for the voters.
    pub version: Option<u64>,
    pub voters: Vec<MemberId>,
    /// The members that have no vote yet.
    pub joining: Vec<MemberId>,
    /// The highest ID that the log has used.
    pub last_id: MemberId,
}

impl MembershipView {
    pub fn of(applied: &Checkpoint) -> Self {
        let view = Self::new(applied.members(), applied.last_id);
        let contacts = || applied.members().list.iter().map(|it| it.id).collect();
        if applied.known {
            view
        } else {
            Self { version: None, voters: contacts(), joining: Vec::new(), ..view }
        }
    }

    /// The membership view of these `members`, in a log that has used IDs up to `last_id` before them.
    pub fn new(members: &Members, last_id: MemberId) -> Self {
        let ids = |votes| members.list.iter().filter(move |it| it.disk.is_some() == votes).map(|it| it.id);
        let last_id = members.list.iter().fold(last_id, |last, member| last.max(member.id));
        let (voters, joining) = (ids(true).collect(), ids(false).collect());
        Self { version: Some(members.version), voters, joining, last_id }
    }

    pub fn has_majority(&self, counts: impl Fn(MemberId) -> bool) -> bool {
        2 * self.voters.iter().filter(|id| counts(**id)).count() > self.voters.len()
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

    pub(super) fn is_in_range(&self) -> bool {
        self.voters.len() + self.joining.len() <= MEMBERS_MAX
    }
}

/// Shows that an answer was made after a call. Only the caller can tell the nonce from the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Challenge {
    pub number: u64,
    pub nonce: [u8; 16],
}

/// One member's membership view, as of some time after a challenge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub challenge: Challenge,
    pub view: MembershipView,
    /// A statement that goes straight to its caller needs none, since the connection has proved the same key.
    pub signature: Option<Vec<u8>>,
}

impl Statement {
    pub fn signed(self, keyring: &dyn Keyring) -> Self {
        Self { signature: keyring.sign(&self.text()), ..self }
    }

    pub fn is_signed_by(&self, signer: MemberId, keyring: &dyn Keyring) -> bool {
        self.signature.as_ref().is_some_and(|signature| keyring.verify(signer, &self.text(), signature))
    }

    fn text(&self) -> Vec<u8> {
        postcard::to_extend(&(self.challenge, &self.view), DOMAIN.to_vec()).expect("writing to memory")
    }

    fn is_in_range(&self) -> bool {
        self.view.is_in_range() && self.signature.as_ref().is_none_or(|it| it.len() <= SIGNATURE_BYTES_MAX)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    Call {
        challenge: Challenge,
        /// The version of the caller's membership view, and whether it wants the signed lists since.
        version: Option<u64>,
        wants_chain: bool,
    },
    Answer {
        statement: Statement,
        chain: Chain,
    },
    /// Asks for a signature on the members after a change.
    Endorsement(MembershipView),
    Signature(Bytes),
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
                Content::Answer { statement, chain } => statement.is_in_range() && chain.is_in_range(),
                Content::Endorsement(view) => view.is_in_range(),
                Content::Signature(signature) => signature.len() <= SIGNATURE_BYTES_MAX,
            }
    }

    pub fn describe(&self) -> String {
        let [behind, ahead] =
            [&self.behind, &self.ahead].map(|ids| Vec::from_iter(ids.iter().map(|id| id.0)));
        let content = match &self.content {
            Content::Call { challenge, .. } => format!("roll call {}", challenge.number),
            Content::Answer { statement: Statement { challenge, view, .. }, .. } => {
                format!("roll {:?} for call {}", view.version, challenge.number)
            }
            Content::Endorsement(view) => format!("petition for roll {:?}", view.version),
            Content::Signature(_) => "signature".into(),
        };
        format!("{content}, from {behind:?}, on to {ahead:?}")
    }
}

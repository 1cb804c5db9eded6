//! What a membership check sends. A message carries its own route, so the replicas that relay it keep no state.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keyring::Keyring;
use crate::limits::{MEMBERS_MAX, SIGNATURE_BYTES_MAX};
use crate::members::MemberId;
use crate::membership_view::MembershipView;
use crate::revoked_keys::RevokedKeys;
use crate::signed_views::Chain;

/// The prefix of every signed answer. The same keys sign TLS handshakes, which begin with 64 spaces.
const DOMAIN: &[u8] = b"quorumline roll call 1\0";

/// Proves that an answer was made after the call. Only the caller can derive the nonce from the number.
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
    /// Absent if the statement goes straight to the caller, since the connection has already authenticated the same
    /// key.
    pub signature: Option<Vec<u8>>,
}

impl Statement {
    /// The signature covers the author's `revoked` keys too, so that a relay cannot leave them out.
    pub fn signed(self, revoked: &RevokedKeys, keyring: &dyn Keyring) -> Self {
        Self { signature: keyring.sign(&self.text(revoked)), ..self }
    }

    pub fn is_signed_by(&self, signer: MemberId, revoked: &RevokedKeys, keyring: &dyn Keyring) -> bool {
        self.signature
            .as_ref()
            .is_some_and(|signature| keyring.verify(signer, &self.text(revoked), signature))
    }

    fn text(&self, revoked: &RevokedKeys) -> Vec<u8> {
        let text = match revoked.is_empty() {
            true => postcard::to_extend(&(self.challenge, &self.view), DOMAIN.to_vec()),
            false => postcard::to_extend(&(self.challenge, &self.view, revoked), DOMAIN.to_vec()),
        };
        text.expect("writing to memory")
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
    /// The answer of a member whose log has revoked peer keys, which takes cluster version 4.
    AnswerWithKeys {
        statement: Statement,
        chain: Chain,
        revoked: RevokedKeys,
    },
}

impl Content {
    pub fn answer(statement: Statement, chain: Chain, revoked: RevokedKeys) -> Self {
        match revoked.is_empty() {
            true => Self::Answer { statement, chain },
            false => Self::AnswerWithKeys { statement, chain, revoked },
        }
    }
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
                Content::AnswerWithKeys { statement, chain, revoked } => {
                    statement.is_in_range() && chain.is_in_range() && revoked.is_in_range()
                }
                Content::Endorsement(view) => view.is_in_range(),
                Content::Signature(signature) => signature.len() <= SIGNATURE_BYTES_MAX,
            }
    }

    pub fn describe(&self) -> String {
        let [behind, ahead] =
            [&self.behind, &self.ahead].map(|ids| Vec::from_iter(ids.iter().map(|id| id.0)));
        let content = match &self.content {
            Content::Call { challenge, .. } => format!("roll call {}", challenge.number),
            Content::Answer { statement: Statement { challenge, view, .. }, .. }
            | Content::AnswerWithKeys { statement: Statement { challenge, view, .. }, .. } => {
                format!("roll {:?} for call {}", view.version, challenge.number)
            }
            Content::Endorsement(view) => format!("petition for roll {:?}", view.version),
            Content::Signature(_) => "signature".into(),
        };
        format!("{content}, from {behind:?}, on to {ahead:?}")
    }
}

//! Signatures, which this crate needs and cannot make: keys and certificates belong to the caller.

use std::fmt::Debug;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::members::MemberId;

/// Signs as this member, and checks the signatures of others. No call may block.
pub trait Keyring: Debug + Send + Sync {
    /// Our signature on `statement`, with whatever another member needs to check it.
    fn sign(&self, statement: &[u8]) -> Option<Vec<u8>>;

    /// Whether the holder of `signer`'s key has signed `statement`.
    fn verify(&self, signer: MemberId, statement: &[u8], signature: &[u8]) -> bool;
}

/// This member's keyring in a simulation. Its signatures are hashes that anyone could compute, so they only show what the
/// protocol does with a signature that is missing, or is by another member, or is on another statement.
#[derive(Debug)]
pub struct SimulatedKeyring(pub MemberId);

impl Keyring for SimulatedKeyring {
    fn sign(&self, statement: &[u8]) -> Option<Vec<u8>> {
        Some(xxh3_64_with_seed(statement, self.0.0.into()).to_le_bytes().into())
    }

    fn verify(&self, signer: MemberId, statement: &[u8], signature: &[u8]) -> bool {
        Self(signer).sign(statement).is_some_and(|theirs| theirs == signature)
    }
}

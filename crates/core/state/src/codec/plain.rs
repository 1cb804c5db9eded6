//! Reads the commonest command in place: an append of puts, with no lease, condition or forwarder.

use std::ops::Range;

use bytes::{Buf, Bytes};

use super::{APPEND, KEY_PRINTS, REQUEST, Reader};
use crate::digest::digest;
use crate::format::{Malformed, Rules};
use crate::{ClientId, RequestId, RequestKey, ServiceName, is_control_key};

/// A key that is neither empty nor a control key, if there is one, and a value.
pub(crate) type Put<'a> = (Option<&'a [u8]>, &'a [u8]);

/// What [`super::decode`] would make of such a command.
pub(crate) struct Plain<'a> {
    pub rules: Rules,
    pub key: RequestKey,
    pub key_prints: &'a [[u8; 8]],
    pub after: Option<u64>,
    /// Its place among the puts that were given to [`Self::read`]. Never empty.
    pub puts: Range<usize>,
}

impl<'a> Plain<'a> {
    /// Adds the command's puts to `puts`. Gives `None` for any other command, even a malformed one. `likely` may be its service.
    #[inline]
    pub fn read(command: &'a Bytes, likely: Option<&ServiceName>, puts: &mut Vec<Put<'a>>) -> Option<Self> {
        let first = puts.len();
        let plain = Reader::of(command).plain(likely, puts).ok();
        if plain.is_none() {
            puts.truncate(first);
        }
        plain
    }
}

fn expect(holds: bool) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed::Garbled) }
}

impl<'a> Reader<'a> {
    #[inline]
    fn plain(
        &mut self,
        likely: Option<&ServiceName>,
        puts: &mut Vec<Put<'a>>,
    ) -> Result<Plain<'a>, Malformed> {
        let (rules, mut kind, mut key_prints) = (self.rules()?, self.number()?, &[][..]);
        if kind == KEY_PRINTS {
            let bytes = usize::try_from(self.number()?).ok().and_then(|count| count.checked_mul(8));
            key_prints = bytes.and_then(|bytes| self.rest.split_off(..bytes)).ok_or(Malformed::Garbled)?;
            kind = self.number()?;
        }
        expect(kind == REQUEST && rules >= Rules::V0_4)?;
        let name = self.optional_slice()?.ok_or(Malformed::Garbled)?;
        let service = match likely {
            Some(likely) if likely.as_str().as_bytes() == name => likely.clone(),
            _ => ServiceName::parse(name).ok_or(Malformed::Garbled)?,
        };
        let issued_at = self.number()?;
        let nonce = self.rest.try_get_u64_le().map_err(|_| Malformed::Garbled)?;
        let id = RequestId { client: ClientId { issued_at, nonce }, sequence: self.number()? };
        let (after, operation, first) = (self.optional_number()?, self.rest, puts.len());
        expect(self.number()? == APPEND)?;
        for _ in 0..self.number()? {
            let (key, value) = (self.optional_slice()?, self.optional_slice()?.ok_or(Malformed::Garbled)?);
            expect(self.number()? == 0 && key.is_none_or(|key| !key.is_empty() && !is_control_key(key)))?;
            puts.push((key, value));
        }
        // It has no conditions, and holds no lease.
        expect(matches!(self.rest, [0, 0]) && puts.len() > first)?;
        let key = RequestKey { service, id, fingerprint: digest(operation) };
        Ok(Plain { rules, key, key_prints: key_prints.as_chunks().0, after, puts: first..puts.len() })
    }
}

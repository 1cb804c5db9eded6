//! The index nodes of formats 1 to 6. Rewriting the index at a start would need space that a full disk lacks, so each such
//! node is converted as it is read, until a merge replaces its run.
//!
//! The payload is the height (1 byte) and the items. An item is a key's length (2 bytes, with the top bit set if there is a
//! charge), the key, twice the position plus one for a delete (8 bytes), and the charge if any (8 bytes). Above the
//! leaves, it is the last item of a child, followed by where that child lies (16 bytes).

use std::num::NonZeroU32;

use bytes::Buf;
use quorumline_state::{Charge, Latest, Payer};

use super::{Draft, Version};
use crate::blocks::Block;

const HAS_CHARGE: u16 = 1 << 15;

/// `None` means that the node is garbled.
pub(crate) fn convert_old_node(mut rest: &[u8]) -> Option<Block> {
    let (height, mut draft, mut body) = (rest.try_get_u8().ok()?, Draft::default(), Vec::new());
    while !rest.is_empty() {
        let head = rest.try_get_u16_le().ok()?;
        let key = rest.split_off(..(head & !HAS_CHARGE).into())?;
        let bits = rest.try_get_u64_le().ok()?;
        let mut charge = None;
        if head & HAS_CHARGE != 0 {
            let payer = Payer(NonZeroU32::new(rest.try_get_u32_le().ok()?)?);
            charge = Some(Charge { payer, bytes: rest.try_get_u32_le().ok()? });
        }
        if height > 0 {
            draft.push_child(key, bits >> 1, rest.try_get_u64_le().ok()?..rest.try_get_u64_le().ok()?);
        } else {
            let (latest, bytes) = (Latest::without_meta(bits >> 1, charge), charge.map_or(0, |it| it.bytes));
            body.clear();
            Version { latest, bytes, is_delete: bits & 1 == 1 }.encode(&mut body);
            draft.push(key, &body);
        }
    }
    draft.encode(height)
}

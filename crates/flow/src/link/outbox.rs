//! Messages that wait to be packed into datagrams.
//!
//! They keep their order, except that small ones do not wait behind more than one turn of large ones.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::limits::{OUTBOX_BYTES_MAX, SMALL_MESSAGE_BYTES_MAX, TURN_BYTES};

#[derive(Default)]
pub struct Outbox {
    messages: VecDeque<Bytes>,
    bytes: usize,
}

fn weight(message: &Bytes) -> usize {
    message.len() + size_of::<Bytes>()
}

fn is_small(message: &Bytes) -> bool {
    message.len() <= SMALL_MESSAGE_BYTES_MAX
}

impl Outbox {
    /// Returns how many did not fit. Large ones leave some room for the small.
    pub fn push(&mut self, messages: Vec<Bytes>) -> u64 {
        let mut shed = 0;
        for message in messages {
            let reserve = if is_small(&message) { 0 } else { TURN_BYTES };
            if self.bytes + weight(&message) + reserve > OUTBOX_BYTES_MAX {
                shed += 1;
            } else {
                self.bytes += weight(&message);
                self.messages.push_back(message);
            }
        }
        shed
    }

    /// The oldest messages, and every small one.
    pub fn take_turn(&mut self) -> Vec<Bytes> {
        let (mut turn, mut taken) = (Vec::new(), 0);
        self.messages.retain_mut(|message| {
            let must_wait = taken >= TURN_BYTES && !is_small(message);
            if !must_wait {
                taken += weight(message);
                turn.push(std::mem::take(message));
            }
            must_wait
        });
        self.bytes -= taken;
        turn
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_message_gets_into_a_full_outbox_and_overtakes_the_backlog() {
        let (large, small) = (Bytes::from(vec![0; TURN_BYTES]), Bytes::from_static(b"status"));
        let mut outbox = Outbox::default();
        assert!(outbox.push(vec![large.clone(); 1000]) > 0);
        assert_eq!(outbox.push(vec![small.clone()]), 0);
        assert!(outbox.bytes <= OUTBOX_BYTES_MAX);
        assert_eq!(outbox.take_turn(), [large, small]);
    }
}

//! The symbols that no report has acknowledged, and which of them to send again.
//!
//! A symbol is *lost* when a report lacks it although a packet that left after its last copy has arrived. Silence proves
//! nothing, so a spike of delay causes no resending. A lost symbol waits here for room on the link, however many there are.
//! If nobody needs it by then it is *withdrawn*, which tells the receiver to stop asking.
//!
//! A lost symbol that is too large for the connection, whose MTU has fallen, is withdrawn too. Its messages are packed
//! again, into new symbols.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::packing::Unpacker;
use super::symbol::Symbol;
use crate::limits::{KEPT_OVERHEAD_BYTES, LATE_SYMBOLS_MAX, LATENESS_MAX, MISSING_RUNS_MAX};

/// A symbol that is not acknowledged within this time is forgotten.
const AGE_MAX: Duration = LATENESS_MAX.saturating_mul(4);

/// Control messages that are this much older than the newest arrived packet are not resent, because later ones
/// supersede them.
const CONTROL_AGE_MAX: Duration = Duration::from_secs(1);
/// A longer run of needless batches is not sent again for the sake of the control messages between them.
const CONTROL_RUN_SYMBOLS_MAX: u64 = 64;
/// A longer run of lost symbols is attributed to an outage or a full queue, and not to random loss.
const SCATTERED_RUN_SYMBOLS_MAX: u64 = 16;

/// Whether random loss explains this run of lost symbols.
pub fn is_scattered(run: &Range<u64>) -> bool {
    run.end - run.start <= SCATTERED_RUN_SYMBOLS_MAX
}

#[derive(Default)]
pub struct Sent {
    symbols: VecDeque<Kept>,
    /// The number of the oldest symbol.
    first: u64,
    kept_bytes: usize,
    /// The lost symbols, each with the reason to resend it, and their total bytes for each reason.
    lost: BTreeMap<u64, Reason>,
    lost_bytes: [usize; 2],
    /// The messages that were pulled from this time on are still needed, if any are.
    pub needed_from: Option<Duration>,
    withdrawn: Vec<Range<u64>>,
}

struct Kept {
    bytes: Symbol,
    sent_at: Duration,
    /// When it was last resent or withdrawn.
    answered_at: Option<Duration>,
    /// It was sent along with pulled messages, and not only with control messages.
    has_pulled: bool,
    /// It was last reported lost alone or with a few neighbours, as under random loss.
    is_scattered: bool,
    /// Its messages have been packed into other symbols.
    is_repacked: bool,
}

/// What to send again.
pub enum Lost {
    Symbol {
        number: u64,
        bytes: Symbol,
        is_scattered: bool,
    },
    /// Those of symbols that have become too large.
    Messages {
        messages: Vec<Bytes>,
        has_pulled: bool,
    },
}

impl Kept {
    fn is_needed(&self, needed_from: Option<Duration>) -> bool {
        self.has_pulled && needed_from.is_some_and(|time| self.sent_at >= time)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    Pulled,
    Control,
}

/// What one report proves, beyond the symbols that it lacks.
#[derive(Clone, Copy)]
pub struct Proof {
    /// A packet that left at this time has arrived.
    pub arrived_until: Duration,
    /// How much may wait to be sent again only for the sake of its control messages.
    pub control_bytes_max: usize,
}

impl Sent {
    pub fn push(&mut self, now: Duration, bytes: Symbol, has_pulled: bool) {
        while self.symbols.len() >= LATE_SYMBOLS_MAX
            || self.oldest_sent_at().is_some_and(|at| now > at + AGE_MAX)
        {
            self.forget_oldest();
        }
        self.kept_bytes += bytes.len() + KEPT_OVERHEAD_BYTES;
        self.symbols.push_back(Kept {
            bytes,
            sent_at: now,
            answered_at: None,
            has_pulled,
            is_scattered: false,
            is_repacked: false,
        });
    }

    pub fn kept_bytes(&self) -> usize {
        self.kept_bytes
    }

    pub fn lost_bytes(&self) -> usize {
        self.lost_bytes.iter().sum()
    }

    pub fn oldest_sent_at(&self) -> Option<Duration> {
        self.symbols.front().map(|oldest| oldest.sent_at)
    }

    pub fn forget_oldest(&mut self) {
        if let Some(oldest) = self.symbols.pop_front() {
            self.kept_bytes -= oldest.bytes.len() + KEPT_OVERHEAD_BYTES;
            if !self.lost.is_empty()
                && let Some(reason) = self.lost.remove(&self.first)
            {
                self.lost_bytes[reason as usize] -= oldest.bytes.len();
            }
            self.first += 1;
        }
    }

    /// The receiver wants no symbol before this one.
    pub fn handle_settled(&mut self, number: u64) {
        while self.first < number && !self.symbols.is_empty() {
            self.forget_oldest();
        }
    }

    /// Lets the next report ask again for what has been resent.
    pub fn forget_answers(&mut self) {
        self.symbols.iter_mut().for_each(|symbol| symbol.answered_at = None);
    }

    /// A report lacks these symbols.
    pub fn handle_missing(&mut self, now: Duration, run: Range<u64>, proof: Proof) {
        self.withdraw(run.start..run.end.min(self.first));
        for number in run.start.max(self.first)..run.end {
            let Some(symbol) = self.symbols.get_mut((number - self.first) as usize) else { return };
            if symbol.answered_at.is_some_and(|at| at >= proof.arrived_until)
                || self.lost.contains_key(&number)
            {
                continue;
            }
            let is_worth_its_control = symbol.sent_at + CONTROL_AGE_MAX > proof.arrived_until
                && (!symbol.has_pulled || run.end - run.start <= CONTROL_RUN_SYMBOLS_MAX)
                && self.lost_bytes[Reason::Control as usize] < proof.control_bytes_max;
            let reason = match symbol.is_needed(self.needed_from) {
                true => Reason::Pulled,
                false if is_worth_its_control => Reason::Control,
                false => {
                    symbol.answered_at = Some(now);
                    self.withdraw(number..number + 1);
                    continue;
                }
            };
            symbol.is_scattered = is_scattered(&run);
            self.lost.insert(number, reason);
            self.lost_bytes[reason as usize] += symbol.bytes.len();
        }
    }

    /// The oldest lost symbol that is still needed, or its messages if it has over `bytes_max`. It will have left by `leaves_at`.
    pub fn poll_lost(&mut self, leaves_at: Duration, bytes_max: usize) -> Option<Lost> {
        loop {
            let (number, reason) = self.lost.pop_first()?;
            let symbol = &mut self.symbols[(number - self.first) as usize];
            symbol.answered_at = Some(leaves_at);
            self.lost_bytes[reason as usize] -= symbol.bytes.len();
            let is_wanted =
                !symbol.is_repacked && (reason == Reason::Control || symbol.is_needed(self.needed_from));
            if is_wanted && symbol.bytes.len() <= bytes_max {
                return Some(Lost::Symbol {
                    number,
                    bytes: symbol.bytes.clone(),
                    is_scattered: symbol.is_scattered,
                });
            }
            self.withdraw(number..number + 1);
            if is_wanted {
                return Some(self.unpack_around((number - self.first) as usize, bytes_max));
            }
        }
    }

    /// The messages of the symbol at `index`, and of its neighbours that left with it and are too large as well. One whose
    /// beginning has been acknowledged is left out, and so is lost.
    fn unpack_around(&mut self, index: usize, bytes_max: usize) -> Lost {
        let sent_at = self.symbols[index].sent_at;
        let is_alike = |it: &&Kept| it.sent_at == sent_at && it.bytes.len() > bytes_max && !it.is_repacked;
        let start = index - self.symbols.range(..index).rev().take_while(is_alike).count();
        let end = index + self.symbols.range(index..).take_while(is_alike).count();
        let (mut unpacker, mut messages, mut has_pulled) = (Unpacker::default(), Vec::new(), false);
        let mut unpack = |index: usize, symbol: &Kept, messages: &mut Vec<Bytes>| {
            unpacker
                .unpack(self.first + index as u64, symbol.bytes.after(&[]), messages)
                .expect("we packed it");
            unpacker.kept_bytes() > 0
        };
        let mut is_unfinished = false;
        for (index, symbol) in (start..).zip(self.symbols.range_mut(start..end)) {
            is_unfinished = unpack(index, symbol, &mut messages);
            (symbol.is_repacked, has_pulled) = (true, has_pulled || symbol.has_pulled);
        }
        // A short symbol holds the end of the last message. Its other messages need no help.
        if let Some(short) = self.symbols.get(end).filter(|_| is_unfinished) {
            let count = messages.len();
            unpack(end, short, &mut messages);
            messages.truncate(count + 1);
        }
        Lost::Messages { messages, has_pulled }
    }

    /// The runs of symbols that have been withdrawn since the last call, in order.
    pub fn take_withdrawn(&mut self) -> Vec<Range<u64>> {
        std::mem::take(&mut self.withdrawn)
    }

    /// A run that is out of order or does not fit is left out. A later report will ask for it again.
    fn withdraw(&mut self, run: Range<u64>) {
        let is_full = self.withdrawn.len() == MISSING_RUNS_MAX;
        match self.withdrawn.last_mut() {
            _ if run.is_empty() => {}
            Some(last) if last.end == run.start => last.end = run.end,
            Some(last) if last.end > run.start || is_full => {}
            _ => self.withdrawn.push(run),
        }
    }
}

//! What follows the link's ID and the stamp in a datagram. The handshake has already agreed on the version.
//!
//! ```text
//! source  0, 0, number: u48, symbol
//! resent  0, 1, number: u48, symbol
//! withdrawn 0, 2, end: u48, runs
//! repair  count: 1..=64, row, first: u48, combination
//! padding 254, 0, 0: u48, zeros
//! rear padding 254, 1, 0: u48, zeros
//! report  255, late percent, end: u48, symbols: u64, bytes: u64, micros: u64, queue: i64, stamp, grants: [u32; 2],
//!         the train's stamp, bytes, micros and wait: u32, hidden: u16, end - settled: u16, runs
//! runs    (end - first: u16, length: u16)*
//! ```
//!
//! Sources and repairs have headers of one size, so that full ones make packets of one size, which
//! the kernel takes in a single call.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::train::Train;
use crate::limits::{MISSING_RUNS_MAX, UDP_PAYLOAD_BYTES_MAX, WINDOW_SYMBOLS_MAX};

/// The link's ID, and the stamp: the sender's clock in microseconds, which wraps.
pub const PREFIX_BYTES: usize = 2 * size_of::<u32>();
pub const HEADER_BYTES: usize = 8;
pub const PACKET_OVERHEAD_BYTES: usize = 58;

pub fn stamp(now: Duration) -> u32 {
    now.as_micros() as u32
}

/// What a datagram that leaves now begins with.
pub fn prefix_at(id: u32, now: Duration) -> [u8; PREFIX_BYTES] {
    (u64::from(id) << 32 | u64::from(stamp(now))).to_be_bytes()
}

/// About what a datagram takes on the path, with the headers of QUIC, UDP and IP.
pub fn packet_bytes(datagram: &[u8]) -> usize {
    datagram.len() + PACKET_OVERHEAD_BYTES
}

/// A report without its header and its missing symbols.
const REPORT_BYTES: usize = 64;
const RUN_BYTES: usize = 4;
const SOURCE: u8 = 0;
const PADDING: u8 = 254;
const REPORT: u8 = 255;

/// A peer sent bytes that no release of Quorumline would send.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub(super) &'static str);

#[derive(Debug, PartialEq, Eq)]
pub enum Datagram {
    Source {
        number: u64,
        symbol: Bytes,
    },
    /// A source that a report asked for.
    Resent {
        number: u64,
        symbol: Bytes,
    },
    /// Runs of symbols that a report asked for, and that will not be sent again. They are in order.
    Withdrawn(Vec<Range<u64>>),
    Repair(Repair),
    Report(Report),
    /// This many bytes after the header, which only measure the link.
    Padding(usize),
    /// The same in the second half of a train, so that the peer can tell if it overtakes the first.
    RearPadding(usize),
}

/// A linear combination of the symbols `first..first + count`.
#[derive(Debug, PartialEq, Eq)]
pub struct Repair {
    pub first: u64,
    pub count: u8,
    /// Picks the coefficients.
    pub row: u8,
    pub combination: Bytes,
}

/// What a receiver has seen. The counts are running totals, so a lost report loses nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// One past the highest symbol that arrived.
    pub end: u64,
    /// How many symbols arrived, without those that were rebuilt.
    pub symbols: u64,
    /// The bytes of all packets that arrived.
    pub bytes: u64,
    /// The receiver's clock when the newest packet arrived, and that packet's stamp.
    pub micros: u64,
    pub stamp: u32,
    /// How much longer the least one-way delay since the last report was than the least lately.
    pub queue_micros: i64,
    /// How much of that delay may be queueing on the receiver's downlink, which the receiver controls through its
    /// grants.
    pub hidden_micros: u16,
    /// The rates up to which the receiver's downlink has room for repairs and relays, and for what can wait.
    pub grant_bytes_per_s: u32,
    pub spare_grant_bytes_per_s: u32,
    pub train: Train,
    /// How many symbols in a hundred come so late that a repair would be much sooner.
    pub late_percent: u8,
    /// Every symbol before this one has arrived, was rebuilt or has been given up.
    pub settled: u64,
    /// The runs of symbols before `end` that the repairs have failed to rebuild, oldest first.
    pub missing: Vec<Range<u64>>,
}

impl Datagram {
    pub fn encode(&self) -> Bytes {
        match self {
            Datagram::Source { number, symbol } => join(SOURCE, 0, *number, symbol),
            Datagram::Resent { number, symbol } => join(SOURCE, 1, *number, symbol),
            Datagram::Withdrawn(runs) => {
                let (end, mut body) = (runs.last().map_or(0, |run| run.end), Vec::new());
                put_runs(&mut body, end, runs);
                join(SOURCE, 2, end, &body)
            }
            Datagram::Repair(repair) => join(repair.count, repair.row, repair.first, &repair.combination),
            Datagram::Padding(bytes) => join(PADDING, 0, 0, &vec![0; *bytes]),
            Datagram::RearPadding(bytes) => join(PADDING, 1, 0, &vec![0; *bytes]),
            Datagram::Report(report) => {
                let totals = [report.symbols, report.bytes, report.micros, report.queue_micros as u64];
                let mut body = totals.map(u64::to_be_bytes).concat();
                let Train { stamp, bytes, micros, wait_micros } = report.train;
                [
                    report.stamp,
                    report.grant_bytes_per_s,
                    report.spare_grant_bytes_per_s,
                    stamp,
                    bytes,
                    micros,
                    wait_micros,
                ]
                .into_iter()
                .for_each(|word| body.put_u32(word));
                body.put_u16(report.hidden_micros);
                body.put_u16((report.end - report.settled) as u16);
                put_runs(&mut body, report.end, &report.missing);
                join(REPORT, report.late_percent, report.end, &body)
            }
        }
    }

    pub fn decode(mut bytes: Bytes) -> Result<Datagram, Malformed> {
        if !(HEADER_BYTES..=UDP_PAYLOAD_BYTES_MAX.into()).contains(&bytes.len()) {
            return Err(Malformed("datagram length"));
        }
        let (kind, row, number) = (bytes.get_u8(), bytes.get_u8(), bytes.get_uint(6));
        match kind {
            SOURCE if row == 0 => Ok(Datagram::Source { number, symbol: bytes }),
            SOURCE if row == 2 => Ok(Datagram::Withdrawn(get_runs(bytes, number))),
            SOURCE => Ok(Datagram::Resent { number, symbol: bytes }),
            PADDING if row == 1 => Ok(Datagram::RearPadding(bytes.len())),
            PADDING => Ok(Datagram::Padding(bytes.len())),
            REPORT if (REPORT_BYTES..=REPORT_BYTES + RUN_BYTES * MISSING_RUNS_MAX).contains(&bytes.len()) => {
                Ok(Datagram::Report(Report {
                    end: number,
                    late_percent: row,
                    symbols: bytes.get_u64(),
                    bytes: bytes.get_u64(),
                    micros: bytes.get_u64(),
                    queue_micros: bytes.get_i64(),
                    stamp: bytes.get_u32(),
                    grant_bytes_per_s: bytes.get_u32(),
                    spare_grant_bytes_per_s: bytes.get_u32(),
                    train: Train {
                        stamp: bytes.get_u32(),
                        bytes: bytes.get_u32(),
                        micros: bytes.get_u32(),
                        wait_micros: bytes.get_u32(),
                    },
                    hidden_micros: bytes.get_u16(),
                    settled: number.saturating_sub(bytes.get_u16().into()),
                    missing: get_runs(bytes, number),
                }))
            }
            count if usize::from(count) <= WINDOW_SYMBOLS_MAX => {
                Ok(Datagram::Repair(Repair { first: number, count, row, combination: bytes }))
            }
            _ => Err(Malformed("datagram header")),
        }
    }
}

fn put_runs(body: &mut Vec<u8>, end: u64, runs: &[Range<u64>]) {
    for run in runs {
        body.put_u16((end - run.start) as u16);
        body.put_u16((run.end - run.start) as u16);
    }
}

/// Stops at a run that is empty, out of order or beyond the `end`, so one datagram never names a symbol twice.
fn get_runs(mut bytes: Bytes, end: u64) -> Vec<Range<u64>> {
    let mut last_end = 0;
    let next = || {
        let start = end.checked_sub(bytes.try_get_u16().ok()?.into()).filter(|start| *start >= last_end)?;
        last_end = start + u64::from(bytes.try_get_u16().ok()?);
        (start < last_end && last_end <= end).then_some(start..last_end)
    };
    std::iter::from_fn(next).collect()
}

/// What comes before the symbol in a [`Datagram::Source`], or in a [`Datagram::Resent`].
pub fn symbol_header(number: u64, is_resent: bool) -> [u8; HEADER_BYTES] {
    header(SOURCE, is_resent.into(), number)
}

fn header(kind: u8, row: u8, number: u64) -> [u8; HEADER_BYTES] {
    let [_, _, a, b, c, d, e, f] = number.to_be_bytes();
    [kind, row, a, b, c, d, e, f]
}

fn join(kind: u8, row: u8, number: u64, body: &[u8]) -> Bytes {
    let mut bytes = BytesMut::with_capacity(HEADER_BYTES + body.len());
    bytes.put_slice(&header(kind, row, number));
    bytes.put_slice(body);
    bytes.freeze()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each kind of header, before a body in which every byte differs.
    #[test]
    fn golden_datagrams() {
        quorumline_golden::check("datagrams", |page, version| {
            let kinds = [[SOURCE, 0], [SOURCE, 1], [SOURCE, 2], [3, 1], [PADDING, 0], [REPORT, 5]];
            for kind in kinds
                .into_iter()
                .chain((version >= quorumline_version::ClusterVersion::V3).then_some([PADDING, 1]))
            {
                let bytes = kind.into_iter().chain(1..=6).chain((33..105).rev()).collect();
                let datagram = Datagram::decode(bytes).unwrap();
                page.add(&datagram, datagram.encode());
            }
        });
    }
}

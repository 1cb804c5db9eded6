//! Takes the pipeline's messages out of an HTTP/2 connection's bytes, and puts ours in. No I/O.
//!
//! The library opens the pipeline's stream and ends it, and never learns of what crosses it in between. So flow control is
//! divided thus:
//!
//! | window | kept by |
//! |---|---|
//! | The pipeline's, both ways | Us alone. |
//! | The connection's, inward | Both. Each returns what it has taken. |
//! | The connection's, outward | Us. Updates first repay what the pipeline has used, and the library hears of the rest. It may thus believe in more than there is, and its data then waits here. |

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, BufMut};
use prost::Message;
use quorumline_api::PipelineRequest;
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use tonic::Status;

use crate::limits::STREAM_WINDOW_BYTES;

/// The first request on a connection has this number.
pub const PIPELINE: u32 = 1;
pub const PREFACE_BYTES: usize = 24;
pub const HEADER_BYTES: usize = 9;
/// gRPC puts a flag and a length before each message.
const PREFIX_BYTES: usize = 5;
/// Every peer takes frames of this size, and we ask for no larger ones.
pub const FRAME_BYTES_MAX: usize = 16 << 10;
pub const FIRST_WINDOW_BYTES: i64 = 65_535;
/// One write to the socket takes about this much at most.
const OUTPUT_BYTES: usize = 64 << 10;
/// An emptied buffer keeps this much room.
const KEPT_BYTES: usize = 128 << 10;
const KEPT_MESSAGES: usize = 16;

pub mod kind {
    pub const DATA: u8 = 0;
    pub const HEADERS: u8 = 1;
    pub const RESET: u8 = 3;
    pub const SETTINGS: u8 = 4;
    pub const WINDOW_UPDATE: u8 = 8;
    pub const CONTINUATION: u8 = 9;
}

pub mod flag {
    pub const END_STREAM: u8 = 1;
    pub const ACK: u8 = 1;
    pub const END_HEADERS: u8 = 4;
    pub const PADDED: u8 = 8;
}

pub const INITIAL_WINDOW_SETTING: u16 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header {
    pub length: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
}

impl Header {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut bytes = bytes.get(..HEADER_BYTES)?;
        let (length, kind, flags) = (bytes.get_uint(3) as usize, bytes.get_u8(), bytes.get_u8());
        Some(Self { length, kind, flags, stream: bytes.get_u32() & i32::MAX as u32 })
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        let ([_, a, b, c], [d, e, f, g]) = ((self.length as u32).to_be_bytes(), self.stream.to_be_bytes());
        out.extend_from_slice(&[a, b, c, self.kind, self.flags, d, e, f, g]);
    }

    fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }
}

fn encode_window_update(stream: u32, bytes: usize, out: &mut Vec<u8>) {
    Header { length: 4, kind: kind::WINDOW_UPDATE, flags: 0, stream }.encode(out);
    out.put_u32(bytes as u32);
}

/// Bytes that are added at the end, and taken from the start.
#[derive(Default)]
pub struct Queue {
    bytes: Vec<u8>,
    start: usize,
}

impl Queue {
    pub fn get(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn end(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    pub fn advance(&mut self, count: usize) {
        self.start += count;
        if self.start == self.bytes.len() || self.start > KEPT_BYTES.max(self.bytes.len() / 2) {
            self.bytes.drain(..std::mem::take(&mut self.start));
            self.bytes.shrink_to(KEPT_BYTES);
        }
    }
}

pub struct Frames {
    /// What the library has yet to read.
    pub for_library: Queue,
    /// The start of a frame whose end we need before we can act.
    partial: Vec<u8>,
    /// So many of the next bytes belong to a frame that is the library's.
    passing_in: usize,
    /// The bytes of the pipeline's responses.
    received: Queue,
    /// How many of those the peer has yet to get its windows back for.
    unreturned: usize,
    /// The consumer has taken every whole message, so that is due once it is enough.
    is_drained: bool,

    /// What the library has written.
    pub from_library: Queue,
    /// So many of those bytes go out as they are.
    passing_out: usize,
    /// The library's frame of data that is at the start of those bytes, with what is left of its length.
    data: Option<Header>,
    /// No frame may come between those of one block of headers.
    is_within_headers: bool,
    unsent: VecDeque<PipelineRequest>,
    /// The rest of a message that did not fit one frame.
    begun: Queue,
    is_ended: bool,
    stream_window: i64,
    connection_window: i64,
    /// What the pipeline has used of the connection's window, and has not got back.
    debt: usize,
    initial_window: i64,
    /// The peer's settings that the library has yet to acknowledge, each with its window. The peer goes by the old one until then.
    settings: VecDeque<Option<u32>>,
}

impl Frames {
    pub fn new() -> Self {
        Self {
            for_library: Queue::default(),
            partial: Vec::new(),
            passing_in: 0,
            received: Queue::default(),
            unreturned: 0,
            is_drained: false,
            from_library: Queue::default(),
            passing_out: PREFACE_BYTES,
            data: None,
            is_within_headers: false,
            unsent: VecDeque::new(),
            begun: Queue::default(),
            is_ended: false,
            stream_window: FIRST_WINDOW_BYTES,
            connection_window: FIRST_WINDOW_BYTES,
            debt: 0,
            initial_window: FIRST_WINDOW_BYTES,
            settings: VecDeque::new(),
        }
    }

    /// Takes bytes from the socket.
    pub fn handle_input(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !self.partial.is_empty() && !bytes.is_empty() {
            let wanted = HEADER_BYTES + Header::decode(&self.partial).map_or(0, |header| header.length);
            let (more, mut partial);
            (more, bytes) = bytes.split_at(bytes.len().min(wanted - self.partial.len()));
            partial = std::mem::take(&mut self.partial);
            partial.extend_from_slice(more);
            if !self.take_frames(&partial)?.is_empty() {
                self.partial = partial;
            }
        }
        let rest = self.take_frames(bytes)?;
        self.partial.extend_from_slice(rest);
        Ok(())
    }

    /// The socket has no more. The library is left to say what is wrong with a frame that was cut short.
    pub fn handle_end(&mut self) {
        self.partial.truncate(HEADER_BYTES);
        self.for_library.end().append(&mut self.partial);
    }

    /// Returns the start of a frame that is not whole.
    fn take_frames<'a>(&mut self, mut bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        loop {
            if self.passing_in > 0 {
                let passed;
                (passed, bytes) = bytes.split_at(bytes.len().min(self.passing_in));
                self.for_library.end().extend_from_slice(passed);
                self.passing_in -= passed.len();
            }
            let Some(header) = Header::decode(bytes) else { return Ok(bytes) };
            // A malformed frame is the library's to refuse.
            let is_ours = match (header.kind, header.stream) {
                (kind::DATA, PIPELINE) => true,
                (kind::SETTINGS, 0) => !header.has(flag::ACK),
                (kind::WINDOW_UPDATE, 0 | PIPELINE) | (kind::RESET, PIPELINE) => header.length == 4,
                _ => false,
            };
            if !is_ours || header.length > FRAME_BYTES_MAX {
                self.passing_in = HEADER_BYTES + header.length;
                continue;
            }
            let Some((frame, rest)) = bytes.split_at_checked(HEADER_BYTES + header.length) else {
                return Ok(bytes);
            };
            self.handle_frame(header, frame)?;
            bytes = rest;
        }
    }

    fn handle_frame(&mut self, header: Header, frame: &[u8]) -> io::Result<()> {
        let mut payload = &frame[HEADER_BYTES..];
        match header.kind {
            kind::DATA => return self.handle_data(header, payload),
            kind::WINDOW_UPDATE => {
                let bytes = payload.get_u32() & i32::MAX as u32;
                if header.stream == PIPELINE {
                    self.stream_window = self.stream_window.saturating_add(bytes.into());
                    return Ok(());
                }
                self.connection_window = self.connection_window.saturating_add(bytes.into());
                let repaid = self.debt.min(bytes as usize);
                self.debt -= repaid;
                if bytes as usize > repaid {
                    encode_window_update(0, bytes as usize - repaid, self.for_library.end());
                }
                return Ok(());
            }
            kind::SETTINGS => {
                let settings = payload.chunks_exact(6).map(|mut it| (it.get_u16(), it.get_u32()));
                let window = settings.rev().find(|(name, _)| *name == INITIAL_WINDOW_SETTING);
                self.settings.push_back(window.map(|(_, bytes)| bytes));
            }
            _ => self.end(),
        }
        self.for_library.end().extend_from_slice(frame);
        Ok(())
    }

    fn handle_data(&mut self, header: Header, mut payload: &[u8]) -> io::Result<()> {
        let invalid = |problem| io::Error::new(io::ErrorKind::InvalidData, problem);
        if header.has(flag::PADDED) {
            let length =
                payload.try_get_u8().ok().and_then(|padding| payload.len().checked_sub(padding.into()));
            payload = &payload[..length.ok_or_else(|| invalid("a frame is shorter than its padding"))?];
        }
        (self.unreturned, self.is_drained) = (self.unreturned + header.length, false);
        if self.unreturned > STREAM_WINDOW_BYTES as usize {
            return Err(invalid("it sent more than its window"));
        }
        self.received.end().extend_from_slice(payload);
        if header.has(flag::END_STREAM) {
            Header { length: 0, flags: flag::END_STREAM, ..header }.encode(self.for_library.end());
        }
        Ok(())
    }

    /// Gives the next whole response to `take`.
    pub fn poll_message<T>(&mut self, take: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Status> {
        let bytes = self.received.get();
        let length = match bytes.first_chunk::<PREFIX_BYTES>() {
            Some(&[0, a, b, c, d]) => u32::from_be_bytes([a, b, c, d]) as usize,
            Some(_) => return Err(Status::internal("its response is not a plain message of gRPC")),
            None => 0,
        };
        if length > MESSAGE_BYTES_MAX {
            return Err(Status::out_of_range(format!("it sent a response of {length} bytes")));
        }
        let taken = bytes.get(PREFIX_BYTES..PREFIX_BYTES + length).map(take);
        match taken {
            Some(_) => self.received.advance(PREFIX_BYTES + length),
            None => self.is_drained = true,
        }
        Ok(taken)
    }

    /// Queues a message, unless the pipeline has ended.
    pub fn send(&mut self, message: PipelineRequest) {
        if !self.is_ended {
            self.unsent.push_back(message);
        }
    }

    /// Sends no more on the pipeline.
    pub fn end(&mut self) {
        (self.is_ended, self.unsent, self.begun) = (true, VecDeque::new(), Queue::default());
    }

    /// Adds what may be written to the socket now. The library and the pipeline take turns by the frame.
    pub fn poll_output(&mut self, out: &mut Vec<u8>) {
        while out.len() < OUTPUT_BYTES && self.put_theirs(out) | self.put_ours(out) {}
    }

    /// Returns whether it got on.
    fn put_theirs(&mut self, out: &mut Vec<u8>) -> bool {
        let bytes = self.from_library.get();
        let count = if self.passing_out > 0 {
            let count = bytes.len().min(self.passing_out);
            out.extend_from_slice(&bytes[..count]);
            self.passing_out -= count;
            count
        } else if let Some(data) = self.data {
            let length =
                data.length.min(bytes.len()).min(self.connection_window as usize).min(FRAME_BYTES_MAX);
            if length == 0 {
                return false;
            }
            let flags = if length == data.length { data.flags } else { 0 };
            Header { length, flags, ..data }.encode(out);
            out.extend_from_slice(&bytes[..length]);
            self.connection_window -= length as i64;
            self.data = Some(Header { length: data.length - length, ..data }).filter(|rest| rest.length > 0);
            length
        } else if let Some(header) = Header::decode(bytes) {
            self.begin_theirs(header, out);
            HEADER_BYTES
        } else {
            0
        };
        if count > 0 {
            self.from_library.advance(count);
        }
        count > 0
    }

    fn begin_theirs(&mut self, header: Header, out: &mut Vec<u8>) {
        match header.kind {
            // The library pads nothing, so its data can be cut anywhere.
            kind::DATA if header.length > 0 => return self.data = Some(header),
            kind::DATA if header.stream == PIPELINE && header.has(flag::END_STREAM) => self.end(),
            kind::RESET if header.stream == PIPELINE => self.end(),
            kind::HEADERS | kind::CONTINUATION => self.is_within_headers = !header.has(flag::END_HEADERS),
            kind::SETTINGS if header.has(flag::ACK) => {
                if let Some(Some(window)) = self.settings.pop_front() {
                    let change =
                        i64::from(window) - std::mem::replace(&mut self.initial_window, window.into());
                    self.stream_window = self.stream_window.saturating_add(change);
                }
            }
            _ => {}
        }
        header.encode(out);
        self.passing_out = header.length;
    }

    /// Returns whether it got on.
    fn put_ours(&mut self, out: &mut Vec<u8>) -> bool {
        if self.passing_out > 0 || self.is_within_headers {
            return false;
        }
        // Once the pipeline has ended, what it keeps of the connection's window is too little to matter.
        if self.is_drained && self.unreturned >= STREAM_WINDOW_BYTES as usize / 4 && !self.is_ended {
            [0, PIPELINE].into_iter().for_each(|stream| encode_window_update(stream, self.unreturned, out));
            self.unreturned = 0;
        }
        let room = self.stream_window.min(self.connection_window).clamp(0, FRAME_BYTES_MAX as i64) as usize;
        if room == 0 {
            return false;
        }
        let header = |length| Header { length, kind: kind::DATA, flags: 0, stream: PIPELINE };
        if self.begun.is_empty() {
            let Some(message) = self.unsent.pop_front() else { return false };
            if self.unsent.is_empty() {
                self.unsent.shrink_to(KEPT_MESSAGES);
            }
            let length = PREFIX_BYTES + message.encoded_len();
            let to = if length <= room {
                header(length).encode(out);
                self.spend(length);
                out
            } else {
                self.begun.end()
            };
            to.reserve(length);
            to.put_u8(0);
            to.put_u32((length - PREFIX_BYTES) as u32);
            message.encode_raw(to);
            return true;
        }
        let length = self.begun.get().len().min(room);
        header(length).encode(out);
        out.extend_from_slice(&self.begun.get()[..length]);
        self.begun.advance(length);
        self.spend(length);
        true
    }

    fn spend(&mut self, bytes: usize) {
        self.stream_window -= bytes as i64;
        self.connection_window -= bytes as i64;
        self.debt += bytes;
    }
}

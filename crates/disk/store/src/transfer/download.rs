//! Fetching the files of one source's index, byte for byte, through many requests at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::{Purpose, Spender};

use super::Request;
use super::peers::Peers;
use super::wire::{Ask, Index, Reply};
use crate::blocks::{Block, Folder, HEADER_BYTES, Writer, kind};
use crate::error::{Error, Result};
use crate::index::{Layout, Run, Tree};
use crate::{Store, files};

/// Some bytes of one file.
struct Part {
    file: usize,
    bytes: Range<u64>,
    state: State,
}

#[derive(PartialEq, Eq)]
enum State {
    Wanted { retry: bool },
    Asked(u64),
    Received(Bytes),
}

pub(super) struct Download {
    pub peer: u32,
    pub index: Index,
    runs: Vec<Run<(String, Layout)>>,
    layouts: Vec<Layout>,
    /// What has been asked for and is not written yet, in order.
    parts: VecDeque<Part>,
    /// The file and the offset that follow those.
    next: (usize, u64),
    /// The files that are whole, the one that is being written, and the start of its next block.
    trees: Vec<Arc<Tree>>,
    writer: Option<Writer>,
    unchecked: Bytes,
    folder: Folder,
    part_bytes: u64,
    requests_max: usize,
    /// How many parts have arrived since [`Self::take_headway`] last returned true, and how many it requires.
    headway_parts: usize,
    headway_parts_min: usize,
    /// How many requests in a row have brought nothing.
    failures: usize,
    is_garbled: bool,
}

impl Download {
    /// `None` if the offer is garbled.
    pub fn new(peer: u32, index: Index, store: &Store) -> Option<Self> {
        let runs = files::decode_runs(&index.runs)?;
        let layouts = runs.iter().flat_map(|run| &run.trees).map(|(_, layout)| layout.clone());
        let is_sound = |it: &Layout| !it.root.is_empty() && it.filter_start <= Some(it.root.start);
        Some(Self {
            peer,
            index,
            layouts: layouts.map(|layout| Some(layout).filter(is_sound)).collect::<Option<_>>()?,
            runs,
            parts: VecDeque::new(),
            next: (0, 0),
            trees: Vec::new(),
            writer: None,
            unchecked: Bytes::new(),
            folder: store.0.folder.paid_by(Spender::Transfer(Purpose::CatchUp)),
            part_bytes: (store.0.limits.reply_bytes / 2).max(1),
            requests_max: store.0.limits.requests_max,
            headway_parts: 0,
            headway_parts_min: 1,
            failures: 0,
            is_garbled: false,
        })
    }

    pub fn poll_request(&mut self, peers: &mut Peers) -> Option<Request> {
        let (file, start) = self.next;
        if let Some(layout) =
            self.layouts.get(file).filter(|_| self.parts.len() < peers.window(self.requests_max))
        {
            let end = layout.root.end.min(start + self.part_bytes);
            self.parts.push_back(Part { file, bytes: start..end, state: State::Wanted { retry: false } });
            self.next = if end < layout.root.end { (file, end) } else { (file + 1, 0) };
        }
        self.parts.iter_mut().find_map(|part| {
            let State::Wanted { retry } = part.state else { return None };
            let ask =
                Ask::File { offer: self.index.offer, file: part.file as u32, bytes: part.bytes.clone() };
            let request = peers.ask(self.peer, &ask, retry);
            part.state = State::Asked(request.id);
            Some(request)
        })
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.parts.iter().any(|part| part.state == State::Asked(id))
    }

    /// Takes an awaited reply, and writes what is next in order.
    pub fn handle_reply(&mut self, id: u64, reply: Reply) -> Result<()> {
        let at = self.parts.iter().position(|part| part.state == State::Asked(id)).expect("it is awaited");
        let Part { file, bytes: Range { start, end }, .. } = self.parts[at];
        match reply {
            Reply::File(bytes) if (1..=end - start).contains(&(bytes.len() as u64)) => {
                let rest = start + bytes.len() as u64..end;
                self.parts[at] = Part { file, bytes: start..rest.start, state: State::Received(bytes) };
                if !rest.is_empty() {
                    self.parts
                        .insert(at + 1, Part { file, bytes: rest, state: State::Wanted { retry: false } });
                }
                (self.failures, self.headway_parts) = (0, self.headway_parts + 1);
            }
            _ => (self.parts[at].state, self.failures) = (State::Wanted { retry: true }, self.failures + 1),
        }
        while let Some(Part { bytes: Range { end, .. }, state: State::Received(bytes), .. }) =
            self.parts.pop_front_if(|part| !self.is_garbled && matches!(part.state, State::Received(_)))
        {
            // The damaged bytes are the source's, so our store must not fail.
            match self.write(&bytes, end) {
                Err(Error::Damaged { .. }) => self.is_garbled = true,
                written => written?,
            }
        }
        Ok(())
    }

    fn write(&mut self, bytes: &[u8], end: u64) -> Result<()> {
        let mut writer = self.writer.take().map_or_else(|| self.folder.create(kind::INDEX), Ok)?;
        self.unchecked = [&self.unchecked, bytes].concat().into();
        while let Some(block) = Block::split_from(&mut self.unchecked) {
            writer.push(&block)?;
        }
        let (layout, left) = (&self.layouts[self.trees.len()], self.unchecked.len());
        let is_cut_short = left < HEADER_BYTES || Block::claimed_length(&self.unchecked) > Some(left);
        match end == layout.root.end {
            true if left == 0 => self.trees.push(Tree::open(writer.finish()?, layout.clone())?),
            false if is_cut_short => self.writer = Some(writer),
            _ => return Err(Error::damaged("a peer's index", "a checksum is wrong")),
        }
        Ok(())
    }

    /// Whether a full window of replies has arrived since this last returned true. An idle link starts slowly, so at
    /// first one reply is enough, then two, and so on.
    pub fn take_headway(&mut self) -> bool {
        let has_made_headway = self.headway_parts >= self.headway_parts_min;
        if has_made_headway {
            (self.headway_parts, self.headway_parts_min) =
                (0, self.requests_max.min(self.headway_parts_min + 1));
        }
        has_made_headway
    }

    /// Whether the source is gone, has dropped its offer, or has sent damaged bytes.
    pub fn has_failed(&self) -> bool {
        self.is_garbled || self.failures >= self.requests_max
    }

    /// The runs, once all of their files are here.
    pub fn runs(&self) -> Option<Vec<Run>> {
        let mut trees = self.trees.iter().cloned();
        self.runs.iter().map(|run| run.try_map(|_| trees.next().ok_or(())).ok()).collect()
    }
}

//! A sorted run of versions: a B-tree that is written once, leaves first and root last.
//!
//! Nothing of a run stays in memory but what the cache holds, however many keys it has.

use std::ops::Range;
use std::sync::Arc;

use super::Version;
use super::node::{Draft, NODE_BYTES_MAX, Node, NodeCache, shared_bytes};
use crate::store::Limits;
use crate::store::error::{Error, Result};
use crate::store::files::{BlockFile, Folder, Writer, kind};

/// The position of a separator that comes before every version of its key.
const BEFORE_ALL: u64 = u64::MAX;
/// A node has four bits for its height. Readers only ask whether it is a leaf, so any higher one is written as this.
const HEIGHT_MAX: usize = 15;

#[derive(Clone)]
pub(in crate::store) struct Run {
    pub file: Arc<BlockFile>,
    pub root: Range<u64>,
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.root.end
    }

    pub(super) fn garbled(&self) -> Error {
        self.file.damaged("a node is garbled")
    }

    /// Where a child of the node at `parent` lies. It lies earlier, so no damage can make a search go round in circles.
    pub(super) fn child(&self, node: &Node, index: usize, parent: u64) -> Result<Range<u64>> {
        let child = node.item(index).and_then(|item| item.child());
        child.filter(|child| child.end <= parent).ok_or_else(|| self.garbled())
    }

    /// The key's latest version at or before `at`.
    pub(super) fn version(&self, cache: &NodeCache, key: &[u8], at: u64) -> Result<Option<Version>> {
        self.search(cache, key, at, |_, _| Some(()))
    }

    /// The same, and the position of its first version after `at`.
    pub(super) fn around(
        &self,
        cache: &NodeCache,
        key: &[u8],
        at: u64,
    ) -> Result<(Option<Version>, Option<u64>)> {
        // The item before the one sought is in the same leaf, or else is the nearest separator on the way there.
        let mut next = None;
        let version = self.search(cache, key, at, |node, index| {
            if let Some(index) = index.checked_sub(1) {
                let item = node.item(index)?;
                next = Some(item.position()?).filter(|it| *it != BEFORE_ALL && node.has_key(&item, key));
            }
            Some(())
        })?;
        Ok((version, next))
    }

    fn search(
        &self,
        cache: &NodeCache,
        key: &[u8],
        at: u64,
        mut visit: impl FnMut(&Node, usize) -> Option<()>,
    ) -> Result<Option<Version>> {
        let (mut place, at) = (self.root.clone(), at.min(BEFORE_ALL - 1));
        loop {
            let node = cache.node(&self.file, place.clone())?;
            let index = node.seek(key, at).filter(|index| visit(&node, *index).is_some());
            match index.ok_or_else(|| self.garbled())? {
                index if index == node.count => return Ok(None),
                index if !node.is_leaf => place = self.child(&node, index, place.start)?,
                index => {
                    let item = node.item(index).ok_or_else(|| self.garbled())?;
                    let version = node.has_key(&item, key).then(|| Version::decode(item.body));
                    return version.map(|version| version.ok_or_else(|| self.garbled())).transpose();
                }
            }
        }
    }
}

pub(super) struct RunWriter {
    writer: Writer,
    /// One for each height. None is empty between calls.
    drafts: Vec<Draft>,
    node_bytes: usize,
}

impl RunWriter {
    pub fn create(folder: &Folder, limits: &Limits) -> Result<Self> {
        let node_bytes = limits.index_node_bytes.min(NODE_BYTES_MAX);
        Ok(Self { writer: folder.create(kind::INDEX)?, drafts: Vec::new(), node_bytes })
    }

    /// Takes an encoded [`Version`].
    pub fn push(&mut self, key: &[u8], version: &[u8]) -> Result<()> {
        self.make_room(0, Some(key))?;
        self.drafts[0].push(key, version);
        Ok(())
    }

    /// A run without versions is no run.
    pub fn finish(mut self) -> Result<Option<Run>> {
        let mut height = 0;
        while height + 1 < self.drafts.len() {
            self.close(height, None)?;
            height += 1;
        }
        if self.drafts.is_empty() {
            return Ok(None);
        }
        let root = self.write(height)?;
        Ok(Some(Run { file: self.writer.finish()?, root }))
    }

    fn make_room(&mut self, height: usize, next_key: Option<&[u8]>) -> Result<()> {
        match self.drafts.get(height) {
            None => self.drafts.push(Draft::default()),
            Some(draft) if draft.is_full(self.node_bytes) => self.close(height, next_key)?,
            Some(_) => {}
        }
        Ok(())
    }

    fn write(&mut self, height: usize) -> Result<Range<u64>> {
        let node = self.drafts[height].encode(height.min(HEIGHT_MAX) as u8);
        self.writer.push(&node.ok_or_else(|| Error::damaged("the index", "a key is too long"))?)
    }

    /// Writes a node, and gives it to its parent. Between two keys, the separator is as little of the second as tells them apart.
    fn close(&mut self, height: usize, next_key: Option<&[u8]>) -> Result<()> {
        let child = self.write(height)?;
        let mut draft = std::mem::take(&mut self.drafts[height]);
        let last = draft.last().expect("no draft is empty");
        let (key, position) = match next_key.filter(|next| *next > last.0) {
            Some(next) => (&next[..=shared_bytes(last.0, next)], BEFORE_ALL),
            None => last,
        };
        self.make_room(height + 1, None)?;
        self.drafts[height + 1].push_child(key, position, child);
        draft.clear();
        self.drafts[height] = draft;
        Ok(())
    }
}

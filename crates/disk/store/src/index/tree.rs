//! One file of the index: a B-tree that is written once, leaves first, then a filter of its keys, and the root last.
//!
//! Only the filter stays in memory, at a byte and a half for each key, besides what the cache holds.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::Version;
use super::draft::{Draft, shared_bytes};
use super::filter::{self, Filter};
use super::node::{NODE_BYTES_MAX, Node, NodeCache};
use crate::Limits;
use crate::blocks::{BlockFile, Folder, Writer, kind};
use crate::error::{Error, Result};

/// The position of a separator that comes before every version of its key.
const BEFORE_ALL: u64 = u64::MAX;
/// A node has four bits for its height. Readers only ask whether it is a leaf, so any higher one is written as this.
const HEIGHT_MAX: usize = 15;

/// What the manifest says of a tree.
#[derive(Clone)]
pub(crate) struct Layout {
    pub root: Range<u64>,
    /// The filter lies between here and the root. Formats 1 to 6 had none.
    pub filter_start: Option<u64>,
    /// Its keys are before this one, and those of the next tree in its run are not.
    pub end: Option<Bytes>,
}

pub(crate) struct Tree {
    pub file: Arc<BlockFile>,
    pub layout: Layout,
    filter: Option<Filter>,
}

impl Tree {
    pub fn open(file: Arc<BlockFile>, layout: Layout) -> Result<Arc<Self>> {
        let read = |start| {
            Filter::decode(&file.block(start..layout.root.start)?)
                .ok_or_else(|| file.damaged("its filter is garbled"))
        };
        let filter = layout.filter_start.map(read).transpose()?;
        Ok(Arc::new(Self { file, layout, filter }))
    }

    pub fn bytes(&self) -> u64 {
        self.layout.root.end
    }

    pub(super) fn has_filter(&self) -> bool {
        self.filter.is_some()
    }

    pub(super) fn may_hold(&self, hash: u64) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.may_hold(hash))
    }

    /// Fetches the memory that [`Self::may_hold`] reads.
    pub(super) fn prefetch_filter(&self, hash: u64) {
        self.filter.iter().for_each(|filter| filter.prefetch(hash));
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

    /// Like [`Self::version`], and also returns the position of the key's first version after `at`.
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
        let (mut place, at) = (self.layout.root.clone(), at.min(BEFORE_ALL - 1));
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

pub(super) struct TreeWriter {
    writer: Writer,
    /// One for each height. None is empty between calls.
    drafts: Vec<Draft>,
    node_bytes: usize,
    hashes: Vec<u64>,
}

impl TreeWriter {
    pub fn create(folder: &Folder, limits: &Limits) -> Result<Self> {
        let node_bytes = limits.index_node_bytes.min(NODE_BYTES_MAX);
        Ok(Self { writer: folder.create(kind::INDEX)?, drafts: Vec::new(), node_bytes, hashes: Vec::new() })
    }

    /// What it has written so far.
    pub fn bytes(&self) -> u64 {
        self.writer.length()
    }

    /// Takes an encoded [`Version`].
    pub fn push(&mut self, key: &[u8], version: &[u8]) -> Result<()> {
        self.push_item(key, false, version)
    }

    /// The same, and quicker if the key is known to be the last item's.
    #[inline]
    pub fn push_item(&mut self, key: &[u8], is_repeated: bool, version: &[u8]) -> Result<()> {
        if self.drafts.first().is_none_or(|leaf| leaf.is_full(self.node_bytes)) {
            self.make_room(0, Some(key))?;
        }
        self.drafts[0].push(key, version);
        if !is_repeated {
            let hash = filter::hash(key);
            if self.hashes.last() != Some(&hash) {
                self.hashes.push(hash);
            }
        }
        Ok(())
    }

    /// Finishes the tree, or returns `None` if it is empty.
    pub fn finish(mut self, end: Option<Bytes>) -> Result<Option<Arc<Tree>>> {
        let mut height = 0;
        while height + 1 < self.drafts.len() {
            self.close(height, None)?;
            height += 1;
        }
        if self.drafts.is_empty() {
            return Ok(None);
        }
        let filter = Filter::of(&self.hashes);
        let filter_start = Some(self.writer.push(&filter.encode())?.start);
        let layout = Layout { root: self.write(height)?, filter_start, end };
        Ok(Some(Arc::new(Tree { file: self.writer.finish()?, layout, filter: Some(filter) })))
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

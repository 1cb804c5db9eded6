//! A sorted run of versions: a B-tree that is written once, leaves first and root last.
//!
//! Nothing of a run stays in memory but what the cache holds, however many keys it has.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::Version;
use super::node::{Item, Node, NodeCache};
use crate::store::Limits;
use crate::store::error::Result;
use crate::store::files::{Block, BlockFile, Folder, Writer, kind};

#[derive(Clone)]
pub(in crate::store) struct Run {
    pub file: Arc<BlockFile>,
    pub root: Range<u64>,
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.root.end
    }

    /// The key's latest version at or before `at`, or else the latest version of the next key.
    pub(super) fn seek(&self, cache: &NodeCache, key: &[u8], at: u64) -> Result<Option<(Bytes, Version)>> {
        let mut place = self.root.clone();
        loop {
            let node = cache.node(&self.file, place.clone())?;
            let Some(item) = node.seek(key, at) else { return Ok(None) };
            match item.child {
                None => return Ok(Some(node.share(&item))),
                Some(child) if child.end <= place.start => place = child,
                Some(_) => return Err(self.file.damaged("a node is out of place")),
            }
        }
    }

    /// Every version, in order.
    pub(super) fn versions(&self) -> impl Iterator<Item = Result<(Bytes, Version)>> {
        self.file.blocks(0..self.bytes()).flat_map(|block| {
            let (leaf, error) = match block.and_then(|block| Node::parse(block, &self.file)) {
                Ok(node) => (node.is_leaf.then_some(node), None),
                Err(error) => (None, Some(Err(error))),
            };
            leaf.into_iter().flat_map(Node::into_versions).map(Ok).chain(error)
        })
    }
}

/// A node that is being filled.
#[derive(Default)]
struct Draft {
    items: Vec<u8>,
    last_offset: usize,
}

pub(super) struct RunWriter {
    writer: Writer,
    /// One for each height. None is empty between calls.
    drafts: Vec<Draft>,
    node_bytes: usize,
}

impl RunWriter {
    pub fn create(folder: &Folder, limits: &Limits) -> Result<Self> {
        Ok(Self {
            writer: folder.create(kind::INDEX)?,
            drafts: Vec::new(),
            node_bytes: limits.index_node_bytes,
        })
    }

    pub fn push(&mut self, key: &[u8], version: Version) -> Result<()> {
        self.push_at(0, &Item { key, version, child: None })
    }

    /// A run without versions is no run.
    pub fn finish(mut self) -> Result<Option<Run>> {
        let mut height = 0;
        while height + 1 < self.drafts.len() {
            self.close(height)?;
            height += 1;
        }
        let Some(root) = self.drafts.last() else { return Ok(None) };
        let root = self.writer.push(&Block::new(&[&[height as u8], &root.items]))?;
        Ok(Some(Run { file: self.writer.finish()?, root }))
    }

    fn push_at(&mut self, height: usize, item: &Item) -> Result<()> {
        match self.drafts.get(height) {
            None => self.drafts.push(Draft::default()),
            // With fewer than two items to a node, the tree would never narrow to a root.
            Some(draft) if draft.items.len() >= self.node_bytes && draft.last_offset > 0 => {
                self.close(height)?
            }
            Some(_) => {}
        }
        let draft = &mut self.drafts[height];
        draft.last_offset = draft.items.len();
        item.encode(&mut draft.items);
        Ok(())
    }

    /// Writes a node, and gives it to its parent.
    fn close(&mut self, height: usize) -> Result<()> {
        let draft = std::mem::take(&mut self.drafts[height]);
        let child = self.writer.push(&Block::new(&[&[height as u8], &draft.items]))?;
        let last = Item::decode(&mut &draft.items[draft.last_offset..], height == 0).expect("just encoded");
        self.push_at(height + 1, &Item { child: Some(child), ..last })
    }
}

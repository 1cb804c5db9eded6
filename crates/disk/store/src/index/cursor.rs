//! Walking through runs in order: by key, and then newest first.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use super::Version;
use super::draft::{first_word, shared_bytes};
use super::node::{Node, NodeCache};
use super::run::Run;
use super::tree::Tree;
use crate::error::Result;

/// A cursor that must skip more items than this searches from the root instead.
const STEPS_MAX: usize = 8;

#[inline]
fn rank_of(key: &[u8]) -> u128 {
    u128::from(first_word(key)) << 64 | u128::from(key.get(8..).map_or(0, first_word))
}

/// A node on the way from the root to a cursor's item.
struct Step {
    node: Arc<Node>,
    offset: u64,
    index: usize,
}

/// Stands at one item of a run. A method that moves it says whether there was one left.
pub(super) struct Cursor<'a> {
    run: &'a Run,
    /// The tree that it is in, and those that follow.
    trees: &'a [Arc<Tree>],
    /// `None` for a merge, which reads each node once and would only evict useful ones.
    cache: Option<&'a NodeCache>,
    /// Of two items that are the same version, the one from the newer run counts.
    newness: usize,
    path: Vec<Step>,
    pub key: Vec<u8>,
    /// The key's first 16 bytes, which decide most comparisons.
    rank: u128,
    /// Whether the last move left the key as it was. It may be false even so.
    has_same_key: bool,
    pub position: u64,
    /// Where in the leaf the key's suffix and the encoded version lie.
    suffix: Range<usize>,
    body: Range<usize>,
}

impl<'a> Cursor<'a> {
    fn tree(&self) -> &'a Tree {
        &self.trees[0]
    }

    /// The encoded version.
    #[inline]
    pub fn body(&self) -> &[u8] {
        &self.path.last().expect("it stands at an item").node.payload()[self.body.clone()]
    }

    pub fn version(&self) -> Result<Version> {
        Version::decode(self.body()).ok_or_else(|| self.tree().garbled())
    }

    fn is_before(&self, key: &[u8], position: u64) -> bool {
        (&self.key[..], Reverse(self.position)) < (key, Reverse(position))
    }

    fn enter(&mut self, place: Range<u64>) -> Result<&mut Step> {
        let (offset, file) = (place.start, &self.tree().file);
        let node = match self.cache {
            Some(cache) => cache.node(file, place)?,
            None => Arc::new(Node::read(file, place)?),
        };
        self.path.push(Step { node, offset, index: 0 });
        Ok(self.path.last_mut().expect("just pushed"))
    }

    fn seek(&mut self, key: &[u8], position: u64) -> Result<bool> {
        let (key, position) =
            if *key < self.run.start[..] { (&self.run.start[..], u64::MAX) } else { (key, position) };
        self.trees = &self.run.trees[self.run.trees_before(key)..];
        let Some(tree) = self.trees.first() else { return Ok(false) };
        let mut place = tree.layout.root.clone();
        self.path.clear();
        loop {
            let step = self.enter(place)?;
            step.index = step.node.seek(key, position).ok_or_else(|| tree.garbled())?;
            if step.node.is_leaf || step.index == step.node.count {
                break;
            }
            place = tree.child(&step.node, step.index, step.offset)?;
        }
        match self.settle()? {
            true if self.is_before(key, position) => Err(tree.garbled()),
            is_left => Ok(is_left),
        }
    }

    fn advance(&mut self) -> Result<bool> {
        let Step { node, index, .. } = self.path.last_mut().expect("it stands at an item");
        *index += 1;
        if *index == node.count {
            return self.settle();
        }
        self.take_item(true)
    }

    /// Reads the item at the end of the path, which may follow the last one in its leaf.
    #[inline]
    fn take_item(&mut self, is_in_same_leaf: bool) -> Result<bool> {
        let Step { node, index, .. } = self.path.last().expect("it stands at an item");
        let item = node.item(*index).and_then(|item| Some((item, item.position()?)));
        let (item, position) = item.ok_or_else(|| self.trees[0].garbled())?;
        let (prefix, payload) = (node.prefix(), node.payload());
        self.has_same_key = is_in_same_leaf
            && self.suffix.len() == item.suffix.len()
            && shared_bytes(&payload[self.suffix.clone()], item.suffix) == item.suffix.len();
        if !self.has_same_key {
            self.key.truncate(if is_in_same_leaf { prefix.len() } else { 0 });
            if !is_in_same_leaf {
                self.key.extend_from_slice(prefix);
            }
            self.key.extend_from_slice(item.suffix);
            let after_prefix = rank_of(item.suffix).checked_shr(8 * prefix.len() as u32);
            self.rank = rank_of(prefix) | after_prefix.unwrap_or(0);
        }
        let body = item.end - item.body.len();
        (self.suffix, self.body, self.position) = (body - item.suffix.len()..body, body..item.end, position);
        Ok(true)
    }

    fn skip_to(&mut self, key: &[u8], position: u64) -> Result<bool> {
        for _ in 0..STEPS_MAX {
            match self.advance()? {
                true if self.is_before(key, position) => {}
                is_left => return Ok(is_left),
            }
        }
        self.seek(key, position)
    }

    /// Goes to the first item of a leaf that is not before the end of the path.
    fn settle(&mut self) -> Result<bool> {
        while let Some(Step { node, offset, index }) = self.path.last() {
            if *index == node.count {
                self.path.pop();
                if let Some(parent) = self.path.last_mut() {
                    parent.index += 1;
                } else if self.trees.len() > 1 {
                    self.trees = &self.trees[1..];
                    self.enter(self.tree().layout.root.clone())?;
                }
            } else if node.is_leaf {
                return self.take_item(false);
            } else {
                self.enter(self.tree().child(node, *index, *offset)?)?;
            }
        }
        Ok(false)
    }
}

/// The greatest cursor is the one whose item comes first.
impl Ord for Cursor<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let by_rest = || match (other.key.get(16..), self.key.get(16..)) {
            (Some(theirs), Some(ours)) => theirs.cmp(ours),
            _ => other.key.len().cmp(&self.key.len()),
        };
        other
            .rank
            .cmp(&self.rank)
            .then_with(by_rest)
            .then_with(|| (self.position, self.newness).cmp(&(other.position, other.newness)))
    }
}

impl PartialOrd for Cursor<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor<'_> {}

/// The items of several runs, as if they were one.
pub(super) struct Merged<'a>(BinaryHeap<Box<Cursor<'a>>>);

impl<'a> Merged<'a> {
    /// Begins with the first key at or after `from`.
    pub fn new(runs: &'a [Run], cache: Option<&'a NodeCache>, from: &[u8]) -> Result<Self> {
        let mut cursors = Vec::with_capacity(runs.len());
        for (newness, run) in runs.iter().enumerate() {
            let mut cursor = Cursor {
                run,
                trees: &[],
                cache,
                newness,
                path: Vec::new(),
                key: Vec::new(),
                position: 0,
                rank: 0,
                has_same_key: false,
                suffix: 0..0,
                body: 0..0,
            };
            if cursor.seek(from, u64::MAX)? {
                cursors.push(Box::new(cursor));
            }
        }
        Ok(Self(cursors.into()))
    }

    pub fn first(&self) -> Option<&Cursor<'a>> {
        self.0.peek().map(|cursor| &**cursor)
    }

    /// Returns true only if the next item has the same key, though not always then.
    pub fn advance(&mut self) -> Result<bool> {
        let Some(mut first) = self.0.peek_mut() else { return Ok(false) };
        if !first.advance()? {
            PeekMut::pop(first);
            return Ok(false);
        }
        Ok(first.has_same_key)
    }

    /// Passes over all that is before this position of this key. Position 0 passes over all of the key.
    pub fn skip_to(&mut self, key: &[u8], position: u64) -> Result<()> {
        while let Some(mut first) = self.0.peek_mut().filter(|first| first.is_before(key, position)) {
            if !first.skip_to(key, position)? {
                PeekMut::pop(first);
            }
        }
        Ok(())
    }
}

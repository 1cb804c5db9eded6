//! A sorted run of versions. It is a row of trees, each for a range of keys, so that a merge can go a tree at a time.

use std::sync::Arc;

use bytes::Bytes;

use super::tree::Tree;

/// `T` is an open tree, or what the manifest says of one.
#[derive(Clone)]
pub(crate) struct Run<T = Arc<Tree>> {
    /// The run's first key. Its trees may hold earlier keys, but a merge has already taken those over.
    pub start: Bytes,
    /// In order of key.
    pub trees: Vec<T>,
    /// Set while it is the output of a merge. It then has the keys before the `start` of the inputs.
    pub merge: Option<Merge>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Merge {
    /// How many of the runs that follow are its inputs.
    pub inputs: usize,
    /// The inputs' size when the merge began.
    pub input_bytes: u64,
}

impl<T> Run<T> {
    pub fn of(tree: T) -> Self {
        Self { start: Bytes::new(), trees: vec![tree], merge: None }
    }

    pub fn try_map<U, E>(&self, convert: impl FnMut(&T) -> Result<U, E>) -> Result<Run<U>, E> {
        let trees = self.trees.iter().map(convert).collect::<Result<_, _>>()?;
        Ok(Run { start: self.start.clone(), trees, merge: self.merge })
    }
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.trees.iter().map(|tree| tree.bytes()).sum()
    }

    pub fn is_same(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|run| run.trees.iter().map(Arc::as_ptr));
        (&self.start, self.merge) == (&other.start, other.merge) && ours.eq(theirs)
    }

    /// How many of its trees have only keys before this one.
    pub(super) fn trees_before(&self, key: &[u8]) -> usize {
        self.trees.partition_point(|tree| tree.layout.end.as_ref().is_some_and(|end| end[..] <= *key))
    }

    /// The tree that may have this key, whose [hash](super::filter::hash) is given.
    pub(super) fn tree_for(&self, key: &[u8], hash: u64) -> Option<&Tree> {
        // An empty slice has no memory, and comparing with it is slow: see `journal/filling-a-follower.md`.
        let is_within = self.start.is_empty() || self.start[..] <= *key;
        let tree = self.trees.get(self.trees_before(key)).filter(|_| is_within)?;
        tree.may_hold(hash).then_some(tree)
    }
}

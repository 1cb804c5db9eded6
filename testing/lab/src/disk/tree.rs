//! The names on a disk, with what it takes to undo the changes that no sync has covered.
//!
//! This is as strict as POSIX allows: syncing a file does not make its name durable, only syncing its
//! folder does. A rename is atomic, and unsynced changes survive a power loss in order or not at all.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ffi::{OsStr, OsString};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, RngExt};

use super::content::Content;

/// By this age a kernel has written a change back unasked. Until then a removed file keeps its room.
const UNSYNCED_AGE_MAX: Duration = Duration::from_secs(30);

pub type Entries = BTreeMap<OsString, Arc<Node>>;

pub struct Node {
    /// Never reused, so the kernel cannot take one node for another.
    pub number: INodeNo,
    pub body: Body,
}

pub enum Body {
    File(Mutex<Content>),
    /// Changed only with the [`Tree`] locked.
    Folder(Mutex<Entries>),
}

impl Node {
    pub fn content(&self) -> Result<MutexGuard<'_, Content>, Errno> {
        match &self.body {
            Body::File(content) => Ok(content.lock()),
            Body::Folder(_) => Err(Errno::EISDIR),
        }
    }

    pub fn entries(&self) -> Result<MutexGuard<'_, Entries>, Errno> {
        match &self.body {
            Body::Folder(entries) => Ok(entries.lock()),
            Body::File(_) => Err(Errno::ENOTDIR),
        }
    }

    fn is_full_folder(&self) -> bool {
        self.entries().is_ok_and(|entries| !entries.is_empty())
    }
}

/// Sets one name in one folder.
struct Edit {
    folder: Arc<Node>,
    name: OsString,
    node: Option<Arc<Node>>,
}

impl Edit {
    /// Returns the edit that undoes this one.
    fn apply(mut self) -> Edit {
        let mut entries = self.folder.entries().expect("names are edited only in folders");
        self.node = match self.node {
            Some(node) => entries.insert(self.name.clone(), node),
            None => entries.remove(&self.name),
        };
        drop(entries);
        self
    }
}

struct Change {
    at: Instant,
    undo: Vec<Edit>,
}

pub struct Tree {
    root: Arc<Node>,
    /// The nodes that the kernel may ask about, each with the number of references that it holds.
    known: HashMap<INodeNo, (Arc<Node>, u64)>,
    last_number: u64,
    unsynced: VecDeque<Change>,
    pub refuses_writes: bool,
    pub fails_reads: bool,
    pub holds_reads_until: Option<std::time::Instant>,
}

impl Tree {
    pub fn new() -> Tree {
        let root = Arc::new(Node { number: INodeNo::ROOT, body: Body::Folder(Mutex::default()) });
        let known = HashMap::from([(root.number, (Arc::clone(&root), u64::MAX))]);
        Tree {
            last_number: root.number.0,
            root,
            known,
            unsynced: VecDeque::new(),
            refuses_writes: false,
            fails_reads: false,
            holds_reads_until: None,
        }
    }

    pub fn node(&self, number: INodeNo) -> Result<Arc<Node>, Errno> {
        self.known.get(&number).map(|(node, _)| Arc::clone(node)).ok_or(Errno::ENOENT)
    }

    /// Finds a name, and counts one more reference from the kernel.
    pub fn look_up(&mut self, folder: INodeNo, name: &OsStr) -> Result<Arc<Node>, Errno> {
        let node = self.child(folder, name)?.ok_or(Errno::ENOENT)?;
        self.known.entry(node.number).or_insert_with(|| (Arc::clone(&node), 0)).1 += 1;
        Ok(node)
    }

    pub fn forget(&mut self, number: INodeNo, references: u64) {
        if let Some((_, held)) = self.known.get_mut(&number) {
            *held = held.saturating_sub(references);
            if *held == 0 {
                self.known.remove(&number);
            }
        }
    }

    pub fn create(&mut self, folder: INodeNo, name: &OsStr, body: Body) -> Result<Arc<Node>, Errno> {
        if self.child(folder, name)?.is_some() {
            return Err(Errno::EEXIST);
        }
        self.last_number += 1;
        let node = Arc::new(Node { number: INodeNo(self.last_number), body });
        self.change(vec![self.edit(folder, name, Some(node))?]);
        self.look_up(folder, name)
    }

    pub fn remove(&mut self, folder: INodeNo, name: &OsStr) -> Result<(), Errno> {
        if self.child(folder, name)?.ok_or(Errno::ENOENT)?.is_full_folder() {
            return Err(Errno::ENOTEMPTY);
        }
        self.change(vec![self.edit(folder, name, None)?]);
        Ok(())
    }

    pub fn rename(&mut self, from: (INodeNo, &OsStr), to: (INodeNo, &OsStr)) -> Result<(), Errno> {
        let node = self.child(from.0, from.1)?.ok_or(Errno::ENOENT)?;
        if self.child(to.0, to.1)?.is_some_and(|replaced| replaced.is_full_folder()) {
            return Err(Errno::ENOTEMPTY);
        }
        self.change(vec![self.edit(from.0, from.1, None)?, self.edit(to.0, to.1, Some(node))?]);
        Ok(())
    }

    /// A rename between folders brings with it what came before in the other folder.
    pub fn sync(&mut self, folder: INodeNo) {
        let mut folders = vec![folder];
        for index in (0..self.unsynced.len()).rev() {
            let change = &self.unsynced[index];
            let touched: Vec<INodeNo> = change.undo.iter().map(|edit| edit.folder.number).collect();
            if touched.iter().any(|folder| folders.contains(folder)) {
                folders.extend(touched);
                folders.dedup();
                self.unsynced.remove(index);
            }
        }
    }

    pub fn sync_all(&mut self) {
        self.unsynced.clear();
    }

    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        let kept = if rng.random() { 0 } else { rng.random_range(0..=self.unsynced.len()) };
        for change in self.unsynced.drain(..).skip(kept).rev() {
            change.undo.into_iter().rev().for_each(|edit| drop(edit.apply()));
        }
    }

    /// Every node that has a name, with its path, in a fixed order.
    pub fn walk(&self) -> Vec<(String, Arc<Node>)> {
        let mut nodes = vec![(String::new(), Arc::clone(&self.root))];
        let mut next = 0;
        while let Some((path, node)) = nodes.get(next).cloned() {
            for (name, child) in node.entries().iter().flat_map(|entries| entries.iter()) {
                nodes.push((format!("{path}/{}", name.display()), Arc::clone(child)));
            }
            next += 1;
        }
        nodes
    }

    fn child(&self, folder: INodeNo, name: &OsStr) -> Result<Option<Arc<Node>>, Errno> {
        Ok(self.node(folder)?.entries()?.get(name).cloned())
    }

    fn edit(&self, folder: INodeNo, name: &OsStr, node: Option<Arc<Node>>) -> Result<Edit, Errno> {
        Ok(Edit { folder: self.node(folder)?, name: name.to_owned(), node })
    }

    fn change(&mut self, edits: Vec<Edit>) {
        while self.unsynced.pop_front_if(|change| change.at.elapsed() > UNSYNCED_AGE_MAX).is_some() {}
        let undo = edits.into_iter().map(Edit::apply).collect();
        self.unsynced.push_back(Change { at: Instant::now(), undo });
    }
}

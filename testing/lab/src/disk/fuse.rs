//! Answers the kernel from the [`Tree`]. Only files and folders exist, with fixed owners and times.
//!
//! The kernel caches pages, as it does for a real disk, but passes every write straight on. It caches no
//! names or sizes, so a fault needs to invalidate nothing but pages, which the next `open` does.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use fuser::{
    BsdFileFlags, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    InitFlags, KernelConfig, LockOwner, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request, TimeOrNow,
    WriteFlags,
};
use parking_lot::Mutex;

use super::content::Content;
use super::tree::{Body, Node, Tree};

const UNCACHED: &Duration = &Duration::ZERO;

/// Sends a result: its error, or what `$send` makes of its value.
macro_rules! answer {
    ($reply:ident, $result:expr, |$value:pat_param| $send:expr) => {
        match $result {
            Ok($value) => $send,
            Err(errno) => $reply.error(errno),
        }
    };
}

type Listing = Vec<(OsString, INodeNo, FileType)>;

pub struct Fuse {
    backing: PathBuf,
    tree: Arc<Mutex<Tree>>,
    last_handle: AtomicU64,
    /// Each open folder's names as they were when its listing began, so that removals skip none.
    listings: Mutex<HashMap<FileHandle, Listing>>,
}

impl Fuse {
    pub fn new(backing: &Path, tree: Arc<Mutex<Tree>>) -> Fuse {
        Fuse { backing: backing.into(), tree, last_handle: AtomicU64::new(0), listings: Mutex::default() }
    }

    fn node(&self, number: INodeNo) -> Result<Arc<Node>, Errno> {
        self.tree.lock().node(number)
    }

    fn with_content<T>(
        &self,
        number: INodeNo,
        act: impl FnOnce(&mut Content) -> std::io::Result<T>,
    ) -> Result<T, Errno> {
        Ok(act(&mut *self.node(number)?.content()?)?)
    }

    fn new_handle(&self) -> FileHandle {
        FileHandle(self.last_handle.fetch_add(1, Ordering::Relaxed))
    }

    fn list(&self, folder: INodeNo) -> Result<Listing, Errno> {
        Ok(self
            .node(folder)?
            .entries()?
            .iter()
            .map(|(name, node)| (name.clone(), node.number, kind(node)))
            .collect())
    }
}

fn kind(node: &Node) -> FileType {
    match node.body {
        Body::File(_) => FileType::RegularFile,
        Body::Folder(_) => FileType::Directory,
    }
}

fn attributes(node: &Node) -> FileAttr {
    let size = node.content().map_or(0, |content| content.size());
    let (kind, never) = (kind(node), SystemTime::UNIX_EPOCH);
    FileAttr {
        ino: node.number,
        size,
        blocks: size.div_ceil(512),
        atime: never,
        mtime: never,
        ctime: never,
        crtime: never,
        kind,
        perm: if kind == FileType::Directory { 0o700 } else { 0o600 },
        nlink: 1,
        uid: nix::unistd::getuid().as_raw(),
        gid: nix::unistd::getgid().as_raw(),
        rdev: 0,
        blksize: 4096,
        flags: 0,
    }
}

impl Filesystem for Fuse {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> std::io::Result<()> {
        // Only a matter of speed, so a kernel without it will do.
        let _ = config.add_capabilities(InitFlags::FUSE_PARALLEL_DIROPS);
        Ok(())
    }

    fn lookup(&self, _: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let node = self.tree.lock().look_up(folder, name);
        answer!(reply, node, |node| reply.entry(UNCACHED, &attributes(&node), Generation(0)));
    }

    fn forget(&self, _: &Request, number: INodeNo, references: u64) {
        self.tree.lock().forget(number, references);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        answer!(reply, self.node(number), |node| reply.attr(UNCACHED, &attributes(&node)));
    }

    fn setattr(
        &self,
        request: &Request,
        number: INodeNo,
        _mode: Option<u32>,
        _uid: Option<u32>,
        _gid: Option<u32>,
        size: Option<u64>,
        _atime: Option<TimeOrNow>,
        _mtime: Option<TimeOrNow>,
        _ctime: Option<SystemTime>,
        handle: Option<FileHandle>,
        _crtime: Option<SystemTime>,
        _chgtime: Option<SystemTime>,
        _bkuptime: Option<SystemTime>,
        _flags: Option<BsdFileFlags>,
        _kill_suid_gid: bool,
        reply: ReplyAttr,
    ) {
        let resized = size.map_or(Ok(()), |size| self.with_content(number, |content| content.resize(size)));
        answer!(reply, resized, |()| self.getattr(request, number, handle, reply));
    }

    fn mkdir(&self, _: &Request, folder: INodeNo, name: &OsStr, _: u32, _: u32, _: Owner, reply: ReplyEntry) {
        let node = self.tree.lock().create(folder, name, Body::Folder(Mutex::default()));
        answer!(reply, node, |node| reply.entry(UNCACHED, &attributes(&node), Generation(0)));
    }

    fn create(
        &self,
        _: &Request,
        folder: INodeNo,
        name: &OsStr,
        _mode: u32,
        _umask: u32,
        _flags: i32,
        _kill_suid_gid: bool,
        _: Owner,
        reply: ReplyCreate,
    ) {
        let content = Content::create(&self.backing).map_err(Errno::from);
        let node =
            content.and_then(|content| self.tree.lock().create(folder, name, Body::File(content.into())));
        let (handle, flags) = (self.new_handle(), FopenFlags::FOPEN_NOFLUSH);
        answer!(reply, node, |node| reply.created(
            UNCACHED,
            &attributes(&node),
            Generation(0),
            handle,
            flags
        ));
    }

    fn unlink(&self, _: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let removed = self.tree.lock().remove(folder, name);
        answer!(reply, removed, |()| reply.ok());
    }

    fn rmdir(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, folder, name, reply);
    }

    fn rename(
        &self,
        _: &Request,
        folder: INodeNo,
        name: &OsStr,
        new_folder: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        // The kernel has already refused to replace a name that must not be replaced.
        if !(flags - RenameFlags::RENAME_NOREPLACE).is_empty() {
            return reply.error(Errno::EINVAL);
        }
        let renamed = self.tree.lock().rename((folder, name), (new_folder, new_name));
        answer!(reply, renamed, |()| reply.ok());
    }

    fn open(&self, _: &Request, number: INodeNo, _: OpenFlags, _kill_suid_gid: bool, reply: ReplyOpen) {
        answer!(reply, self.with_content(number, |content| Ok(content.take_cache_is_stale())), |stale| {
            let cache = if stale { FopenFlags::empty() } else { FopenFlags::FOPEN_KEEP_CACHE };
            reply.opened(self.new_handle(), cache | FopenFlags::FOPEN_NOFLUSH)
        });
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let until = self.tree.lock().holds_reads_until;
        until.inspect(|until| std::thread::sleep(*until - std::time::Instant::now()));
        if self.tree.lock().fails_reads {
            return reply.error(Errno::EIO);
        }
        let bytes = self.with_content(number, |content| content.read(offset..offset + u64::from(size)));
        answer!(reply, bytes, |bytes| reply.data(&bytes));
    }

    fn write(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        if self.tree.lock().refuses_writes {
            return reply.error(Errno::ENOSPC);
        }
        let written = self.with_content(number, |content| content.write(offset, bytes));
        answer!(reply, written, |()| reply.written(bytes.len() as u32));
    }

    fn fsync(&self, _: &Request, number: INodeNo, _: FileHandle, _data_only: bool, reply: ReplyEmpty) {
        let synced = self.node(number).and_then(|node| node.content().map(|mut content| content.sync()));
        answer!(reply, synced, |()| reply.ok());
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(self.new_handle(), FopenFlags::empty());
    }

    fn readdir(
        &self,
        _: &Request,
        folder: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let mut listings = self.listings.lock();
        let listing = listings.entry(handle).or_default();
        if offset == 0 {
            match self.list(folder) {
                Ok(names) => *listing = names,
                Err(errno) => return reply.error(errno),
            }
        }
        for ((name, number, kind), next) in listing.iter().zip(1..).skip(offset as usize) {
            if reply.add(*number, next, *kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn fsyncdir(&self, _: &Request, folder: INodeNo, _: FileHandle, _data_only: bool, reply: ReplyEmpty) {
        self.tree.lock().sync(folder);
        reply.ok();
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.listings.lock().remove(&handle);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        answer!(reply, nix::sys::statvfs::statvfs(&self.backing).map_err(|_| Errno::EIO), |host| {
            let (total, free, unit) = (host.blocks(), host.blocks_available(), host.fragment_size() as u32);
            reply.statfs(total, free, free, host.files(), host.files_available(), unit, 255, unit)
        });
    }
}

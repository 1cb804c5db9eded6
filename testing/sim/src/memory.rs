//! Counts each thread's allocations, and the bytes that it copies.
//!
//! The allocator is wrapped, and with glibc so are `memcpy` and `memmove`: a program's own definition of a symbol comes
//! before the C library's. The compiler inlines short copies of a fixed size, and which ones depends on the build, so only
//! copies of [`COPY_BYTES_MIN`] or more count.

#![allow(unsafe_code, reason = "an allocator and `memcpy` have no safe form")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

const COPY_BYTES_MIN: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub allocations: u64,
    pub copied_bytes: u64,
}

thread_local! {
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
    static COPIED_BYTES: Cell<u64> = const { Cell::new(0) };
}

fn read() -> Counts {
    Counts { allocations: ALLOCATIONS.get(), copied_bytes: COPIED_BYTES.get() }
}

/// What `work` allocates and copies, apart from what it does while an [`Uncounted`] exists.
pub fn count<T>(work: impl FnOnce() -> T) -> (T, Counts) {
    let (before, result, after) = (read(), work(), read());
    let counts = Counts {
        allocations: after.allocations - before.allocations,
        copied_bytes: after.copied_bytes - before.copied_bytes,
    };
    (result, counts)
}

/// Puts the counts back when it is dropped. It marks the code that stands in for the kernel, or only watches.
pub struct Uncounted(Counts);

impl Uncounted {
    pub fn begin() -> Uncounted {
        Uncounted(read())
    }
}

impl Drop for Uncounted {
    fn drop(&mut self) {
        ALLOCATIONS.set(self.0.allocations);
        COPIED_BYTES.set(self.0.copied_bytes);
    }
}

/// A run would spend a sixth of its time in the system's allocator.
struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

// SAFETY: every call goes on to mimalloc unchanged, and the counter needs no allocation.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { MiMalloc.realloc(block, layout, bytes) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod copies {
    use std::ffi::c_void;

    use super::{COPIED_BYTES, COPY_BYTES_MIN};

    type Checked = unsafe extern "C" fn(*mut c_void, *const c_void, usize, usize) -> *mut c_void;

    unsafe extern "C" {
        /// glibc's `memmove` under another name, with the size of the destination.
        fn __memmove_chk(to: *mut c_void, from: *const c_void, bytes: usize, room: usize) -> *mut c_void;
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn memcpy(to: *mut c_void, from: *const c_void, bytes: usize) -> *mut c_void {
        // SAFETY: our caller promises more than `memmove` needs.
        unsafe { copy(to, from, bytes) }
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn memmove(to: *mut c_void, from: *const c_void, bytes: usize) -> *mut c_void {
        // SAFETY: our caller promises the same.
        unsafe { copy(to, from, bytes) }
    }

    unsafe fn copy(to: *mut c_void, from: *const c_void, bytes: usize) -> *mut c_void {
        if bytes >= COPY_BYTES_MIN {
            COPIED_BYTES.set(COPIED_BYTES.get() + bytes as u64);
        }
        // The compiler would turn a direct call back into one of `memmove`.
        let checked = std::hint::black_box(__memmove_chk as Checked);
        // SAFETY: both ranges are valid for `bytes`.
        unsafe { checked(to, from, bytes, bytes) }
    }

    #[test]
    fn a_clone_is_one_allocation_and_one_copy_unless_it_is_uncounted() {
        let value = std::hint::black_box(vec![7_u8; 5000]);
        let ((), counts) = super::count(|| {
            drop(std::hint::black_box(value.clone()));
            let _uncounted = super::Uncounted::begin();
            drop(std::hint::black_box(value.clone()));
        });
        assert_eq!((counts.allocations, counts.copied_bytes), (1, 5000));
    }
}

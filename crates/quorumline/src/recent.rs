#![allow(unsafe_code)]
use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
pub struct Recent;
const CLASSES: usize = 33;
static MODE: AtomicU8 = AtomicU8::new(0);
thread_local!(static LISTS: [Cell<(*mut u8, usize)>; CLASSES] = const { [const { Cell::new((null_mut(), 0)) }; CLASSES] });
unsafe extern "C" {
    fn getenv(name: *const u8) -> *const u8;
}
#[inline]
fn on() -> bool {
    match MODE.load(Relaxed) {
        0 => {
            let on = unsafe { !getenv(b"RECENT\0".as_ptr()).is_null() };
            MODE.store(1 + on as u8, Relaxed);
            on
        }
        mode => mode == 2,
    }
}
#[inline]
fn class(layout: Layout) -> Option<(usize, Layout)> {
    let size = layout.size();
    if size > 8192 || layout.align() > 16 || !on() {
        return None;
    }
    let last = size.wrapping_sub(1);
    let shift = (last | 64).ilog2() - 2;
    let step = last >> shift;
    Some((4 * (shift as usize - 4) + step, unsafe {
        Layout::from_size_align_unchecked((step + 1) << shift, 16)
    }))
}
unsafe impl GlobalAlloc for Recent {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, layout)) = class(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        LISTS.with(|lists| unsafe {
            let (first, count) = lists[class].get();
            if first.is_null() {
                return MiMalloc.alloc(layout);
            }
            let next = *first.cast::<*mut u8>();
            std::arch::x86_64::_mm_prefetch::<3>(next.cast());
            lists[class].set((next, count - 1));
            first
        })
    }
    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if class(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        unsafe {
            let p = self.alloc(layout);
            p.write_bytes(0, layout.size());
            p
        }
    }
    #[inline]
    unsafe fn dealloc(&self, ptr: *mut u8, layout: Layout) {
        let Some((class, layout)) = class(layout) else { return unsafe { MiMalloc.dealloc(ptr, layout) } };
        LISTS.with(|lists| unsafe {
            let (first, count) = lists[class].get();
            if count >= 256 || count * layout.size() > 64 << 10 {
                return MiMalloc.dealloc(ptr, layout);
            }
            *ptr.cast::<*mut u8>() = first;
            lists[class].set((ptr, count + 1));
        })
    }
    #[inline]
    unsafe fn realloc(&self, ptr: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (class(layout), class(new)) {
            (None, None) => unsafe { MiMalloc.realloc(ptr, layout, size) },
            (a, b) if a == b => ptr,
            _ => unsafe {
                let to = self.alloc(new);
                to.copy_from_nonoverlapping(ptr, size.min(layout.size()));
                self.dealloc(ptr, layout);
                to
            },
        }
    }
}

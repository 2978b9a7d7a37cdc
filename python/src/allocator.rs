//! mimalloc for the command, and the system's allocator for a program that imports the package.
//!
//! Servers are faster with mimalloc. Writers and queries take much less memory without it.
#![allow(unsafe_code, reason = "allocators are unsafe")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

use mimalloc::MiMalloc;

/// Settled by the first allocation, so every block goes back to the allocator that gave it.
// SAFETY: the name is a C string, and the value is not read. `std::env` would allocate.
static IS_COMMAND: LazyLock<bool> =
    LazyLock::new(|| unsafe { !libc::getenv(c"LEDGERLINE_PROGRAM".as_ptr()).is_null() });

struct Chosen;

#[global_allocator]
static ALLOCATOR: Chosen = Chosen;

macro_rules! forward {
    ($name:ident($($argument:ident: $type:ty),*) -> $result:ty) => {
        unsafe fn $name(&self, $($argument: $type),*) -> $result {
            // SAFETY: both allocators ask of the caller what this one does.
            match *IS_COMMAND {
                true => unsafe { MiMalloc.$name($($argument),*) },
                false => unsafe { System.$name($($argument),*) },
            }
        }
    };
}

// SAFETY: every call in a process goes to the same allocator.
unsafe impl GlobalAlloc for Chosen {
    forward!(alloc(layout: Layout) -> *mut u8);
    forward!(alloc_zeroed(layout: Layout) -> *mut u8);
    forward!(realloc(block: *mut u8, layout: Layout, size: usize) -> *mut u8);
    forward!(dealloc(block: *mut u8, layout: Layout) -> ());
}

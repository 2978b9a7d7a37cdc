//! `ledgerline._native`: the Rust API, made blocking. The public classes are in `../ledgerline`.

mod capsule;
mod errors;
mod lake;
mod read;
mod runtime;
mod sql;
mod table;
mod values;
mod write;

/// Queries allocate on one thread what they free on another, which the system's allocator does slowly.
#[global_allocator]
static ALLOCATOR: Either = Either;

use std::alloc::{GlobalAlloc, Layout, System};
struct Either;

#[allow(unsafe_code)]
fn chosen() -> &'static dyn GlobalAlloc {
    unsafe extern "C" {
        fn getenv(name: *const std::ffi::c_char) -> *const std::ffi::c_char;
    }
    static IS_SYSTEM: std::sync::OnceLock<bool> = std::sync::OnceLock::new();
    let ask = || unsafe { !getenv(c"SYSTEM_MALLOC".as_ptr()).is_null() };
    if *IS_SYSTEM.get_or_init(ask) { &System } else { &mimalloc::MiMalloc }
}

#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Either {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { chosen().alloc(layout) }
    }
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { chosen().alloc_zeroed(layout) }
    }
    unsafe fn dealloc(&self, at: *mut u8, layout: Layout) {
        unsafe { chosen().dealloc(at, layout) }
    }
    unsafe fn realloc(&self, at: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe { chosen().realloc(at, layout, size) }
    }
}

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::lake::{Lake, Snapshot, Transaction, wait_for_closing};
    #[pymodule_export]
    use crate::read::{Cursor, Source, View};
    #[pymodule_export]
    use crate::table::Table;
    #[pymodule_export]
    use crate::write::Writer;

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}

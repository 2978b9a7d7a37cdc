//! Keeps a daemon thread from aborting its program's end.
//!
//! Before 3.14, Python ends such a thread with `pthread_exit` when it next wants the GIL. Under glibc
//! that unwinds its stack, and pyarrow's frames then give back a GIL that they do not hold. So a
//! thread that has called us sleeps until the process is gone instead, as it would from 3.14 on.
//!
//! That is only for the program's own threads. A library waits for its own at exit, and would hang.
#![allow(unsafe_code, reason = "cleanup handlers are C's")]

use std::cell::{Cell, UnsafeCell};
use std::ffi::c_void;
use std::ptr;

use pyo3::prelude::*;

/// Room for glibc's `_pthread_cleanup_buffer`, which takes four words.
type Buffer = [usize; 8];

unsafe extern "C" {
    fn _pthread_cleanup_push(buffer: *mut Buffer, run: extern "C" fn(*mut c_void), on: *mut c_void);
}

thread_local! {
    static IS_SEEN: Cell<bool> = const { Cell::new(false) };
    static BUFFER: UnsafeCell<Buffer> = const { UnsafeCell::new([0; 8]) };
}

/// A handler whose buffer is not on the stack is run before the first frame is unwound.
pub fn guard_this_thread(py: Python<'_>) {
    if !IS_SEEN.replace(true) && began_in_threading(py).unwrap_or(false) {
        // SAFETY: the buffer lasts as long as its thread, and is given only once.
        BUFFER
            .with(|it| unsafe { _pthread_cleanup_push(it.get(), sleep_at_exit, ptr::null_mut()) });
    }
}

fn began_in_threading(py: Python<'_>) -> PyResult<bool> {
    let mut frame = py.import("sys")?.call_method0("_getframe")?;
    while let Some(caller) = frame.getattr("f_back")?.extract()? {
        frame = caller;
    }
    frame.getattr("f_globals")?.get_item("__name__")?.eq("threading")
}

extern "C" fn sleep_at_exit(_: *mut c_void) {
    // SAFETY: any thread may call these, without the GIL.
    unsafe {
        // While Python is running, a thread ends as usual.
        while pyo3::ffi::Py_IsInitialized() == 0 {
            libc::pause();
        }
    }
}

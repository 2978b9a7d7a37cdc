//! Ctrl-C, for a stream that another library pulls. No Python code runs meanwhile to notice it.
//!
//! On the main thread the signals' handlers are run, as in any other call. Python's other threads
//! are not interrupted, as they never are. A library's own threads must not wait for the GIL, which
//! their caller may hold, so for them a handler in front of Python's counts the presses.
//!
//! A program's own handler may not mean to stop anything. It runs only on the main thread, which the
//! library may keep waiting for the stream. So under such a handler it takes a second press.
//!
//! The program's end stops such reads too. A library that reads ahead waits for its thread at exit,
//! and that thread would never get the GIL again.
#![allow(unsafe_code, reason = "signal handlers are C's")]

use std::ffi::{c_int, c_void};
use std::pin::pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};
use std::{mem, ptr};

use ledgerline::{Error, Result};
use pyo3::exceptions::PyKeyboardInterrupt;
use pyo3::ffi;
use pyo3::prelude::*;
use tokio::runtime::Runtime;

use crate::runtime::{SIGNAL_INTERVAL, keep_going};

/// A press while the stream lay unread for this long was meant for something else.
const IDLE: Duration = Duration::from_secs(1);
/// At exit, how long libraries must have left their streams alone, and the most that it waits for that.
const QUIET: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(3);

/// How many times the reads that were under way have been ended.
static ENDINGS: AtomicU64 = AtomicU64::new(0);
/// How many streams are open that a library's own thread has pulled.
static LENT: AtomicUsize = AtomicUsize::new(0);
/// Counts the turns that libraries' own threads have taken at waiting.
static TURNS: AtomicU64 = AtomicU64::new(0);
static PRESSES: AtomicU64 = AtomicU64::new(0);
/// The address of the handler that was there before.
static BEHIND: AtomicUsize = AtomicUsize::new(0);

/// Whether this is the process's first thread, the only one on which Python runs signals' handlers.
/// Python is not asked: it may be ending, and gevent gives its threads other ids.
pub fn is_main_thread() -> bool {
    // SAFETY: any thread may make this call. Older releases of glibc lack a function for it.
    unsafe { libc::syscall(libc::SYS_gettid) == i64::from(std::process::id()) }
}

pub struct Interrupts {
    /// The count of presses that were not meant for it, and how many more stop it.
    presses: u64,
    needed: u64,
    endings: u64,
    is_lent: bool,
    /// When a library's own thread last pulled it. None if Python has, which then saw to any press.
    rested: Option<Instant>,
    checked: Instant,
}

impl Interrupts {
    pub fn new(py: Python<'_>) -> PyResult<Self> {
        count_presses();
        Ok(Self {
            presses: PRESSES.load(SeqCst),
            needed: if has_usual_handler(py)? { 1 } else { 2 },
            endings: ENDINGS.load(SeqCst),
            is_lent: false,
            rested: None,
            checked: Instant::now(),
        })
    }

    /// Waits for `work`, on any thread, which may be a library's own.
    pub fn wait<T: Send>(
        &mut self,
        runtime: &Runtime,
        is_librarys: bool,
        work: impl Future<Output = Result<T>> + Send,
    ) -> Result<T> {
        if self.rested.is_none_or(|since| since.elapsed() > IDLE) {
            self.presses = PRESSES.load(SeqCst);
        }
        if !is_librarys && !is_main_thread() {
            self.rested = None;
            return runtime.block_on(work);
        }
        let mut work = pin!(work);
        while !(is_librarys && self.is_ended()) {
            if self.checked.elapsed() >= SIGNAL_INTERVAL {
                self.checked = Instant::now();
                if is_main_thread() {
                    match keep_going(runtime, work.as_mut(), run_handlers) {
                        Ok(Some(result)) => return result,
                        Ok(None) => {}
                        Err(()) => break,
                    }
                } else if is_librarys && self.is_pressed() {
                    break;
                }
            }
            let slice = async { tokio::time::timeout(SIGNAL_INTERVAL, &mut work).await };
            if let Ok(result) = runtime.block_on(slice) {
                self.rested = is_librarys.then(Instant::now);
                return result;
            }
        }
        Err(Error::Unavailable("the read was interrupted".to_owned()))
    }

    /// For a library's own thread: whether the program's end has stopped the read.
    fn is_ended(&mut self) -> bool {
        LENT.fetch_add(usize::from(!mem::replace(&mut self.is_lent, true)), SeqCst);
        TURNS.fetch_add(1, SeqCst);
        self.endings != ENDINGS.load(SeqCst)
    }

    /// Likewise, whether Ctrl-C has.
    fn is_pressed(&mut self) -> bool {
        // Some handler has been set since the stream was made, and only Python knows which.
        if count_presses() {
            self.needed = 2;
        }
        PRESSES.load(SeqCst) - self.presses >= self.needed
    }
}

impl Drop for Interrupts {
    fn drop(&mut self) {
        LENT.fetch_sub(usize::from(self.is_lent), SeqCst);
    }
}

/// Ends the reads that libraries' own threads are making, and waits for those threads to leave.
#[pyfunction]
pub fn end_reads(py: Python<'_>) {
    ENDINGS.fetch_add(1, SeqCst);
    let (began, mut turns) = (Instant::now(), 0);
    while LENT.load(SeqCst) > 0
        && mem::replace(&mut turns, TURNS.load(SeqCst)) != turns
        && began.elapsed() < PATIENCE
    {
        py.detach(|| std::thread::sleep(QUIET));
    }
}

/// Whether this thread is a library's own, and is not running Python for it.
pub fn is_unknown_to_python() -> bool {
    // SAFETY: any thread may call it, without the GIL.
    unsafe { ffi::PyGILState_GetThisThreadState() }.is_null()
}

/// Whether Ctrl-C raises `KeyboardInterrupt`, and does nothing else.
fn has_usual_handler(py: Python<'_>) -> PyResult<bool> {
    let signal = py.import("signal")?;
    let handler = signal.call_method1("getsignal", (libc::SIGINT,))?;
    Ok(handler.is(signal.getattr("default_int_handler")?))
}

fn run_handlers() -> Result<(), ()> {
    let check = |py: Python<'_>| py.check_signals().map_err(|it| raise_later(py, it));
    Python::try_attach(check).unwrap_or(Ok(()))
}

/// A stream's error is only text, so the exception is raised anew once Python runs again.
fn raise_later(py: Python<'_>, error: PyErr) {
    extern "C" fn raise(error: *mut c_void) -> c_int {
        // SAFETY: it is the box from below, and Python makes this call once.
        let error = unsafe { Box::from_raw(error.cast::<PyErr>()) };
        Python::attach(|py| error.restore(py));
        -1
    }
    // SAFETY: both only leave a note for the interpreter.
    unsafe {
        // Libraries look for a press themselves, but it would run a program's own handler again.
        if error.is_instance_of::<PyKeyboardInterrupt>(py) && has_usual_handler(py).unwrap_or(false)
        {
            ffi::PyErr_SetInterrupt();
        } else {
            ffi::Py_AddPendingCall(Some(raise), Box::into_raw(Box::new(error)).cast());
        }
    }
}

/// Puts [`on_press`] in front of the present handler. Says whether it had to.
fn count_presses() -> bool {
    let ours = on_press as *const () as usize;
    // SAFETY: zeros are a valid action. Two threads that race here make the same change.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(libc::SIGINT, ptr::null(), &raw mut action);
        let is_missing = ![ours, libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction);
        if is_missing {
            BEHIND.store(action.sa_sigaction, SeqCst);
            (action.sa_sigaction, action.sa_flags) = (ours, action.sa_flags | libc::SA_SIGINFO);
            libc::sigaction(libc::SIGINT, &raw const action, ptr::null_mut());
        }
        is_missing
    }
}

extern "C" fn on_press(signal: c_int, about: *mut libc::siginfo_t, context: *mut c_void) {
    type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);
    static IS_PASSING_ON: AtomicBool = AtomicBool::new(false);
    PRESSES.fetch_add(1, SeqCst);
    // SAFETY: both are fit for a signal. A handler of one argument ignores the other two.
    unsafe {
        // Another library may have put itself in front of this, and then this in front of that.
        if IS_PASSING_ON.swap(true, SeqCst) {
            return ffi::PyErr_SetInterrupt();
        }
        mem::transmute::<usize, Handler>(BEHIND.load(SeqCst))(signal, about, context);
    }
    IS_PASSING_ON.store(false, SeqCst);
}

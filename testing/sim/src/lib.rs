//! Runs Ledgerline's own code through seeded faults, and checks every promise.
//!
//! A seed decides a plan: how many processes there are, what they do and what goes wrong. They run
//! on one thread and on Tokio's paused clock, so the seed decides everything else too. Afterwards
//! what they were told is held against what the bucket saw. `internals/simulation.md` has the details.

#![warn(clippy::disallowed_methods)]

mod actors;
mod check;
mod dice;
mod history;
mod plan;
mod rows;
mod scenario;
mod statement;
mod watchdog;
mod world;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::thread;

pub use check::{Checker, Violation};
pub use plan::{
    CARRYING, FIRST_AIMED_SEED, FIRST_CHAINED_SEED, FIRST_CLOCK_SEED, FIRST_CROWD_SEED,
    FIRST_ENGINE_SEED, FIRST_FLOATING_SEED, FIRST_KEYED_SEED, FIRST_MIXED_SEED, FIRST_OPEN_SEED,
    FIRST_SINK_SEED, FIRST_STATEMENT_SEED, FIRST_SUBSCRIBER_SEED, FIRST_UNDROP_SEED,
    FIRST_WIDE_SEED,
};
use tokio::task::LocalSet;
pub use watchdog::run_watched;

use crate::world::World;

/// How a run went.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Empty if every promise was kept.
    pub violations: Vec<Violation>,
    /// How often each fault struck, and each rare branch was taken.
    pub counts: BTreeMap<&'static str, u64>,
    /// A hash of every request that reached the bucket, with its time and content.
    pub digest: u64,
}

/// Without optimisation, the actors' frames and a vacuum's all but fill a thread's usual 2 MiB.
const STACK_BYTES: usize = 8 << 20;

/// Runs one seed on a thread of its own. If `is_traced`, prints its plan and every request and reply.
pub fn run(seed: u64, is_traced: bool) -> Report {
    let thread = thread::Builder::new().stack_size(STACK_BYTES);
    #[allow(clippy::expect_used, reason = "a seed that cannot run fails")]
    let thread = thread.spawn(move || run_here(seed, is_traced)).expect("a thread starts");
    thread.join().unwrap_or_else(|panic| panic::resume_unwind(panic))
}

fn run_here(seed: u64, is_traced: bool) -> Report {
    let (report, panics) = noting_panics(|| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        #[allow(
            clippy::expect_used,
            reason = "the panic is reported: a seed that cannot run fails"
        )]
        let runtime = builder.enable_time().start_paused(true).build().expect("a runtime starts");
        LocalSet::new().block_on(&runtime, simulate(seed, is_traced))
    });
    let mut report = report.unwrap_or_default();
    let panics = panics.into_iter().map(|what| Violation { checker: Checker::Panic, what });
    report.violations.extend(panics);
    report
}

async fn simulate(seed: u64, is_traced: bool) -> Report {
    let world = World::new(seed, is_traced);
    world.trace(format_args!("{:#?}", world.plan));
    scenario::play(&world).await;
    world.living().iter().for_each(|process| process.stop());
    let violations = check::all(&world);
    let digest = world.store.past().digest;
    Report { violations, counts: world.take_counts(), digest }
}

/// Tokio swallows the panics of its tasks, so they are caught where they begin.
fn noting_panics<T>(work: impl FnOnce() -> T) -> (Option<T>, Vec<String>) {
    thread_local!(static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANICS.with_borrow_mut(|panics| match panics {
                Some(panics) => panics.push(panic.to_string()),
                None => usual(panic),
            });
        }));
    });
    PANICS.set(Some(Vec::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(work)).ok();
    (result, PANICS.take().unwrap_or_default())
}

//! Holds what clients were told against what the bucket saw.

mod conflicts;
mod coverage;
mod erased;
mod grants;
mod kept;
mod namespaces;
mod order;
mod past;
mod places;
mod reads;
mod reservations;
mod statements;
mod subscribers;
mod truth;
mod verdicts;
mod writes;

use std::fmt;

pub use self::erased::erased;
use self::truth::Truth;
use crate::history::History;
use crate::plan::Plan;
use crate::world::{Past, World};

/// What a run is checked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Checker {
    /// P1: an acknowledged commit is the one commit at the version that its writer was given.
    Saved,
    /// P2: a read returns exactly the rows of the version that it asked for.
    Exact,
    /// P3: no two commits that conflict are both in a table, and no two tables share a name.
    Conflicts,
    /// P4: a transaction is in all its tables or in none, in the logs and in every cut.
    AllOrNone,
    /// P5: a read sees whatever was acknowledged, or read by another, before it began.
    Fresh,
    /// P6: no file is deleted, and no version expires, before its time.
    Kept,
    /// P7: a snapshot holds no write without those before it, and serializable readers agree.
    Ordered,
    /// P8: a read of the past is the same whatever has since been renamed or dropped.
    Repeatable,
    /// What only expired versions held leaves the bucket, metadata included.
    Erased,
    /// No write, file or batch of a named writer is committed twice.
    Once,
    /// A write that was said not to be saved never is.
    NotSaved,
    /// A write is refused only for a commit that it did not see, and for the reason given.
    Refusals,
    /// No file is reserved twice at once, and none is refused to a compactor without cause.
    Reservations,
    /// Only cleanup lists, readers only get, and nobody adds to a table that is too new for it.
    Access,
    /// Once the faults stop, every process finishes its work.
    Progress,
    /// No client is told that the lake is damaged, for it never is.
    Alarm,
    /// Nothing panics.
    Panic,
}

impl fmt::Display for Checker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Saved => "P1 saved",
            Self::Exact => "P2 exact",
            Self::Conflicts => "P3 conflicts",
            Self::AllOrNone => "P4 all or none",
            Self::Fresh => "P5 fresh",
            Self::Kept => "P6 kept",
            Self::Ordered => "P7 ordered",
            Self::Repeatable => "P8 repeatable",
            Self::Erased => "erased",
            Self::Once => "once",
            Self::NotSaved => "not saved",
            Self::Refusals => "fair refusals",
            Self::Reservations => "reservations",
            Self::Access => "access",
            Self::Progress => "progress",
            Self::Alarm => "no false alarm",
            Self::Panic => "no panic",
        })
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which one.
    pub checker: Checker,
    /// How.
    pub what: String,
}

/// All that there is to go by.
struct Evidence<'a> {
    plan: &'a Plan,
    history: &'a History,
    past: &'a Past,
    truth: Truth,
}

/// What a checker finds: the first thing that is wrong.
type Finding = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($otherwise:tt)+) => {
        if !$condition {
            return Err(format!($($otherwise)+));
        }
    };
}
use require;

pub fn all(world: &World) -> Vec<Violation> {
    let history = std::mem::take(&mut *world.history());
    let past = world.store.past();
    let truth = Truth::new(&past, &history);
    truth.trace(world);
    let evidence = Evidence { plan: &world.plan, history: &history, past: &past, truth };
    coverage::count(world, &evidence, &past);
    let findings = [
        (Checker::Saved, writes::saved(&evidence)),
        (Checker::Saved, namespaces::answered(&evidence)),
        (Checker::Saved, grants::answered(&evidence)),
        (Checker::Exact, grants::exact(&evidence)),
        (Checker::Exact, reads::exact(&evidence)),
        (Checker::Exact, subscribers::exact(&evidence)),
        (Checker::Exact, namespaces::read(&evidence)),
        (Checker::Conflicts, namespaces::swapped(&evidence)),
        (Checker::Conflicts, grants::none_returns(&evidence)),
        (Checker::Conflicts, conflicts::commits(&evidence)),
        (Checker::Conflicts, statements::at_their_own_versions(&evidence)),
        (Checker::Conflicts, conflicts::names(&evidence)),
        (Checker::AllOrNone, writes::all_or_none(&evidence)),
        (Checker::AllOrNone, reads::all_or_none(&evidence)),
        (Checker::Fresh, reads::fresh(&evidence)),
        (Checker::Fresh, reads::fresh_names(&evidence)),
        (Checker::Fresh, grants::fresh(&evidence)),
        (Checker::Kept, kept::files(&evidence, &past)),
        (Checker::Kept, kept::versions(&evidence)),
        (Checker::Kept, kept::fences(&evidence, &past)),
        (Checker::Kept, subscribers::kept(&evidence)),
        (Checker::Kept, kept::dates(&evidence)),
        (Checker::Kept, kept::log_times(&evidence, &past)),
        (Checker::Ordered, order::snapshots(&evidence)),
        (Checker::Ordered, order::serializable_readers(&evidence)),
        (Checker::Repeatable, past::names(&evidence, &past)),
        (Checker::Repeatable, past::dropped_tables(&evidence)),
        (Checker::Repeatable, past::closed_times(&evidence)),
        (Checker::Erased, erased::abandoned(&evidence, &past)),
        (Checker::Erased, erased::copies(&evidence, &past)),
        (Checker::Once, writes::once(&evidence)),
        (Checker::NotSaved, writes::not_saved(&evidence)),
        (Checker::NotSaved, writes::records(&evidence)),
        (Checker::Refusals, conflicts::refusals(&evidence)),
        (Checker::Reservations, reservations::kept_apart(world, &evidence, &past)),
    ];
    let found = findings
        .into_iter()
        .filter_map(|(checker, finding)| finding.err().map(|what| Violation { checker, what }));
    history.violations.iter().cloned().chain(found).collect()
}

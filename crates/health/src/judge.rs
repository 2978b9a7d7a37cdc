//! The judgement itself. No I/O.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_format::{Error, Time};
use serde::Serialize;

use crate::report::SILENCE;
use crate::{Cause, Failing, Heard, Load, Problem, Role, Upkeep, Work};

/// How long a server that nothing has replaced counts as dead, if others do its work.
const MISSED_AMONG_OTHERS: Duration = Duration::from_mins(15);
/// Servers that start within this span were meant to run side by side.
const TOGETHER: Duration = Duration::from_secs(10);
const STARVED: f64 = 0.5;
const LONG_QUEUE: Duration = Duration::from_millis(250);
const SLOW_WRITE: Duration = Duration::from_secs(1);
/// A table needs a maintainer once it has so many files to merge, if it is being written, and if not.
const FILES_IF_BUSY: u64 = 64;
const FILES_IF_QUIET: u64 = 1000;
const QUIET: Duration = Duration::from_mins(5);
/// Writers resolve a million by themselves.
const KEYS_ALONE: u64 = 2 << 20;
/// With a maintainer, a table is behind once it has so many of either.
const OVERDUE_FILES: u64 = 500;
const OVERDUE_KEYS: u64 = 4 << 20;
const WORST_TABLES: usize = 5;

/// What has become of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It reports.
    Running,
    /// It has said that it was told to stop.
    Stopped,
    /// It has fallen silent.
    Dead,
    /// It fell silent, but has been replaced or is no longer missed.
    Gone,
}

impl Heard {
    /// Whether its server still reports, and has not been told to stop.
    pub fn is_running(&self) -> bool {
        !self.report.is_stopped && self.age < SILENCE
    }

    /// Whether a server that starts now would be taken for its companion, and not its replacement.
    pub fn has_just_started(&self) -> bool {
        self.is_running() && self.since_start() < 2 * TOGETHER
    }

    fn since_start(&self) -> Duration {
        self.age.saturating_add(self.report.uptime)
    }

    /// Whether it may be the reason that another does not count as dead, now or later.
    pub(crate) fn excuses(&self, other: &Self) -> bool {
        !other.report.is_stopped && (self.succeeds(other) || self.has_done_without(other))
    }

    /// Whether it was still at a silent one's work long after that fell silent.
    fn has_done_without(&self, silent: &Self) -> bool {
        let idle = if self.is_running() { Duration::ZERO } else { self.age };
        self.report.work.role() == silent.report.work.role()
            && silent.age.saturating_sub(idle) > MISSED_AMONG_OTHERS
    }

    /// Whether it may have been started in place of one that is silent.
    fn succeeds(&self, silent: &Self) -> bool {
        let is_namesake = self.report.name == silent.report.name;
        let found_it_dead = self.report.found_dead.contains(&silent.report.id);
        let apart = silent.since_start().saturating_sub(self.since_start());
        // Dates are rounded to a second.
        let is_later = self.since_start() <= silent.age + Duration::from_secs(1);
        self.report.work.role() == silent.report.work.role()
            && is_later
            && (self.age < silent.age || self.report.is_stopped)
            && (is_namesake || found_it_dead || apart > TOGETHER)
    }
}

impl State {
    pub(crate) fn of_each(heard: &[Heard]) -> Vec<Self> {
        let mut oldest_first = Vec::from_iter(0..heard.len());
        oldest_first.sort_by_key(|index| Reverse(heard[*index].since_start()));
        // Each server replaces one other at most.
        let mut spare = oldest_first.clone();
        let mut states = vec![Self::Running; heard.len()];
        for index in oldest_first.into_iter().filter(|index| !heard[*index].is_running()) {
            let it = &heard[index];
            states[index] = if it.report.is_stopped {
                Self::Stopped
            } else if let Some(next) = spare.iter().position(|other| heard[*other].succeeds(it)) {
                spare.remove(next);
                Self::Gone
            } else if heard.iter().any(|other| other.has_done_without(it)) {
                Self::Gone
            } else {
                Self::Dead
            };
        }
        states
    }

    /// Whether another server would pass for replaced without this report, now or once all are silent.
    pub(crate) fn holds_a_successor(heard: &[Heard], index: usize) -> bool {
        [Duration::ZERO, SILENCE].into_iter().any(|later| {
            let aged = |it: &Heard| Heard { age: it.age.saturating_add(later), ..it.clone() };
            let mut heard = Vec::from_iter(heard.iter().map(aged));
            let mut states = Self::of_each(&heard);
            states.remove(index);
            heard.remove(index);
            states != Self::of_each(&heard)
        })
    }
}

impl Work {
    /// What is wrong with a running server of this name, by its own account.
    pub fn problems(&self, name: &str) -> Vec<Problem> {
        match self {
            Self::Maintainer(upkeep) => upkeep.problems(name),
            Self::Relay(load) => load.problems(name),
        }
    }
}

impl Upkeep {
    fn problems(&self, name: &str) -> Vec<Problem> {
        let mut problems = Vec::new();
        let mut add = |cause: Cause, what: &str| {
            problems.push(cause.problem(format!("The maintainer on {name} {what}")));
        };
        if self.is_refused {
            add(
                Cause::MaintainerReadOnly,
                "has read-only credentials: the bucket refuses its writes",
            );
        }
        for Failing { table, error } in &self.failures {
            let log = table.as_ref().map_or("the lake's log".into(), |it| format!("table {it:?}"));
            add(Cause::MaintainerFailing, &format!("keeps failing on {log}: {error}"));
        }
        if let more @ 1.. = self.failing.saturating_sub(self.failures.len() as u64) {
            add(Cause::MaintainerFailing, &format!("keeps failing on {more} more tables"));
        }
        if let tables @ 1.. = self.throttled {
            add(Cause::MaintainerLagging, &format!("is behind, and throttles {tables} tables"));
        }
        problems
    }
}

impl Load {
    fn problems(&self, name: &str) -> Vec<Problem> {
        let mut problems = Vec::new();
        let mut add = |cause: Cause, what: &str| {
            problems.push(cause.problem(format!("The relay at {name} {what}")));
        };
        let (percent, queue, write) =
            (self.stalled * 100.0, self.queue.as_millis(), self.write.as_millis());
        if self.stalled >= STARVED {
            // That also makes it slow, and has its peers strike it off.
            add(Cause::RelayStarved, &format!("is starved of CPU for {percent:.0}% of the time"));
        } else if self.is_unreachable {
            add(Cause::RelayUnreachable, "cannot be reached there");
        } else if self.stands_aside {
            add(Cause::RelaySlow, "is far slower than its peers, which have taken its logs");
        } else if self.write > SLOW_WRITE {
            add(Cause::RelaySlow, &format!("is slow: a write to the bucket takes {write} ms"));
        } else if self.queue > LONG_QUEUE {
            add(Cause::RelaySlow, &format!("is slow: commits wait {queue} ms for their turn"));
        }
        problems
    }
}

/// A relay or a maintainer.
#[derive(Clone, Debug, Serialize)]
pub struct Server {
    /// Which of the two.
    pub role: Role,
    /// A relay's address, or a maintainer's host.
    pub name: String,
    /// What has become of it.
    pub state: State,
    /// The age of its last report.
    pub reported_seconds_ago: u64,
}

impl Server {
    fn death(&self) -> Problem {
        let (cause, who, or) = match self.role {
            Role::Maintainer => {
                (Cause::MaintainerDead, "maintainer on", "or its credentials are now read-only")
            }
            Role::Relay => (Cause::RelayDead, "relay at", "starved, or cut off from the bucket"),
        };
        let Self { name, reported_seconds_ago: age, .. } = self;
        cause.problem(format!("The {who} {name} has not reported for {age} s: it is dead, {or}"))
    }
}

/// How far one table's upkeep is behind.
#[derive(Clone, Debug, Default, Serialize)]
pub struct TableHealth {
    /// Its name.
    pub name: String,
    /// The time since its last commit.
    pub idle_seconds: u64,
    /// The small files that a maintainer would merge now. A table of a few files has none.
    pub small_files: u64,
    /// Those of them that it should have merged a minute ago.
    pub overdue_files: u64,
    /// About how many keys its unresolved changes have.
    pub unresolved_keys: u64,
    /// Why it could not be read, if it could not.
    pub error: Option<String>,
}

impl TableHealth {
    /// No table with fewer files than this has too many.
    pub const FEW_FILES: u64 = FILES_IF_BUSY;

    /// About what the backlog costs a reader, counted in keys.
    fn burden(&self) -> (bool, u64) {
        let files = self.small_files.saturating_mul(1000);
        (self.error.is_some(), files.saturating_add(self.unresolved_keys))
    }

    /// What is wrong with it, given whether a maintainer is running.
    pub fn problem(&self, is_maintained: bool) -> Option<Problem> {
        let Self { name, small_files, unresolved_keys, .. } = self;
        if let Some(error) = &self.error {
            let detail = format!("Table {name:?} cannot be read: {error}");
            return Some(Cause::TableUnreadable.problem(detail));
        }
        let backlog = match unresolved_keys {
            0 => format!("table {name:?} has {small_files} small files to merge"),
            keys => {
                format!("table {name:?} has {small_files} small files and {keys} unresolved keys")
            }
        };
        if is_maintained {
            let is_behind = self.overdue_files >= OVERDUE_FILES || *unresolved_keys >= OVERDUE_KEYS;
            let detail = format!("The maintainers are lagging: {backlog}");
            return is_behind.then(|| Cause::MaintainerLagging.problem(detail));
        }
        let most = if self.idle_seconds < QUIET.as_secs() { FILES_IF_BUSY } else { FILES_IF_QUIET };
        let detail =
            format!("No maintainer is running, or it has read-only credentials: {backlog}");
        (*small_files >= most || *unresolved_keys >= KEYS_ALONE)
            .then(|| Cause::MaintainerMissing.problem(detail))
    }
}

/// Whether a lake is well, and if not, why.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// Whether there are no problems.
    pub is_well: bool,
    /// What is wrong, with causes before their effects.
    pub problems: Vec<Problem>,
    /// The servers that are running or dead, or have just stopped.
    pub servers: Vec<Server>,
    /// How many tables the lake has.
    pub tables: usize,
    /// How many of them were looked at.
    pub tables_examined: usize,
    /// How long ago the first of those was. Damage that has come since may not show yet.
    pub examined_within_seconds: u64,
    /// When each was, by name.
    #[serde(skip)]
    pub examined_at: BTreeMap<String, Time>,
    /// The few of those that are furthest behind, the worst first.
    pub worst_tables: Vec<TableHealth>,
}

impl Status {
    /// Judges a lake of so many tables by its servers' reports, and by those that were `examined`.
    pub fn judge(heard: &[Heard], tables: usize, mut examined: Vec<TableHealth>) -> Self {
        let (mut problems, mut servers) = (Vec::new(), Vec::new());
        for (Heard { report, age }, state) in heard.iter().zip(State::of_each(heard)) {
            let (role, name) = (report.work.role(), report.name.clone());
            let server = Server { role, name, state, reported_seconds_ago: age.as_secs() };
            match state {
                State::Running => problems.extend(report.work.problems(&report.name)),
                State::Dead => problems.push(server.death()),
                State::Stopped if *age < MISSED_AMONG_OTHERS => {}
                State::Stopped | State::Gone => continue,
            }
            servers.push(server);
        }
        let mut running = heard.iter().filter(|it| it.is_running());
        let is_maintained = running.any(|it| it.report.work.role() == Role::Maintainer);
        let tables_examined = examined.len();
        examined.retain(|table| table.burden() > (false, 0));
        examined
            .sort_by_cached_key(|it| Reverse((it.problem(is_maintained).is_some(), it.burden())));
        examined.truncate(WORST_TABLES);
        problems.extend(examined.iter().filter_map(|table| table.problem(is_maintained)));
        problems.sort_by_key(|problem| problem.cause);
        servers.sort_by(|a, b| (a.role, &a.name).cmp(&(b.role, &b.name)));
        let is_well = problems.is_empty();
        let worst_tables = examined;
        Self {
            is_well,
            problems,
            servers,
            tables,
            tables_examined,
            worst_tables,
            ..Self::default()
        }
    }

    /// That of a lake of which nothing could be learned.
    pub fn unreadable(error: &Error) -> Self {
        let problem = Cause::LakeUnreadable.problem(format!("The lake cannot be read: {error}"));
        Self { problems: vec![problem], ..Self::default() }
    }
}

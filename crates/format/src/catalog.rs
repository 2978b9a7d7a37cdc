//! The part of the lake log's state that holds names and verdicts.
//!
//! Verdicts are remembered only briefly, so that the state stays small however many there are.
//! The `horizon` makes that safe: a transaction that began before a forgotten verdict might be
//! the forgotten one, so it is never given another (R4).

mod turns;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use self::turns::{Standing, Turns};
use crate::floating::Reached;
use crate::grants::Grants;
use crate::tenure::Tenures;
use crate::{
    Answer, Berth, Error, Landed, Position, Record, Refusal, RequestId, Result, TableId, Ticket,
    Time, TxnId, Undecided, Version, is_valid_name, pairs,
};

/// A verdict is remembered for at least this long.
pub const GENERATION: Duration = Duration::from_secs(15);

/// An abridged catalog keeps about this many verdicts.
const ABRIDGED_VERDICTS: usize = 128;

/// What a transaction does to the names of tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// The table.
    pub table: TableId,
    /// The name that it gives up. None for a new table.
    pub from: Option<String>,
    /// The name that it takes. None for a dropped table.
    pub to: Option<String>,
    /// For a drop: no less than the table's retention, which its own log may one day fail to tell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention: Option<Duration>,
    /// For a dropped table: it is refused unless the lake has that drop at this time (R22).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped_at: Option<Time>,
    /// For a new table: whether it is a view (R23).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_view: bool,
}

impl Naming {
    /// One with no retention.
    pub fn new(table: TableId, from: Option<&str>, to: Option<&str>) -> Self {
        let (from, to) = (from.map(Into::into), to.map(Into::into));
        Self { table, from, to, retention: None, dropped_at: None, is_view: false }
    }
}

/// A request for a commit verdict, made once all of a transaction's parts are saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The transaction, with the lowest `since` among its parts.
    pub subject: Undecided,
    /// Its tables.
    pub tables: Arc<[TableId]>,
    /// The parts that must be decided first. If its own is among them, it [is brief](Self::is_brief).
    pub ahead: Vec<Undecided>,
    /// The latest [`Ticket::time`].
    pub time: Time,
    /// The highest [`Ticket::untimed`].
    pub untimed: u32,
    /// Its change of names.
    pub naming: Option<Naming>,
    /// Each [`Ticket::place`].
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub places: Arc<[(TableId, Position)]>,
    /// Each [`Ticket::landed`].
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub afloat: Arc<[(TableId, Landed)]>,
}

impl Proposal {
    /// Sums up the tickets of all a transaction's parts, which are in the order of its tables.
    pub fn new(
        txn: TxnId,
        tables: Arc<[TableId]>,
        tickets: &[Ticket],
        naming: Option<Naming>,
    ) -> Self {
        let since = tickets.iter().map(|ticket| ticket.since).min().unwrap_or(0);
        let mut ahead: Vec<_> = tickets.iter().flat_map(|t| t.ahead.iter().copied()).collect();
        ahead.sort_unstable();
        ahead.dedup();
        let time = tickets.iter().map(|ticket| ticket.time).max().unwrap_or_default();
        let untimed = tickets.iter().map(|ticket| ticket.untimed).max().unwrap_or(0);
        let places = tables.iter().zip(tickets).filter_map(|(at, it)| Some((*at, it.place?)));
        let places = places.collect();
        let afloat = tables.iter().zip(tickets).filter_map(|(at, it)| Some((*at, it.landed?)));
        let (subject, afloat) = (Undecided { txn, since }, afloat.collect());
        Self { subject, tables, ahead, time, untimed, naming, places, afloat }
    }

    /// Whether it leaves out parts, for which the commit verdicts of those that it names must vouch.
    ///
    /// It says so by naming its own part too. A committer that does not know this rule takes that for
    /// a cycle and aborts it, and so cannot take the rest for the whole list.
    pub fn is_brief(&self) -> bool {
        self.ahead.iter().any(|part| part.txn == self.subject.txn)
    }

    /// The parts of other transactions that it names.
    pub fn awaited(&self) -> impl Iterator<Item = Undecided> {
        self.ahead.iter().copied().filter(|part| part.txn != self.subject.txn)
    }
}

/// The outcome of one attempt at a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The attempt.
    pub txn: TxnId,
    /// Where in the lake log it was decided.
    pub position: Position,
    /// What was decided.
    pub ruling: Ruling,
}

impl Verdict {
    /// Whether it is this part's. A part placed after an abort was forgotten needs a new one.
    pub fn decides(&self, part: Undecided) -> bool {
        self.txn == part.txn && self.position > part.since
    }
}

impl Ruling {
    /// A commit none of whose parts is open or floats.
    pub fn commit(time: Time, naming: Option<Naming>) -> Self {
        let (places, afloat) = Default::default();
        Self::Commit { time, naming: naming.map(Box::new), places, afloat }
    }
}

/// What a verdict says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// Every part is a commit.
    Commit {
        /// The time of them all.
        time: Time,
        /// The change of names.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        naming: Option<Box<Naming>>,
        /// For each table in which its part may be open, the position from which it has its place (R21).
        #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
        places: Arc<[(TableId, Position)]>,
        /// The places of its floating parts (R26).
        #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
        afloat: Arc<[Berth]>,
    },
    /// No part is a commit, and another attempt may be made.
    Abort,
    /// No part is a commit, and that is final.
    Refuse(Refusal),
    /// There is none yet, and a floating part will get no earlier place than this. No record of the
    /// lake log says so: it is [worked out](Catalog::later) for one table.
    Later(Position),
}

/// A name for one pinned version of each of several tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedPin {
    /// The id of its pin in each table.
    pub id: u64,
    /// When cleanup may release it.
    pub expires: Time,
    /// Its tables, by the names that they had.
    pub tables: BTreeMap<String, (TableId, Version)>,
    /// The times of those versions, which tell them from others that are given their numbers.
    #[serde(default, with = "pairs", skip_serializing_if = "OrdMap::is_empty")]
    pub times: OrdMap<TableId, Time>,
    /// The requests that made those versions, where its maker had them at hand. Two versions with one
    /// number may have one time too.
    #[serde(default, with = "pairs", skip_serializing_if = "OrdMap::is_empty")]
    pub requests: OrdMap<TableId, RequestId>,
    /// The id of the pin whose name it takes over, which took too long to make.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub renews: Option<u64>,
    /// The name is refused once the lake log's fence is past this. Cleanup may then release the pins.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named_by: Option<Time>,
}

/// A change to the properties of a namespace, which is a prefix of tables' names.
///
/// None stands for one that is not declared. A table's name needs no declared namespace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamespaceEdit {
    /// Its levels, joined by dots.
    pub name: String,
    /// What it must have now.
    pub from: Option<BTreeMap<String, String>>,
    /// What it is to have.
    pub to: Option<BTreeMap<String, String>>,
}

/// The lake as of one position.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// The tables.
    pub names: OrdMap<String, TableId>,
    /// Those of them, and of the dropped ones, that are views.
    #[serde(default, skip_serializing_if = "OrdSet::is_empty")]
    pub(crate) views: OrdSet<TableId>,
    /// When they got their names, and which they had before.
    #[serde(default)]
    pub(crate) tenures: Tenures,
    /// Dropped tables whose files remain, and when they were dropped.
    #[serde(with = "pairs")]
    pub dropped: OrdMap<TableId, Time>,
    /// Their retentions, as far as their drops gave them.
    #[serde(default, with = "pairs", skip_serializing_if = "OrdMap::is_empty")]
    pub retentions: OrdMap<TableId, Duration>,
    /// The named pins.
    pub pins: OrdMap<String, NamedPin>,
    /// The declared namespaces, with their properties.
    #[serde(default, skip_serializing_if = "OrdMap::is_empty")]
    pub namespaces: OrdMap<String, BTreeMap<String, String>>,
    /// Who may do what through the Iceberg catalog.
    #[serde(default, skip_serializing_if = "Grants::is_unused")]
    pub grants: Grants,
    #[serde(with = "pairs")]
    verdicts: OrdMap<TxnId, Verdict>,
    #[serde(with = "pairs")]
    waiting: OrdMap<TxnId, Proposal>,
    /// How far each table has landed that has lately had floating parts.
    #[serde(default, with = "pairs", skip_serializing_if = "OrdMap::is_empty")]
    pub(crate) reached: OrdMap<TableId, Reached>,
    #[serde(skip)]
    turns: Turns,
    /// The position of the newest forgotten verdict.
    horizon: Position,
    /// Where and when the present generation of verdicts began.
    generation: (Position, Time),
    /// The time of the last commit verdict.
    pub(crate) time: Time,
}

impl Catalog {
    /// The table that has this name.
    pub fn table(&self, name: &str) -> Result<TableId> {
        let missing = || Error::NotFound(format!("there is no table named {name:?}"));
        self.names.get(name).copied().ok_or_else(missing)
    }

    /// The name that a table has.
    pub fn name_of(&self, table: TableId) -> Option<&str> {
        self.names.iter().find_map(|(name, id)| (*id == table).then_some(name.as_str()))
    }

    /// Whether a table has been created and not purged.
    pub fn knows(&self, table: TableId) -> bool {
        let (is_dated, dated) = self.tenures.dates(table);
        // Only a name from before there were tenures needs a search.
        let has_undated = dated < self.names.len();
        is_dated
            || self.dropped.contains_key(&table)
            || has_undated && self.name_of(table).is_some()
    }

    /// A part's verdict, or `Forgotten` if it will get none from here on, or nothing yet.
    pub fn answer(&self, part: Undecided) -> Option<Answer> {
        match self.verdicts.get(&part.txn) {
            Some(verdict) => Some(Answer::Decided(verdict.clone())),
            None => (part.since < self.horizon).then_some(Answer::Forgotten),
        }
    }

    /// Every verdict past the [`Self::horizon`].
    pub fn verdicts(&self) -> impl Iterator<Item = &Verdict> {
        self.verdicts.values()
    }

    /// How many names, verdicts and grantees it holds.
    pub fn entries(&self) -> usize {
        self.names.len() + self.verdicts.len() + self.grants.grantees()
    }

    /// The position of the newest forgotten verdict.
    pub fn horizon(&self) -> Position {
        self.horizon
    }

    /// Only the newest verdicts, under a horizon raised to match.
    ///
    /// Its answers are the whole catalog's, except that more are `Forgotten`. That lasts through
    /// replay: it holds the newest verdict, so both begin their generations together.
    pub(crate) fn abridged(&self) -> Self {
        let mut positions = Vec::from_iter(self.verdicts.values().map(|verdict| verdict.position));
        positions.sort_unstable();
        let lowest = positions.get(positions.len().saturating_sub(ABRIDGED_VERDICTS)).copied();
        let left_out = positions.into_iter().rfind(|position| Some(*position) < lowest);
        let verdicts = self.verdicts.values().filter(|verdict| Some(verdict.position) >= lowest);
        let horizon = self.horizon.max(left_out.unwrap_or(0));
        let reached = self.reached.iter().filter(|(_, (_, at))| *at > horizon);
        Self {
            verdicts: verdicts.map(|verdict| (verdict.txn, verdict.clone())).collect(),
            reached: reached.map(|(table, it)| (*table, *it)).collect(),
            horizon,
            generation: self.generation,
            time: self.time,
            ..Self::default()
        }
    }

    /// What it says of these names, as of `position`. Every verdict is forgotten.
    pub(crate) fn excerpt(&self, names: &[String], position: Position) -> Self {
        fn select<V: Clone>(all: &OrdMap<String, V>, names: &[String]) -> OrdMap<String, V> {
            names.iter().filter_map(|name| Some((name.clone(), all.get(name)?.clone()))).collect()
        }
        let tables = select(&self.names, names);
        let tenures = self.tenures.excerpt(names, tables.values());
        let held = tables.values().copied().chain(tenures.former_holders());
        Self {
            views: held.filter(|id| self.views.contains(id)).collect(),
            tenures,
            names: tables,
            pins: select(&self.pins, names),
            horizon: position,
            time: self.time,
            ..Self::default()
        }
    }

    /// Whether it has a proposal that can still get its turn.
    /// Whether its proposal is logged, and waits for a verdict.
    pub fn is_waiting(&self, txn: TxnId) -> bool {
        self.waiting.get(&txn).is_some_and(|proposal| !self.is_unvouched(proposal))
    }

    pub(crate) fn is_unvouched(&self, proposal: &Proposal) -> bool {
        self.standing(proposal) == Standing::Unvouched
    }

    /// The commit verdict for a proposal, or the proposal itself if it has to wait.
    pub(crate) fn consider(&self, proposal: &Proposal, position: Position, now: Time) -> Record {
        if self.standing(proposal) != Standing::Ready {
            return Record::Proposal(proposal.clone());
        }
        let ruling = match proposal.naming.as_ref().and_then(|naming| self.objection(naming)) {
            Some(refusal) => Ruling::Refuse(refusal),
            None => {
                // Each commit without a time yet may take the microsecond after the one before.
                let mut bound = (proposal.time.max(self.time), proposal.untimed);
                let afloat = self.berths(proposal, &mut bound);
                let time = now.max(bound.0 + Duration::from_micros(u64::from(bound.1) + 1));
                let (naming, places) = (proposal.naming.clone(), proposal.places.clone());
                Ruling::Commit { time, naming: naming.map(Box::new), places, afloat }
            }
        };
        let verdict = Verdict { txn: proposal.subject.txn, position, ruling };
        Record::Verdict(verdict, proposal.tables.clone())
    }

    /// A verdict that is due on a waiting proposal: its turn has come, or it closes a cycle (R5).
    pub fn due(&self, position: Position, now: Time) -> Option<Record> {
        self.in_turn(position, now).or_else(|| {
            let youngest = self.youngest_in_a_cycle()?;
            let verdict = Verdict { txn: youngest.subject.txn, position, ruling: Ruling::Abort };
            Some(Record::Verdict(verdict, youngest.tables.clone()))
        })
    }

    /// The first half of [`Self::due`], which is cheap enough to ask after every record.
    pub fn in_turn(&self, position: Position, now: Time) -> Option<Record> {
        Some(self.consider(self.first_ready()?, position, now))
    }

    /// An abort of any proposal that waits.
    pub fn abort_waiting(&self, position: Position, _: Time) -> Option<Record> {
        let Proposal { subject, tables, .. } = self.waiting.values().next()?;
        let verdict = Verdict { txn: subject.txn, position, ruling: Ruling::Abort };
        Some(Record::Verdict(verdict, tables.clone()))
    }

    fn objection(&self, naming: &Naming) -> Option<Refusal> {
        match (&naming.from, &naming.to) {
            (Some(from), _) if self.names.get(from) != Some(&naming.table) => {
                Some(Refusal::NameGone(from.clone()))
            }
            _ if !self.has_the_drop_of(naming) => Some(Refusal::NoTable),
            (_, Some(to)) if !is_valid_name(to) => Some(Refusal::Malformed),
            (_, Some(to)) if self.names.contains_key(to) => Some(Refusal::NameTaken(to.clone())),
            _ => None,
        }
    }

    pub(crate) fn wait(&mut self, proposal: Proposal) {
        let txn = proposal.subject.txn;
        self.waiting.insert(txn, proposal);
        self.place(txn);
    }

    pub(crate) fn decide(&mut self, verdict: &Verdict) {
        self.waiting.remove(&verdict.txn);
        self.verdicts.insert(verdict.txn, verdict.clone());
        self.place(verdict.txn);
        self.wake_watchers(verdict.txn);
        self.note_berths(verdict);
        let Ruling::Commit { time, naming, .. } = &verdict.ruling else { return };
        self.time = *time;
        let Some(naming) = naming else { return };
        self.tenures.note(naming, *time);
        self.views.extend(naming.is_view.then_some(naming.table));
        if let Some(from) = &naming.from {
            self.names.remove(from);
        }
        match &naming.to {
            Some(to) => drop(self.names.insert(to.clone(), naming.table)),
            None => drop(self.dropped.insert(naming.table, *time)),
        }
        self.retentions.extend(naming.retention.map(|retention| (naming.table, retention)));
        if naming.to.is_some() {
            self.forget_table(naming.table);
        } else {
            self.grants.forget_table(naming.table, verdict.position, *time);
        }
    }

    pub(crate) fn forget_table(&mut self, table: TableId) {
        self.dropped.remove(&table);
        self.retentions.remove(&table);
    }

    pub(crate) fn edit_namespace(&mut self, NamespaceEdit { name, to, .. }: &NamespaceEdit) {
        match to {
            Some(properties) => self.namespaces.insert(name.clone(), properties.clone()),
            None => self.namespaces.remove(name),
        };
    }

    pub(crate) fn forget_pin(&mut self, name: &str, id: u64) {
        if self.pins.get(name).is_some_and(|pin| pin.id == id) {
            self.pins.remove(name);
        }
    }

    /// Starts a new generation when one is due, and forgets the one before last.
    pub(crate) fn age(&mut self, position: Position, now: Time) {
        if !self.turns.is_built {
            self.build_turns();
        }
        let (first, began) = self.generation;
        if self.verdicts.is_empty() || now.since(began) < GENERATION {
            return;
        }
        let old = self.verdicts.values().map(|verdict| verdict.position).filter(|at| *at < first);
        let horizon = old.fold(self.horizon, Position::max);
        pairs::retain(&mut self.verdicts, |verdict| verdict.position >= first);
        pairs::retain(&mut self.waiting, |proposal| proposal.subject.since >= horizon);
        pairs::retain(&mut self.reached, |(_, at)| *at > horizon);
        self.horizon = horizon;
        self.generation = (position, now);
        self.build_turns();
    }
}

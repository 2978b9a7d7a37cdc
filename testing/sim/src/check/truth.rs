//! What really happened, from the first object ever written at each position of each log.
//!
//! This is a second reading of the format. It shares no logic with the code under test, it forgets
//! nothing, and it gets a version's rows from what writers meant rather than from files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_format::{
    Action, Change, DataFile, Definition, Fence, FileId, Floor, LogId, Mark, Naming, Operation,
    Place, Position, Record, RequestId, Ruling, Segment, TableId, Time, TxnId, Version, codec,
    layout,
};

use super::places::Places;
use super::verdicts::{Verdicts, verdicts_in};
use crate::history::{History, Intent};
use crate::rows::{self, Row};
use crate::world::{Past, World};

#[derive(Debug)]
pub struct Commit {
    pub mark: Mark,
    /// The position of the segment that holds it.
    pub position: Position,
    pub request: RequestId,
    pub change: Arc<Change>,
    /// None for a create or a drop.
    pub write: Option<usize>,
    pub intent: Option<Intent>,
    /// The table's rows after it, sorted.
    pub rows: Vec<Row>,
    /// The keys of the table's files after it, or for padding their names.
    pub files: BTreeMap<FileId, Arc<str>>,
}

#[derive(Debug, Default)]
pub struct Table {
    pub segments: Vec<Segment>,
    /// By version.
    pub commits: Vec<Commit>,
    /// The parts that changed nothing, each with the number of commits ahead of it.
    pub only_read: BTreeMap<RequestId, usize>,
    /// Writes that wait for an undecided part, and are sure to be commits.
    pub queued: Vec<usize>,
    /// Every part, with its fate if it has one yet.
    pub parts: Vec<(TxnId, Option<Ruling>)>,
    /// The claims of named writers, each with the number of commits ahead of it.
    pub claims: Vec<(String, u64, usize)>,
    /// The fences, each with its position and the number of commits ahead of it.
    pub fences: Vec<(Fence, Position, usize)>,
    /// The place of each file that a segment or a pack holds, by the file's own key.
    pub places: BTreeMap<String, Place>,
    next_file: FileId,
}

#[derive(Debug, Default)]
pub struct Truth {
    pub lake: Vec<Segment>,
    pub verdicts: Verdicts,
    pub tables: BTreeMap<TableId, Table>,
    /// The changes of names, in order.
    pub namings: Vec<(Position, Naming)>,
}

impl Truth {
    pub fn new(past: &Past, history: &History) -> Self {
        let lake = segments(past, LogId::Lake);
        let verdicts = Verdicts::new(&lake);
        let namings =
            lake.iter().flat_map(verdicts_in).filter_map(|verdict| match &verdict.ruling {
                Ruling::Commit { naming, .. } => Some((verdict.position, *naming.clone()?)),
                _ => None,
            });
        let mut truth =
            Self { namings: namings.collect(), lake, tables: BTreeMap::new(), verdicts };
        let ids = past.lives.keys().filter_map(|key| key.strip_prefix("tables/")?.get(..16));
        let ids = BTreeSet::from_iter(ids).into_iter();
        for id in ids.filter_map(|id| u64::from_str_radix(id, 16).ok()).map(TableId) {
            let table = Table::new(id, segments(past, id.into()), &truth.verdicts, history);
            truth.tables.insert(id, table);
        }
        truth
    }

    pub fn lake_records(&self) -> impl Iterator<Item = (Position, &Record)> {
        self.lake.iter().flat_map(|it| it.records.iter().map(|record| (it.position, record)))
    }

    pub fn commits_of(&self, table: TableId) -> &[Commit] {
        self.tables.get(&table).map_or(&[], |table| &table.commits)
    }

    pub fn commit(&self, table: TableId, version: Version) -> Option<&Commit> {
        self.commits_of(table).get(version as usize)
    }

    pub fn commits(&self) -> impl Iterator<Item = (TableId, &Commit)> {
        self.tables.iter().flat_map(|(&id, table)| table.commits.iter().map(move |c| (id, c)))
    }

    /// The definition in force at a version, and then those that followed it.
    pub fn definitions(&self, table: TableId, version: Version) -> Vec<&Definition> {
        let commits = self.commits_of(table);
        let is_in_force =
            |it: &Commit| it.mark.version <= version && it.change.definition.is_some();
        let first = commits.iter().rposition(is_in_force).unwrap_or(0);
        commits[first..].iter().filter_map(|commit| commit.change.definition.as_deref()).collect()
    }

    /// When a table was dropped, by the time of that commit.
    pub fn dropped(&self, table: TableId) -> Option<Time> {
        let last = self.commits_of(table).last()?;
        (last.change.operation == Operation::Drop).then_some(last.mark.time)
    }

    pub fn is_drop(&self, table: TableId, version: Version) -> bool {
        self.commit(table, version).is_some_and(|it| it.change.operation == Operation::Drop)
    }

    /// Whether this version or a later one is a drop, though it may have been undone.
    pub fn has_drop_from(&self, table: TableId, version: Version) -> bool {
        (version..self.commits_of(table).len() as Version).any(|it| self.is_drop(table, it))
    }

    /// The newest version whose time is no later than `time`.
    pub fn as_of(&self, table: TableId, time: Time) -> Option<Version> {
        let early = self.commits_of(table).iter().take_while(|commit| commit.mark.time <= time);
        early.last().map(|commit| commit.mark.version)
    }

    pub fn trace(&self, world: &World) {
        let tables = self.tables.iter().map(|(id, table)| (id.to_string(), &table.segments));
        for (log, segments) in tables.chain([("lake".to_owned(), &self.lake)]) {
            for Segment { position, time, records, .. } in segments {
                for record in records {
                    world.trace(format_args!("log {log} at {position}, {time:?}: {record:?}"));
                }
            }
        }
        for (table, Commit { mark, write, .. }) in self.commits() {
            world.trace(format_args!("table {table} has write {write:?} at {mark:?}"));
        }
    }
}

/// A log up to its end, or up to where it was when cleanup declared it gone.
fn segments(past: &Past, log: LogId) -> Vec<Segment> {
    let floors = (0..).map_while(|number| past.lives.get(&layout::floor(log, number)));
    let gone = floors.last().filter(|floor| matches!(codec::decode(&floor.first), Ok(Floor::Gone)));
    let lives = (1..).map_while(|position| past.lives.get(&layout::segment(log, position)));
    let lives = lives.take_while(|life| gone.is_none_or(|gone| life.written <= gone.written));
    lives.map_while(|life| codec::decode(&life.first).ok()).collect()
}

/// The append that fills a reserved table is built by the code under test, so it has no label.
fn write_of(table: TableId, change: &Change, history: &History) -> Option<usize> {
    let filling = history.fillings.get(&table).filter(|_| change.operation == Operation::Append);
    rows::label_among(&change.taken).or(filling.copied())
}

impl Table {
    fn new(id: TableId, segments: Vec<Segment>, lake_log: &Verdicts, history: &History) -> Self {
        let mut table = Self::default();
        let mut is_held_up = false;
        for (&Segment { mut time, position, .. }, record, _) in
            Places::of(&segments, lake_log).from(0)
        {
            let Record::Accepted { id: request, action, part, time: own } = record else {
                continue;
            };
            time = own.unwrap_or(time);
            let mut lake = 0;
            if let Some(part) = part {
                let txn = TxnId { request: *request, attempt: part.attempt };
                let ruling = lake_log.ruling(txn, part);
                table.parts.push((txn, ruling.as_ref().map(|(ruling, _)| ruling.clone())));
                is_held_up |= ruling.is_none();
                let Some((Ruling::Commit { time: at, .. }, position)) = ruling else { continue };
                (time, lake) = (at, position);
            }
            let ahead = table.commits.len();
            match action {
                Action::Change(change) if is_held_up => {
                    table.queued.extend(write_of(id, change, history));
                }
                Action::Change(rows)
                    if rows.operation == Operation::Create && !rows.add.is_empty() =>
                {
                    let empty = Change { add: Default::default(), ..Change::clone(rows) }.into();
                    table.commit(id, *request, &empty, (Time(time.0 - 1), lake), history);
                    let append = Change::from(Vec::from_iter(rows.add.iter().cloned())).into();
                    table.commit(id, *request, &append, (time, lake), history);
                }
                Action::Change(change) => table.commit(id, *request, change, (time, lake), history),
                Action::Fence(fence) => table.fences.push((*fence, position, ahead)),
                Action::Nothing => drop(table.only_read.insert(*request, ahead)),
                Action::Claim { name, epoch } => table.claims.push((name.clone(), *epoch, ahead)),
                _ => {}
            }
            table.commits[ahead..].iter_mut().for_each(|commit| commit.position = position);
        }
        Self { segments, ..table }
    }

    fn commit(
        &mut self,
        id: TableId,
        request: RequestId,
        change: &Arc<Change>,
        (time, lake): (Time, Position),
        history: &History,
    ) {
        let last = self.commits.last();
        let before = last.map(|last| last.mark).unwrap_or_default();
        let (time, lake) = (time.max(before.time.next()), lake.max(before.lake));
        let mark = Mark { version: self.commits.len() as u64, time, lake };

        let write = write_of(id, change, history);
        let intents = write.map(|write| &history.writes[write].intents);
        let mut intent =
            intents.and_then(|all| all.iter().find(|intent| intent.table == id)).cloned();
        let mut rows = last.map(|last| last.rows.clone()).unwrap_or_default();
        if let Some(intent) = &mut intent {
            if intent.is_by_key {
                intent.removed.extend(rows.iter().filter(|row| intent.keys.contains(&row.key)));
            }
            rows.retain(|row| !intent.removed.contains(row));
            rows.extend(&intent.inserted);
            rows.sort_unstable();
        }

        let mut files = last.map(|last| last.files.clone()).unwrap_or_default();
        files.retain(|file, _| !change.remove.contains(*file));
        let revived = change.revive.iter().map(|live| (live.id, &live.file));
        for (number, file) in (self.next_file..).zip(&change.add).chain(revived) {
            let padding = || rows::padding_name(file).map(Into::into);
            files.insert(
                number,
                file.location.key(id).map(Into::into).or_else(padding).unwrap_or_default(),
            );
        }
        let placed = |file: &DataFile| Some((file.location.key(id)?, *file.place()?));
        self.places.extend(change.add.iter().filter_map(placed));
        self.next_file += change.add.len() as u64;
        let change = change.clone();
        self.commits.push(Commit {
            mark,
            position: 0,
            request,
            change,
            write,
            intent,
            rows,
            files,
        });
    }
}

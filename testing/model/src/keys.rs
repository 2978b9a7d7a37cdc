//! Changes by key, beside the writes that read and the upkeep that must not change a row (R12).
//!
//! Each write is worked out from any version, however old, so a resolver may be frozen or doubled.
//! The shipped `admit` judges it. What a reader then makes of the files, the dead rows and the
//! unresolved changes must be what a plain set of rows gives, with the writes in version order.
//! So must what it makes of the later resolves, in place of those changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_format::feature::{REPLACE, SHARDED_RESOLVES};
use ledgerline_format::upgrade::Required;
use ledgerline_format::{
    Action, Answer, Attached, Basis, Bounds, ByKey, Change, Commit, DataFile, Definition, Features,
    FileId, Filter, Guard, Hindsight, IdSet, LiveFile, Location, Operation, Refusal, Request,
    RowId, Scope, Shards, SupersededAt, Time, Version, Write,
};

use crate::ledger::Ledger;
use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};
use crate::work;

type Key = u8;
/// A key, and the version that wrote it.
type Row = (Key, Version);
/// The key that the writes are about. The table begins with a row of it, and one of another.
const KEY: Key = 0;
const OTHER: Key = 1;

pub struct Keys {
    /// How many commits follow the table's first rows.
    pub commits: u64,
    /// Whether the table may be replaced (R24).
    pub replaces: bool,
    pub rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Job {
    Append,
    Upsert,
    DeleteKey,
    UpsertSince(Version),
    Update(Version),
    /// Deletes by a condition, and leaves its bounds to stand in for its keys.
    DeleteUnclaimed(Version),
    Overwrite(Version),
    Compact(Version),
    Resolve(Version),
    /// Resolves only the shard of [`KEY`], or only the others.
    ResolveShards {
        saw: Version,
        has_key: bool,
    },
    Replace(Version),
    /// An append or an upsert by the table's first definition, which it may no longer have.
    Stale {
        is_upsert: bool,
    },
    Restore {
        saw: Version,
        to: Version,
    },
}

/// One version, as it is stored and as its writers meant it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Contents {
    files: BTreeMap<FileId, Vec<(RowId, Row)>>,
    dead: BTreeSet<RowId>,
    /// The version of each unresolved change of [`KEY`], and the id below which it supersedes.
    unresolved: Vec<(Version, RowId)>,
    meant: BTreeSet<Row>,
    /// Only replaces raise it, and restores across them.
    revision: u32,
}

impl Contents {
    fn unmarked(&self) -> impl Iterator<Item = (RowId, Row)> {
        self.files.values().flatten().copied().filter(|(id, _)| !self.dead.contains(id))
    }

    fn is_superseded(&self, (id, (key, _)): (RowId, Row)) -> bool {
        key == KEY && self.unresolved.iter().any(|(_, below)| id < *below)
    }

    fn superseded(&self) -> BTreeSet<RowId> {
        self.unmarked().filter(|row| self.is_superseded(*row)).map(|(id, _)| id).collect()
    }

    /// The first change that supersedes a row.
    fn superseded_at(&self, id: RowId) -> Version {
        self.unresolved.iter().find(|(_, below)| id < *below).map_or(0, |(version, _)| *version)
    }

    fn live(&self) -> impl Iterator<Item = (RowId, Row)> {
        self.unmarked().filter(|row| !self.is_superseded(*row))
    }

    /// A count subtracts the dead rows from those in files, so each must be in one.
    fn is_exact(&self) -> bool {
        let stored = self.files.values().flatten().count();
        let mut rows = Vec::from_iter(self.live().map(|(_, row)| row));
        rows.sort_unstable();
        rows.iter().eq(&self.meant) && stored == self.unmarked().count() + self.dead.len()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    table: Ledger,
    versions: Vec<Contents>,
}

/// A change, and what it means.
#[derive(Default)]
struct Draft {
    change: Change,
    basis: Option<Version>,
    /// The keys of its new rows.
    inserted: Vec<Key>,
    /// The rows that it saw and takes away.
    taken: BTreeSet<Row>,
    /// The rows of a compaction's file.
    moved: Vec<(RowId, Row)>,
}

impl Draft {
    fn new(operation: Operation, basis: Option<Version>) -> Self {
        let change = Change { operation, taken: vec![Bounds::default()], ..Change::default() };
        Self { change, basis, ..Self::default() }
    }

    fn by_key(mut self) -> Self {
        self.change.by_key = Some(ByKey::new([KEY.into()].into_iter().collect(), 0));
        self
    }

    /// Its rows and keys go by this revision.
    fn by_revision(mut self, revision: u32) -> Self {
        self.change.add =
            self.change.add.iter().map(|it| DataFile { revision, ..it.clone() }).collect();
        self.change.by_key.iter_mut().for_each(|by_key| by_key.revision = revision);
        self
    }

    fn replacing(mut self, seen: &Contents) -> Self {
        let revision = seen.revision + 1;
        self.change.definition = Some(Arc::new(Definition {
            revision,
            reads_from_revision: revision,
            reverted_at: revision,
            replaced_at: revision,
            reader_features: vec![REPLACE.to_owned()],
            ..Definition::default()
        }));
        self
    }

    fn inserting(mut self, keys: &[Key]) -> Self {
        self.change.add.push(DataFile { rows: keys.len() as u64, ..file() });
        Self { inserted: keys.to_vec(), ..self }
    }

    fn killing(mut self, rows: impl Iterator<Item = (RowId, Row)>) -> Self {
        let (ids, taken) = rows.unzip();
        self.change.kill = attached(&ids);
        Self { taken, ..self }
    }
}

fn file() -> DataFile {
    work::data_file(Location::Imported(String::new()))
}

fn attached(ids: &BTreeSet<RowId>) -> Option<Attached<IdSet>> {
    (!ids.is_empty()).then(|| Attached::Inline(ids.iter().collect()))
}

impl Keys {
    fn draft(&self, versions: &[Contents], job: Job) -> Draft {
        let draft = self.work_out(versions, job);
        let seen = draft.basis.map_or(versions.last(), |saw| versions.get(saw as usize));
        let revision = match (job, &draft.change.definition) {
            (Job::Stale { .. }, _) => 0,
            (_, Some(next)) => next.revision,
            (_, None) => seen.map_or(0, |it| it.revision),
        };
        draft.by_revision(revision)
    }

    fn work_out(&self, versions: &[Contents], job: Job) -> Draft {
        let at = |version: Version| &versions[version as usize];
        let of_key = |saw| at(saw).live().filter(|(_, (key, _))| *key == KEY);
        match job {
            Job::Append => {
                let mut draft = Draft::new(Operation::Append, None).inserting(&[KEY]);
                draft.change.taken.clear();
                draft
            }
            Job::Upsert => Draft::new(Operation::Upsert, None).by_key().inserting(&[KEY]),
            Job::DeleteKey => Draft::new(Operation::Delete, None).by_key(),
            Job::UpsertSince(saw) => {
                let taken = of_key(saw).map(|(_, row)| row).collect();
                let mut draft = self.work_out(versions, Job::Upsert);
                let minds_new_rows = self.rules.has(Rule::SinceMindsNewRows);
                draft.change.guard = Some(Guard { minds_new_rows, ..Guard::new(Filter::ALL) });
                Draft { basis: Some(saw), taken, ..draft }
            }
            Job::Update(saw) => {
                let mut draft = Draft::new(Operation::Update, Some(saw)).killing(of_key(saw));
                let keys = Attached::Inline([KEY.into()].into_iter().collect());
                draft.change.keys = self.rules.has(Rule::ClaimTakenKeys).then_some(keys);
                draft.change.claims_taken = true;
                if draft.taken.is_empty() { draft } else { draft.inserting(&[KEY]) }
            }
            Job::DeleteUnclaimed(saw) => {
                let mut draft = Draft::new(Operation::Delete, Some(saw)).killing(of_key(saw));
                draft.change.claims_taken = self.rules.lacks(Rule::BoundsStandInForKeys);
                draft
            }
            Job::Overwrite(saw) => self.overwrite(at(saw), saw),
            Job::Compact(saw) => self.compact(at(saw), saw),
            Job::Resolve(saw) => {
                let mut draft = Draft::new(Operation::Resolve, Some(saw));
                let rows = at(saw).superseded();
                let date = |id: &RowId| match self.rules.has(Rule::DateByFirstChange) {
                    true => at(saw).superseded_at(*id),
                    false => at(saw).unresolved.last().map_or(0, |(version, _)| *version),
                };
                draft.change.kill = attached(&rows);
                draft.change.superseded_at = (!rows.is_empty())
                    .then(|| Attached::Inline(SupersededAt::new(rows.iter().map(date))));
                draft.change.resolves = Some(saw);
                draft
            }
            Job::ResolveShards { saw, has_key } => {
                let (mut draft, its) =
                    (self.draft(versions, Job::Resolve(saw)), Shards(1 << Shards::of(KEY.into())));
                let shards = if has_key { its } else { Shards::ALL - its };
                (draft.change.resolves, draft.change.sharded) =
                    (None, Some(Scope { shards, through: saw }));
                if !has_key {
                    (draft.change.kill, draft.change.superseded_at) = (None, None);
                }
                draft
            }
            Job::Stale { is_upsert } => {
                self.work_out(versions, if is_upsert { Job::Upsert } else { Job::Append })
            }
            Job::Replace(saw) => {
                let mut draft = Draft::new(Operation::Overwrite, Some(saw)).replacing(at(saw));
                draft.change.remove = at(saw).files.keys().collect();
                (draft.change.retire, draft.change.replaces) =
                    (attached(&at(saw).dead), Some(Filter::ALL));
                Draft { taken: at(saw).meant.clone(), ..draft.inserting(&[KEY]) }
            }
            Job::Restore { saw, to } => self.restore((at(saw), saw), (at(to), to)),
        }
    }

    fn overwrite(&self, seen: &Contents, saw: Version) -> Draft {
        let mut draft = Draft::new(Operation::Overwrite, Some(saw)).killing(seen.live());
        if seen.superseded().is_empty() || self.rules.lacks(Rule::OverwriteKeepsSuperseded) {
            draft.change.remove = seen.files.keys().collect();
            (draft.change.kill, draft.change.retire) = (None, attached(&seen.dead));
        }
        draft.change.replaces = Some(Filter::ALL);
        draft.inserting(&[KEY])
    }

    fn compact(&self, seen: &Contents, saw: Version) -> Draft {
        let mut draft = Draft::new(Operation::Compact, Some(saw));
        draft.moved = match self.rules.has(Rule::CompactionKeepsSuperseded) {
            true => seen.unmarked().collect(),
            false => seen.live().collect(),
        };
        draft.change.add.push(DataFile { stored_ids: Some((0, 0)), ..file() });
        draft.change.remove = seen.files.keys().collect();
        draft.change.retire = attached(&seen.dead);
        draft
    }

    fn restore(&self, (now, saw): (&Contents, Version), (then, to): (&Contents, Version)) -> Draft {
        let mut draft = Draft::new(Operation::Restore(to), Some(saw));
        let mut dead = then.dead.clone();
        if self.rules.has(Rule::RestoreMarksSuperseded) {
            dead.extend(then.superseded());
        }
        let revived = then.files.keys().filter(|id| !now.files.contains_key(id));
        let revived = revived.map(|&id| {
            let location = Location::Imported(id.to_string());
            LiveFile { id, first_row: 0, file: work::data_file(location) }
        });
        draft.change.revive = revived.collect();
        draft.change.remove = now.files.keys().filter(|id| !then.files.contains_key(id)).collect();
        draft.change.kill = attached(&(&dead - &now.dead));
        draft.change.retire = attached(&(&now.dead - &dead));
        draft.change.replaces = Some(Filter::ALL);
        if then.revision == now.revision { draft } else { draft.replacing(now) }
    }

    /// The version that a commit makes.
    fn apply(&self, versions: &[Contents], draft: &Draft, commit: &Commit) -> Contents {
        let (change, version) = (&commit.change, commit.mark.version);
        let mut next = versions.last().cloned().unwrap_or_default();
        let new = Vec::from_iter(draft.inserted.iter().map(|key| (*key, version)));
        next.revision = change.definition.as_ref().map_or(next.revision, |it| it.revision);
        next.files.retain(|id, _| !change.remove.contains(*id));
        for live in commit.added() {
            let rows = (live.first_row..).zip(new.iter().copied());
            next.files.insert(live.id, rows.chain(draft.moved.iter().copied()).collect());
        }
        let [retire, kill] = [&change.retire, &change.kill]
            .map(|set| BTreeSet::from_iter(set.iter().filter_map(Attached::get).flatten()));
        next.dead = &(&next.dead - &retire) | &kill;
        let resolved = match self.rules.has(Rule::RestoreResolves) {
            true if self.rules.lacks(Rule::ResolvedInAllShards) => {
                change.sharded.map(|scope| scope.through).or(commit.resolves())
            }
            true => commit.resolves(),
            false => change.resolves,
        };
        next.unresolved.retain(|(version, _)| Some(*version) > resolved);
        if change.by_key.is_some() {
            let own = u64::from(self.rules.lacks(Rule::SupersedeOnlyOlder));
            next.unresolved.push((version, commit.first_row + own));
            next.meant.retain(|(key, _)| *key != KEY);
        }
        next.meant.retain(|row| !draft.taken.contains(row));
        next.meant.extend(new);
        if let Operation::Restore(to) = change.operation {
            let then = &versions[to as usize];
            next.files.extend(change.revive.iter().map(|it| (it.id, then.files[&it.id].clone())));
            // An append that it missed survives it.
            next.meant.retain(|(_, written)| Some(*written) > draft.basis);
            next.meant.extend(&then.meant);
        }
        next
    }

    /// A version's superseded rows as the commits after it give them, if they do.
    fn in_hindsight(&self, world: &World, version: Version) -> Option<BTreeSet<RowId>> {
        let (last, _) = *world.versions[version as usize].unresolved.last()?;
        let mut rows = BTreeSet::new();
        for Commit { change, .. } in world.table.commits.iter().skip(version as usize + 1) {
            let through = match change.hindsight() {
                Hindsight::Lost if self.rules.has(Rule::NoHindsightPastRestore) => return None,
                Hindsight::Lost | Hindsight::Nothing => continue,
                Hindsight::Resolves(through) => through,
            };
            if let Some((kill, dates)) = change.kill.as_ref().zip(change.superseded_at.as_ref()) {
                rows.extend(dates.get()?.up_to(version, kill.get()?)?);
            }
            if through >= last {
                return Some(rows);
            }
        }
        None
    }

    /// Gives the refusal, if it is not saved.
    fn send(&self, world: &mut World, draft: &Draft) -> Option<Refusal> {
        let id = work::id(0, world.versions.len() as u64, 1);
        let basis = draft.basis.map(|version| Basis { version, read: None, seen: None });
        let action = Action::Change(draft.change.clone().into());
        let request = Request::Write(Write {
            id,
            action,
            basis,
            part: None,
            after: Time(0),
            features: Features::ALL,
            follows: None,
            is_brief: false,
        });
        let next = world.table.submit(&[&request], self.rules);
        if let Some(Answer::Refused(refusal)) = next.state.answer(&request) {
            return Some(refusal);
        }
        let contents = next.commit(id).map(|commit| self.apply(&world.versions, draft, commit));
        world.versions.extend(contents);
        world.table = next;
        None
    }
}

impl Protocol for Keys {
    type World = World;
    type Step = Job;

    fn start(&self) -> World {
        let writer_features = [SHARDED_RESOLVES.to_owned()].into();
        let require = Action::Require(Required { writer_features, ..Required::default() });
        let require = Request::Write(Write::new(work::id(1, 0, 1), require));
        let table = work::new_table(Time(0)).submit(&[&require], self.rules);
        let mut world = World { table, versions: vec![Contents::default()] };
        self.send(&mut world, &Draft::new(Operation::Append, None).inserting(&[KEY, OTHER]));
        world
    }

    fn steps(&self, world: &World) -> Vec<Job> {
        let now = world.table.state.table.mark.version;
        if now > self.commits {
            return Vec::new();
        }
        let mut jobs = vec![Job::Append, Job::Upsert, Job::DeleteKey];
        if world.versions.iter().any(|it| it.revision > 0) {
            jobs.extend([false, true].map(|is_upsert| Job::Stale { is_upsert }));
        }
        for (saw, seen) in (0..).zip(&world.versions).skip(1) {
            let reading = [Job::UpsertSince, Job::Update, Job::DeleteUnclaimed, Job::Overwrite];
            jobs.extend(reading.map(|job| job(saw)));
            jobs.push(Job::Compact(saw));
            jobs.extend(self.replaces.then_some(Job::Replace(saw)));
            jobs.extend((!seen.unresolved.is_empty()).then_some(Job::Resolve(saw)));
            let shards = [true, false].map(|has_key| Job::ResolveShards { saw, has_key });
            jobs.extend(shards.into_iter().filter(|_| !seen.unresolved.is_empty()));
            jobs.extend((1..saw).map(|to| Job::Restore { saw, to }));
        }
        jobs
    }

    fn take(&self, world: &mut World, job: Job, remarks: &mut Remarks) {
        let (draft, before) = (self.draft(&world.versions, job), world.versions.len() - 1);
        let is_resolve = |commit: &Commit| commit.change.operation == Operation::Resolve;
        if let Some(refusal) = self.send(world, &draft) {
            let by_resolve = matches!(refusal, Refusal::Conflict(version, _)
                if is_resolve(&world.table.commits[version as usize]));
            let may_be = match (draft.change.scope(), &refusal) {
                (Some(mine), Refusal::Conflict(version, _)) => {
                    let theirs = world.table.commits[*version as usize].change.scope();
                    theirs.is_none_or(|theirs| !(theirs.shards & mine.shards).is_empty())
                }
                _ => matches!(job, Job::Restore { .. } | Job::Replace(_)),
            };
            let is_stale = matches!(job, Job::Stale { .. });
            let has_missed_one = draft.basis.is_some() && (may_be || !by_resolve);
            remarks.require(Promise::Progress, is_stale || has_missed_one);
            remarks.reach_if(is_stale, "a write from before a replace is refused");
            return remarks
                .reach_if(by_resolve && matches!(job, Job::Resolve(_)), "a resolver loses");
        }
        if let Job::Restore { saw, .. } = job {
            let mut missed = world.table.commits[..=before].iter().skip(saw as usize + 1);
            let may_survive = |Commit { change, .. }: &Commit| {
                change.operation == Operation::Append || change.add.is_empty()
            };
            remarks.require(Promise::Conflicts, missed.all(may_survive));
        }
        let (before, after) = (&world.versions[before], &world.versions[before + 1]);
        let era = draft.basis.map_or(before.revision, |saw| world.versions[saw as usize].revision);
        remarks.require(
            Promise::Conflicts,
            era == before.revision && !matches!(job, Job::Stale { .. }),
        );
        if matches!(job, Job::Replace(_)) {
            remarks.require(Promise::Exact, after.meant.len() == 1 && after.unresolved.is_empty());
            remarks.reach_if(!before.superseded().is_empty(), "a replace takes a superseded row");
        }
        let saw_all = draft.change.by_key.is_none()
            || draft.basis.is_none()
            || before.meant.iter().all(|row| row.0 != KEY || draft.taken.contains(row));
        remarks.require(Promise::Conflicts, draft.taken.is_subset(&before.meant) && saw_all);
        remarks.require(Promise::Exact, after.is_exact());
        let size =
            |set: &Option<Attached<IdSet>>| set.iter().filter_map(Attached::get).flatten().count();
        let is_counted = before.dead.len() + size(&draft.change.kill)
            == after.dead.len() + size(&draft.change.retire);
        remarks.require(Promise::Exact, is_counted || matches!(job, Job::Restore { .. }));
        for (version, then) in (0..).zip(&world.versions).filter(|_| draft.change.scope().is_some())
        {
            let told = self.in_hindsight(world, version);
            remarks.reach_if(
                told.is_some() && job != Job::Resolve(version),
                "an older version is served",
            );
            remarks.require(Promise::Exact, told.is_none_or(|rows| rows == then.superseded()));
        }
        let is_last_shard = draft.change.sharded.is_some() && after.unresolved.is_empty();
        remarks
            .reach_if(is_last_shard && !before.unresolved.is_empty(), "the last shard is resolved");
        let is_left = !after.superseded().is_empty();
        remarks.reach_if(matches!(job, Job::Resolve(_)) && is_left, "a resolver is overtaken");
        remarks.reach_if(matches!(job, Job::Compact(_)) && is_left, "a superseded row is moved");
    }
}

//! The rows that each commit inserted, deleted and updated.
//!
//! Nothing extra is written for this: row ids and keys tell it all after the fact.

mod by_key;

use std::collections::{BTreeMap, HashSet};
use std::pin::pin;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray, TimestampMicrosecondArray, UInt64Array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, Keys, ROW_ID_COLUMN, Reader, Shape, evolve, key_hashes, row_ids};
use ledgerline_format::{Attached, ByKey, Change, Commit, Definition, Filter, IdSet, Mark, Set};
use ledgerline_manifest::fetch;
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, LiveFile, Operation, Plan, Result, Table, TableView, Target, Version, invalid};

const COMMITS_AT_ONCE: usize = 8;
/// The old rows of so many keys are held in memory, to be found in one pass over the table.
const KEYS_AT_ONCE: u64 = 32 << 10;

/// The changes in a range of versions, in the columns of the last of them.
///
/// Three more columns follow: `_change_type`, `_commit_version` and `_commit_timestamp`. The type
/// is `insert`, `delete`, `update_preimage` or `update_postimage`. Commits come in order, and each
/// gives its old rows before its new ones. An old row shows null in any column that the table lacked
/// just before its commit, and a new row in any that it lacked just after. A restore that brings back
/// a dropped column updates each row that stays and has a value in it. So does the drop, if the last
/// version has that column again: an old row is always one that the earlier changes left.
#[derive(Clone, Debug)]
pub struct Changes {
    after: Version,
    through: TableView,
    schema: SchemaRef,
    /// Whether a restore among them may have brought back a column.
    reverts: bool,
}

impl Table {
    /// The changes after one version, up to and including another or else the latest.
    pub async fn changes(&self, after: Version, through: Option<Version>) -> Result<Changes> {
        let last = self.view(through.map_or(Target::Latest, Target::Version));
        let (first, through) = futures::try_join!(self.view(Target::Version(after)), last)?;
        if after > through.version() {
            return Err(invalid(format!("version {after} is later than {}", through.version())));
        }
        let reverts = match self.check_columns(&first, &through).await {
            Ok(reverts) => reverts,
            Err(error) => return Err(first.log_view().explain(error).await),
        };
        let time = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        let added = [
            ("_change_type", DataType::Utf8),
            ("_commit_version", DataType::UInt64),
            ("_commit_timestamp", time),
        ];
        if let Some((name, _)) = added.iter().find(|(name, _)| through.shape().column(name).is_ok())
        {
            return Err(invalid(format!(
                "changes have a column {name:?} of their own: rename the table's"
            )));
        }
        let added = added.map(|(name, kind)| Arc::new(Field::new(name, kind, false)));
        let fields: Vec<_> = through.schema().fields().iter().cloned().chain(added).collect();
        Ok(Changes { after, through, schema: Arc::new(Schema::new(fields)), reverts })
    }

    /// Only a restore can narrow a column, or bring back one that later rows cannot fill.
    /// Says whether one may have brought back any.
    async fn check_columns(&self, first: &TableView, through: &TableView) -> Result<bool> {
        let log = self.lake.logs().log(self.id);
        let head = self.lake.logs().settled(&log).await?;
        let versions = first.version() + 1..=through.version();
        let restores = head.state.table.restores.iter().filter(|it| versions.contains(it));
        let Some(&last) = restores.max() else { return Ok(false) };

        let mut definitions = vec![first.definition().clone()];
        let mut commits = pin!(log.commits(&head, first.version() + 1..=last - 1));
        while let Some(commits) = commits.try_next().await? {
            definitions.extend(commits.iter().filter_map(|it| it.change.definition.clone()));
        }
        let fields = &through.definition().fields;
        if !definitions.iter().all(|then| evolve::can_read(fields, &then.fields)) {
            return Err(invalid(format!(
                "version {last} restored columns that cannot hold the rows before it: \
                 read that version whole, and the changes after it"
            )));
        }
        Ok(definitions.iter().any(|then| then.fields != *fields))
    }
}

/// Which rows of a commit are the two sides of an update.
#[derive(Clone)]
enum Updated {
    None,
    All,
    Keys(Arc<HashSet<u128>>),
}

/// Some of the rows in some files.
#[derive(Clone, Default)]
struct Selection {
    files: Vec<LiveFile>,
    /// None for all of them.
    ids: Option<Arc<IdSet>>,
}

impl Changes {
    /// The last version that it covers.
    pub fn through(&self) -> Version {
        self.through.version()
    }

    /// The schema of its batches.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Its rows.
    pub fn stream(&self) -> Batches {
        let this = self.clone();
        let batches = async move {
            let table = this.through.table();
            let (log, head) = (table.lake.logs().log(table.id), table.head().await?);
            let runs = log.commits(&head, this.after + 1..=this.through()).map_ok(|mut commits| {
                commits.retain(|commit| !commit.change.operation.keeps_rows());
                stream::iter(runs(commits)).map(Ok)
            });
            // Runs that are read ahead are not polled meanwhile, so they must hold no shared permit.
            let streams = runs.try_flatten().map_ok(move |run| {
                let task = AbortOnDropHandle::new(tokio::spawn(this.clone().of_run(run)));
                async { task.await.map_err(|error| Error::Unavailable(error.to_string()))? }
            });
            Result::<_>::Ok(streams.try_buffered(COMMITS_AT_ONCE).try_flatten())
        };
        let this = self.clone();
        let explain = move |error| {
            let this = this.clone();
            async move { Err(this.explain(error).await) }
        };
        stream::once(batches).try_flatten().or_else(explain).boxed()
    }

    /// Tells damage from cleanup. The changes need every version from `after` on, so neither a
    /// pin on that one nor the retention of the last keeps them.
    async fn explain(&self, error: Error) -> Error {
        let Error::Corrupt { .. } = error else { return error };
        match self.through.table().head().await.map(|head| head.state.fence.oldest) {
            Ok(oldest) if self.after < oldest => Error::Expired(format!(
                "the changes after version {} have expired: the oldest retained version is {oldest}",
                self.after
            )),
            Ok(_) => error,
            Err(other) => other,
        }
    }

    /// All its rows at once.
    pub async fn collect(&self) -> Result<Vec<RecordBatch>> {
        self.stream().try_collect().await
    }

    /// The changes of one of the [`runs`].
    async fn of_run(self, run: Vec<Commit>) -> Result<Batches> {
        if let [commit] = run.as_slice()
            && (!commit.change.is_blind() && commit.change.inserts.is_none()
                || self.may_refill(commit))
        {
            return self.of_commit(commit).await;
        }
        if run.iter().any(|commit| commit.change.by_key.is_some()) {
            return self.of_changes_by_key(run).await;
        }
        let (mut plan, mut marks) = (Plan::default(), BTreeMap::new());
        for commit in &run {
            marks.extend(commit.added().map(|live| (live.id, commit.mark)));
            plan.files.extend(commit.added());
        }
        // A writer that missed the drop of a column may have written it.
        let then = match run.first().filter(|_| self.reverts) {
            Some(first) => self.through.table().view(Target::Version(first.mark.version)).await?,
            None => self.through.clone(),
        };
        let batches = self.through.read_by_file(whole(&self.as_shown(then.definition()))?, plan);
        let label = move |(file, batch)| self.label(batch, marks[&file], &Updated::None, false);
        Ok(batches.map(move |batch| label(batch?)).boxed())
    }

    async fn of_commit(self, commit: &Commit) -> Result<Batches> {
        let (mark, change) = (commit.mark, &commit.change);
        let before = self.through.table().view(Target::Version(mark.version - 1)).await?;
        // What a restore adds are copies of old rows, which the table may have had all along.
        let (copies, new): (Vec<_>, _) =
            commit.added().partition(|live| live.file.stored_ids.is_some());
        let (gone, back) = match &change.by_key {
            Some(by_key) => (superseded(&before, change, by_key).await?, Selection::default()),
            None => difference(&before, change, &copies).await?,
        };
        let mut new = Selection { files: new, ids: None };
        if change.undone > 0 {
            let live = before.row_ids(&new.files).await? - ids(&before, &change.kill).await?;
            new.ids = Some(Arc::new(live));
        }
        let updated = match change.operation {
            Operation::Update => Updated::All,
            Operation::Upsert | Operation::Merge if !before.definition().key.is_empty() => {
                let (old, new) =
                    futures::try_join!(self.keys(gone.clone()), self.keys(new.clone()))?;
                Updated::Keys(Arc::new(&old & &new))
            }
            _ => Updated::None,
        };
        let was = self.as_shown(before.definition());
        let is = self.as_shown(change.definition.as_ref().unwrap_or(before.definition()));
        let [stayed, stays] = self.refilled(commit, &before, &gone, &back).await?;
        let mut parts = Vec::new();
        for (rows, updated, is_old) in [
            (gone, updated.clone(), true),
            (stayed, Updated::All, true),
            (stays, Updated::All, false),
            (back, updated.clone(), false),
            (new, updated, false),
        ] {
            let batches = read(&before, whole(if is_old { &was } else { &is })?, rows);
            let this = self.clone();
            parts.push(batches.map(move |batch| this.label(batch?, mark, &updated, is_old)));
        }
        Ok(stream::iter(parts).flatten().boxed())
    }

    /// Its columns, for reading rows as a version with this definition showed them.
    fn as_shown(&self, then: &Definition) -> Shape {
        Shape::new(Arc::new(evolve::as_shown(self.through.definition(), then)))
    }

    /// Whether a commit may take away or bring back a column that the last version has.
    fn may_refill(&self, commit: &Commit) -> bool {
        self.reverts && commit.change.definition.is_some()
    }

    /// The rows that stay through a commit, and have a value in a column that it empties or fills
    /// again: in the files before it, and in those after. Only one side's files may have the value.
    async fn refilled(
        &self,
        commit: &Commit,
        before: &TableView,
        gone: &Selection,
        back: &Selection,
    ) -> Result<[Selection; 2]> {
        if !self.may_refill(commit) {
            return Ok(Default::default());
        }
        let after = self.through.table().view(Target::Version(commit.mark.version)).await?;
        let mut ids = self.showing_more(before, after.definition()).await?;
        if let Operation::Restore(_) = commit.change.operation {
            ids |= self.showing_more(&after, before.definition()).await?;
        }
        gone.ids.iter().chain(&back.ids).for_each(|others| ids -= &**others);
        if ids.is_empty() {
            return Ok(Default::default());
        }
        let (all, ids) = (Filter::ALL, Arc::new(ids));
        let files = futures::try_join!(before.files(&all), after.files(&all))?;
        Ok(<[_; 2]>::from(files).map(|mut files| {
            files.retain(|live| ids.range_cardinality(live.row_range()) > 0);
            Selection { files, ids: Some(ids.clone()) }
        }))
    }

    /// The rows of a version that have a value in a column which `other` lacks, in whole or in part.
    async fn showing_more(&self, view: &TableView, other: &Definition) -> Result<IdSet> {
        let (shown, mut ids) = (self.as_shown(view.definition()), IdSet::new());
        let shared = evolve::as_shown(shown.definition(), other);
        let pairs = shown.definition().fields.iter().zip(&shared.fields);
        let mut columns = Vec::from_iter(pairs.filter(|(a, b)| a != b).map(|it| it.0.name.clone()));
        if columns.is_empty() {
            return Ok(ids);
        }
        columns.push(ROW_ID_COLUMN.to_owned());
        let plan = view.plan(&Filter::ALL).await?;
        let mut batches = view.read(Reader::new(&shown, &columns, None)?, plan);
        while let Some(batch) = batches.try_next().await? {
            let values = &batch.columns()[..columns.len() - 1];
            let has_value = |(row, _): &_| values.iter().any(|column| column.is_valid(*row));
            ids.extend(row_ids(&batch).enumerate().filter(has_value).map(|(_, id)| id));
        }
        Ok(ids)
    }

    async fn keys(&self, rows: Selection) -> Result<HashSet<u128>> {
        let shape = self.through.shape();
        let reader = Reader::new(shape, &shape.key_names(), None)?;
        let (mut batches, mut keys) = (read(&self.through, reader, rows), HashSet::new());
        while let Some(batch) = batches.try_next().await? {
            keys.extend(key_hashes(shape, &batch)?);
        }
        Ok(keys)
    }

    fn label(
        &self,
        batch: RecordBatch,
        mark: Mark,
        updated: &Updated,
        is_old: bool,
    ) -> Result<RecordBatch> {
        let rows = batch.num_rows();
        let is_update = match updated {
            Updated::None | Updated::All => vec![matches!(updated, Updated::All); rows],
            Updated::Keys(keys) => {
                key_hashes(self.through.shape(), &batch)?.iter().map(|k| keys.contains(k)).collect()
            }
        };
        let kinds = is_update.into_iter().map(|is_update| match (is_update, is_old) {
            (false, false) => "insert",
            (false, true) => "delete",
            (true, true) => "update_preimage",
            (true, false) => "update_postimage",
        });
        let added: [ArrayRef; 3] = [
            Arc::new(StringArray::from_iter_values(kinds)),
            Arc::new(UInt64Array::from_value(mark.version, rows)),
            Arc::new(TimestampMicrosecondArray::from_value(mark.time.0, rows).with_timezone("UTC")),
        ];
        RecordBatch::try_new(self.schema.clone(), [batch.columns(), &added].concat())
            .map_err(invalid)
    }
}

/// Reads every column.
fn whole(shape: &Shape) -> Result<Reader> {
    Reader::new(shape, &shape.names(), None)
}

/// Reading through `view` lets a missing file be put down to that version's expiry.
fn read(view: &TableView, reader: Reader, rows: Selection) -> Batches {
    let reader = rows.ids.into_iter().fold(reader, Reader::only);
    view.read(reader, Plan { files: rows.files, ..Plan::default() })
}

/// Groups commits to be read together: those that read nothing, as far as their keys are few.
fn runs(commits: Vec<Commit>) -> Vec<Vec<Commit>> {
    let is_alone = |it: &Commit| {
        it.change.needs_basis() && it.change.inserts.is_none() || it.change.definition.is_some()
    };
    let (mut runs, mut keys) = (Vec::<Vec<Commit>>::new(), 0_u64);
    for commit in commits {
        let own = commit.change.by_key.as_ref().map_or(0, |by_key| by_key.count);
        keys = keys.saturating_add(own);
        match runs.last_mut() {
            Some(run) if keys <= KEYS_AT_ONCE && !is_alone(&run[0]) && !is_alone(&commit) => {
                run.push(commit);
            }
            _ => {
                runs.push(vec![commit]);
                keys = own;
            }
        }
    }
    runs
}

/// The older rows that a change takes away, and those that it brings back, as they were or in `copies`.
async fn difference(
    before: &TableView,
    change: &Change,
    copies: &[LiveFile],
) -> Result<(Selection, Selection)> {
    let returning = [&change.revive, copies].concat();
    let (kill, retire) =
        futures::try_join!(ids(before, &change.kill), ids(before, &change.retire))?;
    let touches = |set: &IdSet, live: &LiveFile| set.range_cardinality(live.row_range()) > 0;
    let mut files = before.files(&Filter::within(&change.taken)).await?;
    files.retain(|f| change.remove.contains(f.id) || touches(&kill, f) || touches(&retire, f));
    let (removed, staying): (Vec<_>, Vec<_>) =
        files.iter().cloned().partition(|live| change.remove.contains(live.id));

    let (plan, removed, staying_ids, revived) = futures::try_join!(
        before.plan_for(files.clone()),
        before.row_ids(&removed),
        before.row_ids(&staying),
        before.row_ids(&returning),
    )?;
    let live_before = (removed | &staying_ids) - &*plan.dead;
    let live_after = (revived | staying_ids) - ((&*plan.dead - retire) | kill);
    let select = |mut files: Vec<LiveFile>, ids: IdSet| {
        files.retain(|live| touches(&ids, live));
        Selection { files, ids: Some(Arc::new(ids)) }
    };
    let after = [staying, returning].concat();
    Ok((select(files, &live_before - &live_after), select(after, live_after - live_before)))
}

/// The rows that a change by key takes away.
async fn superseded(before: &TableView, change: &Change, by_key: &ByKey) -> Result<Selection> {
    let hashes = attached(before, &by_key.keys).await?.as_slice().to_vec();
    let keys = Arc::new(Keys::new(hashes, Filter::within(&change.taken)));
    let (mut files, ids) =
        futures::try_join!(before.files(keys.filter()), before.rows_with(&keys))?;
    files.retain(|live| ids.range_cardinality(live.row_range()) > 0);
    Ok(Selection { files, ids: Some(Arc::new(ids)) })
}

async fn ids(view: &TableView, set: &Option<Attached<IdSet>>) -> Result<IdSet> {
    let Some(set) = set else { return Ok(IdSet::new()) };
    attached(view, set).await.cloned()
}

async fn attached<'a, T: Set>(view: &TableView, set: &'a Attached<T>) -> Result<&'a T> {
    match fetch(view.table().lake.logs().objects(), view.table().id, set).await {
        Ok(set) => Ok(set),
        Err(error) => Err(view.log_view().explain(error).await),
    }
}

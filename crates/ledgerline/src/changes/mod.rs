//! The rows that each commit inserted, deleted and updated.
//!
//! Nothing extra is written for this: row ids and keys tell it all after the fact.

mod by_key;
mod columns;
mod commit;
mod label;
mod split;
mod unique;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline_data::{Batches, FileBatches, Reader, Shape, evolve};
use ledgerline_format::{Attached, Commit, Definition, Set};
use ledgerline_manifest::fetch;
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::columns::ColumnChange;
use self::label::Updated;
pub use self::split::ChangeSplit;
pub(crate) use self::split::new_bytes;
use crate::replace::no_changes_across;
use crate::subscribe::Done;
use crate::{Error, LiveFile, Operation, Result, Table, TableView, Target, Version, invalid};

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
    table: Table,
    after: Version,
    /// The table at that version, if it is at hand.
    first: Option<Arc<TableView>>,
    through: Version,
    shape: Shape,
    schema: SchemaRef,
    old_rows: bool,
    /// Whether a row is part of an update just if its key has rows both before its commit and after.
    updates_by_key: bool,
    /// Those of its commits that may change rows, if they are at hand.
    commits: Option<Arc<[Commit]>>,
    /// Whether a restore among them may have brought back a column, or an adoption have remapped one.
    reverts: bool,
    /// The names that mean something else at its end than at its start.
    changed: Vec<ColumnChange>,
    /// Present if a named subscriber was given it.
    pub(crate) done: Option<Done>,
}

impl Table {
    /// The changes after one version, up to and including another or else the latest.
    pub async fn changes(&self, after: Version, through: Option<Version>) -> Result<Changes> {
        let last = self.view(through.map_or(Target::Latest, Target::Version));
        let (first, through) = futures::try_join!(self.view(Target::Version(after)), last)?;
        if after > through.version() {
            return Err(invalid(format!("version {after} is later than {}", through.version())));
        }
        if first.definition().replaced_at != through.definition().replaced_at {
            let last = self.head_through(through.version()).await?.state.table.replaced_at;
            return Err(no_changes_across(self.name(), last));
        }
        let earlier = match self.check_columns(&first, &through).await {
            Ok(earlier) => earlier,
            Err(error) => return Err(first.log_view().explain(error).await),
        };
        let last = through.definition();
        let reverts = earlier.iter().any(|then| !then.reads_like(last))
            || last.may_have_remapped_since(first.definition());
        let held = earlier.iter().fold(last.clone(), |it, then| evolve::holding(&it, then).into());
        let shape = if reverts { Shape::new(held) } else { through.shape().clone() };
        let mut changed = ColumnChange::between(first.definition(), last);
        // Version 0 has no rows, and so no values that could go.
        changed.retain(|it| after > 0 && it.stops(None));
        let first = first.cached();
        let changes = Changes::new(first.table(), after, through.version(), shape)?;
        Ok(Changes { reverts, changed, first: Some(first.into()), ..changes })
    }

    /// Only a restore can narrow a column, or bring back one that later rows cannot fill.
    /// Gives the definitions before the last restore, if there is one.
    async fn check_columns(
        &self,
        first: &TableView,
        through: &TableView,
    ) -> Result<Vec<Arc<Definition>>> {
        let log = self.lake.logs().log(self.id);
        let head = self.head_through(through.version()).await?;
        let versions = first.version() + 1..=through.version();
        let restores = head.state.table.restores.iter().filter(|it| versions.contains(it));
        let Some(&last) = restores.max() else { return Ok(Vec::new()) };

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
        Ok(definitions)
    }
}

impl Changes {
    fn new(table: &Table, after: Version, through: Version, shape: Shape) -> Result<Self> {
        label::check_names(&shape)?;
        let (table, schema) = (table.clone(), label::schema(&shape, true));
        let (old_rows, commits, reverts, done) = (true, None, false, None);
        Ok(Self {
            table,
            after,
            first: None,
            through,
            shape,
            schema,
            old_rows,
            updates_by_key: false,
            commits,
            reverts,
            changed: Vec::new(),
            done,
        })
    }

    /// The changes of some commits that follow the definition `before`, unless they can have none
    /// and no column has `changed`. One that brings a definition must be alone. No other commit since
    /// `after` may change rows.
    pub(crate) fn of(
        table: &Table,
        after: Version,
        before: &Shape,
        commits: Vec<Commit>,
        changed: Vec<ColumnChange>,
    ) -> Result<Option<Self>> {
        let Some(Commit { mark, change, .. }) = commits.last() else { return Ok(None) };
        let restored = change.definition.as_ref().filter(|next| {
            matches!(change.operation, Operation::Restore(_))
                && next.fields != before.definition().fields
        });
        if restored.is_none() && changed.is_empty() && !commits.iter().any(may_change_rows) {
            return Ok(None);
        }
        let holding_both = restored.map(|it| Arc::new(evolve::holding(it, before.definition())));
        let shape = holding_both.or(change.definition.clone()).map_or(before.clone(), Shape::new);
        let (changes, reverts) =
            (Self::new(table, after, mark.version, shape)?, restored.is_some());
        Ok(Some(Self { commits: Some(commits.into()), reverts, changed, ..changes }))
    }

    /// With only these columns and the key's. An old row costs a page of each column that it has.
    pub fn select(self, columns: &[String]) -> Result<Self> {
        let is_missing = |name: &&String| self.shape.schema().field_with_name(name).is_err();
        match columns.iter().find(is_missing) {
            Some(name) => Err(invalid(format!("there is no column {name:?}"))),
            None => Ok(self.narrowed_to(Some(columns))),
        }
    }

    /// With only those of the `listed` columns that it has, and the key's.
    pub(crate) fn narrowed_to(self, listed: Option<&[String]>) -> Self {
        let Some(listed) = listed else { return self };
        let mut narrow = Definition::clone(self.shape.definition());
        narrow.fields.retain(|it| listed.contains(&it.name) || narrow.key.contains(&it.id));
        Self { shape: Shape::new(narrow.into()), ..self }.with_old_rows(self.old_rows)
    }

    /// Without old rows, a change by key gives an `upsert` for each row that it writes, and for each
    /// that it only takes away a `delete` that is null but for the key. Upserts then read no older file.
    pub fn with_old_rows(self, old_rows: bool) -> Self {
        Self { old_rows, schema: label::schema(&self.shape, old_rows), ..self }
    }

    /// The version that it follows.
    pub fn after(&self) -> Version {
        self.after
    }

    /// The last version that it covers.
    pub fn through(&self) -> Version {
        self.through
    }

    /// The columns, and paths of fields, that it drops or brings back, or whose names it reuses. Its
    /// rows do not say what became of their values: read those at [its last version](Self::through).
    pub fn changed_columns(&self) -> Vec<String> {
        names_of(&self.changed)
    }

    /// The schema of its batches.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Its rows.
    pub fn stream(&self) -> Batches {
        let this = self.clone();
        let runs = self.commits().map_ok(|commits| stream::iter(runs(commits)).map(Ok));
        // Runs that are read ahead are not polled meanwhile, so they must hold no shared permit.
        let streams = runs.try_flatten().map_ok(move |run| {
            let task = AbortOnDropHandle::new(tokio::spawn(this.clone().of_run(run)));
            async { task.await.map_err(|error| Error::Unavailable(error.to_string()))? }
        });
        let this = self.clone();
        let explain = move |error| {
            let this = this.clone();
            async move {
                let error = this.explain(error).await;
                // Only a subscription's changes come with their commits.
                Err(match this.commits {
                    Some(_) => ledgerline_log::purged_under_follower(error, this.after),
                    None => error,
                })
            }
        };
        streams.try_buffered(COMMITS_AT_ONCE).try_flatten().or_else(explain).boxed()
    }

    /// Those of its commits that may change rows or columns, oldest first and in batches.
    fn commits(&self) -> BoxStream<'static, Result<Vec<Commit>>> {
        let this = self.clone();
        let batches = async move {
            let batches = match &this.commits {
                Some(commits) => stream::iter([Ok(commits.to_vec())]).left_stream(),
                None => {
                    let log = this.table.lake.logs().log(this.table.id);
                    let head =
                        this.table.unless_dropped(this.table.head_through(this.through).await?)?;
                    log.commits(&head, this.after + 1..=this.through).right_stream()
                }
            };
            Result::<_>::Ok(batches.map_ok(|mut commits| {
                commits
                    .retain(|commit| may_change_rows(commit) || commit.change.definition.is_some());
                commits
            }))
        };
        stream::once(batches).try_flatten().boxed()
    }

    /// Tells damage from cleanup. The changes need every version from `after` on, so neither a
    /// pin on that one nor the retention of the last keeps them.
    async fn explain(&self, error: Error) -> Error {
        let Error::Corrupt { .. } = error else { return error };
        let logs = self.table.lake.logs();
        match logs.glance(&logs.log(self.table.id)).await.map(|head| head.state.fence.oldest) {
            Ok(oldest) if self.after < oldest => Error::changes_expired(self.after, oldest),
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
            && !self.only_appends(commit)
        {
            return self.of_commit(commit).await;
        }
        if run.iter().any(|commit| commit.change.by_key.is_some()) {
            return self.of_changes_by_key(run).await;
        }
        let (mut files, mut marks) = (Vec::new(), BTreeMap::new());
        for commit in &run {
            marks.extend(commit.added().map(|live| (live.id, commit.mark)));
            files.extend(commit.added());
        }
        let batches = self.read(self.reader_after(&run[0]).await?, files);
        let label = move |(file, batch)| self.label(batch, marks[&file], &Updated::None, false);
        Ok(batches.map(move |batch| label(batch?)).boxed())
    }

    /// For the rows that a commit adds. A writer that missed the drop of a column may have written it.
    async fn reader_after(&self, commit: &Commit) -> Result<Reader> {
        match self.reverts {
            true => whole(&self.as_shown(self.view(commit.mark.version).await?.definition())),
            false => whole(&self.shape),
        }
    }

    /// Reads all the rows of some files, which takes no view.
    fn read(&self, reader: Reader, files: Vec<LiveFile>) -> FileBatches {
        self.table.read(reader, files)
    }

    async fn view(&self, version: Version) -> Result<TableView> {
        if let Some(first) = self.first.as_deref().filter(|first| first.version() == version) {
            return Ok(first.clone());
        }
        let view = self.table.view(Target::Version(version)).await?;
        Ok(if self.table.retained.is_some() { view.cached() } else { view })
    }

    async fn attached<'a, T: Set>(&self, set: &'a Attached<T>) -> Result<&'a T> {
        fetch(self.table.lake.logs().objects(), self.table.id, set).await
    }

    /// Whether a commit's changes are just the rows of its new files.
    fn only_appends(&self, commit: &Commit) -> bool {
        let change = &commit.change;
        let spares_rows = change.by_key.is_none()
            && !change.was_by_key
            && change.kill.is_none()
            && change.retire.is_none()
            && change.remove.is_empty()
            && !matches!(change.operation, Operation::Restore(_));
        (change.is_blind() || spares_rows) && !self.may_refill(commit)
    }

    /// Its columns, for reading rows as a version with this definition showed them.
    fn as_shown(&self, then: &Definition) -> Shape {
        Shape::new(Arc::new(evolve::as_shown(self.shape.definition(), then)))
    }

    /// Whether a commit may take away or bring back a column that the last version has.
    fn may_refill(&self, commit: &Commit) -> bool {
        self.reverts && commit.change.definition.is_some()
    }
}

pub(crate) fn names_of<'a>(changes: impl IntoIterator<Item = &'a ColumnChange>) -> Vec<String> {
    changes.into_iter().map(ColumnChange::name).sorted().dedup().collect()
}

pub(crate) fn may_change_rows(Commit { change, .. }: &Commit) -> bool {
    change.changes_rows() || !change.operation.keeps_rows() && !change.add.is_empty()
}

/// Reads every column.
fn whole(shape: &Shape) -> Result<Reader> {
    Reader::new(shape, &shape.names(), None)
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

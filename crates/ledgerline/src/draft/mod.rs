//! The writes to one table that will be one commit.
//!
//! A draft is an [`Effect`] on its table, and the [`Conditions`] on which that may be saved. [`edit`]
//! makes a request of both, [`commit`](mod@commit) sends it, and [`rebase`] answers its refusals.
//!
//! A draft reads its table at most once, and only when it has to. Each write works on that view
//! with the earlier writes laid over it, and changes the draft only once nothing more can fail.

mod commit;
mod conditions;
pub mod counts;
mod cut;
mod edit;
mod effect;
mod fill;
mod grow;
mod hints;
mod keyed;
mod offsets;
pub mod omissions;
mod partial;
pub mod premise;
mod rebase;
pub mod redo;
mod replace;
mod restage;
mod rows;
mod since;
pub mod staged;
mod steps;
pub mod together;

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_format::{DataFile, Filter};
use ledgerline_log::View;

pub use commit::{commit, commit_beside, commit_one};
use conditions::Conditions;
pub use cut::SharedCut;
use effect::Effect;
pub use keyed::Keyed;
pub(crate) use keyed::KeyedWrite;
use partial::{Given, Partial};
use redo::Trail;
pub use replace::Replacing;
pub use rows::distributed::{EditPlan, StagedEdits};

use crate::stage::{MOST_ENCLOSED_BYTES, MOST_LISTED_KEYS, Stager};
use crate::view::Overlay;
use crate::{
    Alone, Definition, Error, Isolation, LiveFile, Note, OnConflict, Operation, Reason, Result,
    Staged, Table, TableId, TableView, Target, Token, Version, invalid,
};

/// A draft with more files than this encloses no others.
const MOST_ENCLOSED_FILES: usize = 256;
/// So much of a write's rows is held in memory at a time.
const CHUNK_BYTES: usize = 64 << 20;

/// What a handle within a transaction adds to each of its writes.
#[derive(Clone, Debug)]
pub struct Terms {
    pub token: Option<Token>,
    pub since: Option<Version>,
    pub note: Option<Arc<Note>>,
}

#[derive(Clone, Debug)]
pub struct Draft {
    table: Table,
    /// None for a write that stands alone.
    cut: Option<SharedCut>,
    isolation: Isolation,
    base: Option<View>,
    /// What will be its base, if that was chosen with other tables'.
    start: Option<View>,
    /// The tables with whose versions its own is known to be one snapshot.
    together: BTreeSet<TableId>,
    effect: Effect,
    conditions: Conditions,
    partial: Partial,
    /// Present if its one write may be redone.
    alone: Option<Alone>,
    on_conflict: OnConflict,
    /// Present if it may have to take some of its writes back.
    trail: Option<Trail>,
}

impl Draft {
    pub fn new(table: &Table, cut: Option<SharedCut>, isolation: Isolation) -> Self {
        Self {
            table: table.clone(),
            cut,
            isolation,
            base: None,
            start: None,
            together: BTreeSet::new(),
            effect: Effect { note: table.lake.note(), ..Effect::default() },
            conditions: Conditions::default(),
            partial: Partial::default(),
            alone: None,
            on_conflict: OnConflict::Refuse,
            trail: None,
        }
    }

    pub fn alone(table: &Table) -> Self {
        let mut draft = Self::new(table, None, Isolation::default());
        draft.effect.token.clone_from(&table.token);
        draft
    }

    /// One that has read these rows of a version, which it found by its table's name.
    pub fn having_read(table: &Table, base: View, isolation: Isolation, rows: Vec<Filter>) -> Self {
        let is_strict = isolation.max(base.definition.isolation) == Isolation::Serializable;
        let mut draft = Self { base: Some(base), ..Self::new(table, None, isolation) };
        if is_strict {
            *draft.conditions.reads.lock() = rows;
        }
        draft.depend_on_names(Some(table.name().to_owned()));
        draft
    }

    /// A new draft of the same table, in the same transaction.
    pub fn emptied(&self) -> Self {
        Self::new(&self.table, self.cut.clone(), self.isolation).on_conflict(self.on_conflict)
    }

    /// If it has a write: its table, and what tells whether that write is a repeat.
    pub fn batch(&self) -> Option<(Table, ledgerline_commit::Edit)> {
        let (table, token) = (&self.table, self.effect.token.clone());
        let batch = || ledgerline_commit::Edit::of_batch(table.id, table.name(), token);
        self.has_written().then(|| (table.clone(), batch()))
    }

    /// Whether it has no write, and is bound to no version.
    pub fn is_untouched(&self) -> bool {
        self.effect.operation.is_none() && self.start.is_none() && !self.has_read()
    }

    pub fn has_written(&self) -> bool {
        self.effect.operation.is_some()
    }

    pub fn has_read(&self) -> bool {
        self.base.is_some()
    }

    /// Has it refused if a key that it writes has changed after this version.
    pub fn hold_keys_since(&mut self, version: Version) {
        self.conditions.hold_since(Some(version));
    }

    /// Has it refused if these rows, which it has read, have changed, whatever its isolation.
    pub fn hold_rows(&mut self, rows: Vec<Filter>) {
        self.conditions.reads.lock().extend(rows);
        self.depend_on_names(Some(self.table.name().to_owned()));
    }

    /// Has it refused if rows that meet one of these have come or gone since the version that it goes by.
    pub fn depend_on_rows(&mut self, searched: Vec<ledgerline_format::Filter>) {
        self.conditions.reads.lock().extend(searched);
    }

    pub fn mind_conditions(&mut self) {
        self.conditions.minds_conditions = true;
    }

    pub fn check_terms(&self, terms: &Terms) -> Result<()> {
        terms.note.iter().try_for_each(|it| it.after(self.effect.note.as_deref()).map(drop))?;
        match (&self.effect.token, &terms.token) {
            (Some(first), Some(second)) if first != second => {
                Err(invalid("a transaction takes one writer and sequence for each table"))
            }
            _ => Ok(()),
        }
    }

    /// Call it only once a write has succeeded, or a batch that failed would count as saved.
    pub fn set_terms(&mut self, terms: &Terms) {
        self.effect.token = self.effect.token.take().or_else(|| terms.token.clone());
        if let Some(Ok(both)) = terms.note.as_ref().map(|it| it.after(self.effect.note.as_deref()))
        {
            self.effect.note = Some(Arc::new(both));
        }
    }

    /// The table as this draft has left it so far. From now on the draft depends on that version.
    pub async fn view(&mut self) -> Result<TableView> {
        let ground = self.ground().await?;
        if self.is_outrun_by(&ground.definition) {
            Box::pin(self.grow_from(ground.definition.clone())).await?;
        }
        self.effect.grown.take_if(|it| it.definition.revision <= ground.definition.revision);
        let mut view = self.laid_over(ground.clone())?;
        let leaves_out = self.left_out().is_some_and(|it| !it.among(view.definition()).is_empty());
        if leaves_out {
            Box::pin(self.refill(ground.clone())).await?;
            view.overlay = self.effect.overlay.clone();
        }
        let mut removals = Vec::new();
        for (keys, _) in &self.effect.unread {
            // Its own rows with these keys are dead already, or came later.
            removals.push(rows::with_keys(&view, keys, |live| live.id < Overlay::FIRST_ID).await?);
        }
        for ((keys, _), removals) in std::mem::take(&mut self.effect.unread).iter().zip(removals) {
            self.kill_keys(keys, removals);
        }
        self.partial.given.clear();
        self.base = Some(ground);
        view.overlay = self.effect.overlay.clone();
        Ok(view)
    }

    /// A view that binds the draft to nothing, and so is good only for reading its own files.
    async fn peek(&self) -> Result<TableView> {
        self.laid_over(self.ground().await?)
    }

    /// The version that it has read, or would read now.
    async fn ground(&self) -> Result<View> {
        let Table { lake, id, .. } = &self.table;
        Ok(match (self.base.as_ref().or(self.start.as_ref()), &self.cut) {
            (Some(base), _) => base.clone(),
            (None, Some(cut)) => cut.get(lake).await?.view(*id, Target::Latest).await?,
            (None, None) => lake.logs().view(*id, Target::Latest).await?,
        })
    }

    fn laid_over(&self, ground: View) -> Result<TableView> {
        let base = self.with_own_columns(ground);
        let files = self.effect.overlay.added.iter().map(|live| &live.file);
        self.check_fit(&base, files, self.effect.unread.iter().map(|(_, revision)| *revision))?;
        let is_strict = self.isolation.max(base.definition.isolation) == Isolation::Serializable;
        let mut view = TableView::new(self.table.clone(), base);
        view.overlay = self.effect.overlay.clone();
        view.reads = is_strict.then(|| self.conditions.reads.clone());
        Ok(view)
    }

    /// Fails unless a version would read these files, and keys of these revisions, as they were meant.
    fn check_fit<'a>(
        &self,
        view: &View,
        files: impl IntoIterator<Item = &'a DataFile>,
        keys: impl IntoIterator<Item = u32>,
    ) -> Result<()> {
        if all_fit(&view.definition, files, keys) {
            return Ok(());
        }
        let (table, version) = (self.table.name().to_owned(), view.mark.version);
        Err(Error::conflict(table, version, Reason::Definition))
    }

    /// Once the draft has read the table, it writes the columns that it saw.
    pub(crate) async fn stager(&self) -> Result<Stager> {
        let seen = self.base.as_ref().map(|base| base.definition.clone());
        let stager = Stager::new(&self.table, seen.map(ledgerline_data::Shape::new)).await?;
        let stager = self.effect.grown.iter().cloned().fold(stager, Stager::growing);
        // What it encloses stays in memory until it commits.
        let added = &self.effect.overlay.added;
        let enclosed =
            added.iter().filter_map(|live| live.file.enclosed()).map(|it| it.len() as u64);
        let is_full =
            added.len() > MOST_ENCLOSED_FILES || enclosed.sum::<u64>() > MOST_ENCLOSED_BYTES;
        Ok(if is_full { stager.uploading() } else { stager })
    }

    fn check_ours(&self, staged: &[Staged]) -> Result<()> {
        let is_ours = |staged: &Staged| {
            staged.table == self.table.id && staged.files.iter().all(|f| f.stored_ids.is_none())
        };
        if !staged.iter().all(is_ours) {
            return Err(invalid(format!("these rows were not staged for {:?}", self.table.name)));
        }
        Ok(())
    }

    /// Appends staged rows, whose columns it must have [adopted](Self::adopt).
    fn add(&mut self, staged: Vec<Staged>) -> Result<()> {
        self.check_ours(&staged)?;
        for Staged { keys, premise, .. } in &staged {
            self.conditions.premise.extend(premise.clone());
            self.effect.appended =
                self.effect.appended.take().zip(keys.as_ref()).and_then(|(mut all, more)| {
                    all.extend(more.as_slice());
                    (all.len() <= MOST_LISTED_KEYS).then_some(all)
                });
        }
        let files = Vec::from_iter(staged.into_iter().flat_map(|staged| staged.files));
        self.partial.given.extend(self.base.is_none().then(|| Given::Append(files.clone())));
        self.record(Operation::Append, files);
        Ok(())
    }

    /// Notes a write and its new files.
    fn record(&mut self, operation: Operation, files: Vec<DataFile>) {
        self.alone.take_if(|_| self.effect.operation.is_some());
        let is_mixed = self.effect.operation.is_some_and(|earlier| earlier != operation);
        self.effect.operation = Some(if is_mixed { Operation::Merge } else { operation });
        let amends = matches!(operation, Operation::Update | Operation::Upsert | Operation::Merge);
        self.add_files(files.into_iter().map(|file| DataFile { amends, ..file }));
    }

    fn add_files(&mut self, files: impl Iterator<Item = DataFile>) {
        let overlay = Arc::make_mut(&mut self.effect.overlay);
        for file in files {
            self.conditions.oldest_revision = self.conditions.oldest_revision.min(file.revision);
            let first_row = overlay.next_row();
            overlay.added.push(LiveFile { id: first_row, first_row, file });
        }
    }
}

fn all_fit<'a>(
    definition: &Definition,
    files: impl IntoIterator<Item = &'a DataFile>,
    keys: impl IntoIterator<Item = u32>,
) -> bool {
    let fits = |file: &DataFile| file.revision <= definition.revision && definition.accepts(file);
    files.into_iter().all(fits) && keys.into_iter().all(|it| definition.accepts_keys(it))
}

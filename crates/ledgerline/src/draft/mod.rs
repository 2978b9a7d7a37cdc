//! The writes to one table that will be one commit.
//!
//! A draft reads its table at most once, and only when it has to. Each write works on that view
//! with the earlier writes laid over it, and changes the draft only once nothing more can fail.

mod commit;
pub mod counts;
mod cut;
mod edit;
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
mod restage;
mod rows;
mod since;
pub mod staged;
mod steps;
pub mod together;

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_data::Keys;
use ledgerline_format::{Bounds, DataFile, FileName, Filter, IdSet, Premise, Seen};
use ledgerline_log::View;

pub use commit::{commit, commit_beside, commit_one};
pub use cut::SharedCut;
pub use keyed::Keyed;
pub(crate) use keyed::KeyedWrite;
use partial::{Given, Keeping};
use redo::Trail;
pub use rows::distributed::{EditPlan, StagedEdits};

use crate::grown::Grown;
use crate::stage::{MOST_ENCLOSED_BYTES, MOST_LISTED_KEYS, Stager};
use crate::view::{Overlay, Reads};
use crate::{
    Alone, Definition, Error, Isolation, LiveFile, Note, Offsets, OnConflict, Operation, Reason,
    Result, Staged, Table, TableId, TableView, Target, Token, Version, invalid,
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
    spared: Vec<together::Spared>,
    reads: Reads,
    /// What else those reads depend on.
    seen: Option<Box<Seen>>,
    /// None until something is written.
    operation: Option<Operation>,
    token: Option<Token>,
    note: Option<Arc<Note>>,
    offsets: Option<Offsets>,
    /// Present once a write has needed more or wider columns.
    grown: Option<Grown>,
    /// The oldest revision that its values were given by. A file that is written again forgets that.
    oldest_revision: u32,
    /// What its writes have taken from the definitions that they went by.
    premise: Premise,
    overlay: Arc<Overlay>,
    /// The rows of the removed files that were live, and those that were dead.
    removed_live: IdSet,
    removed_dead: IdSet,
    keys: Vec<u64>,
    /// Whether `keys` has the key of every row that it takes away.
    claims_taken: bool,
    /// The keys of its writes by key while it has no base, each with the revision that it went by.
    unread: Vec<(Arc<Keys>, u32)>,
    /// The oldest version since which its keys must not have changed.
    since: Option<Version>,
    /// Its writes, while it has no base.
    given: Vec<Given>,
    /// Whether some of those need old values whatever the table holds.
    must_fill: bool,
    /// The version from which its commit has copied old values.
    filled_at: Option<Version>,
    /// That version's revision, by whose names it chose the values.
    filled_by: Option<u32>,
    /// The keys of all its writes by key.
    by_key: Vec<Arc<Keys>>,
    /// The keys of the rows that it appends without claiming them. None if they are many, or not all known.
    appended: Option<Vec<u64>>,
    /// Its own files that it has written again without their dead rows.
    spent: Vec<FileName>,
    /// The names of its staged changes by key, and of their files.
    staged: BTreeSet<FileName>,
    taken: Vec<Bounds>,
    replaces: Vec<Filter>,
    /// Cover the rows that its conditions have looked for, other than by keys that it claims.
    searched: Vec<Filter>,
    /// What its upserts keep, once they have copied that.
    keeping: Option<Keeping>,
    /// Present if its one write may be redone.
    alone: Option<Alone>,
    on_conflict: OnConflict,
    /// Present if it may have to take some of its writes back.
    trail: Option<Trail>,
    /// Cover the keys to which its one statement gives a first row.
    inserted: Vec<Arc<Keys>>,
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
            spared: Vec::new(),
            reads: Reads::default(),
            seen: None,
            operation: None,
            token: None,
            note: table.lake.note(),
            offsets: None,
            grown: None,
            oldest_revision: u32::MAX,
            premise: Premise::default(),
            overlay: Arc::default(),
            removed_live: IdSet::new(),
            removed_dead: IdSet::new(),
            keys: Vec::new(),
            claims_taken: true,
            unread: Vec::new(),
            since: None,
            given: Vec::new(),
            must_fill: false,
            filled_at: None,
            filled_by: None,
            by_key: Vec::new(),
            appended: Some(Vec::new()),
            spent: Vec::new(),
            staged: BTreeSet::new(),
            taken: Vec::new(),
            replaces: Vec::new(),
            searched: Vec::new(),
            keeping: None,
            alone: None,
            on_conflict: OnConflict::Refuse,
            trail: None,
            inserted: Vec::new(),
        }
    }

    pub fn alone(table: &Table) -> Self {
        Self { token: table.token.clone(), ..Self::new(table, None, Isolation::default()) }
    }

    /// A new draft of the same table, in the same transaction.
    pub fn emptied(&self) -> Self {
        Self::new(&self.table, self.cut.clone(), self.isolation).on_conflict(self.on_conflict)
    }

    /// If it has a write: one with no rows, and the same writer and sequence.
    pub fn as_repeat(&self) -> Option<Self> {
        let (token, operation) = (self.token.clone(), Some(Operation::Append));
        self.has_written().then(|| Self { token, operation, ..self.emptied() })
    }

    /// Whether its commit failed on a batch that its writer has got past.
    pub async fn is_late_repeat<T>(&self, result: &Result<T>) -> Result<bool> {
        self.table.is_late_repeat(self.token.as_ref(), result).await
    }

    /// Whether it has no write, and is bound to no version.
    pub fn is_untouched(&self) -> bool {
        self.operation.is_none() && self.start.is_none() && !self.has_read()
    }

    pub fn has_written(&self) -> bool {
        self.operation.is_some()
    }

    pub fn has_read(&self) -> bool {
        self.base.is_some()
    }

    pub fn check_terms(&self, terms: &Terms) -> Result<()> {
        terms.note.iter().try_for_each(|it| it.after(self.note.as_deref()).map(drop))?;
        match (&self.token, &terms.token) {
            (Some(first), Some(second)) if first != second => {
                Err(invalid("a transaction takes one writer and sequence for each table"))
            }
            _ => Ok(()),
        }
    }

    /// Call it only once a write has succeeded, or a batch that failed would count as saved.
    pub fn set_terms(&mut self, terms: &Terms) {
        self.token = self.token.take().or_else(|| terms.token.clone());
        if let Some(Ok(both)) = terms.note.as_ref().map(|it| it.after(self.note.as_deref())) {
            self.note = Some(Arc::new(both));
        }
    }

    /// The table as this draft has left it so far. From now on the draft depends on that version.
    pub async fn view(&mut self) -> Result<TableView> {
        let ground = self.ground().await?;
        if self.is_outrun_by(&ground.definition) {
            Box::pin(self.grow_from(ground.definition.clone())).await?;
        }
        self.grown.take_if(|it| it.definition.revision <= ground.definition.revision);
        let mut view = self.laid_over(ground.clone())?;
        let leaves_out = self.left_out().is_some_and(|it| !it.among(view.definition()).is_empty());
        if leaves_out {
            Box::pin(self.refill(ground.clone())).await?;
            view.overlay = self.overlay.clone();
        }
        let mut removals = Vec::new();
        for (keys, _) in &self.unread {
            // Its own rows with these keys are dead already, or came later.
            removals.push(rows::with_keys(&view, keys, |live| live.id < Overlay::FIRST_ID).await?);
        }
        for ((keys, _), removals) in std::mem::take(&mut self.unread).iter().zip(removals) {
            self.kill_keys(keys, removals);
        }
        self.given.clear();
        self.base = Some(ground);
        view.overlay = self.overlay.clone();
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
        let files = self.overlay.added.iter().map(|live| &live.file);
        self.check_fit(&base, files, self.unread.iter().map(|(_, revision)| *revision))?;
        let is_strict = self.isolation.max(base.definition.isolation) == Isolation::Serializable;
        let mut view = TableView::new(self.table.clone(), base);
        view.overlay = self.overlay.clone();
        view.reads = is_strict.then(|| self.reads.clone());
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
        let stager = self.grown.iter().cloned().fold(stager, Stager::growing);
        // What it encloses stays in memory until it commits.
        let added = &self.overlay.added;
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
            self.premise.extend(premise.clone());
            self.appended = self.appended.take().zip(keys.as_ref()).and_then(|(mut all, more)| {
                all.extend(more.as_slice());
                (all.len() <= MOST_LISTED_KEYS).then_some(all)
            });
        }
        let files = Vec::from_iter(staged.into_iter().flat_map(|staged| staged.files));
        self.given.extend(self.base.is_none().then(|| Given::Append(files.clone())));
        self.record(Operation::Append, files);
        Ok(())
    }

    /// Notes a write and its new files.
    fn record(&mut self, operation: Operation, files: Vec<DataFile>) {
        self.alone.take_if(|_| self.operation.is_some());
        let is_mixed = self.operation.is_some_and(|earlier| earlier != operation);
        self.operation = Some(if is_mixed { Operation::Merge } else { operation });
        let amends = matches!(operation, Operation::Update | Operation::Upsert | Operation::Merge);
        self.add_files(files.into_iter().map(|file| DataFile { amends, ..file }));
    }

    fn add_files(&mut self, files: impl Iterator<Item = DataFile>) {
        let overlay = Arc::make_mut(&mut self.overlay);
        for file in files {
            self.oldest_revision = self.oldest_revision.min(file.revision);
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

//! A draft whose commit adds or widens columns.
//!
//! Its commit carries the next revision, and is refused if another has taken that. The draft then
//! grows the winner's definition instead, and writes again, by name, the files whose ids have moved.
//!
//! Every file of the draft whose revision its [`Grown`] covers was written by exactly that definition.

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use ledgerline_data::Reader;
use ledgerline_format::{ColumnId, DataFile, Filter, Location};
use ledgerline_log::View;
use tokio::time::Instant;

use super::Draft;
use super::keyed::KeyedWrite;
use super::omissions::loosened;
use super::partial::Given;
use crate::grown::Grown;
use crate::stage::Stager;
use crate::view::Overlay;
use crate::{Definition, Error, LiveFile, Plan, Reason, Result, Staged, TableView};

/// The drafts of a commit as they were made, for as long as it may race others to change columns.
pub(super) struct Growth {
    drafts: Vec<Draft>,
    deadline: Instant,
}

impl Growth {
    /// None if no draft changes any.
    pub async fn of(drafts: &[Draft]) -> Result<Option<Self>> {
        let Some(first) = drafts.iter().find(|it| it.grows()) else { return Ok(None) };
        let deadline = Instant::now() + first.table.lake.writer().options().timeout;
        Box::pin(require_whole_names(drafts)).await?;
        Ok(Some(Self { drafts: drafts.to_vec(), deadline }))
    }

    /// The drafts on top of their tables' latest definitions. None if none has been outrun.
    pub async fn catch_up(&mut self) -> Result<Option<Vec<Draft>>> {
        let growing = self.drafts.iter_mut().filter(|it| it.grows());
        if !try_join_all(Vec::from_iter(growing.map(Draft::catch_up))).await?.contains(&true) {
            return Ok(None);
        }
        if Instant::now() > self.deadline {
            return Err(Error::Unavailable("others keep changing these columns; try again".into()));
        }
        require_whole_names(&self.drafts).await?;
        Ok(Some(self.drafts.clone()))
    }
}

async fn require_whole_names(drafts: &[Draft]) -> Result<()> {
    match drafts.iter().find(|it| it.may_split_a_name()) {
        Some(draft) => Err(draft.redefined().await?),
        None => Ok(()),
    }
}

impl Draft {
    pub(super) fn grows(&self) -> bool {
        self.effect.grown.as_ref().is_some_and(Grown::is_new)
    }

    /// Whether it adds a name again that its earlier writes may have given values by. Its commit
    /// would then save only some of that name's values.
    fn may_split_a_name(&self) -> bool {
        self.effect.new_definition().is_some_and(|next| {
            next.reads_from_revision == next.revision
                && next.former_names.iter().any(|it| it.until > self.conditions.oldest_revision)
        })
    }

    /// Whether this definition may have given the ids of its new columns to others.
    pub(super) fn is_outrun_by(&self, other: &Definition) -> bool {
        self.effect.grown.as_ref().is_some_and(|it| it.is_new() && it.covers(other.revision))
    }

    /// A version with the draft's columns. Unless that has [outrun](Self::is_outrun_by) the draft,
    /// its rows are null in the new ones.
    pub(super) fn with_own_columns(&self, mut view: View) -> View {
        if let Some(grown) = &self.effect.grown
            && (grown.is_new() || grown.saved.revision > view.definition.revision)
        {
            view.definition = grown.definition.clone();
        }
        view
    }

    /// Says whether the table has a newer definition than the one that it grew.
    async fn catch_up(&mut self) -> Result<bool> {
        let latest = self.table.lake.writer().latest_definition(self.table.id).await?;
        let is_outrun = self.is_outrun_by(&latest);
        if is_outrun {
            self.grow_from(latest).await?;
        }
        Ok(is_outrun)
    }

    /// Has it add its columns to a later definition. After an error it is as it was.
    pub(super) async fn grow_from(&mut self, later: Arc<Definition>) -> Result<()> {
        let mut draft = self.clone();
        draft.regrow(Grown::of(later), &[]).await?;
        *self = draft;
        Ok(())
    }

    /// Takes up the columns of writes that are about to be added. `newest` is the highest saved
    /// revision that any of those went by.
    pub(super) async fn make_room(&mut self, writes: &[&Grown], newest: Option<u32>) -> Result<()> {
        let seen = self.base.as_ref().map(|base| Grown::of(base.definition.clone()));
        let first = writes.first().map(|it| Grown::clone(it));
        let Some(mut start) = self.effect.grown.clone().or(seen).or(first) else { return Ok(()) };
        let own = self.effect.overlay.added.iter().map(|live| live.file.revision);
        let own = own.chain(self.effect.unread.iter().map(|(_, revision)| *revision));
        let newest = own.filter(|_| !self.grows()).chain(newest).max();
        if newest.is_some_and(|it| start.covers(it)) {
            start = Grown::of(self.table.lake.writer().latest_definition(self.table.id).await?);
        }
        self.regrow(start, writes).await
    }

    async fn regrow(&mut self, start: Grown, writes: &[&Grown]) -> Result<()> {
        let all = Vec::from_iter(self.effect.grown.iter().chain(writes.iter().copied()));
        if !all.iter().all(|it| have_same_names(&it.saved, &start.saved)) {
            return Err(self.redefined().await?);
        }
        let shapes = Vec::from_iter(all.iter().map(|it| it.shape()));
        let to = start.with(shapes.iter().map(|it| it.schema().fields()))?;
        if let Some(from) = self.effect.grown.clone().filter(Grown::is_new) {
            let mut filters =
                [&self.conditions.replaces[..], &self.conditions.reads.lock()].concat().into_iter();
            let keeps_ids =
                from.saved == to.saved || from.definition.fields == to.definition.fields;
            if !keeps_ids && filters.any(|it| tests_from(&it, from.saved.next_column)) {
                return Err(self.redefined().await?);
            }
            self.translate(from, to.clone()).await?;
        }
        self.effect.grown = Some(to);
        Ok(())
    }

    pub(super) async fn redefined(&self) -> Result<Error> {
        let version = self.table.head().await?.state.table.defined_at;
        Ok(Error::conflict(self.table.name(), version, Reason::Definition))
    }

    async fn translate(&mut self, from: Grown, to: Grown) -> Result<()> {
        let (mut given, mut files) = (self.partial.given.clone(), Vec::new());
        let mut translation = Translation { draft: self, from, to, done: HashMap::new() };
        for write in &mut given {
            match write {
                Given::Append(files) => translation.files(files, false).await?,
                Given::ByKey(write) => translation.write(write).await?,
            }
        }
        files.extend(self.effect.overlay.added.iter().map(|live| live.file.clone()));
        translation.files(&mut files, false).await?;
        let unread =
            self.effect.unread.iter().map(|(keys, it)| (keys.clone(), translation.revision(*it)));
        (self.effect.unread, self.partial.given) = (unread.collect(), given);
        // The rows keep their order, and so the ids by which the draft has killed some of them.
        Arc::make_mut(&mut self.effect.overlay).added.clear();
        self.add_files(files.into_iter());
        Ok(())
    }

    fn translation(&self, from: Option<Grown>) -> Option<Translation<'_>> {
        Some(Translation {
            draft: self,
            from: from?,
            to: self.effect.grown.clone()?,
            done: HashMap::new(),
        })
    }

    /// Has the draft, and appends that are about to be added to it, go by one definition.
    pub(super) async fn adopt(&mut self, staged: &mut [Staged]) -> Result<()> {
        let plain = staged.iter().filter(|it| it.grown.is_none()).flat_map(|it| &it.files);
        let newest = plain.map(|file| file.revision).max();
        self.make_room(&Vec::from_iter(staged.iter().flat_map(|it| &it.grown)), newest).await?;
        for one in staged.iter_mut().filter(|it| it.by_key.is_none()) {
            if one.grown.is_some() && one.by.is_some() {
                self.effect.note_staged(&one.files, None)?;
            }
            if let Some(mut translation) = self.translation(one.grown.take()) {
                translation.files(&mut one.files, false).await?;
            }
        }
        Ok(())
    }

    /// The same for a change by key.
    pub(super) async fn adopt_by_key(&mut self, write: &mut KeyedWrite) -> Result<()> {
        let files = write.chunks.iter().flat_map(|it| &it.files).map(|file| file.revision);
        let newest = files.chain(write.chunks.iter().map(|it| it.revision)).max();
        let grown = write.grown.take();
        self.make_room(&Vec::from_iter(&grown), newest.filter(|_| grown.is_none())).await?;
        match self.translation(grown) {
            Some(mut translation) => translation.write(write).await,
            None => Ok(()),
        }
    }
}

/// Whether no field was renamed, dropped or brought back between two saved revisions.
fn have_same_names(a: &Definition, b: &Definition) -> bool {
    a.former_names == b.former_names && a.reverted_at == b.reverted_at
}

/// Whether a filter tests a field with this id or a higher one.
fn tests_from(filter: &Filter, first: ColumnId) -> bool {
    match filter {
        Filter::And(parts) | Filter::Or(parts) => parts.iter().any(|it| tests_from(it, first)),
        Filter::Null(id) | Filter::Between(id, ..) => *id >= first,
    }
}

/// Moves writes from one definition to another that has all its names.
struct Translation<'a> {
    draft: &'a Draft,
    from: Grown,
    to: Grown,
    /// A draft may list a file twice: as it was given, and as it will be committed.
    done: HashMap<Location, Vec<DataFile>>,
}

impl Translation<'_> {
    fn revision(&self, revision: u32) -> u32 {
        if self.from.covers(revision) { self.to.definition.revision } else { revision }
    }

    async fn write(&mut self, write: &mut KeyedWrite) -> Result<()> {
        for chunk in &mut write.chunks {
            if self.from.covers(chunk.revision) {
                chunk.revision = self.to.definition.revision;
                chunk.omissions = Arc::new(chunk.omissions.by_names_of(&self.to.definition));
                self.files(&mut chunk.files, chunk.omissions.lacks_required).await?;
            }
        }
        Ok(())
    }

    async fn files(&mut self, files: &mut Vec<DataFile>, lack_required: bool) -> Result<()> {
        let is_same = self.from.definition.fields == self.to.definition.fields;
        for file in std::mem::take(files) {
            if is_same || !self.from.covers(file.revision) {
                files.push(DataFile { revision: self.revision(file.revision), ..file });
                continue;
            }
            if !self.done.contains_key(&file.location) {
                let copies = Box::pin(self.rewrite(&file, lack_required)).await?;
                self.done.insert(file.location.clone(), copies);
            }
            let copies = self.done[&file.location].iter().cloned();
            files.extend(copies.map(|copy| DataFile { amends: file.amends, ..copy }));
        }
        Ok(())
    }

    async fn rewrite(&self, file: &DataFile, lacks_required: bool) -> Result<Vec<DataFile>> {
        let (table, from, to) = (&self.draft.table, loosened(&self.from.shape()), self.to.shape());
        let (id, mut view) =
            (Overlay::FIRST_ID, TableView::new(table.clone(), self.draft.ground().await?));
        let files = vec![LiveFile { id, first_row: id, file: file.clone() }];
        view.overlay = Arc::new(Overlay { added: files.clone(), ..Overlay::default() });
        let reader = Reader::new(&from, &from.names(), None)?;
        let mut batches = view.read(reader, Plan { files, ..Plan::default() });
        let stager =
            Stager::new(table, Some(if lacks_required { loosened(&to) } else { to })).await?;
        let mut writer =
            if file.enclosed().is_some() { stager } else { stager.uploading() }.writer()?;
        while let Some(batch) = batches.try_next().await? {
            writer.write(&batch).await?;
        }
        writer.finish().await
    }
}

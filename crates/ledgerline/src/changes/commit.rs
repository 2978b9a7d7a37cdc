//! The changes of one commit, of any kind and size, from the version before it.

use std::collections::HashSet;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline_data::{Batches, Keys, ROW_ID_COLUMN, Reader, evolve, key_hashes, row_ids};
use ledgerline_format::{Attached, ByKey, Change, Commit, Definition, Filter, IdSet};

use super::label::Upserts;
use super::{Changes, Updated, whole};
use crate::{LiveFile, Operation, Plan, Result, TableView};

/// Some of the rows in some files.
#[derive(Clone, Default)]
struct Selection {
    files: Vec<LiveFile>,
    /// None for all of them.
    ids: Option<Arc<IdSet>>,
}

impl Changes {
    pub(super) async fn of_commit(self, commit: &Commit) -> Result<Batches> {
        let (mark, change) = (commit.mark, &commit.change);
        if let Some(by_key) = change.by_key.as_ref().filter(|_| !self.old_rows) {
            return self.of_new_rows(commit, by_key).await;
        }
        let before = self.view(mark.version - 1).await?;
        // What a restore adds are copies of old rows, which the table may have had all along.
        let (copies, new): (Vec<_>, _) =
            commit.added().partition(|live| live.file.stored_ids.is_some());
        let (gone, back) = match &change.by_key {
            Some(by_key) => {
                let hashes = self.attached(&by_key.keys).await?.as_slice().to_vec();
                (superseded(&before, change, hashes).await?, Selection::default())
            }
            None => {
                let sets = futures::try_join!(self.ids(&change.kill), self.ids(&change.retire))?;
                difference(&before, change, sets, &copies).await?
            }
        };
        let mut new = Selection { files: new, ids: None };
        if change.undone > 0 {
            let live = before.row_ids(&new.files).await? - self.ids(&change.kill).await?;
            new.ids = Some(Arc::new(live));
        }
        if change.was_by_key && !self.old_rows {
            return self.of_redone_upserts(commit, &before, gone, new).await;
        }
        let by_key =
            self.updates_by_key || matches!(change.operation, Operation::Upsert | Operation::Merge);
        let updated = match change.operation {
            _ if by_key && !before.definition().key.is_empty() => {
                self.returning(&gone, [&back, &new]).await?
            }
            Operation::Update => Updated::All,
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
        let after = self.view(commit.mark.version).await?;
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

    /// The keys that both lose a row and get one.
    async fn returning(&self, gone: &Selection, [back, new]: [&Selection; 2]) -> Result<Updated> {
        if gone.files.is_empty() || back.files.is_empty() && new.files.is_empty() {
            return Ok(Updated::None);
        }
        let (mut old, back, new) = futures::try_join!(
            self.keys(gone.clone()),
            self.keys(back.clone()),
            self.keys(new.clone())
        )?;
        old.retain(|key| back.contains(key) || new.contains(key));
        Ok(Updated::Keys(Arc::new(old)))
    }

    async fn keys(&self, rows: Selection) -> Result<HashSet<u128>> {
        let reader = rows.ids.into_iter().fold(self.key_reader()?, Reader::only);
        let (mut batches, mut keys) = (self.read(reader, rows.files), HashSet::new());
        while let Some((_, batch)) = batches.try_next().await? {
            keys.extend(key_hashes(&self.shape, &batch)?);
        }
        Ok(keys)
    }

    /// A change by key, without its old rows. Only the keys that got no row are looked for.
    async fn of_new_rows(self, commit: &Commit, by_key: &ByKey) -> Result<Batches> {
        let (mark, keys) = (commit.mark, self.attached(&by_key.keys).await?);
        let deleted = self.deleted_keys(&[(commit, keys)]).await?.concat();
        let mut gone = stream::empty().boxed();
        if !deleted.is_empty() {
            let before = self.view(mark.version - 1).await?;
            let rows = superseded(&before, &commit.change, deleted).await?;
            gone = read(&before, self.key_reader()?, rows);
        }
        let new = Selection { files: commit.added().collect(), ids: None };
        self.labelled_by_key(commit, Upserts::new(keys.clone()), gone, new).await
    }

    /// The same for one that lists the rows which it takes away, and not its keys.
    async fn of_redone_upserts(
        self,
        commit: &Commit,
        before: &TableView,
        gone: Selection,
        new: Selection,
    ) -> Result<Batches> {
        let mut upserted = new.clone();
        upserted.files.retain(|live| live.file.amends);
        let (old, written, upserted) = futures::try_join!(
            self.keys(gone.clone()),
            self.keys(new.clone()),
            self.keys(upserted)
        )?;
        let deleted = Keys::new(old.difference(&written).copied().sorted().collect(), Filter::ALL);
        let gone = read(before, self.key_reader()?.with_keys(Arc::new(deleted)), gone);
        let upserts = Upserts::new(old.union(&upserted).copied().collect());
        self.labelled_by_key(commit, upserts, gone, new).await
    }

    /// The keys that a change by key has `deleted`, and then its new rows.
    async fn labelled_by_key(
        self,
        commit: &Commit,
        mut upserts: Upserts,
        deleted: Batches,
        new: Selection,
    ) -> Result<Batches> {
        let (mark, this) = (commit.mark, self.clone());
        let gone = deleted.map(move |keys| this.label_deleted(&keys?, mark));
        let reader = new.ids.into_iter().fold(self.reader_after(commit).await?, Reader::only);
        let new = self.read(reader, new.files);
        Ok(gone.chain(new.map(move |it| self.label_upserts(it?.1, mark, &mut upserts))).boxed())
    }

    async fn ids(&self, set: &Option<Attached<IdSet>>) -> Result<IdSet> {
        let Some(set) = set else { return Ok(IdSet::new()) };
        self.attached(set).await.cloned()
    }
}

/// Reading through `view` lets a missing file be put down to that version's expiry.
fn read(view: &TableView, reader: Reader, rows: Selection) -> Batches {
    let reader = rows.ids.into_iter().fold(reader, Reader::only);
    view.read(reader, Plan { files: rows.files, ..Plan::default() })
}

/// The older rows that a change takes away, and those that it brings back, as they were or in `copies`.
async fn difference(
    before: &TableView,
    change: &Change,
    (kill, retire): (IdSet, IdSet),
    copies: &[LiveFile],
) -> Result<(Selection, Selection)> {
    let returning = [&change.revive, copies].concat();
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

/// The rows that a change by key takes away by these of its keys.
async fn superseded(before: &TableView, change: &Change, hashes: Vec<u128>) -> Result<Selection> {
    let keys = Arc::new(Keys::new(hashes, Filter::within(&change.taken)));
    let (mut files, ids) =
        futures::try_join!(before.files(keys.filter()), before.rows_with(&keys))?;
    files.retain(|live| ids.range_cardinality(live.row_range()) > 0);
    Ok(Selection { files, ids: Some(Arc::new(ids)) })
}

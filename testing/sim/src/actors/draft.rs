//! A change under construction, beside what it means in terms of rows.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_bucket::Hedging;
use ledgerline_commit::Edit;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Attached, Basis, Change, DataFile, Error, IdSet, Location, Operation, Result, RowId, Set,
    TableId, Time,
};
use ledgerline_log::View;
use ledgerline_manifest::attach_file;

use super::Client;
use crate::history::Intent;
use crate::rows::{self, GOODS, Row};

#[derive(Clone, Debug)]
pub struct Planned {
    pub intent: Intent,
    pub change: Change,
}

impl Planned {
    /// One that depends on nothing.
    pub fn blind(table: TableId, operation: Operation) -> Self {
        let intent = Intent {
            table,
            operation: Some(operation),
            basis: None,
            read: None,
            inserted: Vec::new(),
            removed: Vec::new(),
            removed_files: Vec::new(),
            keys: Vec::new(),
            is_by_key: false,
            replaces: None,
            is_replace: false,
            token: None,
            offset: None,
            padding: Vec::new(),
            statement: None,
        };
        Self { intent, change: Change { operation, ..Change::default() } }
    }

    /// One that follows from `view`, of which it has `read` these keys if it is serializable.
    pub fn after(view: &View, operation: Operation, read: Option<Range<i64>>) -> Self {
        let mut draft = Self::blind(view.table, operation);
        (draft.intent.basis, draft.intent.read) = (Some(view.mark.version), read);
        draft
    }

    pub fn remove_file(&mut self, id: u64) {
        self.change.remove.insert(id);
        self.intent.removed_files.push(id);
    }

    pub fn take_rows(&mut self, taken: Vec<Row>) {
        self.change.taken.extend((!taken.is_empty()).then(|| rows::bounds(taken.iter())));
        self.intent.removed.extend(taken);
    }

    /// The edit for the write with this number.
    pub fn edit(&self, write: usize) -> Edit {
        let (intent, mut change) = (&self.intent, self.change.clone());
        change.taken.push(rows::label(write));
        let read = intent.read.as_ref().map(rows::filter);
        Edit {
            table: intent.table,
            name: intent.table.to_string(),
            change: intent.operation.map(|_| Arc::new(change)),
            basis: intent.basis.map(|version| Basis { version, read, seen: None }),
        }
    }
}

fn described(location: Location, revision: u32, rows: &[(RowId, Row)]) -> DataFile {
    DataFile {
        location,
        bytes: rows::encode(rows).len() as u64,
        rows: rows.len() as u64,
        revision,
        bounds: rows::bounds(rows.iter().map(|(_, row)| row)),
        stored_ids: None,
        amends: false,
        seal: None,
        within: None,
    }
}

impl Client {
    pub(super) fn new_row(&self, key: i64, value: i64) -> Row {
        Row { tag: self.world.next_number(), key, value }
    }

    /// A few new rows with different keys in `keys`.
    pub(super) fn new_rows(&self, keys: Range<i64>) -> Vec<Row> {
        let keys = self.world.dice.some(keys.collect(), self.world.dice.within(1..4));
        keys.into_iter().map(|key| self.new_row(key, 0)).collect()
    }

    pub(super) fn some_goods(&self) -> Range<i64> {
        self.some_of(GOODS)
    }

    pub(super) fn some_of(&self, keys: Range<i64>) -> Range<i64> {
        let start = keys.start + self.world.dice.within(0..keys.clone().count() as u64) as i64;
        start..keys.end.min(start + self.world.dice.one_of([2, 4, 12]))
    }

    /// Writes new rows to one file or to several.
    pub(super) async fn insert(&self, draft: &mut Planned, rows: Vec<Row>) -> Result<()> {
        for some in rows.chunks(self.world.dice.one_of([2, 3, 3])) {
            let some: Vec<_> = some.iter().map(|row| (0, *row)).collect();
            let file = self.upload(draft.intent.table, &some).await?;
            draft.change.add.push(file);
        }
        draft.intent.inserted.extend(rows);
        Ok(())
    }

    pub(super) async fn kill(&self, draft: &mut Planned, doomed: Vec<(RowId, Row)>) -> Result<()> {
        let (ids, rows) = doomed.into_iter().unzip::<_, _, Vec<_>, _>();
        draft.take_rows(rows);
        draft.change.kill = self.attach_ids(draft.intent.table, ids.into_iter().collect()).await?;
        Ok(())
    }

    pub(super) async fn upload(&self, table: TableId, rows: &[(RowId, Row)]) -> Result<DataFile> {
        let revision = self.writer.definition(table).await?.revision;
        if self.world.plan.enclosed_files.is_some_and(|share| self.world.dice.chance(share)) {
            let name = self.writer.data_names(table).await?();
            return Ok(described(Location::Own(name), revision, rows).enclosing(rows::encode(rows)));
        }
        self.upload_at(table, revision, rows).await
    }

    pub(super) async fn upload_at(
        &self,
        table: TableId,
        revision: u32,
        rows: &[(RowId, Row)],
    ) -> Result<DataFile> {
        let name = self.writer.data_names(table).await?();
        let (objects, bytes) = (self.logs.objects(), rows::encode(rows));
        let mut location = match self.world.dice.chance(self.world.plan.foreign_files) {
            true => Location::Foreign { path: name.to_string(), modified: Time::default() },
            false => Location::Own(name),
        };
        let key = location.key(table).unwrap_or_default();
        self.world.history().uploads.push((table, key.clone(), self.world.now()));
        objects.put(&key, bytes, Hedging::Normal).await?;
        if let Location::Foreign { modified, .. } = &mut location {
            let object = objects.get(&key, None, Hedging::Normal).await?;
            *modified = object.ok_or(Error::Expired(key))?.modified;
        }
        Ok(described(location, revision, rows))
    }

    pub(super) async fn attach_ids(
        &self,
        table: TableId,
        ids: IdSet,
    ) -> Result<Option<Attached<IdSet>>> {
        if ids.is_empty() { Ok(None) } else { self.attach(table, ids).await.map(Some) }
    }

    /// Treats a set as large by chance, since sets that really are would make a run slow.
    pub(super) async fn attach<T: Set>(&self, table: TableId, set: T) -> Result<Attached<T>> {
        if !self.world.dice.chance(self.world.plan.large_sets) {
            return Ok(Attached::Inline(set));
        }
        let objects = self.logs.objects();
        // Its grace runs from when it is named, which is after any look at the store's clock.
        objects.prepare_to_write().await?;
        let began = self.world.now();
        let attached = attach_file(objects, table, set).await?;
        if let Attached::File { name, .. } = attached {
            let key = layout::file(table.into(), Area::Sets, name);
            self.world.history().uploads.push((table, key, began));
        }
        Ok(attached)
    }
}

//! Null lists and maps of structs, which PyIceberg reads and writes as empty ones.
//!
//! No form of file or of metadata prevents that. So it is refused a table that has one, and a job
//! that writes an empty one has to say that it means to. ClickHouse is refused a table with any null
//! list, map or struct.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use futures::TryStreamExt;
use ledgerline::{Definition, Error, LiveFile, Plan, Result, TableView, Target, Time};
use ledgerline_data::{Batches, Reader};
use ledgerline_format::{Commit, Field, Filter, IdSet, Type};
use serde_json::Value;

use crate::Catalog;
use crate::mirror::Served;
use crate::mirror::history::{Operation, Snapshot, SnapshotId};
use crate::mirror::metadata::withhold_lists;
use crate::schema::Kind;

/// A load looks through this many of the snapshots that are new to its server, newest first.
const MOST_SEARCHES: usize = 256;
const MAY_HAVE_NULL_LISTS: &str = "/this-snapshot-may-have-null-lists-that-pyiceberg-would-read-as-empty-so-name-a-version-after-an-at-sign";

/// Which nulls a client cannot read.
#[derive(Clone, Copy, PartialEq)]
pub enum Misread {
    /// Those of lists and maps of structs.
    OfStructs,
    /// Those of all lists, maps and structs.
    Nested,
}

/// The paths of the values at risk that are null in some row, and of those that are empty.
#[derive(Default)]
struct Found {
    nulls: BTreeSet<String>,
    empties: BTreeSet<String>,
}

/// What this server has looked through of a table.
#[derive(Default)]
pub struct Searched {
    /// By the columns that were read.
    files: Vec<((Misread, Vec<Field>), Files)>,
    /// Whether each snapshot, by its id and time, has a null one.
    snapshots: BTreeMap<(SnapshotId, Time), bool>,
}

/// Dead rows count too.
#[derive(Clone, Default)]
struct Files {
    read: IdSet,
    with_nulls: IdSet,
}

impl Catalog {
    /// The path of one that is null in a live row. A file that has none is read only once.
    pub async fn find_null_list(
        &self,
        view: &TableView,
        misread: Misread,
    ) -> Result<Option<String>> {
        let names = columns_at_risk(view.definition(), misread);
        if names.is_empty() {
            return Ok(None);
        }
        let files = self.with_nulls(view, view.files(&Filter::ALL).await?, misread).await?;
        if files.is_empty() {
            return Ok(None);
        }
        let reader = Reader::new(view.shape(), &names, None)?;
        first(view.read(reader, view.plan_for(files).await?), misread, |found| found.nulls).await
    }

    /// Makes unreadable each snapshot in a load's history that is not known to be free of them.
    pub async fn withhold_older_null_lists(
        &self,
        served: &Served,
        metadata: &mut Value,
    ) -> Result<()> {
        let (table, history) = (served.view().table(), served.history());
        let revisions = BTreeSet::from_iter(history.iter().map(|snapshot| snapshot.revision));
        let mut schemas = revisions.into_iter().filter_map(|revision| served.schema(revision).ok());
        if !schemas.any(|schema| schema.fields.iter().any(|it| nests_a_struct(&it.kind))) {
            return Ok(());
        }
        let known = self.searched.lock().get(&table.id()).map(|it| it.snapshots.clone());
        let (known, mut searches) = (known.unwrap_or_default(), 0..MOST_SEARCHES);
        let (mut verdicts, mut withheld) = (BTreeMap::new(), BTreeSet::new());
        for snapshot in history.iter().rev().filter(|it| it.list_key.is_some()) {
            let mut has_nulls = known.get(&(snapshot.id, snapshot.time)).copied();
            if has_nulls.is_none() && searches.next().is_some() {
                has_nulls = Some(match self.has_null_list(served, snapshot).await {
                    Err(Error::Expired(_)) => true,
                    found => found?,
                });
            }
            verdicts.extend(has_nulls.map(|it| ((snapshot.id, snapshot.time), it)));
            withheld.extend(has_nulls.unwrap_or(true).then_some(snapshot.id));
        }
        self.searched.lock().get_or_insert_mut(table.id(), Searched::default).snapshots = verdicts;
        withhold_lists(metadata, |id| withheld.contains(&id).then_some(MAY_HAVE_NULL_LISTS));
        Ok(())
    }

    async fn has_null_list(&self, served: &Served, snapshot: &Snapshot) -> Result<bool> {
        if !snapshot.has_appends() {
            let view = served.view().table().view(Target::Version(snapshot.version)).await?;
            return Ok(self.find_null_list(&view, Misread::OfStructs).await?.is_some());
        }
        // An incremental read gives rows that have died, and goes by the present columns.
        let versions = served.history().iter().map(|it| it.version);
        let after = versions.filter(|version| *version < snapshot.version).max().unwrap_or(0);
        let commits = served.view().log_view().commits_in(after + 1..=snapshot.version).await?;
        let commits: Vec<Commit> = commits.try_concat().await?;
        let appends = commits.iter().filter(|it| Operation::of(&it.change) == Operation::Append);
        let files = appends.flat_map(|commit| commit.added()).collect();
        Ok(!self.with_nulls(served.view(), files, Misread::OfStructs).await?.is_empty())
    }

    /// Those of some files that have one in any row, dead or live.
    async fn with_nulls(
        &self,
        view: &TableView,
        mut files: Vec<LiveFile>,
        misread: Misread,
    ) -> Result<Vec<LiveFile>> {
        let (table, names) = (view.table().id(), columns_at_risk(view.definition(), misread));
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let mut columns = view.definition().fields.clone();
        columns.retain(|field| is_at_risk(field, misread));
        let columns = (misread, columns);
        let find = |it: &Searched| Some(it.files.iter().find(|it| it.0 == columns)?.1.clone());
        let mut known = self.searched.lock().get(&table).and_then(find).unwrap_or_default();
        let new = files.iter().filter(|live| !known.read.contains(live.id)).cloned().collect();
        let reader = Reader::new(view.shape(), &names, None)?;
        let mut batches = view.read_by_file(reader, Plan { files: new, ..Plan::default() });
        while let Some((file, batch)) = batches.try_next().await? {
            if !Found::of(&batch, misread).nulls.is_empty() {
                known.with_nulls.insert(file);
            }
        }
        known.read.extend(files.iter().map(|live| live.id));
        files.retain(|live| known.with_nulls.contains(live.id));
        let mut searched = self.searched.lock();
        let all = &mut searched.get_or_insert_mut(table, Searched::default).files;
        all.retain(|it| it.0 != columns);
        all.push((columns, known));
        Ok(files)
    }
}

/// True of every column that is at risk.
fn nests_a_struct(kind: &Kind) -> bool {
    match kind {
        Kind::List { element: item, .. } | Kind::Map { value: item, .. } => {
            matches!(**item, Kind::Struct { .. }) || nests_a_struct(item)
        }
        Kind::Struct { fields } => fields.iter().any(|member| nests_a_struct(&member.kind)),
        Kind::Primitive(_) => false,
    }
}

/// The path of one that is empty in some row.
pub async fn find_empty(batches: Batches) -> Result<Option<String>> {
    first(batches, Misread::OfStructs, |found| found.empties).await
}

async fn first(
    mut batches: Batches,
    misread: Misread,
    paths: fn(Found) -> BTreeSet<String>,
) -> Result<Option<String>> {
    while let Some(batch) = batches.try_next().await? {
        if let Some(path) = paths(Found::of(&batch, misread)).pop_first() {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// The names of the columns that may hold a null one.
pub fn columns_at_risk(definition: &Definition, misread: Misread) -> Vec<String> {
    let at_risk = definition.fields.iter().filter(|field| is_at_risk(field, misread));
    at_risk.map(|field| field.name.clone()).collect()
}

fn is_at_risk(field: &Field, misread: Misread) -> bool {
    let is_any = misread == Misread::Nested;
    match &field.kind {
        Type::List(item) | Type::FixedList(item, _) | Type::Map { value: item, .. } => {
            field.nullable && (is_any || matches!(item.kind, Type::Struct(_)))
                || is_at_risk(item, misread)
        }
        Type::Struct(members) => {
            field.nullable && is_any || members.iter().any(|it| is_at_risk(it, misread))
        }
        _ => false,
    }
}

impl Found {
    fn of(batch: &RecordBatch, misread: Misread) -> Self {
        let mut found = Self::default();
        for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            found.look(field.name(), column, misread, &|_| true);
        }
        found
    }

    /// A member of a null struct is null too, and `is_there` is false of it.
    fn look(
        &mut self,
        path: &str,
        array: &dyn Array,
        misread: Misread,
        is_there: &dyn Fn(usize) -> bool,
    ) {
        let has_null = || (0..array.len()).any(|row| array.is_null(row) && is_there(row));
        if misread == Misread::Nested && array.data_type().is_nested() && has_null() {
            self.nulls.insert(path.to_owned());
        }
        let (items, offsets) = match array.data_type() {
            DataType::Struct(members) => {
                let is_there = |row| is_there(row) && array.is_valid(row);
                for (member, values) in members.iter().zip(array.as_struct().columns()) {
                    self.look(&format!("{path}.{}", member.name()), values, misread, &is_there);
                }
                return;
            }
            DataType::List(_) => (array.as_list::<i32>().values(), array.as_list().offsets()),
            DataType::Map(..) => (array.as_map().values(), array.as_map().offsets()),
            _ => return,
        };
        if matches!(items.data_type(), DataType::Struct(_)) {
            let mut rows = offsets.lengths().enumerate().filter(|(row, _)| is_there(*row));
            if has_null() {
                self.nulls.insert(path.to_owned());
            }
            if rows.any(|(row, length)| length == 0 && array.is_valid(row)) {
                self.empties.insert(path.to_owned());
            }
        }
        self.look(&format!("{path}[]"), items, misread, &|_| true);
    }
}

//! Null lists and maps of structs, which PyIceberg reads and writes as empty ones.
//!
//! No form of file or of metadata prevents that. So it is refused a table that has one, and a job
//! that writes an empty one has to say that it means to.

use std::collections::BTreeSet;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use futures::TryStreamExt;
use ledgerline::{Definition, Plan, Result, TableView};
use ledgerline_data::{Batches, Reader};
use ledgerline_format::{Field, Filter, IdSet, Type};

use crate::Catalog;

/// The paths of the lists and maps of structs that are null in some row, and of those that are empty.
#[derive(Default)]
struct Found {
    nulls: BTreeSet<String>,
    empties: BTreeSet<String>,
}

/// The files of a table that this server has looked through, dead rows and all.
#[derive(Clone, Default)]
pub struct Searched {
    columns: Vec<Field>,
    files: IdSet,
    with_nulls: IdSet,
}

impl Catalog {
    /// The path of one that is null in a live row. A file that has none is read only once.
    pub async fn find_null_list(&self, view: &TableView) -> Result<Option<String>> {
        let (table, names) = (view.table().id(), columns_at_risk(view.definition()));
        if names.is_empty() {
            return Ok(None);
        }
        let mut columns = view.definition().fields.clone();
        columns.retain(is_at_risk);
        let known = self.searched.lock().get(&table).filter(|it| it.columns == columns).cloned();
        let mut known = known.unwrap_or(Searched { columns, ..Searched::default() });
        let (mut files, reader) =
            (view.files(&Filter::ALL).await?, || Reader::new(view.shape(), &names, None));
        let new = files.iter().filter(|live| !known.files.contains(live.id)).cloned().collect();
        let mut batches = view.read_by_file(reader()?, Plan { files: new, ..Plan::default() });
        while let Some((file, batch)) = batches.try_next().await? {
            if !Found::of(&batch).nulls.is_empty() {
                known.with_nulls.insert(file);
            }
        }
        known.files = files.iter().map(|live| live.id).collect();
        known.with_nulls &= &known.files;
        files.retain(|live| known.with_nulls.contains(live.id));
        self.searched.lock().put(table, known);
        if files.is_empty() {
            return Ok(None);
        }
        first(view.read(reader()?, view.plan_for(files).await?), |found| found.nulls).await
    }
}

/// The path of one that is empty in some row.
pub async fn find_empty(batches: Batches) -> Result<Option<String>> {
    first(batches, |found| found.empties).await
}

async fn first(
    mut batches: Batches,
    paths: fn(Found) -> BTreeSet<String>,
) -> Result<Option<String>> {
    while let Some(batch) = batches.try_next().await? {
        if let Some(path) = paths(Found::of(&batch)).pop_first() {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// The names of the columns that may hold a null one.
pub fn columns_at_risk(definition: &Definition) -> Vec<String> {
    let at_risk = definition.fields.iter().filter(|field| is_at_risk(field));
    at_risk.map(|field| field.name.clone()).collect()
}

fn is_at_risk(field: &Field) -> bool {
    match &field.kind {
        Type::List(item) | Type::FixedList(item, _) | Type::Map { value: item, .. } => {
            field.nullable && matches!(item.kind, Type::Struct(_)) || is_at_risk(item)
        }
        Type::Struct(members) => members.iter().any(is_at_risk),
        _ => false,
    }
}

impl Found {
    fn of(batch: &RecordBatch) -> Self {
        let mut found = Self::default();
        for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            found.look(field.name(), column, &|_| true);
        }
        found
    }

    /// A member of a null struct is null too, and `is_there` is false of it.
    fn look(&mut self, path: &str, array: &dyn Array, is_there: &dyn Fn(usize) -> bool) {
        let (items, offsets) = match array.data_type() {
            DataType::Struct(members) => {
                let is_there = |row| is_there(row) && array.is_valid(row);
                for (member, values) in members.iter().zip(array.as_struct().columns()) {
                    self.look(&format!("{path}.{}", member.name()), values, &is_there);
                }
                return;
            }
            DataType::List(_) => (array.as_list::<i32>().values(), array.as_list().offsets()),
            DataType::Map(..) => (array.as_map().values(), array.as_map().offsets()),
            _ => return,
        };
        if matches!(items.data_type(), DataType::Struct(_)) {
            let mut rows = offsets.lengths().enumerate().filter(|(row, _)| is_there(*row));
            if (0..array.len()).any(|row| array.is_null(row) && is_there(row)) {
                self.nulls.insert(path.to_owned());
            }
            if rows.any(|(row, length)| length == 0 && array.is_valid(row)) {
                self.empties.insert(path.to_owned());
            }
        }
        self.look(&format!("{path}[]"), items, &|_| true);
    }
}

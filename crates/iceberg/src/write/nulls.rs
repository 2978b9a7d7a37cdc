//! Noticing a rewrite that has lost the nulls among lists or maps of structs.
//!
//! PyIceberg 0.12 reads and writes each of those as empty, whatever the file is like. So its delete of
//! one row would change others in the same file.

use std::collections::BTreeSet;

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;
use futures::{TryStreamExt, stream};
use ledgerline::{LiveFile, TableView};
use ledgerline_data::Reader;
use ledgerline_format::{DataFile, Field, Type};

use super::files::FileEdit;
use super::rewrite::removed_files;
use crate::failure::{Result, unsupported};

/// The paths of the lists and maps of structs that are null in some row, and of those that are empty.
#[derive(Default)]
struct Found {
    nulls: BTreeSet<String>,
    empties: BTreeSet<String>,
}

/// Refuses rows that have empty ones and no nulls, where the rows that they replace had nulls.
pub async fn check_kept(parent: &TableView, edit: &FileEdit, added: &[DataFile]) -> Result<()> {
    let (shape, table) = (parent.shape(), parent.table());
    let at_risk = shape.definition().fields.iter().filter(|field| is_at_risk(field));
    let names = Vec::from_iter(at_risk.map(|field| field.name.clone()));
    if names.is_empty() || edit.removed.is_empty() {
        return Ok(());
    }
    let (mut old, mut new) = (Found::default(), Found::default());
    let sources = added.iter().map(|file| {
        let live = LiveFile { id: 0, first_row: 0, file: file.clone() };
        Ok((live, table.lake().source(table.id(), &file.location)?))
    });
    let mut batches = Reader::new(shape, &names, None)?.read(stream::iter(Vec::from_iter(sources)));
    while let Some(batch) = batches.try_next().await? {
        names.iter().zip(batch.columns()).for_each(|(name, it)| new.look(name, it, &|_| true));
    }
    let doubtful = &new.empties - &new.nulls;
    if doubtful.is_empty() {
        return Ok(());
    }
    let plan = parent.plan_for(removed_files(parent, edit).await?).await?;
    let mut batches = parent.read(Reader::new(shape, &names, None)?, plan);
    while let Some(batch) = batches.try_next().await? {
        names.iter().zip(batch.columns()).for_each(|(name, it)| old.look(name, it, &|_| true));
    }
    match old.nulls.intersection(&doubtful).next() {
        Some(path) => Err(unsupported(format!(
            "this rewrite seems to have made the nulls in {path:?} empty, as PyIceberg does: change \
             these rows with Ledgerline itself, or with Spark"
        ))),
        None => Ok(()),
    }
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

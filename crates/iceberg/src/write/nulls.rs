//! A delete or an overwrite by PyIceberg or Spark of a table that has nulls.
//!
//! PyIceberg mistakes which rows a filter matches where a column is null: it takes some that it should
//! keep, and keeps some that it should take. It does not send its filter. So the job has to give
//! that, and the catalog checks that just the matching rows went.

use arrow::array::{Array, AsArray};
use futures::TryStreamExt;
use itertools::Itertools;
use ledgerline::{LiveFile, TableView};
use ledgerline_data::{Batches, Predicate, Reader, Shape};
use ledgerline_format::{Field, Filter, Type};

use super::adopt::Upload;
use super::files::{FileEdit, Folder};
use super::intent::MERGE_INSERTS;
use super::range;
use super::rewrite::{keys, removed_files};
use super::summary::{POLARS, REPLACES, SPARK};
use super::wish::Wish;
use crate::beside_nulls;
use crate::failure::{Result, invalid};

/// What PyIceberg has done to the version that it built on.
pub struct Deletion<'a> {
    pub parent: &'a TableView,
    pub shape: &'a Shape,
    pub edit: &'a FileEdit,
    pub uploads: &'a [Upload],
    /// Those of the keys of all the uploads' rows.
    pub claims: &'a [u64],
}

impl Deletion<'_> {
    pub async fn check(&self, wish: &Wish) -> Result<()> {
        // Polars finds the rows of its overwrites itself, and mistakes no null.
        if wish.summaries(POLARS).next().is_some()
            && wish.summaries("operation").all(|it| it == "overwrite")
        {
            return Ok(());
        }
        let Some(column) = column_with_a_null(self.parent).await? else { return Ok(()) };
        let deletes = wish.snapshots.iter().filter(|snapshot| !snapshot.is_append());
        let given: Option<Vec<_>> = deletes.map(|it| it.summary.get(REPLACES)).dedup().collect();
        let now = self.parent.table().lake().logs().objects().now();
        match range::exactly(&given.unwrap_or_default(), self.shape, now)? {
            Some(filter) if self.takes_just(&filter).await? => Ok(()),
            Some(_) => Err(invalid(format!(
                "PyIceberg did not take just the rows that match {REPLACES}, which must be its \
                 filter. It mistakes some filters beside a null, and {column:?} has one. Delete by \
                 one part of an OR at a time, or with `ledgerline sql`"
            ))),
            None if self.keeps_every_key().await? => Ok(()),
            None => Err(invalid(format!(
                "PyIceberg can take the wrong rows beside a null, and {column:?} has one. Repeat the \
                 filter as plain comparisons, so that the catalog can check it: \
                 snapshot_properties={{\"{REPLACES}\": \"id = 7\"}}, or \"true\" for all rows. \
                 An upsert needs none if the table has a key"
            ))),
        }
    }

    /// The rows that it copied are among those of the files that it removed, so counts suffice.
    async fn takes_just(&self, filter: &Predicate) -> Result<bool> {
        let Self { parent, shape, edit, uploads, .. } = *self;
        let reader = |filter| Reader::new(shape, &[], filter);
        let removed = parent.plan_for(removed_files(parent, edit).await?).await?;
        let copies = Vec::from_iter(uploads.iter().filter(|upload| !upload.is_appended));
        let folder = Folder { lake: parent.table().lake(), table: parent.table().id() };
        let (held, matched, everywhere, left) = futures::try_join!(
            count(parent.read(reader(None)?, removed.clone())),
            count(parent.read(reader(Some(filter))?, removed)),
            count(parent.read(reader(Some(filter))?, parent.plan(filter.filter()).await?)),
            count(folder.read(reader(Some(filter))?, copies.iter().copied())),
        )?;
        let copied: u64 = copies.iter().map(|upload| upload.file.rows).sum();
        Ok(matched == everywhere && left == 0 && copied == held - matched)
    }

    /// Whether it only replaces rows by others of their keys, as an upsert does.
    async fn keeps_every_key(&self) -> Result<bool> {
        let removed = self.parent.plan_for(removed_files(self.parent, self.edit).await?).await?;
        let (old, new) = (keys(self.parent, removed).await?, self.claims.iter().counts());
        let is_kept = |(key, rows)| new.get(key) == Some(&rows);
        Ok(!old.is_empty() && old.iter().counts().into_iter().all(is_kept))
    }
}

/// Only a merge and a dynamic overwrite are known not to have gone by a condition on statistics.
pub async fn check_spark(parent: &TableView, wish: &Wish, edit: &FileEdit) -> Result<()> {
    let all_say = |key| wish.summaries(key).count() == wish.snapshots.len();
    if wish.summaries(SPARK).next().is_none()
        || all_say(MERGE_INSERTS)
        || wish.summaries("replace-partitions").filter(|it| *it == "true").count()
            == wish.snapshots.len()
        || beside_nulls::named(parent.definition()).next().is_none()
    {
        return Ok(());
    }
    beside_nulls::check_removal(parent.definition(), &removed_files(parent, edit).await?)
}

async fn count(batches: Batches) -> ledgerline::Result<u64> {
    batches.try_fold(0, |rows, batch| std::future::ready(Ok(rows + batch.num_rows() as u64))).await
}

/// One that a filter can compare, and that is null in a live row. Reads only what bounds leave in doubt.
async fn column_with_a_null(view: &TableView) -> Result<Option<String>> {
    let is_in_doubt = |field: &Field, live: &LiveFile| {
        may_be_null(field) && live.file.bounds.get(field.id).is_none_or(|it| it.nulls)
            || matches!(&field.kind, Type::Struct(members) if members.iter().any(may_be_null))
    };
    let (fields, mut files) = (&view.definition().fields, view.files(&Filter::ALL).await?);
    files.retain(|live| fields.iter().any(|field| is_in_doubt(field, live)));
    let fields = fields.iter().filter(|field| files.iter().any(|live| is_in_doubt(field, live)));
    let names = Vec::from_iter(fields.map(|field| field.name.clone()));
    if names.is_empty() {
        return Ok(None);
    }
    let mut batches =
        view.read(Reader::new(view.shape(), &names, None)?, view.plan_for(files).await?);
    while let Some(batch) = batches.try_next().await? {
        if let Some(place) = batch.columns().iter().position(|column| has_null(column)) {
            return Ok(Some(names[place].clone()));
        }
    }
    Ok(None)
}

fn may_be_null(field: &Field) -> bool {
    match &field.kind {
        Type::List(_) | Type::FixedList(..) | Type::Map { .. } => false,
        Type::Struct(members) => field.nullable || members.iter().any(may_be_null),
        _ => field.nullable,
    }
}

fn has_null(array: &dyn Array) -> bool {
    match array.as_struct_opt() {
        Some(it) => it.null_count() > 0 || it.columns().iter().any(|member| has_null(member)),
        None => !array.data_type().is_nested() && array.null_count() > 0,
    }
}

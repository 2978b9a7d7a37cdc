//! Holds new files against earlier ones, for the [defaults](ledgerline_data::defaults) that Spark
//! notes only in the files that it writes after a column is added.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Error, Result, TableView, Target};
use ledgerline_data::defaults::Defaults;
use ledgerline_format::{DataFile, Field, Filter, Location};

use super::find::Found;
use super::inspect::FOOTERS_AT_ONCE;
use crate::invalid;

/// The bytes of files, by their addresses.
type Sizes = BTreeMap<String, u64>;

/// Fails if the table may have null where Spark reads a default. `new` has what the new files
/// say, and `old` are the folder's other files.
pub async fn check(
    view: &TableView,
    new: &Defaults,
    old: &[&Found],
    trusts_nulls: bool,
) -> Result<()> {
    let (mut lacking, mut with_nulls) = (Vec::new(), Vec::new());
    for column in &view.definition().fields {
        if new.is_by_spark() && new.is_lacking(&column.name) {
            lacking.push(&column.name);
        } else if new.has_default(&column.name) && !trusts_nulls && has_nulls(view, column).await? {
            with_nulls.push(&column.name);
        }
    }
    let names = [&*lacking, &with_nulls].concat();
    if names.is_empty() {
        return Ok(());
    }
    let mut files = Sizes::from_iter(old.iter().map(|it| (it.uri.clone(), it.bytes)));
    files.extend(view.files(&Filter::ALL).await?.iter().filter_map(|it| imported(&it.file)));
    let mut earlier = Defaults::default();
    note_footers(view, &files, &names, &mut earlier, |_| false).await?;
    // An earlier file with the default has passed this check, so the nulls are Spark's too.
    if let Some(name) = with_nulls.iter().find(|name| !earlier.has_default(name)) {
        return Err(invalid(format!(
            "these files give {name:?} a default for older rows, and the table has nulls there: \
             update those rows to that default, or if they are true nulls, pass --trust-nulls or \
             trust_nulls=True"
        )));
    }
    if !lacking.iter().all(|name| earlier.has_default(name)) {
        let mut former = in_history(view).await?;
        former.retain(|uri, _| !files.contains_key(uri));
        // The table has let go of these, so their owner is free to delete or replace them.
        let is_gone = |it: &Error| matches!(it, Error::InvalidInput(_) | Error::NotFound(_));
        note_footers(view, &former, &lacking, &mut earlier, is_gone).await?;
    }
    let lost = lacking.iter().find(|name| earlier.has_default(name));
    lost.map_or(Ok(()), |name| Err(invalid(Defaults::lost(name))))
}

async fn has_nulls(view: &TableView, column: &Field) -> Result<bool> {
    let plan = view.plan(&Filter::Null(column.id)).await?;
    let reader =
        ledgerline_data::Reader::new(view.shape(), std::slice::from_ref(&column.name), None)?;
    view.read(reader, plan)
        .try_any(|rows| std::future::ready(rows.column(0).null_count() > 0))
        .await
}

/// Reads footers until all of `names` are seen to have defaults.
async fn note_footers(
    view: &TableView,
    files: &Sizes,
    names: &[&String],
    said: &mut Defaults,
    is_harmless: fn(&Error) -> bool,
) -> Result<()> {
    let files = Vec::from_iter(files.iter().map(|(uri, &bytes)| Found { uri: uri.clone(), bytes }));
    let footers = Vec::from_iter(files.iter().rev().map(|it| it.schema(view.table().lake())));
    let mut footers = stream::iter(footers).buffered(FOOTERS_AT_ONCE);
    while let Some(schema) = footers.next().await {
        match schema {
            Err(error) if is_harmless(&error) => {}
            schema => said.note(&*schema?),
        }
        if names.iter().all(|name| said.has_default(name)) {
            break;
        }
    }
    Ok(())
}

/// The imported files of all the versions that are retained.
async fn in_history(view: &TableView) -> Result<Sizes> {
    let oldest = view.table().head().await?.state.fence.oldest.min(view.version());
    let first = view.table().view(Target::Version(oldest)).await?.files(&Filter::ALL).await?;
    let mut files = Sizes::from_iter(first.iter().filter_map(|it| imported(&it.file)));
    let mut batches = pin!(view.log_view().commits_after(oldest).await?);
    while let Some(commits) = batches.try_next().await? {
        files.extend(commits.iter().flat_map(|it| it.change.add.iter()).filter_map(imported));
    }
    Ok(files)
}

fn imported(file: &DataFile) -> Option<(String, u64)> {
    let Location::Imported(uri) = &file.location else { return None };
    Some((uri.clone(), file.bytes))
}

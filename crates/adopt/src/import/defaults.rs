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

/// Fails if the table would have null where Spark reads a default. `new` has what the new files
/// say, and `old` are the folder's other files.
pub async fn check(view: &TableView, new: &Defaults, old: &[&Found]) -> Result<()> {
    let mut in_doubt = Vec::new();
    for column in &view.definition().fields {
        let name = &column.name;
        if new.is_by_spark() && new.is_lacking(name)
            || new.has_default(name) && has_nulls(view, column).await?
        {
            in_doubt.push(name);
        }
    }
    if in_doubt.is_empty() {
        return Ok(());
    }
    let earlier = of_earlier_files(view, old, &in_doubt).await?;
    for name in in_doubt {
        if earlier.has_default(name) && new.is_lacking(name) {
            return Err(invalid(Defaults::lost(name)));
        }
        // Once a default has been imported, a null may be one that Spark has too.
        if new.has_default(name) && !earlier.has_default(name) && earlier.is_lacking(name) {
            return Err(invalid(format!(
                "the files that were imported before lack {name:?}, whose default for older rows \
                 is null here: update those rows to that default, and import again"
            )));
        }
    }
    Ok(())
}

async fn has_nulls(view: &TableView, column: &Field) -> Result<bool> {
    let plan = view.plan(&Filter::Null(column.id)).await?;
    let reader =
        ledgerline_data::Reader::new(view.shape(), std::slice::from_ref(&column.name), None)?;
    view.read(reader, plan)
        .try_any(|rows| std::future::ready(rows.column(0).null_count() > 0))
        .await
}

/// Reads footers until all of `names` are seen to have defaults. The table may have compacted some
/// of the folder's files away, and have others from elsewhere.
async fn of_earlier_files(view: &TableView, old: &[&Found], names: &[&String]) -> Result<Defaults> {
    let mut files = Sizes::from_iter(old.iter().map(|it| (it.uri.clone(), it.bytes)));
    for (uri, bytes) in view.files(&Filter::ALL).await?.iter().filter_map(|it| imported(&it.file)) {
        files.entry(uri).or_insert(bytes);
    }
    let mut said = Defaults::default();
    if !note_footers(view, &files, names, &mut said, |_| false).await? {
        let mut former = in_history(view).await?;
        former.retain(|uri, _| !files.contains_key(uri));
        // The table has let go of these, so their owner is free to delete or replace them.
        let is_gone = |it: &Error| matches!(it, Error::InvalidInput(_) | Error::NotFound(_));
        note_footers(view, &former, names, &mut said, is_gone).await?;
    }
    Ok(said)
}

/// True once all of `names` are seen to have defaults.
async fn note_footers(
    view: &TableView,
    files: &Sizes,
    names: &[&String],
    said: &mut Defaults,
    is_harmless: fn(&Error) -> bool,
) -> Result<bool> {
    let files = Vec::from_iter(files.iter().map(|(uri, &bytes)| Found { uri: uri.clone(), bytes }));
    let footers = Vec::from_iter(files.iter().rev().map(|it| it.schema(view.table().lake())));
    let mut footers = stream::iter(footers).buffered(FOOTERS_AT_ONCE);
    while let Some(schema) = footers.next().await {
        match schema {
            Err(error) if is_harmless(&error) => {}
            schema => said.note(&*schema?),
        }
        if names.iter().all(|name| said.has_default(name)) {
            return Ok(true);
        }
    }
    Ok(false)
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

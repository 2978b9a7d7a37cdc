//! Holds new files against earlier ones, for the [defaults](ledgerline_data::defaults) that Spark
//! notes only in the files that it writes after a column is added.

use std::collections::BTreeMap;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::defaults::Defaults;
use ledgerline_format::{Field, Filter, Location};

use super::find::Found;
use super::inspect::FOOTERS_AT_ONCE;
use crate::{Result, TableView, invalid};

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
    let mut files = BTreeMap::from_iter(old.iter().map(|it| (it.uri.clone(), it.bytes)));
    for live in view.files(&Filter::ALL).await? {
        if let Location::Imported(uri) = live.file.location {
            files.entry(uri).or_insert(live.file.bytes);
        }
    }
    let files = Vec::from_iter(files.into_iter().map(|(uri, bytes)| Found { uri, bytes }));
    let footers = Vec::from_iter(files.iter().rev().map(|it| it.schema(&view.table().lake)));
    let (mut footers, mut said) =
        (stream::iter(footers).buffered(FOOTERS_AT_ONCE), Defaults::default());
    while !names.iter().all(|name| said.has_default(name))
        && let Some(schema) = footers.try_next().await?
    {
        said.note(&schema);
    }
    Ok(said)
}

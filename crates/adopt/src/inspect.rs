//! Reads the end of each of a source's files, so that none is committed that the table would misread.

use std::collections::HashSet;
use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledgerline::{Definition, Error, Result, Shape};
use ledgerline_data::Task;
use ledgerline_data::adopted::{Outline, exactly};
use ledgerline_format::adoption::Adopted;
use ledgerline_format::{DataFile, Field, IdSet, Location, Transform, Value};

use crate::hive;
use crate::inventory::{Entry, Format, Inventory, malformed, refuse};
use crate::store::{FILES_AT_ONCE, Store};

const DESCRIBED_AT_ONCE: usize = 64;

/// One of a source's files, as a commit would list it.
pub struct Inspected {
    pub file: DataFile,
    /// The positions of its deleted rows.
    pub deleted: IdSet,
    /// Whether the table's earlier definition found in it all that the next one finds.
    pub reads_as_before: bool,
}

/// Takes the inventory's files, and describes those that have rows. A Hive-style folder has no schema
/// but theirs, so its definition grows meanwhile.
pub async fn inspect(
    store: Store<'_>,
    inventory: &mut Inventory,
    definition: Definition,
    earlier: Option<&Definition>,
    progress: &(dyn Fn(u64, u64) + Sync),
) -> Result<(Definition, Vec<Inspected>)> {
    let (format, entries) = (inventory.format, std::mem::take(&mut inventory.files));
    let (total, lake) = (entries.len() as u64, store.0.clone());
    let outlines = stream::iter(entries).map(move |entry| {
        let lake = lake.clone();
        Task::spawn(async move {
            let outline = Store(&lake).outline(&entry.uri, entry.bytes).await?;
            if format == Format::Hive {
                hive::check(&entry.uri, &outline).await?;
            }
            Ok((entry, outline))
        })
    });
    let earlier = earlier.and_then(|it| it.adoption.clone()).unwrap_or_default();
    let (mut shape, mut seen) = (Shape::new(Arc::new(definition)), HashSet::new());
    let mut start = |(entry, outline): (Entry, Outline)| {
        if format == Format::Hive && seen.insert(outline.schema().fields().clone()) {
            let grown = hive::grown(shape.definition(), &outline);
            shape = Shape::new(Arc::new(grown.map_err(|error| misfit(&entry.uri, error))?));
        }
        let (shape, earlier) = (shape.clone(), earlier.clone());
        Ok(Task::spawn(async move {
            let file = describe(&shape, format, &entry, &outline)?;
            let reads_as_before = outline.reads_alike(shape.definition(), &earlier);
            Ok(file.map(|file| Inspected { file, deleted: entry.deleted, reads_as_before }))
        }))
    };
    let mut done = 0;
    let files = outlines
        .buffered(FILES_AT_ONCE)
        .map(move |read| read.and_then(&mut start))
        .try_buffered(DESCRIBED_AT_ONCE)
        .try_filter_map(move |file| {
            done += 1;
            progress(done, total);
            ready(Ok(file))
        });
    let files: Vec<Inspected> = files.boxed().try_collect().await?;
    if let Some(Location::Imported(uri)) =
        files.iter().map(|it| &it.file.location).duplicates().next()
    {
        return Err(refuse(format!("{uri} twice")));
    }
    Ok(((**shape.definition()).clone(), files))
}

/// None if it has no rows.
fn describe(
    shape: &Shape,
    format: Format,
    entry: &Entry,
    outline: &Outline,
) -> Result<Option<DataFile>> {
    let (uri, rows, definition) = (&entry.uri, outline.rows(), shape.definition());
    if let Some(listed) = entry.rows.filter(|listed| *listed != rows) {
        return Err(malformed(uri, format!("it should hold {listed} rows")));
    } else if entry.deleted.max().is_some_and(|last| last >= rows) {
        return Err(malformed(uri, "rows are deleted that it does not have"));
    } else if rows == 0 {
        return Ok(None);
    }
    let mut adopted = Adopted::default();
    for ((id, _), value) in
        entry.partitions.iter().filter(|((_, by), _)| *by == Transform::Identity)
    {
        if let Some(field) = definition.fields.iter().find(|field| field.id == *id)
            && is_constant(format, outline, definition, field, value)
                .map_err(|it| misfit(uri, it))?
        {
            adopted.constants.push((*id, value.clone()));
        }
    }
    let mut file = outline.describe(shape, adopted).map_err(|error| misfit(uri, error))?;
    for own in &definition.partition_by {
        let given = entry.partitions.iter().find(|(it, _)| *it == (own.source, own.transform));
        file.bounds.0.extend(given.map(|(_, value)| exactly(own.id, value.clone())));
    }
    Ok(Some(file))
}

/// Whether a column must be filled with its partition's value, and not be read from the file.
fn is_constant(
    format: Format,
    outline: &Outline,
    definition: &Definition,
    field: &Field,
    value: &Option<Value>,
) -> Result<bool> {
    let Some(groups) = outline.column(definition, field) else { return Ok(true) };
    let wanted = exactly(field.id, value.clone());
    let agrees = !groups.is_empty() && groups.iter().all(|group| *group == wanted);
    match format {
        Format::Iceberg => Ok(false),
        Format::Hive if groups.iter().any(|group| hive::contradicts(group, value)) => {
            Err(Error::InvalidInput(format!("its values of {:?} are not its folder's", field.name)))
        }
        Format::Hive | Format::Delta => Ok(!agrees),
    }
}

fn misfit(uri: &str, error: Error) -> Error {
    Error::Unsupported(format!("nothing was adopted, as {uri} does not fit: {error}"))
}

//! Reads the end of each of a source's files, so that none is committed that the table would misread.

use std::collections::HashSet;
use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledgerline::{Definition, Result, Shape};
use ledgerline_data::adopted::{Outline, Times, exactly};
use ledgerline_data::defaults::Defaults;
use ledgerline_data::{RangeIndex, Task};
use ledgerline_format::adoption::{Adopted, Adoption};
use ledgerline_format::{ColumnId, DataFile, Field, IdSet, Location, Transform};

use crate::hive;
use crate::inventory::{Entry, Format, Inventory, malformed, misfit, refuse, unreadable};
use crate::store::{FILES_AT_ONCE, Store};

const DESCRIBED_AT_ONCE: usize = 64;

/// One of a source's files, as a commit would list it.
pub struct Inspected {
    pub uri: String,
    pub file: DataFile,
    /// The positions of its deleted rows.
    pub deleted: IdSet,
    /// Whether the table's earlier definition found in it all that the next one finds.
    pub reads_as_before: bool,
    /// Why the table would not give the values that the source's own reader does.
    pub fault: Option<String>,
    /// What its timestamps mean, unless the source says.
    pub times: Vec<(ColumnId, Times)>,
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
    let mut inspector = Inspector {
        format,
        shape: Shape::new(Arc::new(definition)),
        earlier: earlier.and_then(|it| it.adoption.clone()).unwrap_or_default(),
        defaulted: inventory.defaulted.as_slice().into(),
    };
    let (mut seen, mut defaults) = (HashSet::new(), Defaults::default());
    let mut start = |(entry, outline): (Entry, Outline)| {
        if format == Format::Hive && outline.rows() > 0 {
            defaults.check(outline.schema()).map_err(|why| misfit(&entry.uri, why))?;
        }
        if format == Format::Hive && seen.insert(outline.schema().fields().clone()) {
            let grown = hive::grown(inspector.shape.definition(), &outline);
            inspector.shape = Shape::new(Arc::new(grown.map_err(|why| misfit(&entry.uri, why))?));
        }
        Ok(Task::spawn(inspector.clone().describe(entry, outline)))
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
    Ok(((**inspector.shape.definition()).clone(), files))
}

/// What each file is held against.
#[derive(Clone)]
struct Inspector {
    format: Format,
    shape: Shape,
    earlier: Arc<Adoption>,
    defaulted: Arc<[ColumnId]>,
}

impl Inspector {
    /// None if it has no rows.
    async fn describe(self, entry: Entry, outline: Outline) -> Result<Option<Inspected>> {
        let (uri, rows, definition) = (&entry.uri, outline.rows(), self.shape.definition());
        if let Some(listed) = entry.rows.filter(|listed| *listed != rows) {
            return Err(malformed(uri, format!("it should hold {listed} rows")));
        } else if entry.deleted.max().is_some_and(|last| last >= rows) {
            return Err(malformed(uri, "rows are deleted that it does not have"));
        } else if rows == 0 {
            return Ok(None);
        }
        let (adopted, contradiction) =
            self.constants(&entry, &outline).await.map_err(unreadable)?;
        self.check_defaults(&outline, &adopted).map_err(|why| misfit(uri, why))?;
        let mut file = outline.describe(&self.shape, adopted).map_err(|why| misfit(uri, why))?;
        for own in &definition.partition_by {
            let given = entry.partitions.iter().find(|(it, _)| *it == (own.source, own.transform));
            file.bounds.0.extend(given.map(|(_, value)| exactly(own.id, value.clone())));
        }
        // Any other source's schema says which columns it has, and what their times mean.
        let is_hive = self.format == Format::Hive;
        let index = RangeIndex::of(outline.schema()).filter(|_| is_hive);
        let lost = index.map(|it| it.lost_from_file("this file").to_string());
        let shifted = outline.calendar_objection().await.map_err(unreadable)?;
        Ok(Some(Inspected {
            file,
            reads_as_before: outline.reads_alike(definition, &self.earlier),
            fault: contradiction.or(lost).or(shifted),
            times: if is_hive { outline.times(definition) } else { Vec::new() },
            uri: entry.uri,
            deleted: entry.deleted,
        }))
    }

    /// The columns that are to be filled with their partitions' values, and not be read from the file.
    /// Also a fault if it holds other values in one, and the source's readers disagree on which count.
    async fn constants(
        &self,
        entry: &Entry,
        outline: &Outline,
    ) -> Result<(Adopted, Option<String>)> {
        let (table, mut adopted, mut fault) = (self.shape.definition(), Adopted::default(), None);
        for ((id, by), value) in &entry.partitions {
            let field = table.fields.iter().find(|it| it.id == *id && *by == Transform::Identity);
            let Some(field) = field else { continue };
            let wanted = exactly(*id, value.clone());
            let (is_constant, must_agree) = match (outline.column(table, field), self.format) {
                (Some(groups), _) if groups.iter().all_equal_value() == Ok(&wanted) => continue,
                (None, _) | (_, Format::Delta) => (true, false),
                (_, Format::Hive) => (true, true),
                (_, Format::Iceberg) => (false, !outline.has_by_id(table, field)),
            };
            if must_agree && !outline.holds_only(table, field, value.clone()).await? {
                let whose = if self.format == Format::Hive { "folder's" } else { "partition's" };
                fault = Some(format!("its values of {:?} are not its {whose}", field.name));
            }
            adopted.constants.extend(is_constant.then(|| (*id, value.clone())));
        }
        Ok((adopted, fault))
    }

    fn check_defaults(&self, outline: &Outline, adopted: &Adopted) -> Result<(), String> {
        let table = self.shape.definition();
        let mut defaulted = table.fields.iter().filter(|it| self.defaulted.contains(&it.id));
        match defaulted
            .find(|it| adopted.constant(it.id).is_none() && outline.column(table, it).is_none())
        {
            Some(Field { name, .. }) => Err(format!(
                "it lacks {name:?}, whose default for older rows would become null: have the \
                 source rewrite it, as OPTIMIZE does"
            )),
            None => Ok(()),
        }
    }
}

//! The definitions of a table that is replaced, and of a view.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::Schema;
use itertools::Itertools;
use ledgerline_format::feature::{REPLACE, VIEWS};
use ledgerline_format::{ColumnId, Definition, Field, Result, SqlView};

use crate::evolve::children_mut;
use crate::{TableOptions, define, invalid, properties};

/// A view's definition lies in each of its checkpoints.
const MOST_VIEW_BYTES: usize = 1 << 20;

/// Whether a property speaks of a table's columns or of its source, and so goes with those.
fn is_of_contents(property: &str) -> bool {
    property == "sort-by" || property.starts_with("iceberg.") || property.starts_with("adopted-")
}

impl TableOptions {
    /// What a table keeps when it is replaced, unless that says otherwise.
    pub fn kept_from(now: &Definition) -> Self {
        let mut properties = now.properties.clone();
        properties.retain(|name, _| !is_of_contents(name));
        let Definition { retention, grace, isolation, .. } = *now;
        Self { retention, grace, isolation, properties, ..Self::default() }
    }
}

/// The revision that replaces a table. No field has an id that any has had.
pub fn replacement(
    now: &Definition,
    schema: &Schema,
    options: &TableOptions,
) -> Result<Definition> {
    let mut next = successor(now, schema, options)?;
    let shift = now.next_column - 1;
    next.next_column = next.next_column.checked_add(shift).ok_or_else(|| {
        invalid("the table has used up its columns' ids: drop it, and create it again")
    })?;
    next.fields.iter_mut().for_each(|field| renumber(field, shift));
    next.key.iter_mut().for_each(|id| *id += shift);
    for partition in &mut next.partition_by {
        (partition.id, partition.source) = (partition.id + shift, partition.source + shift);
    }
    start_over(&mut next);
    Ok(next)
}

/// Brings back all that a replace has taken from an earlier revision.
pub(crate) fn undo(next: &mut Definition, earlier: &Definition) {
    let mut properties = TableOptions::kept_from(next).properties;
    properties.extend(earlier.properties.clone().into_iter().filter(|it| is_of_contents(&it.0)));
    let Definition { fields, former_names, added_at, adoption, partition_by, key, .. } =
        earlier.clone();
    let rest = Definition { fields, former_names, added_at, adoption, ..next.clone() };
    *next = Definition { partition_by, key, properties, ..rest };
    start_over(next);
}

/// The first revision of a view, or the one after `now`.
pub fn view(
    now: Option<&Definition>,
    schema: &Schema,
    mut view: SqlView,
    options: &TableOptions,
) -> Result<Definition> {
    view.texts.iter_mut().for_each(|(dialect, _)| dialect.make_ascii_lowercase());
    let dialects = || view.texts.iter().map(|(dialect, _)| dialect);
    if view.texts.is_empty() || !dialects().all_unique() || dialects().any(String::is_empty) {
        return Err(invalid("a view takes one text for each dialect, and at least one"));
    } else if view.texts.iter().map(|(_, text)| text.len()).sum::<usize>() > MOST_VIEW_BYTES {
        return Err(invalid(format!("a view's texts may take {MOST_VIEW_BYTES} bytes")));
    } else if !options.key.is_empty() || !options.partition_by.is_empty() {
        return Err(invalid("a view has no key and no partitions"));
    }
    let mut next =
        now.map_or_else(|| define(schema, options), |it| successor(it, schema, options))?;
    next.view = Some(Arc::new(view));
    take_up(&mut next, VIEWS);
    Ok(next)
}

/// Lists a reader feature, unless it is listed.
pub fn take_up(next: &mut Definition, feature: &str) {
    if !next.has_feature(feature) {
        next.reader_features.push(feature.to_owned());
    }
}

/// A new table's definition, with the next revision and the features of `now`.
fn successor(now: &Definition, schema: &Schema, options: &TableOptions) -> Result<Definition> {
    let mut next = Definition {
        revision: now.revision + 1,
        reader_features: now.reader_features.clone(),
        writer_features: now.writer_features.clone(),
        ..define(schema, &TableOptions { properties: BTreeMap::new(), ..options.clone() })?
    };
    next.properties.clone_from(&options.properties);
    define::take_up_uuids(&mut next);
    define::check(&next)?;
    properties::check(&TableOptions::kept_from(now).properties, &next)?;
    Ok(next)
}

fn start_over(next: &mut Definition) {
    let revision = next.revision;
    (next.reads_from_revision, next.reverted_at, next.replaced_at) = (revision, revision, revision);
    take_up(next, REPLACE);
}

fn renumber(field: &mut Field, shift: ColumnId) {
    field.id += shift;
    children_mut(&mut field.kind).into_iter().for_each(|child| renumber(child, shift));
}

//! What only engines care about, kept among a table's properties: comments and a sort order. No I/O.

use ledgerline::Definition;
use ledgerline_format::ColumnId;
use serde::{Deserialize, Serialize};

use crate::failure::{Result, invalid};
use crate::schema::{Column, Kind, Schema};

/// Engines can neither see nor set a property that begins with this.
pub const PREFIX: &str = "iceberg.";
const COMMENT: &str = "iceberg.comment.";
const SORT_ORDER: &str = "iceberg.sort-order";

/// How engines should sort the files that they write. Native writers pay it no heed.
#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct SortOrder {
    /// What the request that brings it calls it.
    pub order_id: Option<i64>,
    pub fields: Vec<SortField>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct SortField {
    source_id: ColumnId,
    transform: String,
    direction: Direction,
    null_order: NullOrder,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Direction {
    Asc,
    Desc,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum NullOrder {
    NullsFirst,
    NullsLast,
}

impl SortOrder {
    /// A table's order, up to the first column that has since been dropped.
    pub fn of(definition: &Definition) -> Self {
        let stored = definition.properties.get(SORT_ORDER);
        let fields: Option<Vec<SortField>> =
            stored.and_then(|json| serde_json::from_str(json).ok());
        let is_there = |by: &SortField| definition.fields.iter().any(|f| f.id == by.source_id);
        Self { order_id: None, fields: fields.into_iter().flatten().take_while(is_there).collect() }
    }

    /// No file is shown as sorted, so one id does for every order that a table has had.
    pub fn id(&self) -> u32 {
        (!self.fields.is_empty()).into()
    }

    /// `schema` has the table's columns, under the ids that this order uses.
    pub fn keep(&self, schema: &Schema, definition: &mut Definition) -> Result<()> {
        let mut fields = self.fields.clone();
        for by in &mut fields {
            let name = schema.name_of(by.source_id)?;
            let ours = definition.fields.iter().find(|field| field.name == name);
            by.source_id = ours.ok_or_else(|| invalid(format!("there is no column {name:?}")))?.id;
        }
        definition.properties.remove(SORT_ORDER);
        if !fields.is_empty() {
            definition
                .properties
                .insert(SORT_ORDER.to_owned(), serde_json::json!(fields).to_string());
        }
        Ok(())
    }
}

pub fn comment(definition: &Definition, column: ColumnId) -> Option<String> {
    definition.properties.get(&format!("{COMMENT}{column}")).cloned()
}

/// Gives each column the comment of the one in its place in `wanted`, whose ids may differ.
pub fn keep_comments(wanted: &Schema, definition: &mut Definition) -> Result<()> {
    let ours = Schema::of(definition)?;
    definition.properties.retain(|key, _| !key.starts_with(COMMENT));
    for (ours, wanted) in with_nested(&ours.fields).into_iter().zip(with_nested(&wanted.fields)) {
        let key = format!("{COMMENT}{}", ours.id);
        definition.properties.extend(wanted.doc.clone().map(|comment| (key, comment)));
    }
    Ok(())
}

fn with_nested(columns: &[Column]) -> Vec<&Column> {
    columns.iter().flat_map(|column| [vec![column], within(&column.kind)].concat()).collect()
}

fn within(kind: &Kind) -> Vec<&Column> {
    match kind {
        Kind::Struct { fields } => with_nested(fields),
        Kind::List { element, .. } => within(element),
        Kind::Map { key, value, .. } => [within(key), within(value)].concat(),
        Kind::Primitive(_) => Vec::new(),
    }
}

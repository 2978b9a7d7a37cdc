//! SQL's schemas, over a lake's flat names. They are the Iceberg catalog's namespaces.
//!
//! The table `a.b.t` is `t` in the schema `a.b`, and a name without a dot is in `default`.

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{Ident, ObjectName, TableAlias};
use ledgerline::Result;

use crate::{invalid, unsupported};

/// What SQL calls the lake, where it must call it something.
pub const CATALOG: &str = "ledgerline";
pub const DEFAULT_SCHEMA: &str = "default";

/// A table or a view, as DataFusion knows it.
pub fn reference(name: &ObjectName) -> Result<TableReference> {
    let parts = name.0.iter().map(|part| Some(part.as_ident()?.value.as_str()));
    let parts = parts.collect::<Option<Vec<_>>>().unwrap_or_default();
    match parts.split_last().ok_or_else(|| unsupported(format!("the name {name}")))? {
        (table, []) => Ok(TableReference::bare(*table)),
        (table, levels) => Ok(TableReference::partial(levels.join("."), *table)),
    }
}

/// Its name in the lake, where a bare name is in the schema `within`.
pub fn in_lake(table: &TableReference, within: &str) -> String {
    match table.schema().unwrap_or(within) {
        DEFAULT_SCHEMA => table.table().to_owned(),
        schema => format!("{schema}.{}", table.table()),
    }
}

/// The name in the lake of what a statement writes to.
pub fn table_name(name: &ObjectName) -> Result<String> {
    Ok(in_lake(&reference(name)?, DEFAULT_SCHEMA))
}

/// The levels of a schema's name, joined by dots.
pub fn schema_name(name: &ObjectName) -> Result<String> {
    let levels = reference(name)?;
    Ok(Vec::from_iter(levels.schema().into_iter().chain([levels.table()])).join("."))
}

/// The schema of a lake's table, and its name there.
pub fn split(name: &str) -> (&str, &str) {
    let is_qualified =
        |(schema, table): &(&str, &str)| *schema != DEFAULT_SCHEMA && !table.is_empty();
    name.rsplit_once('.').filter(is_qualified).unwrap_or((DEFAULT_SCHEMA, name))
}

/// The name of a column, which has one part.
pub fn plain_name(name: &ObjectName) -> Result<String> {
    match reference(name)? {
        TableReference::Bare { table } => Ok(table.to_string()),
        _ => Err(invalid(format!("{name} has several parts: quote a name with a dot in it"))),
    }
}

pub fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

pub fn alias_of(name: &str) -> TableAlias {
    TableAlias { explicit: true, name: quoted(name), columns: Vec::new(), at: None }
}

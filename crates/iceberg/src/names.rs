//! Iceberg's namespaces and table names, over a lake's flat names. No I/O.
//!
//! After `@`, a table or a namespace says which version is meant.

use chrono::DateTime;
use ledgerline::namespaces::{join, split};
use ledgerline::{Error, Target, Time};
use ledgerline_format::is_valid_name;

use crate::failure::{Failure, Result, invalid};

/// Joins the levels of a namespace in a URL.
pub const SEPARATOR: &str = "\u{1f}";

/// Which version of a table a name asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum When {
    At(Target),
    Pinned(String),
}

pub const NOW: When = When::At(Target::Latest);

fn split_when(text: &str) -> Result<(&str, When)> {
    let Some((name, when)) = text.split_once('@') else { return Ok((text, NOW)) };
    // DuckDB takes a dot to part a namespace's levels, and Trino allows none, so a comma does too.
    let when = &*when.replace(SEPARATOR, ".").replace(',', ".");
    let when = if let Some(pin) = when.strip_prefix("pin-") {
        When::Pinned(pin.to_owned())
    } else if let Some(Ok(version)) = when.strip_prefix('v').map(str::parse) {
        When::At(Target::Version(version))
    } else if let Ok(time) = DateTime::parse_from_rfc3339(when) {
        When::At(Target::AsOf(Time(time.timestamp_micros())))
    } else {
        return Err(invalid(format!("{when:?} is not like v12, 2027-01-31T18:00:00Z or pin-NAME")));
    };
    Ok((name, when))
}

#[derive(Clone, Debug)]
pub struct Namespace {
    pub levels: Vec<String>,
    pub when: When,
}

impl Namespace {
    pub fn parse(text: &str) -> Result<Self> {
        let (name, when) = split_when(text)?;
        let levels = Vec::from_iter(name.split(SEPARATOR).map(str::to_owned));
        if levels.iter().any(|level| !is_valid_name(level) || level.contains('.')) {
            return Err(Failure::NoNamespace(levels.join(".")));
        }
        Ok(Self { levels, when })
    }

    /// Its levels, joined as in the names of its tables.
    pub fn name(&self) -> String {
        self.levels.join(".")
    }

    /// The name within it of a lake's table, if that is in it.
    pub fn member<'a>(&self, table: &'a str) -> Option<&'a str> {
        let (levels, name) = split(table);
        (levels == self.levels).then_some(name)
    }
}

/// A table as an engine names it.
#[derive(Clone, Debug)]
pub struct TableName {
    /// Its name in the lake.
    pub name: String,
    pub when: When,
}

impl TableName {
    pub fn parse(namespace: &str, table: &str) -> Result<Self> {
        let (namespace, (table, when)) = (Namespace::parse(namespace)?, split_when(table)?);
        let name = join(&namespace.levels, table);
        let name =
            name.ok_or_else(|| Error::NotFound(format!("no table can be named {table:?}")))?;
        Ok(Self { name, when: if when == NOW { namespace.when } else { when } })
    }

    /// Its name in the lake, for a write.
    pub fn writable(self) -> Result<String> {
        (self.when == NOW).then_some(self.name).ok_or_else(|| invalid("the past is read-only"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_table_of_a_lake_has_exactly_one_name() {
        for table in ["t", "a.t", "a.b.t", "default.t", "default.a.t", "a..t", "t.", "a.-b.t"] {
            let (levels, name) = split(table);
            assert_eq!(TableName::parse(&levels.join(SEPARATOR), name).unwrap().name, table);
        }
        for (namespace, name) in [("default", "a.t"), ("a", "b.t"), ("a.b", "t"), ("a", "../t")] {
            assert!(TableName::parse(namespace, name).is_err(), "{namespace} {name}");
        }
    }

    #[test]
    fn a_table_s_own_version_overrides_its_namespace_s() {
        let when = |table| TableName::parse("default@pin-audit", table).unwrap().when;
        assert_eq!(when("t"), When::Pinned("audit".into()));
        assert_eq!(when("t@v7"), When::At(Target::Version(7)));
        assert_eq!(when("t@1970-01-01t00:00:01z"), When::At(Target::AsOf(Time(1_000_000))));
    }
}

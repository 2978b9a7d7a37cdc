//! Patterns for a table's imported files that take in as little else as they can. No I/O.
//!
//! A policy can name only a few files, and a pattern also reaches what is put there later. So one is
//! used only within a folder that the operator has said to be one table's.

use std::collections::BTreeSet;

use ledgerline_format::{Error, Result};

/// So many are each named in full.
const MOST_NAMED: usize = 4;

/// Where a table's imported files lie.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Imports {
    /// What their URIs begin with.
    pub prefixes: Vec<String>,
    /// Patterns of buckets and keys.
    pub(crate) allowed: Vec<String>,
    /// What those would cover too.
    pub(crate) denied: Vec<String>,
}

impl Imports {
    /// Of these files, in a table that may have such a folder. All are URIs.
    pub fn new(lake: &str, adopted_from: Option<&str>, files: Vec<String>) -> Result<Self> {
        let (lake, mut imports) = (plain_path(lake)?, Self::default());
        // One that has the lake in it, or lies in the lake, has more than this table's files.
        let is_apart = |it: &str| !lake.starts_with(it) && !it.starts_with(lake);
        let root = adopted_from.map(|it| format!("{}/", it.trim_end_matches('/')));
        let root = root.filter(|it| files.len() > MOST_NAMED && plain_path(it).is_ok_and(is_apart));
        let depth = |file: &str| Some(file.strip_prefix(root.as_deref()?)?.matches('/').count());
        let deepest = files.iter().filter_map(|it| depth(it)).max();
        let (alike, others): (Vec<_>, Vec<_>) =
            files.iter().partition(|it| deepest.is_some() && depth(it) == deepest);
        if let Some(root) = root.as_deref().filter(|_| !alike.is_empty()) {
            let paths = alike.iter().map(|it| Vec::from_iter(it[root.len()..].split('/')));
            imports.cover(plain_path(root)?, &Vec::from_iter(paths));
            imports.prefixes.push(root.to_owned());
        }
        for file in others {
            imports.allowed.push(plain_path(file)?.to_owned());
            imports.prefixes.push(file.clone());
        }
        Ok(imports)
    }

    /// The paths all have as many parts. A `*` also matches slashes, so what lies deeper is denied.
    fn cover(&mut self, root: &str, paths: &[Vec<&str>]) {
        let levels = paths[0].len();
        let names = |level: usize| BTreeSet::from_iter(paths.iter().map(|path| path[level]));
        let folders = String::from_iter((0..levels - 1).map(|it| pattern_of(&names(it)) + "/"));
        self.allowed.push(format!("{root}{folders}*"));
        self.denied.push(format!("{root}{}*", "*/".repeat(levels)));
        // No format takes such a name for its table's data.
        if !paths.iter().flatten().any(|name| name.starts_with('_')) {
            self.denied.extend([format!("{root}_*"), format!("{root}*/_*")]);
        }
    }
}

/// For folders of one level: their one name, their partition's column, or their one length.
fn pattern_of(names: &BTreeSet<&str>) -> String {
    let first = names.first().copied().unwrap_or_default();
    let column = first.split_inclusive('=').next().filter(|it| it.ends_with('=') && is_plain(it));
    match column.filter(|column| names.iter().all(|it| it.starts_with(column))) {
        _ if names.len() == 1 && is_plain(first) => first.to_owned(),
        Some(column) => format!("{column}*"),
        None if names.iter().all(|it| it.is_ascii() && it.len() == first.len()) => {
            "?".repeat(first.len())
        }
        None => "*".to_owned(),
    }
}

/// A policy would take these for patterns, and not every store lets them be escaped.
fn is_plain(text: &str) -> bool {
    !text.contains(['*', '?', '$'])
}

/// The bucket and the key of a URI.
pub fn plain_path(uri: &str) -> Result<&str> {
    let path = uri.strip_prefix("s3://").or_else(|| uri.strip_prefix("s3a://"));
    let why = "it is not in S3, or its name has *, ? or $";
    let refusal = || Error::Unsupported(format!("no keys can be lent for {uri}: {why}"));
    path.filter(|it| is_plain(it)).ok_or_else(refusal)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(adopted_from: Option<&str>, file: fn(u32) -> String) -> Result<Imports> {
        Imports::new("s3://b/x/lake/", adopted_from, (10..20).map(file).collect())
    }

    #[test]
    fn no_import_widens_a_policy_to_what_is_not_its_tables() {
        let old = Some("s3://b/old");
        let hive = of(old, |n| format!("s3://b/old/data/day={}/{n}/f", n % 13)).unwrap();
        assert_eq!(hive.allowed, ["b/old/data/day=*/??/*"]);
        assert_eq!(hive.denied, ["b/old/*/*/*/*/*", "b/old/_*", "b/old/*/_*"]);
        let uneven = |n| {
            ["s3://b/old/top".into(), "s3://b/older/a/f".into()]
                .into_iter()
                .nth(n as usize - 10)
                .unwrap_or(format!("s3://b/old/a/{n}"))
        };
        assert_eq!(of(old, uneven).unwrap().allowed, ["b/old/a/*", "b/old/top", "b/older/a/f"]);
        for around in [None, Some("s3://b"), Some("s3a://b/x/"), Some("s3://b/x/lake/tables")] {
            let named = of(around, |n| format!("s3://b/x/{n}")).unwrap().allowed;
            assert_eq!(named, Vec::from_iter((10..20).map(|n| format!("b/x/{n}"))));
        }
        assert!(of(None, |n| format!("s3://b/{n}*")).is_err());
        assert!(of(None, |n| format!("/tmp/{n}")).is_err());
    }
}

//! An engine's commit that only adds rows.
//!
//! It may be a merge or an upsert that found no row, and nothing that reaches the catalog for certain
//! tells which. So it counts as having looked for its rows, unless it is [blind](is_blind).

use ledgerline::{Isolation, TableView, Target, Version};
use ledgerline_format::{Basis, Change, Filter};

use super::Prepared;
use super::adopt::Upload;
use super::insert::Insert;
use super::keyless::{Doubt, is_blind};
use super::sources::{Sources, Touched};
use super::wish::Wish;
use crate::client::Library;
use crate::failure::{Result, invalid};

pub struct Append {
    pub change: Change,
    /// The one that it was written by.
    pub version: Version,
    pub insert: Option<Insert>,
    pub doubt: Option<Doubt>,
}

impl Append {
    pub async fn prepare(
        self,
        now: &TableView,
        wish: &Wish,
        (library, sources): (Library, Option<Sources<'_>>),
        uploads: &[Upload],
    ) -> Result<Prepared> {
        let (Self { change, version, insert, doubt }, table) = (self, now.table());
        let may_have_read = !is_blind(now, &change) && !change.add.is_empty();
        let is_strict = may_have_read && now.definition().isolation == Isolation::Serializable;
        match sources {
            Some(sources) if is_strict => {
                sources.check_older(version, &Touched::everything()).await?;
            }
            Some(sources) if may_have_read => {
                sources.check_append(version, insert.as_ref()).await?
            }
            _ => {}
        }
        // With no snapshot there was no bait, so this may be an overwrite. Its retry tells.
        let may_overwrite = library == Library::PyIceberg && wish.parent(table.id())? == 0;
        let read = (is_strict || may_overwrite).then_some(Filter::ALL);
        let basis = Basis { version, read, seen: None };
        let Some(insert) = insert else {
            let basis = match basis.read {
                Some(_) => Some(basis),
                // With a basis, the log marks it as a rival of other engines' new rows.
                None => doubt.is_some().then(|| Basis { version: now.version(), ..basis }),
            };
            return Ok(Prepared { doubt, ..Prepared::new(table, change, basis, uploads) });
        };
        if matches!(library, Library::Java | Library::DuckDb) && change.token.is_none() {
            check_keys(now, version, &insert).await?;
        }
        let mut change = insert.claim(change).await?;
        // DuckDB's overwrite of an empty range looks the same, so it must meet others' ranges too.
        if library == Library::DuckDb && may_have_read {
            change.inserts = None;
        }
        let insert = (basis.read.is_none() && change.inserts.is_some()).then_some(insert);
        Ok(Prepared { insert, ..Prepared::new(table, change, Some(basis), uploads) })
    }
}

/// A statement of SQL may not put a key in a second row, in an engine or in Ledgerline.
pub async fn check_keys(now: &TableView, read: Version, insert: &Insert) -> Result<()> {
    let read = match read == now.version() {
        true => now.clone(),
        false => now.table().view(Target::Version(read)).await?,
    };
    match insert.doubles_a_key(&read).await? {
        true => Err(invalid(format!(
            "duplicate key: this would give a key of {:?} a second row. Merge by the whole key",
            now.table().name()
        ))),
        false => Ok(()),
    }
}

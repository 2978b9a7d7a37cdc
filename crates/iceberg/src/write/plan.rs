//! Rows that an engine planned by one load, and wrote by position into the columns of another.

use std::collections::BTreeSet;

use ledgerline::{Error, Reason, Table, TableView, Target, Version};

use super::adopt::Upload;
use super::summary::{QUERY, SPARK, TRINO, is_metric};
use super::wish::Wish;
use crate::client::{Client, Handle};
use crate::failure::{Result, invalid};
use crate::{Catalog, settings};

/// Refuses a commit of Spark's or Trino's that does not tell what its job had loaded.
pub fn check_handle(wish: &Wish, client: Option<Client>) -> Result<()> {
    let says = |key| wish.summaries(key).next().is_some();
    let is_known = client.is_some_and(|client| client.handle.is_some());
    let may_cache = !client.is_some_and(|client| client.caches_nothing);
    match says(SPARK) && (may_cache || !is_known) || says(TRINO) && !is_known {
        true => Err(settings::refusal()),
        false => Ok(()),
    }
}

/// Trino plans a write by the load that opens its table, and takes its files' columns and folder
/// from the next, if that shows another version. It never compares the two.
///
/// If these rows are Trino's, the version by which it planned them. Refuses them if they were
/// written by other columns than that one's.
pub async fn check_trino(
    table: &Table,
    wish: &Wish,
    uploads: &[Upload],
    client: Option<Client>,
) -> Result<Option<Version>> {
    let client = client.filter(|_| wish.summaries(TRINO).next().is_some());
    let Some(Handle { opened, .. }) = client.and_then(|client| client.handle) else {
        return Ok(None);
    };
    let revised = uploads.iter().filter_map(|it| it.load).filter(|load| load.revision > 0);
    let revised = BTreeSet::from_iter(revised.map(|load| load.version));
    for version in revised.into_iter().filter(|version| *version > opened) {
        let [before, after] = [opened, version].map(|it| table.view(Target::Version(it)));
        let (before, after) = futures::try_join!(before, after)?;
        if before.definition().fields != after.definition().fields {
            let (table, reason) = (table.name().to_owned(), Reason::Definition);
            return Err(Error::conflict(table, version, reason).into());
        }
    }
    Ok(Some(opened))
}

impl Catalog {
    /// Refuses rows of Spark's that may have been read in [another order](crate::order).
    pub(super) async fn check_order(
        &self,
        now: &TableView,
        wish: &Wish,
        uploads: &[Upload],
        client: Option<Client>,
    ) -> Result<()> {
        let says = |key| wish.summaries(key).next().is_some();
        // A stream's batch reads nothing of the table, and nobody could run it again.
        let client = client.filter(|_| says(SPARK) && !says(QUERY));
        // What counts the rows that it changes, as a MERGE does, sets columns by their names.
        let is_by_name =
            wish.snapshots.iter().all(|it| it.summary.keys().any(|key| is_metric(key)));
        let load = uploads.iter().find_map(|it| it.load).filter(|load| load.revision > 0);
        let Some((client, load)) = client.zip(load).filter(|_| !is_by_name) else { return Ok(()) };
        let changed = match self.doubts_order(client, now, load).await {
            Ok(false) => return Ok(()),
            Ok(true) => "have",
            Err(Error::Expired(_)) => "may have",
            Err(error) => return Err(error.into()),
        };
        Err(invalid(format!(
            "the table's columns {changed} changed places since this Spark session connected, so it \
             may have put values in the wrong ones. Run the statement again in a new session: \
             spark = spark.newSession()"
        )))
    }
}

//! Gathering what a lake's health is judged by.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use itertools::Itertools;
use ledgerline::{Error, Lake, Result, Table, TableId, Target};
use ledgerline_format::Catalog;
use ledgerline_health::{Heard, Status, TableHealth, reports};
use tokio::time::{Instant, timeout};

/// So many of the tables that servers call busy are examined each time, and as many of the newest.
const EXAMINED: usize = 32;
/// For the lake's log with the reports, and again for each table.
const PATIENCE: Duration = Duration::from_secs(20);
const TABLES_AT_ONCE: usize = 128;
/// How long it counts that a table was found well.
const FINDING_LIFE: Duration = Duration::from_mins(10);

/// What [`status_after`] has lately found of each table.
#[derive(Debug, Default)]
pub struct TableFindings(BTreeMap<TableId, (Instant, TableHealth)>);

/// Whether the lake is well, and if not, why. It only reads, and opens every table.
///
/// A bucket that does not answer is one of the problems. A wrong address or key is an error.
pub fn status(lake: &Lake) -> BoxFuture<'_, Result<Status>> {
    Box::pin(async move { status_after(lake, &mut TableFindings::default()).await })
}

/// The same, for a caller that asks often. Of the tables that it has found well within ten
/// minutes, only the 64 that are likeliest to be unwell are opened again.
pub fn status_after<'a>(
    lake: &'a Lake,
    TableFindings(found): &'a mut TableFindings,
) -> BoxFuture<'a, Result<Status>> {
    Box::pin(async move {
        let (log, objects) = (lake.logs().lake(), lake.logs().objects());
        let read = soon(async { futures::try_join!(log.refresh(), reports(objects)) });
        let (head, mut heard) = match read.await {
            Err(error @ (Error::Unavailable(_) | Error::Corrupt { .. })) => {
                return Ok(Status::unreadable(&error));
            }
            read => read?,
        };
        heard.sort_by_key(|it| it.age);
        let (names, worst) = (&head.state.catalog.names, likely_worst(&head.state.catalog, &heard));
        found.retain(|id, (at, it)| {
            let holds = at.elapsed() < FINDING_LIFE && names.get(&it.name) == Some(id);
            holds && it.problem(false).is_none() && !worst.contains(id)
        });
        let unknown = names.iter().filter(|(_, id)| !found.contains_key(id));
        let tables = Vec::from_iter(unknown.map(|(name, id)| lake.table_by_id(*id, name)));
        let looks = stream::iter(tables)
            .map(|table| async move { (table.id(), (Instant::now(), health(&table).await)) });
        found.extend(looks.buffer_unordered(TABLES_AT_ONCE).collect::<Vec<_>>().await);
        let examined = found.values().map(|(_, health)| health.clone()).collect();
        let ages = || found.values().map(|(at, it)| (&it.name, at.elapsed()));
        let oldest = ages().map(|(_, age)| age).max().unwrap_or_default();
        let now = objects.now();
        Ok(Status {
            examined_within_seconds: oldest.as_secs(),
            examined_at: ages().map(|(name, age)| (name.clone(), now - age)).collect(),
            ..Status::judge(&heard, names.len(), examined)
        })
    })
}

fn likely_worst(catalog: &Catalog, heard: &[Heard]) -> BTreeSet<TableId> {
    // Every server's first comes before any server's second.
    let ranked = heard.iter().flat_map(|it| it.report.busiest.iter().enumerate());
    let ranked = ranked.sorted_by_key(|(rank, _)| *rank).map(|(_, table)| table);
    let busy = BTreeSet::from_iter(ranked.unique().take(EXAMINED));
    let (busy, rest): (Vec<_>, Vec<_>) =
        catalog.names.iter().partition(|(_, table)| busy.contains(table));
    let others = 2 * EXAMINED - busy.len();
    let newest = rest.into_iter().k_largest_by_key(others, |(_, id)| catalog.named_at(**id));
    busy.into_iter().chain(newest).map(|(_, id)| *id).collect()
}

async fn is_named(table: &Table) -> Result<bool> {
    let lake = table.lake().logs().lake().refresh().await?;
    Ok(lake.state.catalog.names.values().any(|id| *id == table.id()))
}

async fn health(table: &Table) -> TableHealth {
    let well = TableHealth { name: table.name().to_owned(), ..TableHealth::default() };
    let examine = async {
        let view = table.view(Target::Latest).await?;
        let (small_files, overdue_files) = view.files_to_merge(TableHealth::FEW_FILES).await?;
        let idle = table.lake().logs().objects().now().since(view.log_view().mark.time);
        let (idle_seconds, unresolved_keys) = (idle.as_secs(), view.log_view().backlog());
        let well = well.clone();
        Ok(TableHealth { idle_seconds, small_files, overdue_files, unresolved_keys, ..well })
    };
    match soon(examine).await {
        Ok(health) => health,
        Err(Error::NotFound(_)) if !matches!(soon(is_named(table)).await, Ok(false)) => {
            let error = "the lake names it, but its log is missing or says that it was dropped";
            TableHealth { error: Some(error.to_owned()), ..well }
        }
        // It has just been dropped, or cleanup has overtaken the look.
        Err(Error::NotFound(_) | Error::Expired(_)) => well,
        Err(error) => TableHealth { error: Some(error.to_string()), ..well },
    }
}

async fn soon<T>(read: impl Future<Output = Result<T>>) -> Result<T> {
    let late = || Error::Unavailable(format!("no answer came in {} s", PATIENCE.as_secs()));
    timeout(PATIENCE, read).await.map_err(|_| late())?
}

//! Gathering what a lake's health is judged by.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use itertools::Itertools;
use ledgerline_format::Catalog;
use ledgerline_health::{Heard, Status, TableHealth, reports};
use tokio::time::timeout;

use crate::{Error, Lake, Result, Table, Target};

/// So many of the tables that servers call busy are examined, and as many of the newest.
const EXAMINED: usize = 32;
/// For the lake's log with the reports, and again for the tables.
const PATIENCE: Duration = Duration::from_secs(20);

impl Lake {
    /// Whether the lake is well, and if not, why. It only reads, and opens 64 tables at most.
    ///
    /// A bucket that does not answer is one of the problems. A wrong address or key is an error.
    pub fn status(&self) -> BoxFuture<'_, Result<Status>> {
        Box::pin(async move {
            let (log, objects) = (self.logs().lake(), self.logs().objects());
            let read = soon(async { futures::try_join!(log.refresh(), reports(objects)) });
            let (lake, mut heard) = match read.await {
                Err(error @ (Error::Unavailable(_) | Error::Corrupt { .. })) => {
                    return Ok(Status::unreadable(&error));
                }
                read => read?,
            };
            heard.sort_by_key(|it| it.age);
            let tables = self.likely_worst(&lake.state.catalog, &heard);
            let examined = join_all(Vec::from_iter(tables.iter().map(Table::health))).await;
            Ok(Status::judge(&heard, lake.state.catalog.names.len(), examined))
        })
    }

    fn likely_worst(&self, catalog: &Catalog, heard: &[Heard]) -> Vec<Table> {
        // Every server's first comes before any server's second.
        let ranked = heard.iter().flat_map(|it| it.report.busiest.iter().enumerate());
        let ranked = ranked.sorted_by_key(|(rank, _)| *rank).map(|(_, table)| table);
        let busy = BTreeSet::from_iter(ranked.unique().take(EXAMINED));
        let (busy, rest): (Vec<_>, Vec<_>) =
            catalog.names.iter().partition(|(_, table)| busy.contains(table));
        let others = 2 * EXAMINED - busy.len();
        let newest = rest.into_iter().k_largest_by_key(others, |(_, id)| catalog.named_at(**id));
        busy.into_iter().chain(newest).map(|(name, id)| self.table_by_id(*id, name)).collect()
    }
}

impl Table {
    async fn health(&self) -> TableHealth {
        let well = TableHealth { name: self.name().to_owned(), ..TableHealth::default() };
        let examine = async {
            let view = self.view(Target::Latest).await?;
            let (small_files, overdue_files) = view.files_to_merge(TableHealth::FEW_FILES).await?;
            let idle = self.lake.logs().objects().now().since(view.log_view().mark.time);
            let (idle_seconds, unresolved_keys) = (idle.as_secs(), view.log_view().backlog());
            let well = well.clone();
            Ok(TableHealth { idle_seconds, small_files, overdue_files, unresolved_keys, ..well })
        };
        match soon(examine).await {
            Ok(health) => health,
            // It has just been dropped, or cleanup has overtaken the look.
            Err(Error::NotFound(_) | Error::Expired(_)) => well,
            Err(error) => TableHealth { error: Some(error.to_string()), ..well },
        }
    }
}

async fn soon<T>(read: impl Future<Output = Result<T>>) -> Result<T> {
    let late = || Error::Unavailable(format!("no answer came in {} s", PATIENCE.as_secs()));
    timeout(PATIENCE, read).await.map_err(|_| late())?
}

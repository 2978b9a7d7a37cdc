//! Showing a table as it was before the transactions that its query's other tables lack.

use std::pin::pin;

use futures::TryStreamExt;
use futures::future::try_join_all;
use ledgerline::{Error, Table, TableId, TableView, Target, Time, Version};

use crate::Catalog;
use crate::client::Client;
use crate::failure::{Failure, Result, invalid};
use crate::mirror::{Served, twins};
use crate::session::Opening;

impl Catalog {
    /// For a query that has a name.
    pub async fn fit_to_query(&self, query: u64, latest: Served) -> Result<Served> {
        let mut fellows = Vec::from(self.session(query).await?.openings);
        fellows.retain(|it| it.table != latest.view().table().id());
        self.fit(&latest, &fellows).await?.ok_or_else(|| {
            invalid(format!(
                "this query might see a transaction in {:?} and not in another table. Run it again, \
                 or put a time or a pin after an @ in the namespace",
                latest.view().table().name()
            ))
        })
    }

    /// The newest version with no transaction that a fellow lacks. None if that would lack one which
    /// a fellow has.
    async fn fit(&self, latest: &Served, fellows: &[Opening]) -> Result<Option<Served>> {
        let table = latest.view().table();
        let fit = async {
            let missed = fellows.iter().map(|fellow| self.first_missed(*fellow, table.id()));
            let missed = try_join_all(Vec::from_iter(missed)).await?.into_iter().flatten().min();
            let Some(missed) = missed.filter(|time| *time <= latest.view().timestamp()) else {
                return Ok(Some(latest.clone()));
            };
            let before = table.view(Target::AsOf(Time(missed.0 - 1))).await?;
            if before.table().id() != table.id() {
                return Ok(None);
            }
            for other in fellows {
                let left_out = first_shared(latest.view(), before.version(), other.table).await?;
                if left_out.is_some_and(|time| time <= other.time) {
                    return Ok(None);
                }
            }
            self.mirrors.earlier(latest, before).await.map(Some)
        };
        match fit.await {
            Err(Failure::Lake(Error::NotFound(_) | Error::Expired(_))) => Ok(None),
            fitted => fitted,
        }
    }

    /// Whether an opening lacks a change to its table that was saved together with one in `later`.
    /// True if its table's history is gone.
    pub(super) async fn is_behind(&self, opening: Opening, later: Opening) -> Result<bool> {
        match self.first_missed(opening, later.table).await {
            Err(Failure::Lake(Error::NotFound(_) | Error::Expired(_))) => Ok(true),
            missed => Ok(missed?.is_some_and(|time| time <= later.time)),
        }
    }

    /// The time of the first transaction with another table that an opening lacks.
    async fn first_missed(&self, opening: Opening, other: TableId) -> Result<Option<Time>> {
        let table = self.lake.table_by_id(opening.table, &opening.table.to_string());
        let view = twins::without_queue(table.view(Target::Latest).await?).await?;
        first_shared(&view, opening.version, other).await
    }
}

/// Refuses a write through a handle that was held back, as that version may lack what was saved
/// before the statement began.
pub fn check_not_held_back(table: &Table, client: Option<Client>) -> Result<()> {
    match client.and_then(|client| client.handle).is_some_and(|handle| handle.is_held_back) {
        false => Ok(()),
        true => Err(invalid(format!(
            "this write might have missed a transaction in {:?}, so nothing was saved. Run it again",
            table.name()
        ))),
    }
}

/// The time of the first transaction with another table that a view has after a version.
async fn first_shared(view: &TableView, after: Version, other: TableId) -> Result<Option<Time>> {
    let mut batches = pin!(view.log_view().commits_after(after).await?);
    while let Some(commits) = batches.try_next().await? {
        if let Some(commit) = commits.iter().find(|it| it.tables.contains(&other)) {
            return Ok(Some(commit.mark.time));
        }
    }
    Ok(None)
}

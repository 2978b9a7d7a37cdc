//! Showing a table as it was before the transactions that its query's other tables lack.

use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline::{Error, Table, TableId, TableView, Target, Time, Version};

use crate::Catalog;
use crate::client::Client;
use crate::failure::{Failure, Result, invalid};
use crate::mirror::{Served, twins};
use crate::session::{Opening, Session};

/// Spark's two loads of a table are taken for one query's only if they are this close.
const LONGEST_ANALYSIS: Duration = Duration::from_secs(30);

impl Catalog {
    /// For a query that has a name.
    pub async fn fit_to_query(&self, query: u64, latest: Served) -> Result<Served> {
        let mut fellows = Vec::from(self.session(query).await?.openings);
        fellows.retain(|it| it.table != latest.view().table().id());
        self.fit(&latest, &fellows, &fellows).await?.ok_or_else(|| {
            invalid(format!(
                "this query might see a transaction in {:?} and not in another table. Run it again, \
                 or put a time or a pin after an @ in the namespace",
                latest.view().table().name()
            ))
        })
    }

    /// Spark opens a query's tables as it analyses it, and all of them again before it reads. The
    /// second load of a table need only be as new as the first.
    pub async fn fit_to_round(&self, client: u64, latest: Served, asked: Time) -> Result<Served> {
        let (table, session) = (latest.view().table().id(), self.session(client).await?);
        let Some((first, fellows)) = second_round(&session, table, asked) else {
            return Ok(latest);
        };
        let others = session.openings.iter().rev().filter(|it| it.table != table);
        let others = Vec::from_iter(others.unique_by(|it| it.table).copied());
        let fitted = self.fit(&latest, &fellows, &others).await?;
        Ok(fitted.filter(|served| served.version() >= first).unwrap_or(latest))
    }

    /// The newest version with no transaction that a fellow lacks. None if that would lack one which
    /// one of `others` has.
    async fn fit(
        &self,
        latest: &Served,
        fellows: &[Opening],
        others: &[Opening],
    ) -> Result<Option<Served>> {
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
            for other in others {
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

/// Refuses a write through a handle that was held back. Spark loads a write's target only once, so
/// that version may lack what was saved before the statement began.
pub fn check_not_held_back(table: &Table, client: Option<Client>) -> Result<()> {
    match client.and_then(|client| client.handle).is_some_and(|handle| handle.is_held_back) {
        false => Ok(()),
        true => Err(invalid(format!(
            "this write might have missed a transaction in {:?}, so nothing was saved. Run it again",
            table.name()
        ))),
    }
}

/// If a load may be its table's second: the version of the first, and the other tables' second loads.
fn second_round(session: &Session, table: TableId, asked: Time) -> Option<(Version, Vec<Opening>)> {
    let may_be_first = |it: &Opening| it.may_be_first && it.asked > asked - LONGEST_ANALYSIS;
    let first =
        session.openings.iter().rfind(|it| it.table == table).filter(|it| may_be_first(it))?;
    let is_second = |later: &&Opening| {
        let earlier =
            session.openings.iter().rfind(|it| it.table == later.table && it.number < later.number);
        later.number > first.number && earlier.is_some_and(may_be_first)
    };
    Some((first.version, session.openings.iter().filter(is_second).copied().collect()))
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

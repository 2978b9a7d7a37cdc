//! Stopping a query that has opened one table before a transaction, and another after it.
//!
//! Spark is given its own copy of a version's list of manifests, which it reads only once all its
//! tables are open. To revoke the version, the catalog puts there a list that cannot be read. A
//! query that has ended, or that opens the table again, never notices.
//!
//! That would not stop a handle which has read the list before. For that the later load is refused,
//! if the earlier has had no scan reported.

use std::pin::pin;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{TryFutureExt, TryStreamExt};
use itertools::Itertools;
use ledgerline::{Error, TableId, TableView, Target, Time};
use ledgerline_bucket::Hedging;
use ledgerline_format::layout;
use serde_json::Value;

use crate::Catalog;
use crate::client::Client;
use crate::failure::{Failure, Result, invalid};
use crate::mirror::{twins, unreadable_list};
use crate::session::{Event, Opening, Session};

const REVOKED: &str = "/this-query-might-see-a-transaction-in-one-table-and-not-in-another-so-run-it-\
                       again-or-put-a-time-or-a-pin-after-an-at-sign-in-the-namespace";
/// An opening that has had no scan for this long refuses no load.
pub(super) const LONGEST_PLANNING: Duration = Duration::from_mins(10);
/// A load waits until an opening is this old, in case another query is about to scan it.
const USUAL_PLANNING: Duration = Duration::from_secs(2);
/// It waits longer before it is refused.
const MOST_WAITS: usize = 40;
const WAIT: Duration = Duration::from_millis(125);

impl Catalog {
    /// Has the current snapshot in a load's answer name the client's own list.
    pub async fn lend_list(
        &self,
        client: Client,
        opening: Opening,
        metadata: &mut Value,
    ) -> Result<()> {
        let (lake, current) = (&self.lake, metadata["current-snapshot-id"].clone());
        let mut snapshots = metadata["snapshots"].as_array_mut().into_iter().flatten();
        let Some(snapshot) = snapshots.find(|it| it["snapshot-id"] == current) else {
            return Ok(());
        };
        let (objects, key) = (lake.logs().objects(), list_key(client, &opening));
        let shared =
            snapshot["manifest-list"].as_str().and_then(|uri| uri.strip_prefix(lake.uri()));
        let list = objects.get(shared.unwrap_or_default(), None, Hedging::Normal).await?;
        let list = list.ok_or_else(|| {
            Error::Unavailable("the catalog's cache was emptied: restart it".into())
        })?;
        // It is put only if absent, so that a put which lands late brings back nothing that was revoked.
        objects.claim(&key, list.bytes, Hedging::Normal).await?;
        snapshot["manifest-list"] = format!("{}{key}", lake.uri()).into();
        Ok(())
    }

    /// Notes an opening, and sees that no query reads it beside one that lacks a transaction of its.
    pub async fn open_unnamed(&self, client: Client, own: Opening, view: &TableView) -> Result<()> {
        let mut session = self.record(client.id, Event::Opened(own)).await?;
        if session.openings.iter().all(|it| it.table == own.table) {
            return Ok(());
        }
        let shared = self.mirrors.last_shared(view).await?;
        let suspects = |session: &Session| {
            let earlier = session.openings.iter().take_while(|it| it.handle != own.handle);
            let others = earlier.filter(|it| it.table != own.table && !it.is_revoked);
            Vec::from_iter(others.filter(|it| shared.get(&it.table) > Some(&it.time)).copied())
        };
        // A commit also names the tables that its transaction only read, so their own logs decide.
        let versions = suspects(&session).into_iter().unique_by(|it| (it.table, it.version));
        let checks = versions.map(|it| {
            self.is_behind(it, own)
                .map_ok(move |is_behind| is_behind.then_some((it.table, it.version)))
        });
        let behind = try_join_all(Vec::from_iter(checks)).await?;
        let stale = |session: &Session| {
            let mut stale = suspects(session);
            stale.retain(|it| behind.contains(&Some((it.table, it.version))));
            stale
        };
        let objects = self.lake.logs().objects();
        for _ in 0..MOST_WAITS {
            let is_awaited = |it: &Opening| {
                let is_last =
                    session.openings.iter().rfind(|last| last.table == it.table) == Some(it);
                let is_young = it.asked > objects.now() - USUAL_PLANNING;
                it.is_pending && (is_last && is_young || cannot_revoke(it))
            };
            if !stale(&session).iter().any(is_awaited) {
                break;
            }
            tokio::time::sleep(WAIT).await;
            session = self.session(client.id).await?;
        }
        let stale = stale(&session);
        let keys = Vec::from_iter(stale.iter().map(|it| list_key(client, it)).unique());
        let list = unreadable_list(REVOKED);
        try_join_all(Vec::from_iter(
            keys.iter().map(|key| objects.put(key, list.clone().into(), Hedging::Normal)),
        ))
        .await?;
        let is_torn = stale.iter().any(|it| {
            it.is_pending && cannot_revoke(it) && it.asked > own.asked - LONGEST_PLANNING
        });
        // A refused query is taken to be the one that had them, or it could never be run again.
        let events = stale.iter().map(|it| Event::Revoked(it.handle));
        let events = events.chain(is_torn.then_some(Event::Refused(own.handle)));
        try_join_all(Vec::from_iter(events.map(|event| self.record(client.id, event)))).await?;
        match is_torn {
            false => Ok(()),
            true => Err(torn(view)),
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
        let mut batches = pin!(view.log_view().commits_after(opening.version).await?);
        while let Some(commits) = batches.try_next().await? {
            if let Some(commit) = commits.iter().find(|it| it.tables.contains(&other)) {
                return Ok(Some(commit.mark.time));
            }
        }
        Ok(None)
    }
}

pub(super) fn torn(view: &TableView) -> Failure {
    invalid(format!(
        "this query might see a transaction in {:?} and not in another table. Run it again, or put a \
         time or a pin after an @ in the namespace",
        view.table().name()
    ))
}

/// If a table is as it was, Spark goes on with the handle that a frame had, and so with its list.
fn cannot_revoke(opening: &Opening) -> bool {
    opening.scanned_after.is_some()
}

fn list_key(client: Client, Opening { table, version, time, day, .. }: &Opening) -> String {
    format!("{}lists/{:016x}-{version}-{:x}.avro", layout::cache(*table, *day), client.id, time.0)
}

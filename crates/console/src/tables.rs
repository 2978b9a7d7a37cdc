//! A page of the lake's tables, and one table in full.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::join_all;
use ledgerline_format::{Definition, Digest, Result, TableId, Time, Totals, Version};
use ledgerline_log::{Head, Target};
use serde::{Deserialize, Serialize};

use crate::Subject;
use crate::activity::{Activity, Landmarks, WINDOW};

const PAGE: usize = 20;
/// The most commits read to count a table's activity.
const MOST_COUNTED: u64 = 4096;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Search {
    contains: String,
    offset: usize,
}

#[derive(Serialize)]
pub struct Page {
    lake: String,
    now: Time,
    total: usize,
    matching: usize,
    page_size: usize,
    tables: Vec<Row>,
}

/// One table that cannot be read does not hide the others.
#[derive(Serialize)]
struct Row {
    name: String,
    #[serde(flatten)]
    summary: Option<Summary>,
    error: Option<String>,
    /// When the lake's status last examined it.
    checked: Option<Time>,
}

impl Page {
    pub fn checked_at(mut self, times: &BTreeMap<String, Time>) -> Self {
        self.tables.iter_mut().for_each(|row| row.checked = times.get(&row.name).copied());
        self
    }
}

#[derive(Serialize)]
struct Summary {
    version: Version,
    time: Time,
    commits_per_second: f64,
    #[serde(flatten)]
    totals: Totals,
    /// How many positions a cold reader replays after the newest checkpoint.
    checkpoint_lag: u64,
    pin_count: usize,
}

#[derive(Serialize)]
pub struct Detail {
    now: Time,
    id: String,
    #[serde(flatten)]
    summary: Summary,
    oldest: Version,
    definition: Arc<Definition>,
    activity: Activity,
    pins: Vec<Pin>,
}

#[derive(Serialize)]
struct Pin {
    name: Option<String>,
    version: Version,
    expires: Time,
}

impl Subject {
    /// Opens only the tables on the page.
    pub(crate) async fn page(&self, search: Search) -> Result<Page> {
        let lake = self.lake().await?;
        let names = Vec::from_iter(lake.state.catalog.named(ledgerline::Kind::Table));
        let wanted = search.contains.to_lowercase();
        let found = names.iter().copied().filter(|(name, _)| name.to_lowercase().contains(&wanted));
        let found = Vec::from_iter(found);
        let shown = found.iter().skip(search.offset).take(PAGE);
        let rows = Vec::from_iter(shown.map(|&(name, &table)| self.row(name, table)));
        Ok(Page {
            tables: join_all(rows).await,
            lake: self.uri.clone(),
            now: self.lake.logs().objects().now(),
            total: names.len(),
            matching: found.len(),
            page_size: PAGE,
        })
    }

    async fn row(&self, name: &str, table: TableId) -> Row {
        let opened = self.open(table).await;
        let error = opened.as_ref().err().map(ToString::to_string);
        let summary = opened.ok().map(|(summary, ..)| summary);
        Row { name: name.to_owned(), summary, error, checked: None }
    }

    async fn open(&self, table: TableId) -> Result<(Summary, Arc<Head>, Arc<Definition>)> {
        let view = self.lake.logs().view(table, Target::Latest).await?;
        let (totals, head) = futures::try_join!(view.totals(), self.head(table))?;
        let covered = head.state.checkpoints.newest().map_or(0, |checkpoint| checkpoint.position);
        let summary = Summary {
            version: view.mark.version,
            time: view.mark.time,
            commits_per_second: Landmarks::of(&head).rate(self.lake.logs().objects().now()),
            totals,
            checkpoint_lag: head.state.position.saturating_sub(covered),
            pin_count: head.state.table.pins.len(),
        };
        Ok((summary, head, view.definition))
    }

    pub(crate) async fn detail(&self, name: &str) -> Result<Detail> {
        let (table, lake) = futures::try_join!(self.table_id(name), self.lake())?;
        let (summary, head, definition) = self.open(table).await?;
        let name_of = |id| lake.state.catalog.pins.iter().find(|(_, named)| named.id == id);
        let pins = head.state.table.pins.values().map(|pin| Pin {
            name: name_of(pin.id).map(|(name, _)| name.clone()),
            version: pin.mark.version,
            expires: pin.expires,
        });
        let (pins, now) = (pins.collect(), self.lake.logs().objects().now());
        let activity = self.activity(table, &head, now).await?;
        let (id, oldest) = (table.to_string(), head.state.fence.oldest);
        Ok(Detail { now, id, summary, oldest, definition, activity, pins })
    }

    async fn activity(&self, table: TableId, head: &Head, now: Time) -> Result<Activity> {
        let latest = head.state.table.mark.version;
        let wanted = Landmarks::of(head).first_after(now - WINDOW);
        let first = wanted.max(latest.saturating_sub(MOST_COUNTED)).max(first_in_log(head));
        let commits = self.digests(table, head, first, latest).await?;
        let cut_short = commits.first().filter(|_| first > wanted).map(|commit| commit.mark.time);
        Ok(Activity::new(&commits, cut_short.unwrap_or(now - WINDOW), now))
    }

    async fn digests(
        &self,
        table: TableId,
        head: &Head,
        first: Version,
        last: Version,
    ) -> Result<Vec<Digest>> {
        let batches = self.lake.logs().log(table).commits(head, first..=last);
        batches.map_ok(|batch| Vec::from_iter(batch.iter().map(Digest::from))).try_concat().await
    }
}

/// The first commit that is sure to be in the log: the oldest version's own may be trimmed.
pub fn first_in_log(head: &Head) -> Version {
    let fence = head.state.fence;
    fence.oldest.saturating_add(u64::from(fence.checkpoint > 0))
}

//! Showing a named query the transactions that were decided before it began, and no others.
//!
//! Its token has the lake log's position from then, so its loads need no note of each other. Each table
//! stops before its first transaction of several tables with a later verdict (R7). Verdicts are in
//! order (R5), and so are acknowledgements (R6). So that leaves out nothing from before the query.

use ledgerline::{TableView, Version};

use crate::Catalog;
use crate::client::Query;
use crate::failure::{Result, invalid};
use crate::mirror::Served;
use crate::mirror::twins::between;

const LONGEST_STEP: u64 = 4096;

impl Catalog {
    pub async fn begin_query(&self) -> Result<Query> {
        let (logs, objects) = (self.lake.logs(), self.lake.logs().objects());
        let (id, began) = (objects.env().random(), objects.now());
        Ok(Query { id, began, position: logs.cut().await?.position() })
    }

    /// `latest` was read after the query began.
    pub async fn fit_to_query(&self, query: Query, latest: &TableView) -> Result<Served> {
        let mut left_out = first_later_transaction(latest, query).await?;
        if left_out.is_none() {
            // It may be of a later version still.
            let served = self.mirrors.brief(latest).await?;
            left_out = first_later_transaction(served.view(), query).await?;
            if left_out.is_none() {
                return Ok(served);
            }
        }
        self.mirrors.brief_at(latest.table(), left_out.map_or(0, |first| first - 1)).await
    }
}

async fn first_later_transaction(view: &TableView, query: Query) -> Result<Option<Version>> {
    let (mut unread, mut lake, mut first) = (view.version(), view.log_view().mark.lake, None);
    let mut step = 1;
    while lake > query.position && unread > 0 {
        let after = unread.saturating_sub(step);
        let commits = between(view, after, unread).await?.ok_or_else(|| {
            invalid(format!(
                "this query might see a transaction in {:?} and not in another table. Run it again",
                view.table().name()
            ))
        })?;
        let mut later = commits.iter().filter(|it| it.mark.lake > query.position);
        first = later.find(|it| it.tables.len() > 1).map(|it| it.mark.version).or(first);
        lake = commits.first().map_or(lake, |it| it.mark.lake);
        (unread, step) = (after, (step * 4).min(LONGEST_STEP));
    }
    Ok(first)
}

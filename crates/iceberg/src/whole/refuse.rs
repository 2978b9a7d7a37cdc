//! Refusing ClickHouse a table with a transaction that another of its tables lacked.
//!
//! It names no query, and reads each table's list before it loads the next, so nothing can be revoked.
//! Any of its connection's recent loads may be of the same query.

use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline::{TableView, Time};

use super::revoke::{LONGEST_PLANNING, torn};
use crate::Catalog;
use crate::client::Client;
use crate::failure::Result;
use crate::session::{Event, Opening};

impl Catalog {
    pub async fn open_or_refuse(
        &self,
        client: Client,
        view: &TableView,
        asked: Time,
    ) -> Result<()> {
        let own = Opening::of(view, self.lake.logs().objects().env().random(), asked);
        let session = self.record(client.id, Event::Opened(own)).await?;
        let earlier = session.openings.iter().take_while(|it| it.handle != own.handle);
        let mut others = Vec::from_iter(earlier.filter(|it| {
            it.table != own.table && !it.is_revoked && it.asked > asked - LONGEST_PLANNING
        }));
        if others.is_empty() {
            return Ok(());
        }
        let shared = self.mirrors.last_shared(view).await?;
        others.retain(|it| shared.get(&it.table) > Some(&it.time));
        let mut behind = Vec::new();
        for opening in others.iter().unique_by(|it| (it.table, it.version)) {
            if self.is_behind(**opening, own).await? {
                behind.push((opening.table, opening.version));
            }
        }
        others.retain(|it| behind.contains(&(it.table, it.version)));
        if others.is_empty() {
            return Ok(());
        }
        // A refused query is taken to be the one that had them, or it could never be run again.
        let events = others.iter().map(|it| Event::Revoked(it.handle));
        let events = events.chain([Event::Refused(own.handle)]);
        try_join_all(Vec::from_iter(events.map(|event| self.record(client.id, event)))).await?;
        Err(torn(view))
    }
}

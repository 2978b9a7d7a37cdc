//! A handler's only way to the catalog. The router has no state, so no route can forget to ask.

use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use ledgerline::grants::Right;
use ledgerline::{Error, Kind, TableId};
use ledgerline_access::Use;

use crate::Catalog;
use crate::client::{Client, Handle};
use crate::failure::{Failure, Result, invalid};
use crate::names::{NOW, Namespace, TableName, When};
use crate::namespaces::Listing;
use crate::properties::Properties;
use crate::write::protocol::Identifier;

/// How far two clocks that are both right may differ.
const MOST_LEAD: Duration = Duration::from_secs(4);

/// The catalog as one caller's, until a handler has said what it needs.
#[derive(Clone)]
pub struct Gate(Catalog);

impl<S: Sync> FromRequestParts<S> for Gate {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        parts.extensions.get().cloned().ok_or(Failure::NoToken)
    }
}

impl Gate {
    pub(super) fn new(catalog: Catalog) -> Self {
        Self(catalog)
    }

    /// For what tells nothing of any table, and changes none.
    pub fn for_anyone(&self) -> &Catalog {
        &self.0
    }

    /// For commits, which judge each of their tables as they come to it. A repeat must be recognised
    /// even if its table has lost the name that it gives.
    pub fn to_commit(&self) -> &Catalog {
        &self.0
    }

    /// What the caller may see.
    pub async fn listing(&self, when: &When) -> Result<Listing> {
        self.0.listing(when).await
    }

    /// Fails if there is no such namespace, as far as the caller may see.
    pub async fn properties(&self, namespace: &Namespace) -> Result<Properties> {
        self.0.namespace(namespace).await
    }

    /// With the id that was judged, if grants bind the caller. Whatever the name is then found to
    /// stand for must be [judged](Catalog::require) too.
    pub async fn table(
        &self,
        right: Right,
        name: &TableName,
    ) -> Result<(&Catalog, Option<TableId>)> {
        Ok((&self.0, self.0.find(right, &name.name, &name.when).await?))
    }

    /// For a table that is known by its id, and may only be staged. A caller that wants to write it
    /// and may not is still let in to read.
    pub(super) async fn table_by_id(
        &self,
        table: TableId,
        writes: bool,
    ) -> Result<(&Catalog, Use)> {
        let name = table.to_string();
        if writes && let Ok(purpose) = self.0.require_to_fill(table, &name).await {
            return Ok((&self.0, purpose));
        }
        self.0.require(Right::Read, table, &name).await.map(|()| (&self.0, Use::Read))
    }

    pub async fn namespace(&self, right: Right, namespace: &Namespace) -> Result<&Catalog> {
        let levels = Vec::from_iter(namespace.levels.iter().map(String::as_str));
        self.0.require_in(right, &levels).await.map(|()| &self.0)
    }

    /// A frozen handle is shown its table, whatever has that name by now.
    pub async fn to_load(
        &self,
        name: &TableName,
        headers: &HeaderMap,
    ) -> Result<(&Catalog, Option<TableId>)> {
        match Client::of(headers).and_then(Client::frozen).filter(|_| name.when == NOW) {
            Some(Handle { table, .. }) => self
                .0
                .require(Right::Read, table, &name.name)
                .await
                .map(|()| (&self.0, Some(table))),
            None => self.table(Right::Read, name).await,
        }
    }

    /// Drops the very table or view that was judged.
    pub async fn drop(&self, kind: Kind, name: &str) -> Result<()> {
        let lake = &self.0.lake;
        match (self.to_manage(kind, name).await?, kind) {
            (Some(table), _) => lake.table_by_id(table, name).drop_itself().await?,
            (None, Kind::Table) => lake.drop_table(name).await?,
            (None, Kind::View) => lake.drop_view(name).await?,
        }
        Ok(())
    }

    /// The same for a rename, which takes it into a namespace.
    pub async fn rename(&self, kind: Kind, from: &str, to: &Identifier) -> Result<()> {
        let (judged, writer) = (self.to_manage(kind, from).await?, self.0.lake.writer());
        let namespace = to.namespace()?;
        self.namespace(Right::Create, &namespace).await?.namespace(&namespace).await?;
        let to = to.writable()?;
        self.0.caller.deeds.lock().named = Some(to.clone());
        match judged {
            Some(table) => writer.rename_from(table, from, &to).await?,
            None => writer.rename(kind, from, &to).await?,
        }
        Ok(())
    }

    async fn to_manage(&self, kind: Kind, name: &str) -> Result<Option<TableId>> {
        let Some(table) = self.0.find(Right::Manage, name, &NOW).await? else { return Ok(None) };
        let head = self.0.lake.logs().lake().recent(Duration::MAX).await?;
        head.state.catalog.kind_of(table).require(kind, name)?;
        self.0.check_dates_no_other(table, name).await.map(|()| Some(table))
    }
}

impl Catalog {
    /// A drop, a rename or a transaction is dated after its tables, and the whole lake's time follows
    /// it. So a user may make none with a table whose own writers have dated it in the future.
    pub async fn check_dates_no_other(&self, table: TableId, name: &str) -> Result<()> {
        if self.user().is_none() {
            return Ok(());
        }
        let (logs, objects) = (self.lake.logs(), self.lake.logs().objects());
        let time = match logs.log(table).refresh().await {
            Ok(head) => {
                objects.past_fence(table.into(), head.state.time.max(head.state.newest_time()))
            }
            // A damaged table is dropped with no part, and so with no date of its own.
            Err(Error::Corrupt { .. }) => return Ok(()),
            Err(error) => return Err(error.into()),
        };
        let lake = logs.lake().recent(Duration::MAX).await?;
        if time <= objects.now_or_later().max(lake.state.newest_time()) + MOST_LEAD {
            return Ok(());
        }
        Err(invalid(format!(
            "{name:?} is dated in the future, and this change would date the whole lake so: wait for \
             that date, or ask the lake's administrator"
        )))
    }
}

//! Dropped tables, which can be brought back until cleanup finds that their retention is over.

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_commit::not_dropped;
use ledgerline_format::{Basis, Catalog, Definition, Filter, layout};
use serde::Serialize;

use crate::namespaces::check_new_name;
use crate::{Error, Kind, Lake, Result, Table, TableId, Time, Version};

const TABLES_AT_ONCE: usize = 32;

/// A table that can be brought back, once any damage is mended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DroppedTable {
    /// Its last name, which other tables may have had too.
    pub name: String,
    /// What tells it from those.
    #[serde(serialize_with = "crate::history::as_text")]
    pub id: TableId,
    /// Whether it is a table or a view.
    pub kind: Kind,
    /// When it was dropped.
    pub timestamp: Time,
    /// When its retention is over, and cleanup may purge it.
    pub expires: Time,
    /// What is wrong with its log, if that cannot be read.
    pub damage: Option<String>,
}

impl Table {
    /// Drops it, unless a row has come or gone after `version`, or it has lost its name.
    pub async fn drop_if_unchanged(&self, version: Version) -> Result<()> {
        let basis = Basis { version, read: Some(Filter::ALL), seen: None };
        self.drop_from(Some(basis)).await
    }

    /// Drops this very table, unless it has lost its name.
    pub async fn drop_itself(&self) -> Result<()> {
        self.drop_from(None).await
    }

    async fn drop_from(&self, basis: Option<Basis>) -> Result<()> {
        self.lake.writer().drop_table_from(self.id, self.name(), basis).await?;
        Box::pin(ledgerline_cleanup::copy_places(self.lake.writer(), self.id)).await;
        Ok(())
    }
}

impl Lake {
    /// The tables that can be brought back, and the damaged ones, most recently dropped first.
    pub async fn dropped(&self) -> Result<Vec<DroppedTable>> {
        let head = self.logs().lake().refresh().await?;
        let catalog = &head.state.catalog;
        let tables = catalog.dropped_tables();
        let tables =
            Vec::from_iter(tables.map(|(id, name)| self.describe_dropped(catalog, id, name)));
        let tables: Vec<_> = stream::iter(tables).buffered(TABLES_AT_ONCE).try_collect().await?;
        Ok(tables.into_iter().flatten().collect())
    }

    /// Brings back the table that was last dropped with this name, or else the one with this id, with
    /// its history, its pins and its writers' places. It takes the name `to`, or else its last one.
    pub async fn undrop_table(&self, name: &str, to: Option<&str>) -> Result<Table> {
        let (id, name) = self.undrop(Some(Kind::Table), name, to).await?;
        Ok(self.table_by_id(id, &name))
    }

    /// The same for a table or a view, of this kind or of either. Gives its id and its name.
    pub async fn undrop(
        &self,
        kind: Option<Kind>,
        name: &str,
        to: Option<&str>,
    ) -> Result<(TableId, String)> {
        to.into_iter().try_for_each(check_new_name)?;
        let catalog = &self.logs().lake().refresh().await?.state.catalog;
        let is_meant = |(id, _): &(TableId, &str)| kind.is_none_or(|it| it == catalog.kind_of(*id));
        let dropped = || catalog.dropped_tables().filter(is_meant);
        let by_name = dropped().find(|(_, last)| *last == name);
        let by_id = || dropped().find(|(id, _)| id.to_string() == name);
        let (id, last) = by_name.or_else(by_id).ok_or_else(|| not_dropped(name))?;
        let name = to.unwrap_or(last);
        // The drop has revoked the table's grants.
        self.outlast_leases(catalog).await;
        self.writer().undrop_table(id, name, self.first_rows(Vec::new())).await?;
        Ok((id, name.to_owned()))
    }

    /// None if it has been brought back meanwhile, or can no longer be.
    async fn describe_dropped(
        &self,
        catalog: &Catalog,
        id: TableId,
        name: &str,
    ) -> Result<Option<DroppedTable>> {
        let read = async {
            let head = self.logs().settled(&self.logs().log(id)).await?;
            let table = &head.state.table;
            let Some(definition) = &table.definition else {
                return ledgerline_cleanup::verify_known(self.logs(), id).await.map(|()| None);
            };
            Ok(head.state.can_undrop().then_some((table.mark.time, definition.retention)))
        };
        let ((timestamp, retention), damage) = match read.await {
            Ok(Some(found)) => (found, None),
            Ok(None) | Err(Error::NotFound(_)) => return Ok(None),
            Err(Error::Corrupt { key, problem }) if layout::table_of(&key) == Some(id) => {
                let retention = catalog.retentions.get(&id).copied();
                let retention = retention.unwrap_or(Definition::default().retention);
                ((catalog.named_at(id), retention), Some(format!("{key}: {problem}")))
            }
            Err(error) => return Err(error),
        };
        let (name, expires) = (name.to_owned(), timestamp + retention);
        Ok(Some(DroppedTable { name, id, kind: catalog.kind_of(id), timestamp, expires, damage }))
    }
}

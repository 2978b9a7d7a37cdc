//! Staging for a job that has read a table's columns, on any number of workers.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use ledgerline_data::Shape;
use ledgerline_format::codec;
use serde::{Deserialize, Serialize};

use crate::stage::Stager;
use crate::{Definition, Lake, Result, Rows, Staged, Table, TableId, invalid};

/// A table with the columns that it had when a job was planned.
///
/// The names in its rows go on meaning those columns. A value follows its column through a rename,
/// and the commit is refused if a name has passed to another column. Staging reads no log.
#[derive(Clone, Debug)]
pub struct Destination {
    table: Table,
    shape: Shape,
}

#[derive(Serialize, Deserialize)]
struct Sendable {
    table: TableId,
    name: String,
    definition: Arc<Definition>,
}

codec::kinds!(b'd' => Sendable);

impl Table {
    /// The table with its latest columns, for a job's workers to stage rows for.
    pub async fn destination(&self) -> Result<Destination> {
        let shape = Shape::new(self.lake.writer().latest_definition(self.id).await?);
        Ok(Destination { table: self.clone(), shape })
    }

    /// Uploads what [`Self::apply`] would save. [`Self::commit`] takes it, once and from any process.
    /// Where several of one commit have the same key, the last wins.
    pub async fn stage_changes(
        &self,
        rows: impl Into<Rows>,
        deleted: Option<&str>,
    ) -> Result<Staged> {
        let rows = rows.into();
        self.stage_by_key(Stager::new(self, None).await?.uploading(), rows, deleted).await
    }
}

impl Destination {
    /// Its table.
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// Its columns and settings.
    pub fn definition(&self) -> &Arc<Definition> {
        self.shape.definition()
    }

    /// Its columns.
    pub fn schema(&self) -> &SchemaRef {
        self.shape.schema()
    }

    /// Fails if no row of this schema would fit, so that a job can be refused before it starts.
    pub fn check(&self, schema: SchemaRef) -> Result<()> {
        let empty = RecordBatch::new_empty(schema);
        self.shape.conform(&empty)?;
        self.shape.conform_key(&empty).map(drop)
    }

    /// As [`Table::stage`].
    pub async fn stage(&self, rows: impl Into<Rows>) -> Result<Staged> {
        let rows = rows.into();
        let staged = self.stager().await?.stage(rows, |_, _| Ok(())).await?;
        Ok(Staged { by: Some(self.table.lake.handle()), ..staged })
    }

    /// As [`Table::stage_changes`].
    pub async fn stage_changes(
        &self,
        rows: impl Into<Rows>,
        deleted: Option<&str>,
    ) -> Result<Staged> {
        let rows = rows.into();
        self.table.stage_by_key(self.stager().await?, rows, deleted).await
    }

    async fn stager(&self) -> Result<Stager> {
        Ok(Stager::new(&self.table, Some(self.shape.clone())).await?.uploading())
    }

    /// A form to send to workers. It holds no address and no credentials.
    pub fn to_bytes(&self) -> Bytes {
        let (table, name) = (self.table.id, self.table.name().to_owned());
        codec::encode(&Sendable { table, name, definition: self.definition().clone() })
    }

    /// Reads what [`Self::to_bytes`] gave. Makes no request.
    pub fn from_bytes(lake: &Lake, bytes: &[u8]) -> Result<Self> {
        let Sendable { table, name, definition } = codec::decode(bytes)
            .map_err(|error| invalid(format!("this is no destination: {error}")))?;
        Ok(Self { table: lake.table_by_id(table, &name), shape: Shape::new(definition) })
    }
}

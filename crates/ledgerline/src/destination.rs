//! Staging for a job that has read a table's columns, on any number of workers.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use ledgerline_data::{Shape, define, evolve};
use ledgerline_format::{DataFile, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::draft::{Draft, Replacing};
use crate::stage::Stager;
use crate::{
    Commit, Definition, Lake, Result, Rows, Searched, Staged, Table, TableId, TableOptions,
    TableView, Version, invalid,
};

/// A table with the columns that it had when a job was planned.
///
/// The names in its rows go on meaning those columns. A value follows its column through a rename,
/// and the commit is refused if a name has passed to another column. Staging reads no log.
#[derive(Clone, Debug)]
pub struct Destination {
    table: Table,
    shape: Shape,
    /// The version that it is to replace, if its definition is not saved yet.
    replaces: Option<Version>,
}

#[derive(Serialize, Deserialize)]
struct Sendable {
    table: TableId,
    name: String,
    definition: Arc<Definition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replaces: Option<Version>,
}

codec::kinds!(b'd' => Sendable);

/// A hash of what a replace decides about its files: their revision, and what each id stands for.
pub(crate) fn layout_of(definition: &Definition) -> u64 {
    let Definition { replaced_at, fields, key, partition_by, .. } = definition;
    xxh3_64(&serde_json::to_vec(&(replaced_at, fields, key, partition_by)).unwrap_or_default())
}

impl Table {
    /// The table with its latest columns, for a job's workers to stage rows for.
    pub async fn destination(&self) -> Result<Destination> {
        let shape = Shape::new(self.lake.writer().latest_definition(self.id).await?);
        Ok(Destination { table: self.clone(), shape, replaces: None })
    }

    /// Uploads what [`Self::apply`] would save. [`Self::commit`] takes it, once and from any process.
    /// Where several of one commit have the same key, the last wins.
    pub async fn stage_changes(
        &self,
        rows: impl Into<Rows>,
        deleted: Option<&str>,
    ) -> Result<Staged> {
        let rows = rows.into();
        self.stage_by_key(Stager::for_others(self).await?, rows, deleted).await
    }
}

impl Lake {
    /// A table that is yet to be [created](Destination::create), for workers to stage its first rows.
    pub async fn reserve_table(
        &self,
        name: &str,
        schema: &Schema,
        options: &TableOptions,
    ) -> Result<Destination> {
        let definition = define(schema, options)?;
        self.require_free(name).await?;
        let table = self.table_by_id(self.writer().reserve_table(definition.grace).await?, name);
        Ok(Destination { table, shape: Shape::new(Arc::new(definition)), replaces: None })
    }
}

impl TableView {
    /// Its table with the columns of this version. Makes no request.
    pub fn destination(&self) -> Destination {
        Destination { table: self.table().clone(), shape: self.shape().clone(), replaces: None }
    }

    /// The same rows, for a job that was planned with other columns and reads those named.
    ///
    /// If this version is the older, it is shown in the job's columns. If it is the newer, this fails
    /// unless the named ones are unchanged.
    pub fn planned_by(&self, planned: &Destination, columns: &[String]) -> Result<Self> {
        let Some(shape) = planned.shape_for(self.table(), self.shape(), columns)? else {
            return Ok(self.clone());
        };
        let mut view = self.log_view().clone();
        view.definition = shape.definition().clone();
        let mut view = Self::new(self.table().clone(), view);
        (view.overlay, view.reads) = (self.overlay.clone(), self.reads.clone());
        view.is_named = self.is_named;
        Ok(view)
    }
}

impl Destination {
    pub(crate) fn replacing(old: &TableView, next: Definition) -> Self {
        let (table, shape) = (old.table().clone(), Shape::new(Arc::new(next)));
        Self { table, shape, replaces: Some(old.version()) }
    }

    /// The same, for a job that has also read this version of the table that it replaces.
    pub(crate) fn having_read(self, version: Version) -> Self {
        Self { replaces: self.replaces.map(|it| it.min(version)), ..self }
    }

    /// Saves a table that was [reserved](Lake::reserve_or_replace), with these rows and no others.
    pub async fn fill(&self, rows: impl Into<Rows>) -> Result<Commit> {
        self.fill_from(&[], rows).await
    }

    /// The same, for rows that come from other tables. A replace is refused if what they have
    /// searched in a serializable one has changed.
    pub async fn fill_from(&self, sources: &[Searched], rows: impl Into<Rows>) -> Result<Commit> {
        let rows: Rows = rows.into();
        let (origins, files) = (rows.origins.clone(), self.stage(rows).await?.files);
        let others = sources.iter().filter(|it| it.table().id != self.table.id);
        let read = Box::pin(origins.last_unrivalled(&self.table)).await?;
        let to = read.into_iter().fold(self.clone(), Self::having_read);
        to.create_with(files, others.map(Searched::draft).collect()).await
    }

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
        Ok(self.own(staged))
    }

    /// Marks rows that it has just uploaded.
    pub(crate) fn own(&self, staged: Staged) -> Staged {
        Staged { by: Some(self.table.lake.handle()), layout: self.layout(), ..staged }
    }

    /// Present if it is for a replace.
    pub(crate) fn layout(&self) -> Option<u64> {
        self.replaces.map(|_| layout_of(self.definition()))
    }

    /// As [`Table::stage_changes`].
    pub async fn stage_changes(
        &self,
        rows: impl Into<Rows>,
        deleted: Option<&str>,
    ) -> Result<Staged> {
        let rows = rows.into();
        Ok(self.own(self.table.stage_by_key(self.stager().await?, rows, deleted).await?))
    }

    pub(crate) async fn create_with(
        &self,
        files: Vec<DataFile>,
        sources: Vec<Draft>,
    ) -> Result<Commit> {
        if let Some(since) = self.replaces {
            let next = self.definition().clone();
            return Replacing::commit(&self.table, (since, next), files.into(), sources).await;
        }
        let (Table { lake, id, name, .. }, definition) =
            (&self.table, (**self.definition()).clone());
        let rows_added = files.iter().map(|file| file.rows).sum();
        let saved =
            lake.writer().create_table_at(*id, name, definition, lake.first_rows(files)).await?;
        Ok(Commit { rows_added, ..Commit::at(saved.id, saved.marks[0]) })
    }

    pub(crate) fn require_own(&self, table: &Table) -> Result<()> {
        if table.id == self.table.id && table.lake.address() == self.table.lake.address() {
            return Ok(());
        }
        let name = self.table.name();
        Err(invalid(format!(
            "{name:?} is not the table that the job was planned for: plan it again"
        )))
    }

    /// The shape in which its job must read these columns of a version, unless that version's will do.
    pub(crate) fn shape_for(
        &self,
        table: &Table,
        found: &Shape,
        columns: &[String],
    ) -> Result<Option<Shape>> {
        self.require_own(table)?;
        let differs = |name: &&String| self.shape.column(name).ok() != found.column(name).ok();
        let Some(name) = columns.iter().find(differs) else { return Ok(None) };
        let (planned, found) = (self.definition(), found.definition());
        if (planned.reverted_at..planned.revision).contains(&found.revision)
            && evolve::can_read(&planned.fields, &found.fields)
        {
            return Ok(Some(self.shape.clone()));
        }
        Err(invalid(format!(
            "the column {name:?} of {:?} is not as the job was planned for: plan it again",
            table.name()
        )))
    }

    /// It uploads even small files: an older relay would save a new table, and drop those that its request enclosed.
    pub(crate) async fn stager(&self) -> Result<Stager> {
        Ok(Stager::new(&self.table, Some(self.shape.clone())).await?.uploading())
    }

    /// A form to send to workers. It holds no address and no credentials.
    pub fn to_bytes(&self) -> Bytes {
        let (table, name) = (self.table.id, self.table.name().to_owned());
        let (definition, replaces) = (self.definition().clone(), self.replaces);
        codec::encode(&Sendable { table, name, definition, replaces })
    }

    /// Reads what [`Self::to_bytes`] gave. Makes no request.
    pub fn from_bytes(lake: &Lake, bytes: &[u8]) -> Result<Self> {
        let Sendable { table, name, definition, replaces } = codec::decode(bytes)
            .map_err(|error| invalid(format!("this is no destination: {error}")))?;
        Ok(Self { table: lake.table_by_id(table, &name), shape: Shape::new(definition), replaces })
    }
}

//! A definition as Arrow sees it.

use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use ledgerline_format::{ColumnId, Definition, Field, Result, Type};

use crate::conform::{Conform, Origin};
use crate::types::Form;
use crate::{define, invalid};

/// The id of the column in which a rewritten file stores its rows' ids. Iceberg uses the same.
pub const ROW_ID: ColumnId = i32::MAX - 107;
/// Its name. Any reader may ask for it.
pub const ROW_ID_COLUMN: &str = "_row_id";

pub static ROW_ID_FIELD: LazyLock<Field> = LazyLock::new(|| Field {
    id: ROW_ID,
    name: ROW_ID_COLUMN.to_owned(),
    kind: Type::Int64,
    nullable: false,
    uuid: false,
});

/// One revision of a table's columns. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Shape {
    definition: Arc<Definition>,
    schema: SchemaRef,
}

impl Shape {
    /// The shape of this definition.
    pub fn new(definition: Arc<Definition>) -> Self {
        Self { schema: plain_schema(&definition.fields), definition }
    }

    /// The definition.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.definition
    }

    /// The schema that users see. It carries no field ids.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// The column with this name, which may be [`ROW_ID_COLUMN`].
    pub fn column(&self, name: &str) -> Result<&Field> {
        match name {
            ROW_ID_COLUMN => Ok(&ROW_ID_FIELD),
            _ => define::column(&self.definition.fields, name),
        }
    }

    /// The column with this id.
    pub fn column_by_id(&self, id: ColumnId) -> Option<&Field> {
        self.definition.fields.iter().find(|field| field.id == id)
    }

    /// The names of all the columns.
    pub fn names(&self) -> Vec<String> {
        self.definition.fields.iter().map(|field| field.name.clone()).collect()
    }

    /// The columns of the key, in its order.
    pub fn key(&self) -> impl Iterator<Item = &Field> {
        self.definition.key.iter().filter_map(|id| self.column_by_id(*id))
    }

    /// The names of the key's columns.
    pub fn key_names(&self) -> Vec<String> {
        self.key().map(|field| field.name.clone()).collect()
    }

    /// The key's columns of a user's rows, in this shape's types. Other columns are ignored.
    pub fn conform_key(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let required = |field: &Field| Field { nullable: false, ..field.clone() };
        let fields = Vec::from_iter(self.key().map(required));
        if let Some(field) = fields.iter().find(|it| batch.column_by_name(&it.name).is_none()) {
            return Err(invalid(format!("the key column {:?} is missing", field.name)));
        }
        let is_key = |at: &usize| {
            fields.iter().any(|field| field.name == *batch.schema_ref().field(*at).name())
        };
        let given = batch.project(&Vec::from_iter((0..batch.num_columns()).filter(is_key)));
        let conform = Conform { origin: Origin::User, form: Form::Plain };
        conform.batch(&given.map_err(invalid)?, &fields, &plain_schema(&fields))
    }

    /// Puts a user's rows in this shape, or says why they do not fit.
    ///
    /// Columns are matched by name, missing ones are null, and values are cast if nothing is lost.
    pub fn conform(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let conform = Conform { origin: Origin::User, form: Form::Plain };
        let batch = conform.batch(batch, &self.definition.fields, &self.schema)?;
        let has_null = |field: &&Field| {
            batch.column_by_name(&field.name).is_some_and(|column| column.null_count() > 0)
        };
        match self.key().find(has_null) {
            Some(field) => Err(invalid(format!("the key {:?} cannot be null", field.name))),
            None => Ok(batch),
        }
    }
}

pub fn plain_schema(fields: &[Field]) -> SchemaRef {
    Arc::new(Schema::new(Form::Plain.fields(fields)))
}

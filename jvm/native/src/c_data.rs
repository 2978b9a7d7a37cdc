//! Arrow's C data interface. Java allocates each struct, and passes its address for one call.
#![allow(unsafe_code, reason = "the structs are C's")]

use arrow::array::{Array, ArrayData, RecordBatch, RecordBatchOptions, StructArray, make_array};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::ffi::{FFI_ArrowArray, FFI_ArrowSchema, from_ffi_and_data_type};
use ledgerline::Result;
use ledgerline_ffi::{Receiver, check_schema, copy};
use serde::Deserialize;

use crate::failure::invalid;

/// The address of an `ArrowSchema`.
#[derive(Deserialize)]
pub struct SchemaAt(usize);

/// The address of an `ArrowArray`.
#[derive(Deserialize)]
pub struct ArrayAt(usize);

impl SchemaAt {
    /// Copies the schema out. Java releases it.
    pub fn read(&self) -> Result<Schema> {
        // SAFETY: Java has filled the struct, and keeps it until the call returns.
        let schema = unsafe { &*(self.0 as *const FFI_ArrowSchema) };
        check_schema(schema)?;
        Schema::try_from(schema).map_err(invalid)
    }

    /// Fills the struct, which must be empty. Java releases it.
    pub fn write(&self, schema: &Schema) -> Result<()> {
        let schema = FFI_ArrowSchema::try_from(schema).map_err(invalid)?;
        // SAFETY: Java keeps the struct until the call returns.
        unsafe { (self.0 as *mut FFI_ArrowSchema).write(schema) };
        Ok(())
    }
}

impl ArrayAt {
    /// Copies a batch out, and releases it on this thread. Java may then fill its vectors again.
    pub fn take(&self, schema: &Schema) -> Result<RecordBatch> {
        // Only the table says which columns are required, and a row that deletes needs only its key.
        let optional = |field: &_| Field::clone(field).with_nullable(true);
        let schema = Schema::new(Vec::from_iter(schema.fields().iter().map(|it| optional(it))));
        let kind = DataType::Struct(schema.fields().clone());
        // SAFETY: Java has exported a batch of this schema there, and the struct is left released.
        let data = unsafe {
            from_ffi_and_data_type(FFI_ArrowArray::from_raw(self.0 as *mut FFI_ArrowArray), kind)
        };
        let data = data.map_err(invalid)?;
        let rows = data.len();
        if let Some(at) = data.child_data().iter().position(|column| column.len() != rows) {
            let name = schema.field(at).name();
            return Err(invalid(format!("{name:?} lacks {rows} values: call setRowCount last")));
        }
        let columns = data.child_data().iter().cloned().map(make_array).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(schema.into(), columns, &options)
            .and_then(|batch| copy(&Receiver::default().receive(&batch)?))
            .map_err(invalid)
    }

    /// Fills the struct, which must be empty. Java releases it.
    pub fn write(&self, mut batch: RecordBatch) -> Result<()> {
        // Java's Arrow takes no array that begins within its buffers.
        fn is_shifted(data: &ArrayData) -> bool {
            data.offset() > 0 || data.child_data().iter().any(is_shifted)
        }
        if batch.columns().iter().any(|column| is_shifted(&column.to_data())) {
            batch = copy(&batch).map_err(invalid)?;
        }
        let array = FFI_ArrowArray::new(&StructArray::from(batch).into_data());
        // SAFETY: Java keeps the struct until the call returns.
        unsafe { (self.0 as *mut FFI_ArrowArray).write(array) };
        Ok(())
    }
}

//! Arrow's PyCapsule interface, which every Arrow library in Python speaks.
#![allow(unsafe_code, reason = "a capsule holds a C pointer")]

use std::ffi::CStr;

use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::error::ArrowError;
use arrow::ffi::FFI_ArrowSchema;
use arrow::ffi_stream::{FFI_ArrowArrayStream, RecordBatchStreamReader};
use ledgerline_ffi::{Receiver, check_schema};
use pyo3::prelude::*;
use pyo3::types::PyCapsule;

use crate::errors::{invalid, raise};

const SCHEMA: &CStr = c"arrow_schema";
const STREAM: &CStr = c"arrow_array_stream";

pub type Capsule<'py> = Bound<'py, PyCapsule>;

/// Copies a schema, a field or a type out of its capsule.
pub fn import_schema<T>(capsule: &Capsule<'_>) -> PyResult<T>
where
    T: for<'a> TryFrom<&'a FFI_ArrowSchema, Error = ArrowError>,
{
    let pointer = capsule.pointer_checked(Some(SCHEMA))?.cast::<FFI_ArrowSchema>();
    // SAFETY: a capsule of this name holds an ArrowSchema for as long as it lives.
    let schema = unsafe { pointer.as_ref() };
    check_schema(schema).map_err(raise).and_then(|()| T::try_from(schema).map_err(invalid))
}

/// Moves a stream out of its capsule. `with_schema` has an empty batch come first.
pub fn import_stream<'a>(
    capsule: &Capsule<'_>,
    receiver: &'a mut Receiver,
    with_schema: bool,
) -> PyResult<impl Iterator<Item = Result<RecordBatch, ArrowError>> + use<'a>> {
    let pointer = capsule.pointer_checked(Some(STREAM))?.cast::<FFI_ArrowArrayStream>();
    // SAFETY: a capsule of this name holds an ArrowArrayStream, which is left marked as released.
    let mut stream = unsafe { FFI_ArrowArrayStream::from_raw(pointer.as_ptr()) };
    if let Some(get_schema) = stream.release().and(stream.get_schema()) {
        let mut schema = FFI_ArrowSchema::empty();
        // SAFETY: the stream is not released. If the call fails, the reader says why.
        if unsafe { get_schema(&raw mut stream, &raw mut schema) } == 0 {
            check_schema(&schema).map_err(raise)?;
        }
    }
    let batches = RecordBatchStreamReader::try_new(stream).map_err(invalid)?;
    let empty = with_schema.then(|| Ok(RecordBatch::new_empty(batches.schema())));
    Ok(empty.into_iter().chain(batches).map(|batch| receiver.receive(&batch?)))
}

pub fn export_schema<'py>(
    py: Python<'py>,
    schema: &arrow::datatypes::Schema,
) -> PyResult<Capsule<'py>> {
    PyCapsule::new_with_value(py, FFI_ArrowSchema::try_from(schema).map_err(invalid)?, SCHEMA)
}

pub fn export_stream(
    py: Python<'_>,
    reader: impl RecordBatchReader + Send + 'static,
) -> PyResult<Capsule<'_>> {
    PyCapsule::new_with_value(py, FFI_ArrowArrayStream::new(Box::new(reader)), STREAM)
}

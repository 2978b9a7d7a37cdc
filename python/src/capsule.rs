//! Arrow's PyCapsule interface, which every Arrow library in Python speaks.
#![allow(unsafe_code, reason = "a capsule holds a C pointer")]

use std::ffi::CStr;

use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::error::ArrowError;
use arrow::ffi::FFI_ArrowSchema;
use arrow::ffi_stream::{FFI_ArrowArrayStream, RecordBatchStreamReader};
use ledgerline_data::extension;
use pyo3::prelude::*;
use pyo3::types::PyCapsule;

use crate::errors::invalid;
use crate::receive::Receiver;

const SCHEMA: &CStr = c"arrow_schema";
const STREAM: &CStr = c"arrow_array_stream";
/// More than a table may hold, even of maps, which take two levels each.
const DEEPEST: usize = 80;

pub type Capsule<'py> = Bound<'py, PyCapsule>;

/// Copies a schema, a field or a type out of its capsule.
pub fn import_schema<T>(capsule: &Capsule<'_>) -> PyResult<T>
where
    T: for<'a> TryFrom<&'a FFI_ArrowSchema, Error = ArrowError>,
{
    let pointer = capsule.pointer_checked(Some(SCHEMA))?.cast::<FFI_ArrowSchema>();
    // SAFETY: a capsule of this name holds an ArrowSchema for as long as it lives.
    let schema = unsafe { pointer.as_ref() };
    check_schema(schema).and_then(|()| T::try_from(schema).map_err(invalid))
}

/// Moves a stream out of its capsule.
pub fn import_stream<'a>(
    capsule: &Capsule<'_>,
    receiver: &'a mut Receiver,
) -> PyResult<impl Iterator<Item = Result<RecordBatch, ArrowError>> + use<'a>> {
    let pointer = capsule.pointer_checked(Some(STREAM))?.cast::<FFI_ArrowArrayStream>();
    // SAFETY: a capsule of this name holds an ArrowArrayStream, which is left marked as released.
    let mut stream = unsafe { FFI_ArrowArrayStream::from_raw(pointer.as_ptr()) };
    if let Some(get_schema) = stream.release().and(stream.get_schema()) {
        let mut schema = FFI_ArrowSchema::empty();
        // SAFETY: the stream is not released. If the call fails, the reader says why.
        if unsafe { get_schema(&raw mut stream, &raw mut schema) } == 0 {
            check_schema(&schema)?;
        }
    }
    let batches = RecordBatchStreamReader::try_new(stream).map_err(invalid)?;
    Ok(batches.map(|batch| receiver.receive(&batch?)))
}

/// Arrow reads a schema by recursion, and drops the extension type of a dictionary's values.
fn check_schema(schema: &FFI_ArrowSchema) -> PyResult<()> {
    let mut unseen = vec![(schema, 0)];
    while let Some((field, depth)) = unseen.pop() {
        if depth > DEEPEST {
            return Err(invalid(format!("a type nests more than {DEEPEST} deep")));
        }
        let of_values = field.dictionary().map(FFI_ArrowSchema::metadata).transpose();
        if let Some(name) = of_values.map_err(invalid)?.unwrap_or_default().get(extension::NAME) {
            return Err(invalid(format!(
                "tables cannot hold a dictionary or a categorical of the extension type {name}: \
                 cast it to text"
            )));
        }
        unseen.extend(field.children().chain(field.dictionary()).map(|it| (it, depth + 1)));
    }
    Ok(())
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

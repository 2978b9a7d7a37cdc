//! The values of the keys that a change by key deletes. Only subscribers read them.

use std::collections::HashSet;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, new_null_array};
use arrow::buffer::Buffer;
use arrow::compute::{cast, concat_batches, filter_record_batch};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use ledgerline_format::codec::MAX_BODY_BYTES;
use ledgerline_format::{KeyValues, Result};

use crate::keys::KeyHasher;
use crate::value::for_each;
use crate::work::decode;
use crate::{Shape, invalid, slices};

/// The distinct keys of batches that [`Shape::conform_key`] gave. None if they have no rows.
pub fn pack_keys(batches: &[RecordBatch]) -> Result<Option<KeyValues>> {
    let (mut seen, mut streams) = (HashSet::new(), Vec::new());
    // A column may have been widened or renamed between two deletes of one transaction.
    for alike in batches.chunk_by(|a, b| a.schema_ref() == b.schema_ref()) {
        let keys = concat_batches(alike[0].schema_ref(), alike).map_err(invalid)?;
        let mut hashers = vec![KeyHasher::default(); keys.num_rows()];
        for column in keys.columns() {
            for_each(column, |row, cell| hashers[row].add(cell));
        }
        let is_new = Vec::from_iter(hashers.into_iter().map(|key| seen.insert(key.finish())));
        let keys = filter_record_batch(&keys, &BooleanArray::from(is_new)).map_err(invalid)?;
        for slice in slices(&keys).filter(|slice| slice.num_rows() > 0) {
            streams.push(to_stream(&slice).map_err(invalid)?);
        }
    }
    let values = KeyValues(streams);
    if values.bytes() as u64 > MAX_BODY_BYTES / 2 {
        return Err(invalid("one commit can delete up to 512 MiB of keys: delete them in parts"));
    }
    Ok((!values.0.is_empty()).then_some(values))
}

fn to_stream(keys: &RecordBatch) -> Result<Bytes, ArrowError> {
    let options = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), keys.schema_ref(), options)?;
    writer.write(keys)?;
    writer.into_inner().map(Bytes::from)
}

/// One stream of some [`KeyValues`] as rows of `schema`, which are null in all but the key's columns.
pub fn unpack_keys(shape: &Shape, schema: &SchemaRef, stream: &Bytes) -> Result<RecordBatch> {
    decode("a commit's list of deleted keys", || {
        let malformed = || ArrowError::IpcError("it does not hold the table's key".to_owned());
        let keys = StreamDecoder::new().decode(&mut Buffer::from(stream.as_ref()))?;
        let (keys, names) = (keys.ok_or_else(malformed)?, shape.key_names());
        let columns = schema.fields().iter().map(|field| {
            let Some(at) = names.iter().position(|name| name == field.name()) else {
                return Ok(new_null_array(field.data_type(), keys.num_rows()));
            };
            cast(keys.columns().get(at).ok_or_else(malformed)?, field.data_type())
        });
        RecordBatch::try_new(schema.clone(), columns.collect::<Result<Vec<ArrayRef>, _>>()?)
    })
}

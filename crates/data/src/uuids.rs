//! UUIDs. In Arrow they are 16 bytes, in a field that is marked with the extension type `arrow.uuid`.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeBinaryBuilder, RecordBatch, RecordBatchOptions, StringArray,
    make_array,
};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use uuid::Uuid;

use crate::conform::cast;
use crate::extension::{NAME, map_fields, storage};
use crate::text::parts_of;

type Result<T> = std::result::Result<T, ArrowError>;

/// The type of an array of UUIDs.
pub const BYTES: DataType = DataType::FixedSizeBinary(16);
const EXTENSION: &str = "arrow.uuid";

/// Whether a field is marked as UUIDs.
pub fn is_uuid(field: &Field) -> bool {
    field.extension_type_name() == Some(EXTENSION) && *field.data_type() == BYTES
}

/// Marks every field of 16 bytes as UUIDs, at any depth.
pub fn marked(field: &Field) -> Field {
    map_fields(field, &|mut part| {
        if *part.data_type() == BYTES {
            part.metadata_mut().insert(NAME.to_owned(), EXTENSION.to_owned());
        }
        part
    })
}

/// The UUID that a text spells: 32 hexadecimal digits in any case, with or without its hyphens.
pub fn parse(text: &[u8]) -> Result<[u8; 16]> {
    Uuid::try_parse_ascii(text).map(Uuid::into_bytes).map_err(|_| {
        let text = String::from_utf8_lossy(text);
        ArrowError::CastError(format!(
            "'{text:.80}' is no UUID: write one like '123e4567-e89b-12d3-a456-426614174000'"
        ))
    })
}

/// Makes a UUID or a null of each text, by [`parse`] or by something more lenient.
pub fn from_texts(
    texts: &ArrayRef,
    read: impl Fn(&[u8]) -> Result<Option<[u8; 16]>>,
) -> Result<ArrayRef> {
    let texts = cast(texts, &DataType::LargeBinary)?;
    let mut uuids = FixedSizeBinaryBuilder::with_capacity(texts.len(), 16);
    for text in texts.as_binary::<i64>() {
        match text.map(&read).transpose()?.flatten() {
            Some(uuid) => uuids.append_value(uuid)?,
            None => uuids.append_null(),
        }
    }
    Ok(Arc::new(uuids.finish()))
}

/// The usual text of each UUID: in lower case, with hyphens.
pub fn to_texts(uuids: &ArrayRef) -> Result<ArrayRef> {
    let uuids = cast(uuids, &BYTES)?;
    let text = |bytes: Option<&[u8]>| Some(Uuid::from_slice(bytes?).ok()?.to_string());
    Ok(Arc::new(StringArray::from_iter(uuids.as_fixed_size_binary().iter().map(text))))
}

/// The same field, with text in place of its UUIDs at any depth.
pub fn as_text(field: &Field) -> Field {
    map_fields(field, &|part| match is_uuid(&part) {
        true => storage(part).with_data_type(DataType::Utf8),
        false => part,
    })
}

/// Converts a field's values to the type that [`as_text`] gives it.
pub fn spelt(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    if values.data_type() == to {
        return Ok(values.clone());
    } else if !to.is_nested() {
        return to_texts(values);
    }
    let data = values.to_data();
    let parts = data.child_data().iter().zip(parts_of(to));
    let parts = parts.map(|(it, to)| Ok(spelt(&make_array(it.clone()), to.data_type())?.to_data()));
    let parts = parts.collect::<Result<_>>()?;
    data.into_builder().data_type(to.clone()).child_data(parts).build().map(make_array)
}

/// The same rows with the text of their UUIDs, for one who would take them for plain bytes.
pub fn with_uuids_spelt(batch: &RecordBatch) -> Result<RecordBatch> {
    let fields = Vec::from_iter(batch.schema_ref().fields().iter().map(|it| as_text(it)));
    let columns = batch.columns().iter().zip(&fields);
    let columns = columns.map(|(values, field)| spelt(values, field.data_type()));
    let columns = columns.collect::<Result<_>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(Schema::new(fields).into(), columns, &rows)
}

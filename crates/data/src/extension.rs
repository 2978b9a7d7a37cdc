//! Arrow's extension types. A table keeps UUIDs, and would give any other back without its meaning.

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use ledgerline_format::Result;

use crate::conform::item_of;
use crate::{invalid, uuids};

/// The key of a field's metadata that names its extension type.
pub const NAME: &str = "ARROW:extension:name";
const DETAILS: &str = "ARROW:extension:metadata";
/// Text or bytes in a standard format, which say by themselves what they are.
const FORMATS: [&str; 3] = ["arrow.json", "geoarrow.wkb", "geoarrow.wkt"];

/// Refuses a field of any extension type but UUID. Its parts are not looked at.
pub(crate) fn check_type(field: &Field) -> Result<()> {
    let Some(extension) = field.extension_type_name().filter(|_| !uuids::is_uuid(field)) else {
        return Ok(());
    };
    let (name, storage) = (field.name(), field.data_type());
    Err(invalid(format!(
        "{name:?} has the extension type {extension}, which tables cannot hold: cast it to its \
         storage type, {storage}, or convert it to another. A file must be written again with that type"
    )))
}

/// Refuses values that have such a type at any depth. JSON and geometries pass, as plain text or bytes.
pub fn check_values(field: &Field) -> Result<()> {
    if !is_format(field) {
        check_type(field)?;
    }
    check_parts(field.data_type())
}

fn is_format(field: &Field) -> bool {
    field.extension_type_name().is_some_and(|name| FORMATS.contains(&name))
}

fn check_parts(kind: &DataType) -> Result<()> {
    match kind {
        DataType::Struct(members) => members.iter().try_for_each(|member| check_values(member)),
        DataType::Map(part, _) | DataType::RunEndEncoded(_, part) => check_values(part),
        DataType::Dictionary(_, values) => check_parts(values),
        _ => item_of(kind).map_or(Ok(()), |item| check_values(&item)),
    }
}

/// The same columns, with plain text or bytes for JSON and for geometries.
pub fn json_as_text(schema: &Schema) -> Schema {
    let text = |it: Field| if is_format(&it) { storage(it) } else { it };
    let fields = Vec::from_iter(schema.fields().iter().map(|field| map_fields(field, &text)));
    Schema::new_with_metadata(fields, schema.metadata().clone())
}

/// The same field, without its extension type.
pub(crate) fn storage(mut field: Field) -> Field {
    field.metadata_mut().remove(NAME);
    field.metadata_mut().remove(DETAILS);
    field
}

/// Changes a field and each that is within it, from the inside out.
pub(crate) fn map_fields(field: &Field, change: &dyn Fn(Field) -> Field) -> Field {
    change(field.clone().with_data_type(map_parts(field.data_type(), change)))
}

fn map_parts(kind: &DataType, change: &dyn Fn(Field) -> Field) -> DataType {
    let part = |field: &FieldRef| FieldRef::new(map_fields(field, change));
    match kind {
        DataType::Struct(members) => DataType::Struct(members.iter().map(part).collect()),
        DataType::List(item) => DataType::List(part(item)),
        DataType::LargeList(item) => DataType::LargeList(part(item)),
        DataType::ListView(item) => DataType::ListView(part(item)),
        DataType::LargeListView(item) => DataType::LargeListView(part(item)),
        DataType::FixedSizeList(item, length) => DataType::FixedSizeList(part(item), *length),
        DataType::Map(entries, is_sorted) => DataType::Map(part(entries), *is_sorted),
        _ => kind.clone(),
    }
}

//! Partition values as manifests hold them. No I/O.

use ledgerline_format::{Type, Value};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::avro::Encoder;
use crate::schema::bound;
use crate::spec::{Partition, Spec};

/// The fields of the Avro record for a spec's partitions, without brackets.
pub fn avro_fields(spec: &Spec) -> String {
    let fields = spec.fields.iter().filter_map(|field| {
        let (id, kind) = (field.field_id, field.kind.as_ref()?);
        let kind = avro_type(kind, &format!("fixed_{id}"));
        Some(json!({"name": format!("_{id}"), "type": ["null", kind], "field-id": id, "default": null}))
    });
    Vec::from_iter(fields.map(|field| field.to_string())).join(",")
}

fn avro_type(kind: &Type, name: &str) -> serde_json::Value {
    match kind {
        Type::Boolean => json!("boolean"),
        Type::Int64 | Type::Duration(_) => json!("long"),
        Type::String => json!("string"),
        Type::Binary => json!("bytes"),
        Type::FixedBinary(size) => json!({"type": "fixed", "name": name, "size": size}),
        Type::Decimal { precision, scale } => json!({
            "type": "fixed", "name": name, "size": decimal_bytes(*precision),
            "logicalType": "decimal", "precision": precision, "scale": scale,
        }),
        Type::Date => json!({"type": "int", "logicalType": "date"}),
        Type::Time(_) => json!({"type": "long", "logicalType": "time-micros"}),
        Type::Timestamp { zone, .. } => {
            json!({"type": "long", "logicalType": "timestamp-micros", "adjust-to-utc": zone.is_some()})
        }
        _ => json!("int"),
    }
}

/// The fewest that hold every number of so many digits.
fn decimal_bytes(precision: u8) -> usize {
    (10_u128.pow(precision.into()).ilog2() as usize + 2).div_ceil(8)
}

/// A partition with each value in Iceberg's binary form. None if one has no such form.
pub fn in_binary(spec: &Spec, partition: &Partition) -> Option<Vec<Option<Vec<u8>>>> {
    let values = spec.fields.iter().zip(partition);
    let values = values.map(|(field, value)| match value {
        Some(value) => bound(field.kind.as_ref()?, value).map(Some),
        None => Some(None),
    });
    values.collect()
}

/// Writes a partition that [`in_binary`] accepts.
pub fn write(out: &mut Encoder, spec: &Spec, partition: &Partition) {
    for (field, value) in spec.fields.iter().zip(in_binary(spec, partition).unwrap_or_default()) {
        out.optional(value.zip(field.kind.as_ref()), |out, (bytes, kind)| {
            match (kind, &bytes[..]) {
                (Type::String | Type::Binary, _) => out.bytes(bytes),
                (Type::Boolean | Type::FixedBinary(_), _) => out.fixed(&bytes),
                (Type::Decimal { precision, .. }, [first, ..]) => {
                    let sign = if *first < 0x80 { 0 } else { 0xff };
                    let padding = decimal_bytes(*precision).saturating_sub(bytes.len());
                    out.fixed(&vec![sign; padding]).fixed(&bytes)
                }
                (_, &[a, b, c, d]) => out.signed(i32::from_le_bytes([a, b, c, d]).into()),
                (_, long) => out.signed(i64::from_le_bytes(long.try_into().unwrap_or_default())),
            }
        });
    }
}

/// What a manifest's files hold in one field, by which engines skip the manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    has_null: bool,
    lowest: Option<Vec<u8>>,
    highest: Option<Vec<u8>>,
}

impl Summary {
    /// One for each field.
    pub fn of(spec: &Spec, partitions: &[&Partition]) -> Vec<Self> {
        let summaries = spec.fields.iter().enumerate().map(|(at, field)| {
            let all = partitions.iter().map(|partition| partition.get(at)?.as_ref());
            let binary = |value: Option<&Value>| bound(field.kind.as_ref()?, value?);
            Self {
                has_null: all.clone().any(|value| value.is_none()),
                lowest: binary(all.clone().flatten().reduce(|a, b| if b < a { b } else { a })),
                highest: binary(all.flatten().reduce(|a, b| if b > a { b } else { a })),
            }
        });
        summaries.collect()
    }

    pub fn write(&self, out: &mut Encoder) {
        let has_nan = false;
        out.fixed(&[self.has_null.into()]).some().fixed(&[has_nan.into()]);
        for end in [&self.lowest, &self.highest] {
            out.optional(end.as_ref(), Encoder::bytes);
        }
    }
}

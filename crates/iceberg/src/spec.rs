//! A table's partitions as Iceberg's partition spec. The transforms give the same numbers. No I/O.
//!
//! A file's bounds hold its partition, if it has one. Imported files may not, so a partitioned table
//! has a second spec, with no fields, for those.

use itertools::Itertools;
use ledgerline::Definition;
use ledgerline_format::{Bounds, ColumnBounds, ColumnId, Filter, Transform, Type, Value};
use serde::{Deserialize, Serialize};

use crate::failure::{Result, unsupported};
use crate::schema::Schema;

const FIRST_FIELD_ID: ColumnId = 1000;

/// A value for each field of a spec.
pub type Partition = Vec<Option<Value>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Spec {
    #[serde(default)]
    pub spec_id: u32,
    pub fields: Vec<SpecField>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct SpecField {
    name: String,
    source_id: ColumnId,
    #[serde(default)]
    pub field_id: ColumnId,
    transform: String,
    /// The type of its values, in a spec of ours.
    #[serde(skip)]
    pub kind: Option<Type>,
}

impl Spec {
    /// It has no fields if a column is split by two units of time, which Iceberg does not allow.
    pub fn of(definition: &Definition) -> Self {
        let by_time = definition.partition_by.iter();
        let by_time = by_time
            .filter(|by| !matches!(by.transform, Transform::Identity | Transform::Bucket(_)));
        if definition.partition_by.is_empty() || !by_time.map(|by| by.source).all_unique() {
            return Self::default();
        }
        let mut fields = Vec::<SpecField>::new();
        for (by, field_id) in definition.partition_by.iter().zip(FIRST_FIELD_ID..) {
            let Some(source) = definition.fields.iter().find(|field| field.id == by.source) else {
                return Self::default();
            };
            let (transform, kind) = match by.transform {
                Transform::Identity => ("identity".to_owned(), source.kind.clone()),
                Transform::Year => ("year".to_owned(), Type::Int32),
                Transform::Month => ("month".to_owned(), Type::Int32),
                Transform::Day => ("day".to_owned(), Type::Date),
                Transform::Hour => ("hour".to_owned(), Type::Int32),
                Transform::Bucket(count) => (format!("bucket[{count}]"), Type::Int32),
            };
            let mut name = source.name.clone();
            if by.transform != Transform::Identity {
                name =
                    format!("{name}_{}", transform.trim_end_matches(|c: char| !c.is_alphabetic()));
                let columns = definition.fields.iter().map(|field| &field.name);
                while columns.clone().chain(fields.iter().map(|it| &it.name)).contains(&name) {
                    name.push('_');
                }
            }
            fields.push(SpecField {
                name,
                source_id: by.source,
                field_id,
                transform,
                kind: Some(kind),
            });
        }
        // A writer that has missed a replace must not have its values taken for the new fields'.
        Self { spec_id: definition.reverted_at.saturating_mul(2), fields }
    }

    /// The spec of the files that have no partition, if it is another.
    pub fn for_the_rest(&self) -> Option<Self> {
        (!self.fields.is_empty()).then(|| Self { spec_id: self.spec_id + 1, fields: Vec::new() })
    }

    pub fn last_field_id(&self) -> ColumnId {
        self.fields.last().map_or(FIRST_FIELD_ID - 1, |last| last.field_id)
    }

    /// Whether both give every row the same partition.
    pub fn splits_like(&self, other: &Self) -> bool {
        let rule = |field: &SpecField| (field.source_id, field.transform.clone());
        self.fields.iter().map(rule).eq(other.fields.iter().map(rule))
    }

    /// Its fields as a native writer gives them. `schema` has the ids that it uses.
    pub fn texts(&self, schema: &Schema) -> Result<Vec<String>> {
        let text = |field: &SpecField| {
            let column = schema.name_of(field.source_id)?;
            match field.transform.as_str() {
                "identity" => Ok(column.to_owned()),
                unit @ ("year" | "month" | "day" | "hour") => Ok(format!("{unit}({column})")),
                other => match other.strip_prefix("bucket[").and_then(|it| it.strip_suffix(']')) {
                    Some(buckets) => Ok(format!("bucket({buckets}, {column})")),
                    None => Err(unsupported(format!("tables cannot be partitioned by {other}"))),
                },
            }
        };
        self.fields.iter().map(text).collect()
    }
}

/// The partition of all of a file's rows, if its bounds say.
pub fn partition_of(definition: &Definition, bounds: &Bounds) -> Option<Partition> {
    let value = |bounds: &ColumnBounds| match (bounds.nulls, bounds.values) {
        (true, false) => Some(None),
        (false, true) if bounds.min == bounds.max => bounds.min.clone().map(Some),
        _ => None,
    };
    definition.partition_by.iter().map(|by| value(bounds.get(by.id)?)).collect()
}

/// Whether engines can take a column that a file lacks from its partition.
pub fn fills_in(definition: &Definition, bounds: &Bounds, column: ColumnId) -> bool {
    let is_identity =
        |field: &SpecField| field.source_id == column && field.transform == "identity";
    partition_of(definition, bounds).is_some()
        && Spec::of(definition).fields.iter().any(is_identity)
}

/// What a file's bounds hold of its partition.
pub fn bounds_of(definition: &Definition, partition: &Partition) -> Vec<ColumnBounds> {
    let values = definition.partition_by.iter().zip(partition);
    let bounds = values.map(|(by, value)| ColumnBounds {
        column: by.id,
        min: value.clone(),
        max: value.clone(),
        nulls: value.is_none(),
        values: value.is_some(),
    });
    bounds.collect()
}

/// A filter that the rows of a partition meet.
pub fn filter_of(definition: &Definition, partition: &Partition) -> Filter {
    let mut filters = Vec::new();
    for (by, value) in definition.partition_by.iter().zip(partition) {
        // Bounds without partitions may still rule the column's own value out.
        let source = (by.transform == Transform::Identity).then_some(by.source);
        let has_it = |id| value.clone().map_or(Filter::Null(id), |value| Filter::equals(id, value));
        filters.extend([by.id].into_iter().chain(source).map(has_it));
    }
    Filter::And(filters)
}

//! A table's settings, in the terms that its maker used.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::{Definition, Isolation, Result, invalid, partition_text};

/// Reads a retention or a grace period, such as `90d`. Engines disagree on the unit of a bare number.
pub fn parse_span(text: &str) -> Result<Duration> {
    humantime::parse_duration(text).map_err(|_| {
        invalid(format!(
            "{text:?} is no span of time: give one with its unit, such as 30s, 6h or 62d"
        ))
    })
}

/// Everything about a table but its name, schema and rows, for showing to people and programs.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Settings {
    /// Such as `depot` or `day(seen)`.
    pub partition_by: Vec<String>,
    /// The names of the key columns.
    pub key: Vec<String>,
    /// How long a version stays readable once a newer one exists.
    pub retention_seconds: f64,
    /// How long a write may take.
    pub grace_seconds: f64,
    /// The weakest isolation that a write may use.
    pub isolation: Isolation,
    /// Free-form settings.
    pub properties: BTreeMap<String, String>,
}

impl Settings {
    /// Those of a definition.
    pub fn of(definition: &Definition) -> Self {
        let Definition { fields, partition_by, key, .. } = definition;
        let column = |id| fields.iter().find(|field| field.id == id);
        Self {
            partition_by: partition_by.iter().map(|by| partition_text(definition, by)).collect(),
            key: key.iter().filter_map(|id| Some(column(*id)?.name.clone())).collect(),
            retention_seconds: definition.retention.as_secs_f64(),
            grace_seconds: definition.grace.as_secs_f64(),
            isolation: definition.isolation,
            properties: definition.properties.clone(),
        }
    }
}

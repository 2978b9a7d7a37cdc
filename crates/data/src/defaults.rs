//! The values that Spark gives a column in the files that were written before it was added.

use std::collections::BTreeSet;

use arrow::datatypes::Schema;
use serde_json::Value as Json;

use crate::calendar::SPARK_SCHEMA;

/// Whether the metadata of a field in a Spark schema gives such a value, other than null.
pub fn has_default(metadata: &Json) -> bool {
    let default = &metadata["EXISTS_DEFAULT"];
    let text = default.as_str().unwrap_or_default().to_ascii_uppercase();
    !default.is_null() && text != "NULL" && !text.starts_with("CAST(NULL AS ")
}

/// What a folder's files have said so far. Names are in lower case.
#[derive(Debug, Default)]
pub struct Defaults {
    defaulted: BTreeSet<String>,
    in_every_file: Option<BTreeSet<String>>,
    is_by_spark: bool,
}

impl Defaults {
    /// Takes in a file that has rows. Fails once any lacks a column that has a default in another.
    pub fn check(&mut self, file: &Schema) -> Result<(), String> {
        self.note(file);
        self.defaulted
            .iter()
            .find(|it| self.is_lacking(it))
            .map_or(Ok(()), |it| Err(Self::lost(it)))
    }

    /// Why files that lack this column are refused.
    pub fn lost(name: &str) -> String {
        format!(
            "some of the files lack {name:?}, whose default for older rows would become null: \
             have Spark write the table again"
        )
    }

    /// Whether any file gives this column a default.
    pub fn has_default(&self, name: &str) -> bool {
        self.defaulted.contains(&name.to_lowercase())
    }

    /// Whether any file lacks this column.
    pub fn is_lacking(&self, name: &str) -> bool {
        self.in_every_file.as_ref().is_some_and(|it| !it.contains(&name.to_lowercase()))
    }

    /// Whether Spark wrote any of them.
    pub fn is_by_spark(&self) -> bool {
        self.is_by_spark
    }

    /// Takes in a file, whatever it lacks.
    pub fn note(&mut self, file: &Schema) {
        self.is_by_spark |= file.metadata().contains_key(SPARK_SCHEMA);
        let names = BTreeSet::from_iter(file.fields().iter().map(|it| it.name().to_lowercase()));
        let common = self.in_every_file.get_or_insert_with(|| names.clone());
        common.retain(|name| names.contains(name));
        let note = file.metadata().get(SPARK_SCHEMA).filter(|it| it.contains("EXISTS_DEFAULT"));
        let note: Json = note.and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default();
        let fields = note["fields"]
            .as_array()
            .into_iter()
            .flatten()
            .filter(|it| has_default(&it["metadata"]));
        self.defaulted.extend(fields.filter_map(|it| Some(it["name"].as_str()?.to_lowercase())));
    }
}

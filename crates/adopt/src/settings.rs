//! What a source asks of its writers. The table does the same, or refuses the writes concerned. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline::{Definition, Isolation};
use ledgerline_format::adoption::{APPEND_ONLY, OTHER_PARTITIONS, RULE, SETTINGS_READ};

/// Those of a source's settings that change what a write means.
#[derive(Default)]
pub struct Settings {
    /// For how long it keeps its history, if it says.
    pub retention: Option<Duration>,
    pub is_serializable: bool,
    /// What a table cannot do for new rows, by the source's name for it. Also Delta's `appendOnly`.
    pub rules: BTreeMap<String, String>,
}

impl Settings {
    /// Has the table follow them, and gives the warnings. `partitions` are the source's, if the
    /// table has others. A retention or an isolation is never lowered, since that could lose data.
    pub fn impose(&self, next: &mut Definition, partitions: Option<String>) -> Vec<String> {
        let mut warnings = Vec::new();
        next.properties.retain(|name, _| !name.starts_with(RULE) && name != OTHER_PARTITIONS);
        next.properties.insert(SETTINGS_READ.to_owned(), "read".to_owned());
        if let Some(theirs) = partitions {
            warnings.push(format!(
                "the source's partitions ({theirs}) are not the table's, so dynamic overwrites \
                 are refused while the table has the property {OTHER_PARTITIONS}"
            ));
            next.properties.insert(OTHER_PARTITIONS.to_owned(), theirs);
        }
        for (name, value) in &self.rules {
            let property = format!("{RULE}{name}");
            let refused = match property.as_str() {
                APPEND_ONLY => "the source takes only appends, so other writes",
                _ => "the table cannot keep to a rule of its source, so new rows",
            };
            warnings.push(format!("{refused} are refused while it has the property {property}"));
            next.properties.insert(property, value.clone());
        }
        if let Some(asked) = self.retention.filter(|asked| *asked != next.retention) {
            next.retention = next.retention.max(asked);
            let [asked, kept] = [asked, next.retention].map(|it| it.as_secs_f64() / 86_400.0);
            warnings.push(format!(
                "the source keeps {asked:.1} days of history, and the table's retention is now \
                 {kept:.1} days"
            ));
        }
        if self.is_serializable {
            next.isolation = Isolation::Serializable;
        }
        warnings
    }
}

//! The bodies of the requests that write.

use ledgerline::Lake;
use ledgerline_format::layout::Load;
use ledgerline_format::{ColumnId, FileName, Time};
use serde::Deserialize;

use crate::failure::Result;
use crate::names::{Namespace, SEPARATOR, TableName};
use crate::notes::SortOrder;
use crate::properties::Properties;
use crate::schema::Schema;

/// The only branch.
pub const MAIN: &str = "main";

#[derive(Debug, Deserialize)]
pub struct Identifier {
    namespace: Vec<String>,
    name: String,
}

impl Identifier {
    pub fn namespace(&self) -> Result<Namespace> {
        Namespace::parse(&self.namespace.join(SEPARATOR))
    }

    pub fn writable(&self) -> Result<String> {
        TableName::parse(&self.namespace.join(SEPARATOR), &self.name)?.writable()
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct CreateTable {
    pub name: String,
    pub schema: Schema,
    pub location: Option<String>,
    pub partition_spec: Option<Spec>,
    pub write_order: Option<SortOrder>,
    /// Create nothing yet. A commit with `assert-create` will follow.
    #[serde(default)]
    pub stage_create: bool,
    #[serde(default)]
    pub properties: Properties,
}

#[derive(Debug, Deserialize)]
pub struct Spec {
    pub fields: Vec<PartitionField>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct PartitionField {
    pub source_id: ColumnId,
    pub transform: String,
}

#[derive(Debug, Deserialize)]
pub struct CommitTable {
    pub identifier: Option<Identifier>,
    #[serde(default)]
    pub requirements: Vec<Requirement>,
    pub updates: Vec<Update>,
}

impl CommitTable {
    pub fn last_snapshot(&self) -> Option<&NewSnapshot> {
        self.updates.iter().rev().find_map(|update| match update {
            Update::AddSnapshot { snapshot } => Some(snapshot),
            _ => None,
        })
    }
}

#[derive(Debug, Deserialize)]
#[serde(tag = "type", rename_all = "kebab-case", rename_all_fields = "kebab-case")]
#[allow(clippy::enum_variant_names)]
pub enum Requirement {
    AssertCreate,
    AssertTableUuid {
        uuid: String,
    },
    AssertRefSnapshotId {
        #[serde(rename = "ref")]
        branch: String,
        snapshot_id: Option<i64>,
    },
    AssertCurrentSchemaId {
        current_schema_id: u32,
    },
    AssertLastAssignedFieldId {
        last_assigned_field_id: ColumnId,
    },
    AssertDefaultSortOrderId {
        default_sort_order_id: u32,
    },
    AssertLastAssignedPartitionId {
        last_assigned_partition_id: i64,
    },
    AssertDefaultSpecId {
        default_spec_id: i64,
    },
}

#[derive(Debug, Deserialize)]
#[serde(tag = "action", rename_all = "kebab-case", rename_all_fields = "kebab-case")]
pub enum Update {
    AssignUuid {
        uuid: String,
    },
    UpgradeFormatVersion {
        format_version: u32,
    },
    SetLocation {
        location: String,
    },
    AddSchema {
        schema: Schema,
    },
    SetCurrentSchema {
        schema_id: i64,
    },
    AddSpec {
        spec: Spec,
    },
    SetDefaultSpec {
        spec_id: i64,
    },
    AddSortOrder {
        sort_order: SortOrder,
    },
    SetDefaultSortOrder {
        sort_order_id: i64,
    },
    AddSnapshot {
        snapshot: NewSnapshot,
    },
    SetSnapshotRef {
        ref_name: String,
        snapshot_id: i64,
        #[serde(rename = "type")]
        kind: Option<String>,
        max_ref_age_ms: Option<i64>,
        max_snapshot_age_ms: Option<i64>,
        min_snapshots_to_keep: Option<i64>,
    },
    RemoveSnapshotRef {
        ref_name: String,
    },
    SetProperties {
        updates: Properties,
    },
    RemoveProperties {
        removals: Vec<String>,
    },
    SetStatistics,
    RemoveStatistics,
    #[serde(other)]
    Other,
}

impl Update {
    pub fn removes_main(&self) -> bool {
        matches!(self, Self::RemoveSnapshotRef { ref_name } if ref_name == MAIN)
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct NewSnapshot {
    pub snapshot_id: i64,
    pub parent_snapshot_id: Option<i64>,
    pub sequence_number: u64,
    pub timestamp_ms: i64,
    pub schema_id: Option<u32>,
    pub manifest_list: String,
    #[serde(default)]
    pub summary: Properties,
}

impl NewSnapshot {
    /// The load after which its list of manifests was written.
    pub fn load(&self, lake: &Lake) -> Option<Load> {
        Load::of(self.manifest_list.strip_prefix(lake.uri())?)
    }

    pub fn is_append(&self) -> bool {
        self.summary.get("operation").is_some_and(|name| name == "append")
    }

    /// The same for every copy of a request. An engine's next attempt has only another stamp.
    ///
    /// Its grace runs from the later of two dates, as a clock may be slow, and a load long past.
    pub fn idempotency_key(&self, lake: &Lake) -> FileName {
        let made = Time(self.timestamp_ms.saturating_mul(1000));
        let stamp = self.load(lake).map_or(made, |load| load.time.max(made));
        FileName { stamp, origin: self.snapshot_id.cast_unsigned(), number: 0 }
    }
}

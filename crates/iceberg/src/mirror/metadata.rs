//! Iceberg's table metadata, and where a table's things lie. No I/O.

use ledgerline::{Definition, Lake, TableId, Time, Version};
use ledgerline_format::layout;
use serde_json::{Value, json};

use super::buckets;
use super::history::{Snapshot, SnapshotId};
use crate::notes::SortOrder;
use crate::properties::{self, Properties};
use crate::schema::Schema;

/// A list that does not exist. It is not in the bucket, since Spark leaves the name out of a 404.
const UNKNOWN_APPENDS: &str = "/these-appends-are-unknown-so-start-from-a-later-snapshot-or-put-this-version-after-an-at-sign";
const LOST_PLACE: &str = "/this-place-is-forgotten-so-start-a-new-stream";
pub const SIGNPOST_FOR_SPARK: &str = "/put-the-time-in-the-name-after-an-at-sign";
pub const NULL_LISTS: &str = "/this-table-now-has-null-lists-that-pyiceberg-would-read-as-empty";
pub const SIGNPOST: i64 = i64::MAX;
/// The id of a twin of version 0.
const FIRST_TWIN: u64 = SIGNPOST.cast_unsigned() - 1;
/// Engines write to one partition spec, which has no fields.
pub const SPEC_ID: i64 = 0;
pub const LAST_PARTITION_ID: i64 = 999;
const UUID_PREFIX: &str = "4c44474c-0000-8000-8000-";

/// Its low 48 bits end the UUID, and the rest follow `LDGL` at its start.
pub fn uuid(table: TableId) -> String {
    let (high, low) = (table.0 >> 48, table.0 & ((1 << 48) - 1));
    format!("{}{high:04x}{}{low:012x}", &UUID_PREFIX[..9], &UUID_PREFIX[13..])
}

pub fn table_of_uuid(text: &str) -> Option<TableId> {
    let digits = format!("{}{}", text.get(9..13)?, text.get(24..)?);
    Some(TableId(u64::from_str_radix(&digits, 16).ok()?)).filter(|table| uuid(*table) == text)
}

/// The table's location, and the only folder from which engines may add files.
pub fn location(lake: &Lake, table: TableId) -> String {
    format!("{}{}/foreign", lake.uri(), layout::home(table.into()))
}

/// What Java clients are shown as a namespace's location. To ask for a table there is to ask for none.
///
/// Trino stages a table only if it has a location. Otherwise a failed CREATE TABLE AS leaves it, empty.
pub fn any_location(lake: &Lake) -> String {
    format!("{}chosen-by-the-catalog", lake.uri())
}

pub fn id_of_twin(version: Version) -> SnapshotId {
    FIRST_TWIN - version
}

/// The version that a snapshot shows. The ids of twins count down from the signpost's.
pub fn version_shown(snapshot: Version) -> Version {
    FIRST_TWIN.checked_sub(snapshot).map_or(snapshot, |version| version.min(snapshot))
}

/// Makes some snapshots unreadable, by the name of a list that says why.
pub fn withhold_lists(metadata: &mut Value, name: impl Fn(SnapshotId) -> Option<&'static str>) {
    for snapshot in metadata["snapshots"].as_array_mut().into_iter().flatten() {
        if let Some(name) = snapshot["snapshot-id"].as_u64().and_then(&name) {
            snapshot["manifest-list"] = name.into();
        }
    }
}

/// Puts [places](super::places) after the signpost. Like that, they are nobody's ancestors.
pub fn add_lost_places(metadata: &mut Value, lost: &[SnapshotId]) {
    let snapshots = metadata["snapshots"].as_array_mut();
    let Some(snapshots) = snapshots.filter(|it| !it.is_empty()) else { return };
    let like_the_signpost = |id: &SnapshotId| {
        let mut place = snapshots[0].clone();
        (place["snapshot-id"], place["manifest-list"]) = ((*id).into(), LOST_PLACE.into());
        place
    };
    let places = Vec::from_iter(lost.iter().map(like_the_signpost));
    snapshots.splice(1..1, places);
}

/// One version of a table, as a load presents it.
pub struct Metadata<'a> {
    pub lake: &'a Lake,
    pub table: TableId,
    pub definition: &'a Definition,
    pub version: Version,
    pub time: Time,
    pub day: u64,
}

impl Metadata<'_> {
    pub fn properties(&self) -> Properties {
        let (time, revision) = (self.lake.logs().objects().now(), self.definition.revision);
        let folder = layout::Load { time, version: self.version, revision }.folder();
        properties::shown(self.definition, &format!("{}/{folder}", location(self.lake, self.table)))
    }

    /// What an engine finds for any time before the current snapshot's. It cannot be read, and its
    /// name says what to do. The history has gaps, so an answer from it could be the wrong version,
    /// and DuckDB takes no answer to mean no rows.
    pub fn signpost(&self) -> Value {
        let folder = layout::cache(self.table, self.day);
        json!({
            "snapshot-id": SIGNPOST,
            "sequence-number": 0,
            "timestamp-ms": 0,
            "schema-id": self.definition.revision,
            "manifest-list": format!("{}{folder}put-the-time-in-the-name-after-an-at-sign", self.lake.uri()),
            "summary": {"operation": "append"},
        })
    }

    fn snapshot(&self, snapshot: &Snapshot, parent: Option<&Snapshot>) -> Value {
        let list = snapshot.list_key.as_ref().map(|key| format!("{}{key}", self.lake.uri()));
        let mut summary = json!(snapshot.labels);
        summary["operation"] = json!(snapshot.operation);
        if let Some(totals) = snapshot.totals {
            summary["total-data-files"] = totals.data_files.to_string().into();
            summary["total-records"] = totals.rows.to_string().into();
            summary["total-delete-files"] = totals.delete_files.to_string().into();
            summary["total-position-deletes"] = totals.dead_rows.to_string().into();
            summary["total-equality-deletes"] = "0".into();
        }
        let mut rendered = json!({
            "snapshot-id": snapshot.id,
            "sequence-number": snapshot.version,
            "timestamp-ms": snapshot.time.0 / 1000,
            "schema-id": snapshot.revision,
            "manifest-list": list.as_deref().unwrap_or(UNKNOWN_APPENDS),
            "summary": summary,
        });
        if let Some(parent) = parent {
            rendered["parent-snapshot-id"] = parent.id.into();
        }
        rendered
    }

    /// For an export. It has no signpost, and steers no writer to the catalog's folders.
    pub fn standalone(&self, location: &str, schemas: &[Schema], history: &[Snapshot]) -> Value {
        let mut metadata = self.with_log(schemas, history);
        metadata["location"] = location.into();
        metadata["properties"] = json!(properties::exported(self.definition));
        for list in ["snapshots", "snapshot-log"] {
            if let Some(entries) = metadata.get_mut(list).and_then(Value::as_array_mut) {
                entries.retain(|it| it["snapshot-id"] != SIGNPOST);
            }
        }
        metadata
    }

    /// A time after the version's finds the signpost too, since a commit that is dated before it may be
    /// on its way. In a backup every time does, since a later round may bring any commit.
    pub fn render(&self, schemas: &[Schema], history: &[Snapshot]) -> Value {
        let mut metadata = self.with_log(schemas, history);
        if self.lake.logs().objects().is_backup() {
            metadata["snapshot-log"] = json!([{"snapshot-id": SIGNPOST, "timestamp-ms": 0}]);
            if history.is_empty() {
                metadata["snapshots"] = json!([self.signpost()]);
            }
        } else if let Some(log) = metadata.get_mut("snapshot-log").and_then(Value::as_array_mut) {
            log.push(json!({"snapshot-id": SIGNPOST, "timestamp-ms": self.time.0 / 1000 + 1}));
        }
        metadata
    }

    fn with_log(&self, schemas: &[Schema], history: &[Snapshot]) -> Value {
        let parents = [None].into_iter().chain(history.iter().map(Some));
        let snapshots = history.iter().zip(parents).map(|(it, parent)| self.snapshot(it, parent));
        let signpost = history.last().map(|_| self.signpost());
        let snapshots = Vec::from_iter(signpost.into_iter().chain(snapshots));
        let order = SortOrder::of(self.definition);
        let mut orders = vec![json!({"order-id": 0, "fields": []})];
        orders.extend((order.id() > 0).then(|| json!({"order-id": 1, "fields": order.fields})));
        let mut metadata = json!({
            "format-version": 2,
            "table-uuid": uuid(self.table),
            "location": location(self.lake, self.table),
            "last-sequence-number": self.version,
            "last-updated-ms": self.time.0 / 1000,
            "last-column-id": self.definition.next_column - 1,
            "schemas": schemas,
            "current-schema-id": self.definition.revision,
            "partition-specs": [{"spec-id": SPEC_ID, "fields": []}],
            "default-spec-id": SPEC_ID,
            "last-partition-id": LAST_PARTITION_ID,
            "sort-orders": orders,
            "default-sort-order-id": order.id(),
            "properties": self.properties(),
            "snapshots": snapshots,
        });
        // An engine that stages a table sends back the specs that it was shown.
        if self.version > 0 {
            buckets::add_spec(&mut metadata, self.definition);
        }
        if let Some(Snapshot { id, version, .. }) = history.last() {
            metadata["current-snapshot-id"] = json!(id);
            metadata["refs"] = json!({"main": {"snapshot-id": id, "type": "branch"}});
            metadata["snapshot-log"] = json!([
                {"snapshot-id": SIGNPOST, "timestamp-ms": 0},
                {"snapshot-id": version, "timestamp-ms": self.time.0 / 1000},
            ]);
        }
        metadata
    }
}

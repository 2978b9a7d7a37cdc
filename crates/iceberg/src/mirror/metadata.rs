//! Iceberg's table metadata, and where a table's things lie. No I/O.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ledgerline::{Definition, Lake, TableId, Time, Version};
use ledgerline_format::layout;
use serde_json::{Value, json};

use super::history::{Snapshot, SnapshotId};
use crate::notes::SortOrder;
use crate::properties::{self, Properties};
use crate::schema::Schema;

/// A list that does not exist. It is not in the bucket, since Spark leaves the name out of a 404.
const UNKNOWN_APPENDS: &str = "/these-appends-are-unknown-so-start-from-a-later-snapshot";
const LOST_PLACE: &str = "/this-place-is-forgotten-so-start-a-new-stream";
const CLOCK_AHEAD: &str =
    "/duckdb-s-clock-is-ahead-of-the-lake-s-so-set-it-or-name-a-version-after-an-at-sign";
const CLOCK_BEHIND: &str = "/duckdb-s-clock-is-behind-or-it-began-long-ago-so-set-it-begin-again-or-put-the-time-in-the-name";
pub const NULL_LISTS: &str = "/this-table-now-has-null-lists-that-pyiceberg-would-read-as-empty";
const SIGNPOST: i64 = i64::MAX;
/// The id of a twin of version 0.
const FIRST_TWIN: u64 = SIGNPOST.cast_unsigned() - 1;
/// Between the ids of versions and those of twins, and no other snapshot's.
const LATE_SIGNPOST: u64 = (1 << 62) - 1;
const EARLY_SIGNPOST: u64 = LATE_SIGNPOST - 1;
const YEAR_9999_MS: i64 = 253_370_764_800_000;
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

/// A version that DuckDB is to read if its transaction began at this time, or before a later twin's.
pub struct Twin {
    pub version: Version,
    pub since: Time,
    pub list_key: String,
}

/// The version that a snapshot shows. The ids of twins count down from the signpost's.
pub fn version_shown(snapshot: Version) -> Version {
    FIRST_TWIN.checked_sub(snapshot).map_or(snapshot, |version| version.min(snapshot))
}

/// Logs [twins](super::twins), given newest first, before the current snapshot.
///
/// A twin's own time is in the far future, which makes DuckDB refuse it to a query that names a
/// time. Other engines would not, and must not see it.
///
/// For any time after `closed`, it logs a snapshot that cannot be read.
pub fn backdate(
    metadata: &mut Value,
    lake: &Lake,
    twins: &[Twin],
    closed: Option<Time>,
) -> Option<()> {
    let late = json!({
        "snapshot-id": LATE_SIGNPOST,
        "sequence-number": 0,
        "timestamp-ms": 0,
        "schema-id": metadata["current-schema-id"],
        "manifest-list": CLOCK_AHEAD,
        "summary": {"operation": "append"},
    });
    if metadata["snapshot-log"].is_null() {
        // Version 0 has no snapshot. Its twin stands for all earlier times.
        let (mut twin, list) = (late.clone(), format!("{}{}", lake.uri(), twins.first()?.list_key));
        (twin["snapshot-id"], twin["manifest-list"]) = (FIRST_TWIN.into(), list.into());
        metadata["snapshots"] = json!([twin]);
        metadata["snapshot-log"] = json!([{"snapshot-id": FIRST_TWIN, "timestamp-ms": 0}]);
    } else {
        add_twins(metadata, lake, twins)?;
    }
    let from = closed?.0 / 1000 + 1;
    let log = metadata["snapshot-log"].as_array_mut()?;
    log.retain(|entry| entry["timestamp-ms"].as_i64() < Some(from));
    log.push(json!({"snapshot-id": LATE_SIGNPOST, "timestamp-ms": from}));
    metadata["snapshots"].as_array_mut()?.insert(0, late);
    Some(())
}

fn add_twins(metadata: &mut Value, lake: &Lake, twins: &[Twin]) -> Option<()> {
    let current = metadata["snapshots"].as_array()?.last()?.clone();
    let mut until = metadata["snapshot-log"].as_array()?.last()?["timestamp-ms"].as_i64()?;
    for Twin { version, since, list_key } in twins {
        let (id, since) = (FIRST_TWIN - version, (since.0 / 1000).max(1));
        // Of two in one millisecond, only the newer is ever meant.
        if since >= until {
            continue;
        }
        until = since;
        let mut twin = current.clone();
        (twin["snapshot-id"], twin["timestamp-ms"]) = (id.into(), YEAR_9999_MS.into());
        twin["manifest-list"] = format!("{}{list_key}", lake.uri()).into();
        twin["summary"] = json!({"operation": "append"});
        let entry = json!({"snapshot-id": id, "timestamp-ms": since});
        metadata["snapshot-log"].as_array_mut()?.insert(1, entry);
        metadata["snapshots"].as_array_mut()?.insert(1, twin);
    }
    Some(())
}

/// Before the time of the newest twin, logs a snapshot that cannot be read for all but these moments.
pub fn withhold_old_twins(
    metadata: &mut Value,
    twins: &[Twin],
    moments: &[RangeInclusive<Time>],
) -> Option<()> {
    let [newest, _, ..] = twins else { return None };
    let moments =
        Vec::from_iter(moments.iter().map(|it| it.start().0 / 1000..it.end().0 / 1000 + 1));
    let log = metadata["snapshot-log"].as_array_mut()?;
    let entry = |it: &Value| it["timestamp-ms"].as_i64().zip(it["snapshot-id"].as_u64());
    let old = Vec::from_iter(log.iter().filter_map(entry));
    let ends = moments.iter().flat_map(|it| [it.start, it.end]);
    let until = newest.since.0 / 1000;
    let times = BTreeSet::from_iter(old.iter().map(|it| it.0).chain(ends.filter(|it| *it < until)));
    log.clear();
    for time in times {
        let (_, id) = *old.iter().rfind(|it| it.0 <= time)?;
        let stays = id == SIGNPOST.cast_unsigned()
            || time >= until
            || moments.iter().any(|it| it.contains(&time));
        log.push(
            json!({"snapshot-id": if stays { id } else { EARLY_SIGNPOST }, "timestamp-ms": time}),
        );
    }
    let snapshots = metadata["snapshots"].as_array_mut()?;
    let mut early = snapshots.first()?.clone();
    (early["snapshot-id"], early["manifest-list"]) = (EARLY_SIGNPOST.into(), CLOCK_BEHIND.into());
    snapshots.insert(0, early);
    Some(())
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
    fn signpost(&self) -> Value {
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
        let mut summary = json!({"operation": snapshot.operation});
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

    pub fn render(&self, schemas: &[Schema], history: &[Snapshot]) -> Value {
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
            "partition-specs": [{"spec-id": 0, "fields": []}],
            "default-spec-id": 0,
            "last-partition-id": 999,
            "sort-orders": orders,
            "default-sort-order-id": order.id(),
            "properties": self.properties(),
            "snapshots": snapshots,
        });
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

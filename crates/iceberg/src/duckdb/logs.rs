//! The logs in which DuckDB looks up the moment when its transaction began. No I/O.
//!
//! DuckDB 1.5 looks in the log of snapshots, and so does its `AT`. DuckDB 2.0 looks in the log of
//! metadata files, and then reads that file as if it had loaded it.

use std::collections::BTreeSet;

use itertools::Itertools;
use ledgerline::{Lake, Time};
use serde_json::{Value, json};

use crate::mirror::Served;
use crate::mirror::history::SnapshotId;
use crate::mirror::metadata::{Metadata, SIGNPOST, id_of_twin, withhold_lists};
use crate::mirror::twins::{Twin, Twins};

const YEAR_9999_MS: i64 = 253_370_764_800_000;
const LOG_IS_OFF: &str = "/this-query-might-see-a-transaction-in-one-table-and-not-in-another-so-set-\
                          iceberg_use_metadata_log-to-true";

/// What DuckDB finds for a moment that has no twin: a file that is missing, and whose name says why.
#[derive(Clone, Copy, PartialEq)]
pub struct Refusal {
    /// Between the ids of versions and those of twins, and no other snapshot's.
    id: SnapshotId,
    pub name: &'static str,
}

const CLOCK_AHEAD: Refusal = Refusal {
    id: (1 << 62) - 1,
    name: "/duckdb-s-clock-is-ahead-of-the-lake-s-so-set-it-or-name-a-version-after-an-at-sign",
};
const CLOCK_BEHIND: Refusal = Refusal {
    id: (1 << 62) - 2,
    name: "/duckdb-s-clock-is-behind-or-it-began-long-ago-so-set-it-begin-again-or-put-the-time-in-the-name",
};
const TOO_EARLY: Refusal = Refusal {
    id: (1 << 62) - 3,
    name: "/begin-again-or-put-the-time-in-the-name-after-an-at-sign",
};

/// What is shown from each millisecond on, oldest first.
pub fn stretches(of: &Twins) -> Vec<(i64, Result<&Twin, Refusal>)> {
    let ms = |time: Time| (time.0 / 1000).max(0);
    let moments = Vec::from_iter(of.moments.iter().map(|it| ms(*it.start())..ms(*it.end()) + 1));
    let late = of.closed.map(|closed| ms(closed) + 1);
    let changes = moments.iter().flat_map(|it| [it.start, it.end]).chain(late).chain([0]);
    let changes = BTreeSet::from_iter(changes.chain(of.all.iter().map(|twin| ms(twin.since))));
    let shown = |time: i64| match of.all.iter().find_position(|twin| ms(twin.since) <= time) {
        _ if late.is_some_and(|late| time >= late) => Err(CLOCK_AHEAD),
        None => Err(TOO_EARLY),
        Some((1.., _)) if !moments.iter().any(|it| it.contains(&time)) => Err(CLOCK_BEHIND),
        Some((_, twin)) => Ok(twin),
    };
    changes.into_iter().map(|time| (time, shown(time))).dedup_by(|a, b| a.1 == b.1).collect()
}

/// A twin's own time is in the far future, so that a query which names a time [misses](super::misses)
/// the table. Other engines would read it, and must not see it. A backup shows only twins.
pub fn log_snapshots(metadata: &mut Value, lake: &Lake, twins: &Twins) -> Option<()> {
    let newest = twins.all.first()?;
    let saved = metadata["last-updated-ms"].as_i64()?;
    let (schema, mut log) = (metadata["current-schema-id"].clone(), Vec::new());
    let snapshots = metadata["snapshots"].as_array_mut()?;
    let (mut added, is_backup) = (BTreeSet::new(), lake.logs().objects().is_backup());
    let mut stretches = stretches(twins).into_iter().peekable();
    while let Some((from, shown)) = stretches.next() {
        let (id, list, time) = match shown {
            // Version 0 has no snapshot of its own, and is right for any earlier time.
            Ok(twin) => {
                let time = if newest.version == 0 && !is_backup { 0 } else { YEAR_9999_MS };
                (id_of_twin(twin.version), format!("{}{}", lake.uri(), twin.list_key), time)
            }
            Err(refusal) => (refusal.id, refusal.name.to_owned(), 0),
        };
        let reaches_its_time = stretches.peek().is_none_or(|(until, _)| saved < *until);
        let is_current =
            shown == Ok(newest) && newest.version > 0 && reaches_its_time && !is_backup;
        if !is_current || from < saved {
            log.push(json!({"snapshot-id": id, "timestamp-ms": from}));
        }
        if is_current {
            log.push(json!({"snapshot-id": newest.version, "timestamp-ms": saved.max(from)}));
        }
        if added.insert(id) {
            let sequence = shown.map_or(0, |_| newest.version);
            snapshots.insert(0, snapshot(id, sequence, time, &schema, &list));
        }
    }
    metadata["snapshot-log"] = log.into();
    Some(())
}

/// Dates the table ahead, so that DuckDB always looks in the log.
pub fn log_metadata(metadata: &mut Value, files: Vec<(i64, String)>, twins: &Twins) {
    let entry = |(from, file)| json!({"timestamp-ms": from, "metadata-file": file});
    metadata["metadata-log"] = files.into_iter().map(entry).collect();
    metadata["last-updated-ms"] = YEAR_9999_MS.into();
    // If it is told not to look, it reads the current snapshot. Tables that have had no transaction
    // since it connected all have the same ones.
    if twins.may_have_new_transactions {
        let current = metadata["current-snapshot-id"].as_u64();
        withhold_lists(metadata, |id| (Some(id) == current).then_some(LOG_IS_OFF));
    }
}

/// The file for a twin, given the metadata of the latest version.
pub fn metadata_of_twin(served: &Served, latest: &Value, twin: &Twin) -> Value {
    match twin.version == served.version() {
        true => latest.clone(),
        false => older_metadata(served, latest, twin),
    }
}

/// No time can be looked up in it.
fn older_metadata(served: &Served, latest: &Value, twin: &Twin) -> Value {
    let (id, version) = (id_of_twin(twin.version), twin.version);
    let older = Metadata { version, ..served.metadata() };
    let (schema, list) =
        (&latest["current-schema-id"], older.lake.uri().to_owned() + &twin.list_key);
    let mut metadata = older.render(&[], &[]);
    served.steer_duckdb(&mut metadata);
    metadata["schemas"] = latest["schemas"].clone();
    metadata["snapshots"] = json!([older.signpost(), snapshot(id, version, 0, schema, &list)]);
    metadata["snapshot-log"] = json!([{"snapshot-id": SIGNPOST, "timestamp-ms": 0}]);
    metadata["current-snapshot-id"] = id.into();
    metadata["refs"] = json!({"main": {"snapshot-id": id, "type": "branch"}});
    metadata
}

fn snapshot(id: SnapshotId, sequence: u64, time: i64, schema: &Value, list: &str) -> Value {
    json!({
        "snapshot-id": id,
        "sequence-number": sequence,
        "timestamp-ms": time,
        "schema-id": schema,
        "manifest-list": list,
        "summary": {"operation": "append"},
    })
}

//! A snapshot for version 0, which Java clients are shown.
//!
//! Spark reads no list of a table without a snapshot, so such a table could not be
//! [revoked](crate::whole).
//! Every later history descends from it, since a stream or a rewrite may have begun there.

use ledgerline_bucket::Hedging;
use ledgerline_format::layout;
use serde_json::{Value, json};

use super::{Mirrors, Served, encode, history};
use crate::failure::Result;

impl Mirrors {
    pub async fn add_origin(&self, served: &Served, metadata: &mut Value) -> Result<()> {
        let (table, day) = (served.view.table(), served.mirror.day);
        let (lake, id) = (table.lake(), history::id_of_tip(table.id(), 0));
        let key = layout::cache(table.id(), day) + "no-files.avro";
        if self.origins.lock().get(&table.id()) != Some(&day) {
            let list = encode::manifest_list(lake.uri(), (id, 0), &[]);
            lake.logs().objects().put(&key, list.into(), Hedging::Normal).await?;
            self.origins.lock().put(table.id(), day);
        }
        if served.version() == 0 {
            metadata["current-snapshot-id"] = id.into();
            metadata["refs"] = json!({"main": {"snapshot-id": id, "type": "branch"}});
        }
        let origin = json!({
            "snapshot-id": id,
            "sequence-number": 0,
            "timestamp-ms": 0,
            "schema-id": metadata["current-schema-id"],
            "manifest-list": format!("{}{key}", lake.uri()),
            "summary": {"operation": "append", "total-records": "0"},
        });
        if let Some(snapshots) = metadata["snapshots"].as_array_mut() {
            let place = snapshots.partition_point(|it| it["sequence-number"] == 0);
            if let Some(first) = snapshots.get_mut(place) {
                first["parent-snapshot-id"] = id.into();
            }
            snapshots.insert(place, origin);
        }
        Ok(())
    }
}

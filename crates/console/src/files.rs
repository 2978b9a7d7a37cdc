//! How large a table's files are.

use ledgerline_format::{IdSet, Result};
use ledgerline_log::Target;
use serde::Serialize;

use crate::Subject;

/// Of a table with more files than this, only the newest are measured.
const MOST_MEASURED: usize = 50_000;
/// Where each class of sizes ends, but for the last.
const LIMITS: [u64; 7] = [64 << 10, 256 << 10, 1 << 20, 4 << 20, 16 << 20, 64 << 20, 256 << 20];

#[derive(Serialize)]
pub struct Sizes {
    total: u64,
    measured: usize,
    limits: [u64; LIMITS.len()],
    counts: [u64; LIMITS.len() + 1],
}

impl Subject {
    pub(crate) async fn sizes(&self, name: &str) -> Result<Sizes> {
        let table = self.table_id(name).await?;
        let view = self.lake.logs().view(table, Target::Latest).await?;
        let (manifests, base) = (self.lake.logs().manifests(), &view.base.manifest);
        let ids = manifests.ids(table, base, &view.tail).await?;
        let newest = IdSet::from_iter(ids.iter().rev().take(MOST_MEASURED));
        let files = manifests.files_by_id(table, base, &view.tail, &newest).await?;
        let mut counts = [0; LIMITS.len() + 1];
        for live in &files {
            counts[LIMITS.partition_point(|&limit| limit <= live.file.bytes)] += 1;
        }
        Ok(Sizes { total: ids.len(), measured: files.len(), limits: LIMITS, counts })
    }
}

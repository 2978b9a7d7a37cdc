//! What a damaged folder can still tell, before it is given up.
//!
//! It may be the last to know of some writes: one of the others never had them, and the other has
//! come back from an old disk. Damage seldom takes both a shard's log and its objects.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use super::log::{Mark, committed_in};
use crate::map::ShardId;
use crate::shard::Machine;
use crate::{Result, disk, logs};

/// For each shard in turn, the last entry that the folder shows to have been committed.
pub fn committed(folder: &Path, shards: ShardId) -> Vec<Mark> {
    let logs = legible(|| logs::as_found(&folder.join("data")));
    let of_shard = |shard| {
        let logged = logs.as_ref().and_then(|logs| legible(|| committed_in(logs, shard)));
        let applied = |generation| {
            let keyspace = disk::keyspace_as_found(folder, shard, generation)?;
            Ok(Mark::of(Machine::open(Arc::new(keyspace))?.applied()))
        };
        let generations = disk::generations(folder, shard).unwrap_or_default();
        let applied = generations.into_iter().filter_map(|it| legible(|| applied(it)));
        applied.chain(logged).max().unwrap_or_default()
    };
    (0..shards).map(of_shard).collect()
}

/// The engines panic on some garbled files.
fn legible<T>(read: impl FnOnce() -> Result<T>) -> Option<T> {
    catch_unwind(AssertUnwindSafe(read)).ok()?.ok()
}

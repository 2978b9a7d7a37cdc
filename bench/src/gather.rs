//! Brings the records of several machines to one, through the bucket that they share.

use std::path::Path;

use anyhow::{Context, Result};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_bucket::Hedging;

use crate::plan::{PLAN_FILE, Plan, connect};
use crate::preload::{keys_under, plain};
use crate::record::files_named;

const PREFIX: &str = "bench/records/";
const AT_ONCE: usize = 32;

/// The plan goes last, since `check` counts the plans to see that every machine has finished.
pub async fn send(plan: &Plan, folder: &Path) -> Result<()> {
    let objects = plain(connect(&plan.lake)?);
    let records = files_named(&[folder.to_owned()], ".jsonl")?;
    for file in records.into_iter().chain([folder.join(PLAN_FILE)]) {
        let key = format!("{PREFIX}{}/{}", plan.machine, file.strip_prefix(folder)?.display());
        objects.put(&key, std::fs::read(&file)?.into(), Hedging::Idle).await?;
    }
    Ok(())
}

pub async fn fetch(lake: &str, folder: &Path) -> Result<()> {
    let bucket = connect(lake)?;
    let (keys, objects) = (keys_under(&*bucket, PREFIX).await?, plain(bucket));
    let fetch = async |key: String| {
        let object = objects.get(&key, None, Hedging::Idle).await?.context("a record has gone")?;
        let file = folder.join(&key[PREFIX.len()..]);
        std::fs::create_dir_all(file.parent().unwrap_or(folder))?;
        Ok(std::fs::write(file, object.bytes)?)
    };
    stream::iter(keys).map(fetch).buffer_unordered(AT_ONCE).try_collect().await
}

//! Refuses the files that Databricks' readers of a Parquet folder would pass over.
//!
//! A job there puts `_started_ID` beside its files, which have `-tid-ID-` in their names. It ends
//! with `_committed_ID`, which lists the files that it has added and those that it has removed.

use std::collections::{HashMap, HashSet};

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Lake, Result, TableId};
use ledgerline_bucket::Hedging;
use ledgerline_data::Source;
use ledgerline_format::Location;
use serde::Deserialize;

use super::find::Found;
use crate::invalid;

const STARTED: &str = "_started_";
const COMMITTED: &str = "_committed_";
const MARKERS_AT_ONCE: usize = 64;

#[derive(Default, Deserialize)]
struct Committed {
    added: HashSet<String>,
    removed: Vec<String>,
}

/// The job that wrote a file, if its name tells.
pub fn job_of(uri: &str) -> Option<&str> {
    Some(split(uri).1.split_once("-tid-")?.1.split_once('-')?.0)
}

/// `others` are the URIs of whatever else lies in the folders of `files`.
pub async fn refuse_uncommitted(lake: &Lake, files: &[Found], others: &[String]) -> Result<()> {
    let named = |start| others.iter().filter(move |uri| split(uri).1.starts_with(start));
    let started: HashSet<_> = named(STARTED).collect();
    let reads = Vec::from_iter(named(COMMITTED).map(|uri| read(lake, uri)));
    let committed: HashMap<_, _> =
        stream::iter(reads).buffered(MARKERS_AT_ONCE).try_collect().await?;
    let removed: HashSet<_> = (committed.iter())
        .flat_map(|(uri, job)| job.removed.iter().map(|name| (split(uri).0, name.as_str())))
        .collect();
    for Found { uri, .. } in files {
        let (folder, name) = split(uri);
        let is_added = |job| match committed.get(format!("{folder}/{COMMITTED}{job}").as_str()) {
            Some(job) => job.added.contains(name),
            None => !started.contains(&format!("{folder}/{STARTED}{job}")),
        };
        let why = match removed.contains(&(folder, name)) {
            true => "a later job has removed it",
            false if job_of(uri).is_none_or(is_added) => continue,
            false => "its job has not committed it",
        };
        return Err(invalid(format!(
            "Databricks would not read {uri}, as the markers beside it say that {why}: let its \
             jobs end, and VACUUM the folder there or move such files away"
        )));
    }
    Ok(())
}

async fn read<'a>(lake: &Lake, uri: &'a str) -> Result<(&'a str, Committed)> {
    let (folder, name) = split(uri);
    let Source { objects, key } =
        lake.source(TableId(0), &Location::Imported(format!("{folder}/")))?;
    let marker = objects.get(&(key + name), None, Hedging::Normal).await?;
    let job = marker.and_then(|it| match it.bytes.is_empty() {
        true => Some(Committed::default()),
        false => serde_json::from_slice(&it.bytes).ok(),
    });
    let unread = || invalid(format!("Databricks' marker {uri} does not say which files count"));
    Ok((uri, job.ok_or_else(unread)?))
}

/// A file's folder, and its name.
fn split(uri: &str) -> (&str, &str) {
    uri.rsplit_once('/').unwrap_or(("", uri))
}

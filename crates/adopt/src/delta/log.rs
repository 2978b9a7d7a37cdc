//! Replays a Delta log from its newest checkpoint.
//!
//! A listing only finds that checkpoint. The commits after it are read until one is missing, so a
//! listing that lags hides none.

use std::collections::BTreeMap;
use std::future::ready;

use arrow::json::LineDelimitedWriter;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledgerline::Result;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::Value as Json;

use crate::inventory::{malformed, normal};
use crate::store::{METADATA_AT_ONCE, Store, batches, decode, each};

/// What is read of a checkpoint. Statistics come from the files themselves.
const COLUMNS: [&str; 8] = [
    "add.path",
    "add.size",
    "add.partitionValues",
    "add.deletionVector",
    "add.modificationTime",
    "metaData",
    "protocol",
    "sidecar",
];

/// A table at its latest version.
pub struct Snapshot {
    pub version: u64,
    pub protocol: Protocol,
    pub metadata: Metadata,
    /// With their URIs, in the order in which they were added.
    pub files: Vec<(String, Add)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Protocol {
    pub min_reader_version: u32,
    pub reader_features: Option<Vec<String>>,
    pub writer_features: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Metadata {
    pub id: String,
    /// A table that is being created may have none yet.
    pub schema_string: Option<String>,
    #[serde(default)]
    pub partition_columns: Vec<String>,
    #[serde(default)]
    pub configuration: BTreeMap<String, Option<String>>,
}

impl Metadata {
    pub fn setting(&self, name: &str) -> Option<&str> {
        self.configuration.get(name)?.as_deref()
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Add {
    path: String,
    pub size: u64,
    #[serde(default)]
    pub partition_values: BTreeMap<String, Option<String>>,
    pub deletion_vector: Option<Vector>,
    #[serde(default)]
    modification_time: i64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Vector {
    pub storage_type: String,
    pub path_or_inline_dv: String,
    pub offset: Option<u32>,
    pub size_in_bytes: u32,
    pub cardinality: u64,
}

/// A file that is removed, or that holds part of a checkpoint.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Reference {
    path: String,
    deletion_vector: Option<Vector>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Action {
    add: Option<Add>,
    remove: Option<Reference>,
    meta_data: Option<Metadata>,
    protocol: Option<Protocol>,
    sidecar: Option<Reference>,
}

/// A file is known by its URI together with its deletion vector.
type Key = (String, Option<(String, Option<u32>)>);

#[derive(Default)]
struct Replay {
    protocol: Option<Protocol>,
    metadata: Option<Metadata>,
    files: BTreeMap<Key, Add>,
    sidecars: Vec<String>,
}

impl Replay {
    fn apply(&mut self, root: &str, actions: Vec<Action>) -> Result<()> {
        let key = |path: &str, vector: &Option<Vector>| -> Result<Key> {
            let vector = vector.as_ref().map(|it| (it.path_or_inline_dv.clone(), it.offset));
            Ok((resolve(root, path)?, vector))
        };
        for remove in actions.iter().filter_map(|action| action.remove.as_ref()) {
            self.files.remove(&key(&remove.path, &remove.deletion_vector)?);
        }
        for Action { add, meta_data, protocol, sidecar, .. } in actions {
            if let Some(add) = add {
                self.files.insert(key(&add.path, &add.deletion_vector)?, add);
            }
            self.metadata = meta_data.or(self.metadata.take());
            self.protocol = protocol.or(self.protocol.take());
            let folder = format!("{root}_delta_log/_sidecars/");
            self.sidecars.extend(sidecar.map(|it| resolve(&folder, &it.path)).transpose()?);
        }
        Ok(())
    }
}

/// None if the folder has no log.
pub async fn replay(store: Store<'_>, root: &str) -> Result<Option<Snapshot>> {
    let folder = format!("{root}_delta_log/");
    let hint = store.find(&format!("{folder}_last_checkpoint"), None).await?;
    let names = names(store, &folder, hint.as_deref()).await?;
    let (mut version, mut state) = (None, Replay::default());
    if let Some((newest, parts)) = newest_checkpoint(&names) {
        version = Some(newest);
        let mut uris = Vec::from_iter(parts.iter().map(|name| format!("{folder}{name}")));
        // The checkpoint, and then its sidecars.
        for _ in 0..2 {
            let reads =
                uris.into_iter().map(async |uri| actions(store.get(&uri, None).await?, uri).await);
            let mut parts = each(METADATA_AT_ONCE, Vec::from_iter(reads));
            while let Some(actions) = parts.try_next().await? {
                state.apply(root, actions)?;
            }
            uris = std::mem::take(&mut state.sidecars);
        }
    }
    let uris =
        (version.map_or(0, |version| version + 1)..).map(|at| format!("{folder}{at:020}.json"));
    let commits = stream::iter(uris).map(|uri| commit(store, uri)).buffered(METADATA_AT_ONCE);
    let mut commits = commits.try_take_while(|commit| ready(Ok(commit.is_some())));
    while let Some(actions) = commits.try_next().await? {
        state.apply(root, actions.unwrap_or_default())?;
        version = Some(version.map_or(0, |version| version + 1));
    }
    if let Some(listed) =
        names.iter().filter_map(|name| version_of(name)).max().filter(|it| Some(*it) > version)
    {
        return Err(malformed(&folder, format!("it lacks a commit before version {listed}")));
    }
    let Some(version) = version else {
        return hint.map_or(Ok(None), |_| Err(malformed(&folder, "it lacks its checkpoint")));
    };
    let described = state.protocol.zip(state.metadata);
    let (protocol, metadata) = described.ok_or_else(|| malformed(&folder, "it has no schema"))?;
    let mut files = Vec::from_iter(state.files.into_iter().map(|((uri, _), add)| (uri, add)));
    files.sort_by_key(|(_, add)| add.modification_time);
    Ok(Some(Snapshot { version, protocol, metadata, files }))
}

/// The URI of a path in the log, which is percent-encoded and may be relative.
pub fn resolve(folder: &str, path: &str) -> Result<String> {
    let decoded = percent_decode_str(path).decode_utf8().map_err(|error| malformed(path, error))?;
    let is_absolute = path.starts_with('/') || path.starts_with("file:") || path.contains("://");
    Ok(if is_absolute { normal(&decoded) } else { format!("{folder}{decoded}") })
}

/// The names in the log from the checkpoint that `_last_checkpoint` tells of, with that one's own.
/// That file only saves time, so one that cannot be read has the whole log listed.
async fn names(store: Store<'_>, folder: &str, hint: Option<&[u8]>) -> Result<Vec<String>> {
    let hint: Json = hint.and_then(|hint| serde_json::from_slice(hint).ok()).unwrap_or_default();
    let from = hint["version"].as_u64().map(|version| format!("{version:020}"));
    let (mut names, mut after) = (Vec::new(), from.clone());
    while let page = store.list(folder, after.as_deref()).await?
        && let Some((last, _)) = page.last()
    {
        after = Some(last.clone());
        names.extend(page.iter().filter(|(_, bytes)| *bytes > 0).map(|(name, _)| name.clone()));
    }
    if let Some(from) = from.filter(|_| newest_checkpoint(&names).is_none()) {
        match (hint["v2Checkpoint"]["path"].as_str(), hint["parts"].as_u64()) {
            (Some(path), _) => names.extend(path.rsplit('/').next().map(String::from)),
            (_, Some(of @ 2..100_000)) => {
                names.extend(
                    (1..=of).map(|at| format!("{from}.checkpoint.{at:010}.{of:010}.parquet")),
                );
            }
            _ => names.push(format!("{from}.checkpoint.parquet")),
        }
    }
    Ok(names)
}

/// The version of a commit or a checkpoint.
fn version_of(name: &str) -> Option<u64> {
    let (version, rest) = name.split_once('.')?;
    let counts = version.len() == 20 && (rest == "json" || rest.starts_with("checkpoint."));
    version.parse().ok().filter(|_| counts)
}

/// The version and the files of the newest checkpoint that has all its parts.
fn newest_checkpoint(names: &[String]) -> Option<(u64, Vec<&String>)> {
    let mut checkpoints = BTreeMap::<(u64, usize), Vec<&String>>::new();
    for name in names {
        let count = match name.split('.').collect_vec()[..] {
            [_, "checkpoint", "parquet"] | [_, "checkpoint", _, "parquet" | "json"] => Some(1),
            [_, "checkpoint", _, count, "parquet"] => count.parse().ok(),
            _ => None,
        };
        if let Some(key) = version_of(name).zip(count) {
            checkpoints.entry(key).or_default().push(name);
        }
    }
    let ((version, count), mut parts) =
        checkpoints.into_iter().rfind(|((_, count), parts)| parts.len() >= *count)?;
    parts.truncate(count);
    Some((version, parts))
}

async fn commit(store: Store<'_>, uri: String) -> Result<Option<Vec<Action>>> {
    let Some(bytes) = store.find(&uri, None).await? else { return Ok(None) };
    if bytes.trim_ascii().is_empty() {
        return Err(malformed(&uri, "it is empty"));
    }
    actions(bytes, uri).await.map(Some)
}

/// A checkpoint's rows are turned into JSON, so that there is one way to read an action.
async fn actions(bytes: Bytes, uri: String) -> Result<Vec<Action>> {
    decode(uri, move |uri| {
        let parse = |json: &[u8]| -> Result<Vec<Action>> {
            let actions = serde_json::Deserializer::from_slice(json).into_iter();
            actions.try_collect().map_err(|error| malformed(uri, error))
        };
        if !uri.ends_with(".parquet") {
            return parse(&bytes);
        }
        let rows = batches(uri, bytes, &COLUMNS)?.map(|batch| {
            let mut json = LineDelimitedWriter::new(Vec::new());
            json.write(&batch?).map_err(|error| malformed(uri, error))?;
            parse(&json.into_inner())
        });
        rows.flatten_ok().collect()
    })
    .await
}

//! An Iceberg table, as <https://iceberg.apache.org/spec/> specifies it, in versions 1 to 3.

mod manifest;
mod schema;

use std::collections::HashMap;
use std::io::Read;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use futures::TryStreamExt;
use itertools::Itertools;
use ledgerline::{Error, Result, sources};
use ledgerline_format::IdSet;
use serde_json::Value as Json;

use self::manifest::{Content, Deletes, Layout};
use crate::inventory::{Entry, Format, Inventory, malformed, normal, refuse};
use crate::store::{METADATA_AT_ONCE, Store, batches, decode, each};
use crate::vector;

const DELETE_FILES_AT_ONCE: usize = 64;

pub fn is_metadata_file(place: &str) -> bool {
    place.trim_end_matches(".gz").ends_with(".metadata.json")
}

/// The current metadata file of a table that keeps its own version. Only a catalog knows any other's.
pub async fn hinted_metadata_file(store: Store<'_>, root: &str) -> Result<Option<String>> {
    let hint = store.find(&format!("{root}metadata/version-hint.text"), None).await?;
    let version = hint.and_then(|hint| str::from_utf8(&hint).ok()?.trim().parse::<u64>().ok());
    if version.is_some() {
        // Such names come first. A catalog that has taken the table over leaves the hint behind.
        let names = store.list(&format!("{root}metadata/"), None).await?;
        if names.iter().any(|(name, _)| is_metadata_file(name) && name.starts_with("0000")) {
            return Err(Error::InvalidInput(format!(
                "{root} is kept by a catalog: adopt the metadata file that the catalog names"
            )));
        }
    }
    let mut newest = None;
    // The hint is written after the commit, so it may be behind.
    for version in version.into_iter().flat_map(|version| version..) {
        let [plain, packed] =
            ["", ".gz"].map(|gz| format!("{root}metadata/v{version}{gz}.metadata.json"));
        newest = match futures::try_join!(
            store.find(&plain, Some(0..1)),
            store.find(&packed, Some(0..1))
        )? {
            (Some(_), _) => Some(plain),
            (_, Some(_)) => Some(packed),
            _ => break,
        };
    }
    Ok(newest)
}

pub async fn read(store: Store<'_>, uri: &str) -> Result<Inventory> {
    // The caller has named this table, but whatever its metadata names is another's word.
    let folder = uri.rsplit_once('/').map_or(uri, |(folder, _)| folder);
    let root = format!("{}/", folder.strip_suffix("/metadata").unwrap_or(folder));
    sources::trust(store.0, &root)?;
    let metadata = parse(&store.get(uri, None).await?).map_err(|error| malformed(uri, error))?;
    let version = metadata["format-version"].as_u64().filter(|_| metadata["view-uuid"].is_null());
    let version =
        version.ok_or_else(|| malformed(uri, "it is not the metadata of an Iceberg table"))?;
    if version > 3 {
        return Err(refuse(format!("Iceberg's format version {version}")));
    }
    let (fields, key) = schema::current(&metadata)?;
    let layout = Arc::new(Layout::new(&metadata, &fields));
    let current = metadata["current-snapshot-id"].as_i64().filter(|id| *id != -1);
    let mut files = Vec::new();
    if let Some(current) = current {
        let mut snapshots = metadata["snapshots"].as_array().into_iter().flatten();
        let list = snapshots
            .find(|it| it["snapshot-id"] == current)
            .and_then(|it| it["manifest-list"].as_str());
        let list = list.ok_or_else(|| refuse("a snapshot with no manifest list"))?;
        files = entries(store, &layout, normal(list)).await?;
    }
    let order =
        ["last-sequence-number", "last-updated-ms"].map(|it| metadata[it].as_i64().unwrap_or(0));
    Ok(Inventory {
        notes: Vec::new(),
        format: Format::Iceberg,
        source: metadata["table-uuid"].as_str().unwrap_or(&root).to_owned(),
        root,
        version: current,
        order: Some(order.into()),
        last_id: schema::id(&metadata["last-column-id"]).unwrap_or(0),
        stored: schema::stored(&metadata, &fields).map_err(|error| malformed(uri, error))?,
        fields,
        defaulted: Vec::new(),
        partitions: layout.partitions.clone(),
        key,
        files,
        warnings: layout.warnings.clone(),
    })
}

fn parse(bytes: &[u8]) -> std::io::Result<Json> {
    if !bytes.starts_with(&[0x1f, 0x8b]) {
        return Ok(serde_json::from_slice(bytes)?);
    }
    let mut plain = Vec::new();
    flate2::read::GzDecoder::new(bytes).read_to_end(&mut plain)?;
    Ok(serde_json::from_slice(&plain)?)
}

/// The live data files of a snapshot, oldest first, each with its deleted rows.
async fn entries(store: Store<'_>, layout: &Arc<Layout>, list: String) -> Result<Vec<Entry>> {
    let bytes = store.get(&list, None).await?;
    let manifests = decode(list, move |list| manifest::list(list, &bytes)).await?;
    let reads = manifests.into_iter().map(async |manifest| {
        let (bytes, layout) = (store.get(&manifest.uri, None).await?, layout.clone());
        decode(manifest.uri.clone(), move |_| manifest.contents(&bytes, &layout)).await
    });
    let contents = each(METADATA_AT_ONCE, Vec::from_iter(reads)).try_concat().await?;
    let (mut files, mut deletes) = (Vec::new(), Vec::new());
    for (sequence, content) in contents {
        match content {
            Content::Data(entry) => files.push((sequence, entry)),
            Content::Deletes(file) => deletes.push((sequence, file)),
        }
    }
    files.sort_by_key(|(sequence, _)| *sequence);
    let places: HashMap<_, _> =
        files.iter().enumerate().map(|(at, (_, it))| (it.uri.clone(), at)).collect();
    let reads = deletes
        .into_iter()
        .map(async |(sequence, file)| Result::<_>::Ok((sequence, positions(store, file).await?)));
    let mut deleted = each(DELETE_FILES_AT_ONCE, Vec::from_iter(reads));
    while let Some((sequence, by_file)) = deleted.try_next().await? {
        for (uri, positions) in by_file {
            let file = places.get(&normal(&uri)).map(|at| &mut files[*at]);
            if let Some((_, entry)) = file.filter(|(added, _)| *added <= sequence) {
                entry.deleted |= positions;
            }
        }
    }
    Ok(files.into_iter().map(|(_, entry)| entry).collect())
}

/// The positions that a delete file holds, by the URI of their data file.
async fn positions(
    store: Store<'_>,
    Deletes { uri, vector }: Deletes,
) -> Result<HashMap<String, IdSet>> {
    if let Some((data_file, range)) = vector {
        let positions = vector::decode(&store.get(&uri, Some(range)).await?);
        let positions = positions.ok_or_else(|| malformed(&uri, "a deletion vector is damaged"))?;
        return Ok([(data_file, positions)].into());
    }
    let bytes = store.get(&uri, None).await?;
    decode(uri, move |uri| {
        let mut by_file = HashMap::<String, IdSet>::new();
        let odd = || malformed(uri, "it is not a file of position deletes");
        for batch in batches(uri, bytes, &["file_path", "pos"])? {
            let batch = batch?;
            let column = |name, kind| cast(batch.column_by_name(name)?, kind).ok();
            let columns = column("file_path", &DataType::Utf8).zip(column("pos", &DataType::Int64));
            let (paths, positions) = columns.ok_or_else(odd)?;
            let rows = paths.as_string::<i32>().iter().zip(positions.as_primitive::<Int64Type>());
            for (path, rows) in &rows.chunk_by(|(path, _)| *path) {
                let positions =
                    rows.map(|(_, at)| at?.try_into().ok()).collect::<Option<Vec<u64>>>();
                let of_file = by_file.entry(path.ok_or_else(odd)?.to_owned()).or_default();
                of_file.extend(positions.ok_or_else(odd)?);
            }
        }
        Ok(by_file)
    })
    .await
}

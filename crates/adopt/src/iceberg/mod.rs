//! An Iceberg table, as <https://iceberg.apache.org/spec/> specifies it, in versions 1 to 3.

mod avro;
mod manifest;
mod metadata;
mod schema;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use futures::TryStreamExt;
use itertools::Itertools;
use ledgerline::{Error, Result};
use ledgerline_format::IdSet;

use self::manifest::{Content, Deletes, Layout};
use self::metadata::Metadata;
use self::schema::Remarks;
use crate::import::sources;
use crate::inventory::{Entry, Format, Inventory, from_json, malformed, normal, refuse};
use crate::store::{METADATA_AT_ONCE, Store, batches, decode, each};
use crate::vector;

const DELETE_FILES_AT_ONCE: usize = 64;
const NAME_MAPPING: &str = "schema.name-mapping.default";

pub fn is_metadata_file(place: &str) -> bool {
    place.trim_end_matches(".gz").ends_with(".metadata.json")
}

/// The current metadata file of a table that keeps its own version. Only a catalog knows any other's.
pub async fn hinted_metadata_file(store: Store<'_>, root: &str) -> Result<Option<String>> {
    let uri = format!("{root}metadata/version-hint.text");
    let Some(hint) = store.find(&uri, None).await? else { return Ok(None) };
    let astray = || malformed(&uri, "it leads to no version, so adopt the current metadata file");
    let version = str::from_utf8(&hint).ok().and_then(|it| it.trim().parse::<u32>().ok());
    // Such names come first. A catalog that has taken the table over leaves the hint behind.
    let names = store.list(&format!("{root}metadata/"), None).await?;
    if names.iter().any(|(name, _)| is_metadata_file(name) && name.starts_with("0000")) {
        return Err(Error::InvalidInput(format!(
            "{root} is kept by a catalog: adopt the metadata file that the catalog names"
        )));
    }
    let mut newest = None;
    // The hint is written after the commit, so it may be behind.
    for version in u64::from(version.ok_or_else(astray)?).. {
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
    newest.ok_or_else(astray).map(Some)
}

pub async fn read(store: Store<'_>, uri: &str) -> Result<Inventory> {
    // The caller has named this table, but whatever its metadata names is another's word.
    let folder = uri.rsplit_once('/').map_or(uri, |(folder, _)| folder);
    let root = format!("{}/", folder.strip_suffix("/metadata").unwrap_or(folder));
    sources::trust(store.0, &root)?;
    let metadata = Metadata::parse(uri, &store.get(uri, None).await?)?;
    let (bad, mut remarks) = (|why| malformed(uri, why), Remarks::default());
    let schema = metadata.schema().map_err(bad)?;
    let fields = schema.fields(&mut remarks)?;
    let (specs, default) = metadata.specs().map_err(bad)?;
    let layout = Arc::new(Layout::new(specs, default, &fields));
    let mapping = metadata.property(NAME_MAPPING).unwrap_or("[]".to_owned());
    let mapping = from_json(&format!("the {NAME_MAPPING} of {uri}"), mapping.as_bytes())?;
    let mut settings = metadata.settings();
    settings.rules.extend(remarks.rules);
    let (snapshot, mut files) = (metadata.snapshot().map_err(bad)?, Vec::new());
    if let Some(snapshot) = snapshot {
        let list = snapshot.manifest_list.as_deref();
        let list = list.ok_or_else(|| refuse("a snapshot with no manifest list"))?;
        files = entries(store, &layout, normal(list)).await?;
    }
    let order = [metadata.last_sequence_number, metadata.last_updated_ms];
    let left_behind = Some(metadata.other_references().join(", ")).filter(|it| !it.is_empty());
    let left_behind = left_behind.map(|names| format!("tags and branches stay behind: {names}"));
    Ok(Inventory {
        format: Format::Iceberg,
        source: metadata.table_uuid.clone().unwrap_or_else(|| root.clone()),
        root,
        version: snapshot.map(|it| it.snapshot_id.0),
        order: Some(order.map(Option::unwrap_or_default).into()),
        last_id: metadata.last_column_id.unwrap_or(0),
        stored: schema::stored(mapping, &fields),
        fields,
        partitions: layout.partitions.clone(),
        other_partitions: layout.others.clone(),
        key: schema.identifier_field_ids.clone().unwrap_or_default(),
        settings,
        files,
        warnings: remarks.untyped.warning().into_iter().chain(left_behind).collect(),
        ..Inventory::default()
    })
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

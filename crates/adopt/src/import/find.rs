//! Finds the files under a folder, and refuses folders that are more than their files.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::pin::pin;

use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline::outside::absolute;
use ledgerline::{Error, Lake, Result, TableId};
use ledgerline_bucket::{Hedging, Listed, is_plain_key};
use ledgerline_data::Source;
use ledgerline_format::Location;

use super::jobs;
use super::paths::{self, MARKER_FOLDERS};
use crate::invalid;

/// How much of a file is read at a time, to find its end.
const STRIDE: u64 = 8 << 20;
const LOOKS_AT_ONCE: usize = 32;

/// A file to import.
#[derive(Clone, Debug)]
pub struct Found {
    /// Where it lies.
    pub uri: String,
    /// Its length.
    pub bytes: u64,
}

/// What lies under a folder.
#[derive(Debug, Default)]
pub struct Folder {
    /// It ends in a slash, unless the files lie in different stores.
    pub uri: String,
    /// In the order of their names, or as they were given. There is at least one.
    pub files: Vec<Found>,
    /// The paths of the files that are taken to hold no rows.
    pub left_out: Vec<String>,
}

/// `place` is a folder, a prefix in a bucket, or one file.
pub async fn under(lake: &Lake, place: &str, trusts_listing: bool) -> Result<Folder> {
    let place = absolute(place)?;
    refuse_what_listings_omit(&place)?;
    let folder = Folder::listed(lake, &place).await?;
    if folder.files.is_empty()
        && let Some(bytes) = length(lake, &place).await?
        // In a bucket, an empty object may stand for a folder.
        && (bytes > 0 || !place.contains("://"))
    {
        return Folder::around(lake, vec![Found { uri: place, bytes }], trusts_listing).await;
    }
    if !trusts_listing {
        folder.require_whole_listing(lake, "files: import a list of the files, or")?;
    }
    if folder.files.is_empty() {
        let hint = folder.left_out.first().map(|path| format!(", only such as {path}"));
        let hint = hint.unwrap_or_default();
        return Err(Error::NotFound(format!("there is no file to import at {place}{hint}")));
    }
    refuse_reserved(&folder.files)?;
    refuse_enclosing_tables(lake, [folder.uri.trim_end_matches('/')].into()).await?;
    let others = Vec::from_iter(folder.left_out.iter().map(|path| format!("{}{path}", folder.uri)));
    folder.refuse_what_may_not_count(lake, &others).await?;
    Ok(folder)
}

/// Each of `places` is a file. One that is named twice counts once.
pub async fn named(lake: &Lake, places: &[String], trusts_listing: bool) -> Result<Folder> {
    let uris: Vec<_> = places.iter().map(|place| absolute(place)).try_collect()?;
    let looks = Vec::from_iter(uris.into_iter().unique().map(|uri| async move {
        match length(lake, &uri).await? {
            Some(bytes) => Ok(Found { uri, bytes }),
            None => Err(Error::NotFound(format!(
                "there is no file to import at {uri}: a list names files, and no folders"
            ))),
        }
    }));
    let files = stream::iter(looks).buffered(LOOKS_AT_ONCE).try_collect().await?;
    Folder::around(lake, files, trusts_listing).await
}

fn refuse_reserved(files: &[Found]) -> Result<()> {
    match files.iter().find(|it| paths::is_reserved(&it.uri)) {
        Some(Found { uri, .. }) => Err(invalid(format!(
            "a lake would take {uri} for the lake's own object: move or rename it"
        ))),
        None => Ok(()),
    }
}

impl Folder {
    fn at(place: &str) -> Self {
        Self { uri: format!("{place}/"), ..Self::default() }
    }

    /// What a listing shows under `place` now.
    async fn listed(lake: &Lake, place: &str) -> Result<Self> {
        let mut folder = Self::at(place.trim_end_matches('/'));
        if !std::path::Path::new(place).is_file() {
            let mut listing = pin!(list(folder.source(lake)?));
            while let Some((path, bytes)) = listing.try_next().await? {
                folder.consider(path, bytes)?;
            }
        }
        Ok(folder)
    }

    /// The innermost folder that holds these files, as if it held no others.
    async fn around(lake: &Lake, files: Vec<Found>, trusts_listing: bool) -> Result<Self> {
        let first = &files.first().ok_or_else(|| invalid("the list of files is empty"))?.uri;
        let mut above = first.rmatch_indices('/').map(|(end, _)| &first[..=end]);
        let uri = above.find(|folder| files.iter().all(|it| it.uri.starts_with(folder)));
        let uri = uri.unwrap_or_default().to_owned();
        files.iter().try_for_each(|it| refuse_table(&it.uri))?;
        refuse_reserved(&files)?;
        let parents = files.iter().filter_map(|it| Some(it.uri.rsplit_once('/')?.0)).collect();
        refuse_enclosing_tables(lake, parents).await?;
        let of_jobs = files.iter().filter(|it| jobs::job_of(&it.uri).is_some());
        let parents =
            BTreeSet::from_iter(of_jobs.filter_map(|it| Some(it.uri.rsplit_once('/')?.0)));
        for folder in parents.iter().filter(|_| !trusts_listing).map(|it| Self::at(it)) {
            folder.require_whole_listing(lake, "Databricks' markers of removed files:")?;
        }
        let looks = Vec::from_iter(parents.into_iter().map(|it| Self::at(it).uris(lake)));
        let others = stream::iter(looks).buffered(LOOKS_AT_ONCE).try_concat().await?;
        let folder = Self { uri, files, left_out: Vec::new() };
        folder.refuse_what_may_not_count(lake, &others).await?;
        Ok(folder)
    }

    /// No test can show that a listing hides nothing, so only a store's own promise counts.
    fn require_whole_listing(&self, lake: &Lake, what: &str) -> Result<()> {
        let is_whole = self.source(lake)?.objects.bucket().lists_at_once();
        is_whole.then_some(()).ok_or_else(|| {
            invalid(format!(
                "{} is not in a folder, Amazon S3, Google Cloud Storage or Azure, so its listing \
                 may lag and hide {what} once you have seen that it shows them all, pass \
                 --trust-listing or trust_listing=True",
                self.uri
            ))
        })
    }

    /// Those of all that a listing shows under it.
    async fn uris(self, lake: &Lake) -> Result<Vec<String>> {
        list(self.source(lake)?)
            .map_ok(|(path, _)| format!("{}{path}", self.uri))
            .try_collect()
            .await
    }

    /// Fails if their writer's own reader may pass over some of its files, by their paths or by the
    /// markers among `others`.
    async fn refuse_what_may_not_count(&self, lake: &Lake, others: &[String]) -> Result<()> {
        match self.files.iter().find(|it| paths::is_transactional(&self.uri, &it.uri)) {
            Some(Found { uri, .. }) => Err(Error::Unsupported(format!(
                "the folder of {uri} is named as in a transactional table of Hive or Impala, whose \
                 files may hold overwritten rows: read the table there and append the rows, or if \
                 it is none, rename the folder"
            ))),
            None => jobs::refuse_uncommitted(lake, &self.files, others).await,
        }
    }

    fn source(&self, lake: &Lake) -> Result<Source> {
        lake.source(TableId(0), &Location::Imported(self.uri.clone()))
    }

    fn consider(&mut self, path: String, bytes: u64) -> Result<()> {
        if bytes > 0 && !paths::holds_no_rows(&path) {
            return self.add(&path, bytes);
        }
        refuse_table(&format!("{}{path}", self.uri))?;
        self.left_out.extend(Some(path).filter(|path| !path.is_empty() && !path.ends_with('/')));
        Ok(())
    }

    fn add(&mut self, path: &str, bytes: u64) -> Result<()> {
        let uri = format!("{}{path}", self.uri);
        refuse_table(&uri)?;
        self.files.push(Found { uri, bytes });
        Ok(())
    }
}

/// The path and the length of everything under a folder.
fn list(Source { objects, key }: Source) -> impl Stream<Item = Result<(String, u64)>> {
    let pages = stream::try_unfold(None, move |after: Option<String>| {
        let (objects, folder) = (objects.clone(), key.clone());
        async move {
            let page = objects.list(&folder, after.as_deref()).await?;
            let last = page.last().map(|last| last.key.clone());
            let entry = move |Listed { key, bytes, .. }| {
                Ok((key.strip_prefix(&folder).unwrap_or(&key).to_owned(), bytes))
            };
            Result::<_>::Ok(
                last.map(|last| (stream::iter(page.into_iter().map(entry)), Some(last))),
            )
        }
    });
    pages.try_flatten()
}

/// The length of the file at `place`, if there is one. In a bucket it is read, as listings may lag.
async fn length(lake: &Lake, place: &str) -> Result<Option<u64>> {
    if !place.contains("://") {
        return Ok(std::fs::metadata(place).ok().filter(|it| it.is_file()).map(|it| it.len()));
    }
    let split = place.rsplit_once('/').filter(|(parent, _)| !parent.ends_with('/'));
    let Some((parent, name)) = split.filter(|(_, name)| !name.is_empty()) else { return Ok(None) };
    let Source { objects, key } = Folder::at(parent).source(lake)?;
    let (key, mut length) = (key + name, 0);
    if !is_plain_key(&key) {
        return Ok(None);
    }
    while let Some(part) = objects.get(&key, Some(length..length + STRIDE), Hedging::Normal).await?
    {
        length += part.bytes.len() as u64;
        if (part.bytes.len() as u64) < STRIDE {
            return Ok(Some(length));
        }
    }
    Ok(None)
}

fn refuse_table(uri: &str) -> Result<()> {
    paths::table_format(uri).map_or(Ok(()), |format| Err(belongs_to(uri, format)))
}

pub fn belongs_to(uri: &str, format: &str) -> Error {
    let way = match format {
        "Delta Lake" => "adopt that table's folder, or ",
        "Iceberg" => "adopt the metadata file that its catalog names, or ",
        _ => "",
    };
    invalid(format!(
        "{uri} belongs to a table of {format}. Its files may hold deleted rows, and its cleanup \
         may delete them: {way}read the table with its own library, and append the rows"
    ))
}

/// Looks in each folder above for the metadata of a table. One that may not be listed may hold it.
async fn refuse_enclosing_tables(lake: &Lake, folders: BTreeSet<&str>) -> Result<()> {
    let mut places = BTreeMap::new();
    for folder in folders.into_iter().map(Folder::at) {
        let Source { objects, key } = folder.source(lake)?;
        let root = folder.uri.strip_suffix(&key).unwrap_or_default();
        let ancestors = [""].into_iter().chain(key.match_indices('/').map(|(end, _)| &key[..=end]));
        for key in ancestors.flat_map(|above| MARKER_FOLDERS.map(|name| format!("{above}{name}/")))
        {
            places.insert(format!("{root}{key}"), Source { objects: objects.clone(), key });
        }
    }
    let look = async |(place, Source { objects, key: prefix }): (String, Source)| {
        let unseen = |why: &dyn std::fmt::Display| {
            invalid(format!(
                "these files may belong to another table, as {place} cannot be listed ({why}): \
                 allow that, put the files under the lake's own prefix, or append their rows"
            ))
        };
        let names = if place.starts_with('/') {
            names_in(&place).map_err(|error| unseen(&error))?
        } else {
            let page = objects.list(&prefix, None).await.map_err(|error| match error {
                Error::Denied(why) => unseen(&why),
                error => error,
            })?;
            // Deeper down may lie other tables, which are no concern of these files.
            let name = |Listed { key, .. }: &Listed| {
                Some(key.strip_prefix(&prefix)?.split('/').next()?.to_owned())
            };
            page.iter().filter_map(name).collect()
        };
        names.iter().try_for_each(|name| refuse_table(&format!("{place}{name}")))
    };
    let looks = Vec::from_iter(places.into_iter().map(look));
    stream::iter(looks).buffered(LOOKS_AT_ONCE).try_collect().await
}

/// What is in a local folder, if there is one. Unlike a bucket, this follows a link.
fn names_in(folder: &str) -> io::Result<Vec<String>> {
    match std::fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        entries => entries?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned())).collect(),
    }
}

/// The listing of a local folder passes over some links and names. A link also gives a file a
/// second path, under which it would be imported again.
fn refuse_what_listings_omit(place: &str) -> Result<()> {
    if place.contains("://") {
        return Ok(());
    }
    let is_hidden = |entry: &walkdir::DirEntry| {
        entry.depth() > 0 && paths::is_hidden(&entry.file_name().to_string_lossy())
    };
    for entry in walkdir::WalkDir::new(place).into_iter().filter_entry(|it| !is_hidden(it)) {
        let entry = entry.map_err(|error| invalid(format!("cannot read {place}: {error}")))?;
        let path = entry.path();
        if entry.path_is_symlink() {
            return Err(invalid(format!("{path:?} is a link: import what it points to")));
        } else if path.to_str().is_none() {
            return Err(invalid(format!("{path:?} is not UTF-8: rename it")));
        }
    }
    Ok(())
}

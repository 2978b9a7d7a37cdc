//! Row and key sets that may lie beside their change.

use std::sync::{Arc, OnceLock};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::codec;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Attached, ByKey, Change, Error, FileName, IdSet, KeyHashes, KeySet, Result, Set, SetEdit,
    SupersededAt, TableId,
};

use crate::layers::weight;

/// A larger set would slow the segment that carries it, and so every commit in that segment.
const INLINE_BYTES: usize = 16 << 10;
const PARTS_AT_ONCE: usize = 4;

/// The content of a set, read from its file the first time.
pub async fn fetch<'a, T: Set>(
    objects: &Objects,
    table: TableId,
    set: &'a Attached<T>,
) -> Result<&'a T> {
    let fetched = match set {
        Attached::Inline(set) => return Ok(set),
        Attached::File { fetched, .. } | Attached::Files { fetched, .. } => fetched,
    };
    if let Some(set) = fetched.get() {
        return Ok(set);
    }
    let reads = (0..set.files().len()).map(|index| fetch_part(objects, table, set, index));
    let parts = stream::iter(Vec::from_iter(reads)).buffered(PARTS_AT_ONCE).try_collect().await?;
    let misfit = || {
        let keys = set.files().iter().map(|name| layout::file(table.into(), Area::Sets, *name));
        Error::corrupt(&Vec::from_iter(keys).join(", "), "the parts of a set do not fit together")
    };
    let set = T::join(parts).ok_or_else(misfit)?;
    Ok(fetched.get_or_init(|| set))
}

/// What one of a set's files holds.
pub(crate) async fn fetch_part<T: Set>(
    objects: &Objects,
    table: TableId,
    set: &Attached<T>,
    index: usize,
) -> Result<T> {
    let key = &layout::file(table.into(), Area::Sets, set.files()[index]);
    let checksum = set.checksums().get(index).copied();
    let object = objects.get(key, None, Hedging::Normal).await?;
    let frame = object.ok_or_else(|| Error::missing(key))?.bytes;
    let part = codec::decode(&frame).map_err(|error| Error::undecodable(key, &error))?;
    if checksum.is_some() && checksum != codec::checksum(&frame) {
        return Err(Error::corrupt(key, "another set has taken its place"));
    }
    Ok(part)
}

/// Readies row ids for a change, writing them to a file if they are many. None if there are none.
pub async fn attach_ids(
    objects: &Objects,
    table: TableId,
    mut set: IdSet,
) -> Result<Option<Attached<IdSet>>> {
    if set.is_empty() {
        return Ok(None);
    }
    set.optimize();
    attach(objects, table, set.serialized_size(), set).await.map(Some)
}

/// Like [`attach_ids`], for key hashes.
pub async fn attach_keys(
    objects: &Objects,
    table: TableId,
    set: KeySet,
) -> Result<Option<Attached<KeySet>>> {
    if set.is_empty() {
        return Ok(None);
    }
    attach(objects, table, key_bytes(&set), set).await.map(Some)
}

/// Like [`attach_ids`], for the edit that turns one set into another.
pub async fn attach_edit(
    objects: &Objects,
    table: TableId,
    from: &IdSet,
    to: &IdSet,
) -> Result<Option<Attached<SetEdit>>> {
    if from == to {
        return Ok(None);
    }
    let edit = SetEdit { cleared: from - to, added: to - from };
    attach(objects, table, weight(&edit) as usize, edit).await.map(Some)
}

fn key_bytes(set: &KeySet) -> usize {
    set.len() * size_of::<u64>()
}

fn hash_bytes(set: &KeyHashes) -> usize {
    size_of_val(set.as_slice())
}

/// Whether [`detach_large_sets`] would write any file.
pub fn holds_large_sets(change: &Change) -> bool {
    inline_set_bytes(change).any(|bytes| bytes > INLINE_BYTES)
}

/// The length of each set that a change holds within itself.
pub fn inline_set_bytes(change: &Change) -> impl Iterator<Item = usize> {
    let ids = [change.kill.as_ref(), change.retire.as_ref()].into_iter().filter_map(inline);
    let by_key = inline(change.by_key.as_ref().map(|by_key| &by_key.keys)).map(hash_bytes);
    let sizes = ids.map(IdSet::serialized_size).chain(inline(change.keys.as_ref()).map(key_bytes));
    sizes.chain(by_key).chain(inline(change.superseded_at.as_ref()).map(SupersededAt::bytes))
}

fn inline<T>(set: Option<&Attached<T>>) -> Option<&T> {
    if let Some(Attached::Inline(set)) = set { Some(set) } else { None }
}

/// Moves the large sets that a change holds to files of their own.
pub async fn detach_large_sets(
    objects: &Objects,
    table: TableId,
    change: Change,
) -> Result<Change> {
    let ids = async |set| match set {
        Some(Attached::Inline(set)) => attach_ids(objects, table, set).await,
        other => Ok(other),
    };
    let keys = async |set| match set {
        Some(Attached::Inline(set)) => attach_keys(objects, table, set).await,
        other => Ok(other),
    };
    let by_key = async |by_key| match by_key {
        Some(ByKey { keys: Attached::Inline(set), count, revision }) => {
            let keys = attach(objects, table, hash_bytes(&set), set).await?;
            Ok(Some(ByKey { keys, count, revision }))
        }
        other => Ok(other),
    };
    let dates = async |set: Option<Attached<SupersededAt>>| match set {
        Some(Attached::Inline(set)) => attach(objects, table, set.bytes(), set).await.map(Some),
        other => Ok(other),
    };
    let (kill, superseded_at, retire, keys, by_key) = futures::try_join!(
        ids(change.kill),
        dates(change.superseded_at),
        ids(change.retire),
        keys(change.keys),
        by_key(change.by_key)
    )?;
    Ok(Change { kill, superseded_at, retire, keys, by_key, ..change })
}

async fn attach<T: Set>(
    objects: &Objects,
    table: TableId,
    bytes: usize,
    set: T,
) -> Result<Attached<T>> {
    if bytes <= INLINE_BYTES {
        return Ok(Attached::Inline(set));
    }
    attach_file(objects, table, set).await
}

/// Writes a set to a file of its own however small it is, or to several.
pub async fn attach_file<T: Set>(objects: &Objects, table: TableId, set: T) -> Result<Attached<T>> {
    objects.prepare_to_write().await?;
    let parts = (0..set.parts().max(1)).map(|index| put_part(objects, table, &set, index));
    let parts: Vec<_> =
        stream::iter(Vec::from_iter(parts)).buffered(PARTS_AT_ONCE).try_collect().await?;
    let fetched = Arc::new(OnceLock::from(set));
    Ok(match parts[..] {
        [(name, checksum)] => Attached::File { name, checksum, fetched },
        _ => Attached::Files {
            names: parts.iter().map(|(name, _)| *name).collect(),
            checksums: parts.iter().filter_map(|(_, checksum)| *checksum).collect(),
            fetched,
        },
    })
}

/// A set of keys that lies in files, with some more keys in one more.
pub async fn attach_more(
    objects: &Objects,
    table: TableId,
    stored: &Attached<KeySet>,
    more: KeySet,
) -> Result<Attached<KeySet>> {
    if more.is_empty() {
        return Ok(stored.clone());
    }
    let more = attach_file(objects, table, more).await?;
    Ok(Attached::Files {
        names: [stored.files(), more.files()].concat(),
        checksums: [stored.checksums(), more.checksums()].concat(),
        fetched: Arc::default(),
    })
}

async fn put_part<T: Set>(
    objects: &Objects,
    table: TableId,
    set: &T,
    index: usize,
) -> Result<(FileName, Option<u32>)> {
    let names = || objects.upload_name_in(table.into());
    let first = (names(), tokio::time::Instant::now());
    let key = |name| layout::file(table.into(), Area::Sets, name);
    let frame = codec::encode(&set.part(index));
    let name = objects.upload(first, names, key, |_| frame.clone()).await?;
    Ok((name, codec::checksum(&frame)))
}

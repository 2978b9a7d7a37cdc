//! Which files share a manifest. No I/O.
//!
//! A chunk is the live files of one range of ids. New files have the highest ids, so a load
//! rewrites the last chunk and those that lost a file, and reuses the rest.

use std::ops::RangeInclusive;

use itertools::Itertools;
use ledgerline_format::{FileId, IdSet, RowId};
use serde::{Deserialize, Deserializer, Serialize};

use super::encode::Manifest;

pub const MOST_FILES: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub files: RangeInclusive<FileId>,
    /// Holds the id of every row of its files.
    pub rows: RangeInclusive<RowId>,
    /// The lowest revision that any of its files was imported under.
    pub oldest_import: Option<u32>,
    /// Those of its files that were imported with a seal.
    #[serde(default)]
    pub sealed: IdSet,
    /// One for each partition spec that its files are in.
    #[serde(deserialize_with = "any_number")]
    pub data: Vec<Manifest>,
    #[serde(deserialize_with = "any_number")]
    pub deletes: Vec<Manifest>,
}

/// Earlier releases stored one or none, and streams rest on their histories.
fn any_number<'de, D: Deserializer<'de>>(stored: D) -> Result<Vec<Manifest>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored {
        Any(Vec<Manifest>),
        AtMostOne(Option<Manifest>),
    }
    Ok(match Stored::deserialize(stored)? {
        Stored::Any(manifests) => manifests,
        Stored::AtMostOne(manifest) => Vec::from_iter(manifest),
    })
}

/// The old chunks that keep their files, and the files of each new chunk.
pub fn plan<'a>(old: &'a [Chunk], live: &IdSet, touched: &IdSet) -> (Vec<&'a Chunk>, Vec<IdSet>) {
    let outside = |chunks: &[&Chunk]| {
        let mut loose = live.clone();
        chunks.iter().for_each(|chunk| _ = loose.remove_range(chunk.files.clone()));
        loose
    };
    let is_intact = |chunk: &&Chunk| touched.range_cardinality(chunk.files.clone()) == 0;
    let mut kept = Vec::from_iter(old.iter().filter(is_intact));

    // A small chunk joins a neighbour that is being written anyway.
    let loose = outside(&kept);
    kept.retain(|chunk| {
        let (first, last) = (live.rank(*chunk.files.start()), live.rank(*chunk.files.end()));
        let neighbours = first.checked_sub(2).into_iter().chain([last]);
        last - first >= MOST_FILES as u64 / 2
            || !neighbours.filter_map(|rank| live.select(rank)).any(|id| loose.contains(id))
    });

    let gap = |id: &FileId| kept.partition_point(|chunk| chunk.files.start() < id);
    let mut fresh = Vec::new();
    for (_, ids) in &outside(&kept).into_iter().chunk_by(gap) {
        fresh.extend(ids.chunks(MOST_FILES).into_iter().map(IdSet::from_iter));
    }
    (kept, fresh)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applies a plan, and says how many files it wrote.
    fn step(chunks: &mut Vec<Chunk>, live: &IdSet, touched: &IdSet) -> u64 {
        let (kept, fresh) = plan(chunks, live, touched);
        let chunk = |ids: &IdSet| {
            let files = ids.min().unwrap()..=ids.max().unwrap();
            Chunk {
                files,
                rows: 0..=0,
                oldest_import: None,
                sealed: IdSet::new(),
                data: Vec::new(),
                deletes: Vec::new(),
            }
        };
        *chunks = kept.into_iter().cloned().chain(fresh.iter().map(chunk)).collect();
        chunks.sort_by_key(|chunk| *chunk.files.start());
        let listed = chunks.iter().map(|chunk| live.range_cardinality(chunk.files.clone()));
        assert_eq!(listed.sum::<u64>(), live.len());
        assert!(chunks.is_sorted_by(|a, b| a.files.end() < b.files.start()));
        fresh.iter().map(IdSet::len).sum()
    }

    #[test]
    fn work_follows_the_change_and_chunks_stay_few_under_appends_and_compaction() {
        let (mut chunks, mut live) = (Vec::new(), IdSet::from_iter(0..100_000));
        step(&mut chunks, &live, &live);
        for start in (100_000..400_000).step_by(300) {
            let added = IdSet::from_iter(start..start + 300);
            let compacted = (start - 3000..start - 2700).filter(|id| id % 100 != 0);
            let removed = IdSet::from_iter(compacted);
            live = (live | &added) - &removed;
            assert!(step(&mut chunks, &live, &(added | removed)) < 4 * MOST_FILES as u64);
        }
        assert!(chunks.len() as u64 <= 2 * live.len() / MOST_FILES as u64, "{}", chunks.len());
    }
}

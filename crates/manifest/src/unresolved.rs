//! The changes by key that are not resolved yet.
//!
//! A checkpoint moves those of its commits into a piece, which takes in the pieces that are not
//! much heavier. Changes are resolved oldest first, so pieces leave from the front. A change of
//! more keys than one piece takes is listed in parts, which follow each other.

use std::mem::take;
use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt, stream, try_join};
use itertools::Itertools;
use ledgerline_format::codec;
use ledgerline_format::{
    Among, Bounds, ByKey, Commit, KEYS_PER_OBJECT, KeyHashes, Manifest, Result, Set, Unresolved,
    UnresolvedPiece, Version, backlog_weight,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::parts::search;
use crate::pieces::{PieceBuilder, Pieces};
use crate::plan::absorbs;
use crate::sets::{fetch, fetch_part};
use crate::tail::FETCHES;

const PIECES_AT_ONCE: usize = 16;
/// A reader who wants only some keys holds the others of so many pieces.
const SIFTED_AT_ONCE: usize = 4;
/// A piece of this weight takes no more, and is not merged.
const FULL: u64 = KEYS_PER_OBJECT as u64;

/// The only frame of a piece.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Listed(Vec<Unresolved>);

codec::kinds!(b'Z' => Listed);

/// Where the unresolved changes of a version are.
pub struct Backlog<'a> {
    /// No change up to this version is among them.
    resolved: Version,
    pieces: &'a [UnresolvedPiece],
    commits: Vec<(&'a Commit, &'a ByKey)>,
}

impl<'a> Backlog<'a> {
    pub fn new(base: &'a Manifest, tail: &'a [Commit]) -> Self {
        let resolved = tail.iter().rev().find_map(Commit::resolves).unwrap_or_default();
        let first = base.unresolved.partition_point(|listed| listed.last <= resolved);
        let later = tail.iter().filter(|commit| commit.mark.version > resolved);
        let commits = later.filter_map(|commit| Some((commit, commit.change.by_key.as_ref()?)));
        Self { resolved, pieces: &base.unresolved[first..], commits: commits.collect() }
    }

    /// Zero only if there are none. It counts all of a piece that is partly resolved.
    pub fn weight(&self) -> u64 {
        let recent = self.commits.iter().map(|(_, by_key)| backlog_weight(by_key.count));
        self.pieces.iter().map(|listed| listed.weight).chain(recent).fold(0, u64::saturating_add)
    }

    /// Its changes, given what its pieces list and those of its commits.
    fn joined(&self, listed: Vec<Vec<Unresolved>>, recent: Vec<Unresolved>) -> Vec<Unresolved> {
        let listed = listed.into_iter().flatten().filter(|it| it.version > self.resolved);
        let parts = listed.chunk_by(|part| part.version);
        let whole = parts.into_iter().filter_map(|(_, parts)| join(parts.collect()));
        whole.chain(recent).collect()
    }

    /// A piece that is partly resolved does not say where its first such change is.
    pub fn versions(&self) -> Option<RangeInclusive<Version>> {
        let listed = self.pieces.iter().map(|it| (it.first.max(self.resolved + 1), it.last));
        let recent = self.commits.iter().map(|(it, _)| (it.mark.version, it.mark.version));
        let mut all = listed.chain(recent);
        let (first, last) = all.next()?;
        Some(first..=all.next_back().map_or(last, |(_, last)| last))
    }
}

impl Pieces<'_> {
    /// The changes themselves, oldest first.
    pub async fn unresolved(self, backlog: &Backlog<'_>) -> Result<Vec<Unresolved>> {
        let listed = Vec::from_iter(backlog.pieces.iter().map(|listed| self.listed(listed)));
        let listed = stream::iter(listed).buffered(PIECES_AT_ONCE).try_collect::<Vec<_>>();
        let recent = backlog.commits.iter().map(|(commit, by_key)| self.recent(commit, by_key));
        let recent = stream::iter(Vec::from_iter(recent)).buffered(FETCHES).try_collect::<Vec<_>>();
        let (listed, recent) = try_join!(listed, recent)?;
        Ok(backlog.joined(listed, recent))
    }

    /// The same, with only some of their keys.
    pub async fn unresolved_among(
        self,
        backlog: &Backlog<'_>,
        among: &Among<'_>,
    ) -> Result<Vec<Unresolved>> {
        let of_one_change = backlog.pieces.chunk_by(|a, b| a.first == b.last);
        let listed = Vec::from_iter(of_one_change.map(|pieces| self.listed_among(pieces, among)));
        let listed = stream::iter(listed).buffered(SIFTED_AT_ONCE).try_collect::<Vec<_>>();
        let recent =
            backlog.commits.iter().map(|(commit, it)| self.recent_among(commit, it, among));
        let recent = stream::iter(Vec::from_iter(recent)).buffered(FETCHES).try_collect::<Vec<_>>();
        let (listed, recent) = try_join!(listed, recent)?;
        Ok(backlog.joined(listed, recent))
    }

    /// Of one piece, or of several that each hold a part of one change and nothing else.
    async fn listed_among(
        self,
        pieces: &[UnresolvedPiece],
        among: &Among<'_>,
    ) -> Result<Vec<Unresolved>> {
        let narrow = |it: Unresolved| Unresolved { keys: among.select(&it.keys), ..it };
        if pieces.len() == 1 || among.first_from(0).is_none() {
            return Ok(self.listed(&pieces[0]).await?.into_iter().map(narrow).collect());
        }
        let (sizes, change) =
            (Vec::from_iter(pieces.iter().map(|it| it.weight)), &Mutex::new(None));
        let read = |index: usize| async move {
            let part = join(self.listed(&pieces[index]).await?);
            let mut part = part.ok_or_else(|| self.malformed(&pieces[index].piece))?;
            let keys = take(&mut part.keys);
            *change.lock() = Some(part);
            Ok(keys)
        };
        let keys = search(&sizes, among, read).await?;
        Ok(Vec::from_iter(change.lock().take().map(|it| Unresolved { keys, ..it })))
    }

    async fn recent_among(
        self,
        commit: &Commit,
        by_key: &ByKey,
        among: &Among<'_>,
    ) -> Result<Unresolved> {
        let (objects, set, full) = (&self.shared.objects, &by_key.keys, KEYS_PER_OBJECT as u64);
        let parts = set.files().len() as u64;
        let keys = if parts <= 1 || set.get().is_some() {
            among.select(fetch(objects, self.table, set).await?)
        } else {
            let size = |part| by_key.count.saturating_sub(part * full).min(full);
            let read = |index| fetch_part(objects, self.table, set, index);
            search(&Vec::from_iter((0..parts).map(size)), among, read).await?
        };
        Ok(unresolved(commit, keys))
    }

    async fn listed(self, listed: &UnresolvedPiece) -> Result<Vec<Unresolved>> {
        let (piece, whole) = (&listed.piece, 0..listed.piece.bytes);
        let frames = self.read(piece, &[whole], &|Listed(changes)| Ok(changes)).await?;
        Ok(frames.into_iter().flatten().collect())
    }

    async fn recent(self, commit: &Commit, by_key: &ByKey) -> Result<Unresolved> {
        Ok(unresolved(commit, fetch(&self.shared.objects, self.table, &by_key.keys).await?.clone()))
    }

    /// Pieces that list a backlog and nothing else. Unless it is huge, that takes one put at most.
    pub async fn list_unresolved(self, backlog: Backlog<'_>) -> Result<Vec<UnresolvedPiece>> {
        let is_stale = backlog.pieces.first().is_some_and(|it| it.first <= backlog.resolved);
        let (mut kept, mut merged) = (backlog.pieces.to_vec(), Backlog { pieces: &[], ..backlog });
        let may_take = |weight, its| is_stale || its < FULL && absorbs(weight, its);
        while kept.pop_if(|listed| may_take(merged.weight(), listed.weight)).is_some() {
            merged.pieces = &backlog.pieces[kept.len()..];
        }
        let (mut open, mut weight) = (Vec::new(), 0);
        for change in self.unresolved(&merged).await? {
            for index in 0..change.keys.parts().max(1) {
                let keys = change.keys.part(index);
                weight += backlog_weight(keys.as_slice().len() as u64);
                open.push(Unresolved { keys, ..change.clone() });
                if weight >= FULL {
                    kept.extend(self.list(take(&mut open), take(&mut weight)).await?);
                }
            }
        }
        kept.extend(self.list(open, weight).await?);
        Ok(kept)
    }

    async fn list(self, changes: Vec<Unresolved>, weight: u64) -> Result<Option<UnresolvedPiece>> {
        let Some((first, last)) = changes.first().zip(changes.last()) else { return Ok(None) };
        let (first, last, mut builder) = (first.version, last.version, PieceBuilder::default());
        builder.push(&Listed(changes)).await;
        Ok(Some(UnresolvedPiece { piece: self.write(builder).await?, first, last, weight }))
    }
}

fn unresolved(commit: &Commit, keys: KeyHashes) -> Unresolved {
    let bounds = Bounds::at_most(1, &commit.change.taken).pop().unwrap_or_default();
    Unresolved { version: commit.mark.version, below: commit.first_row, keys, bounds }
}

/// The change that has these parts.
fn join(mut parts: Vec<Unresolved>) -> Option<Unresolved> {
    if parts.len() == 1 {
        return parts.pop();
    }
    let keys = Set::join(parts.iter_mut().map(|part| take(&mut part.keys)).collect())?;
    Some(Unresolved { keys, ..parts.pop()? })
}

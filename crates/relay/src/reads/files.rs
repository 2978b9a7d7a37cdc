//! What a relay tells its readers of the files among a table's checkpoints, which never change.

use bytes::Bytes;
use ledgerline_bucket::Hedging;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Content, Error, FileName, Result, TableId, codec};
use ledgerline_log::repack;

use super::cache::Key;
use super::{Found, LARGEST_RANGE, Reads};
use crate::Reply;

impl Reads {
    /// A file, or what it has between two offsets.
    pub(super) async fn file(
        &self,
        table: TableId,
        name: FileName,
        ends: Option<(u64, u64)>,
    ) -> Result<Bytes> {
        let objects = self.logs.objects().clone();
        let read = async move {
            let key = layout::file(table.into(), Area::Checkpoints, name);
            // One byte too many shows that a file is too long, without fetching it all.
            let (start, end) = ends.unwrap_or((0, u64::MAX));
            let range = start..end.min(start.saturating_add(LARGEST_RANGE + 1));
            let found = match range.is_empty() {
                true => None,
                false => objects.get(&key, Some(range), Hedging::Normal).await?,
            };
            let fits = |bytes: &Bytes| bytes.len() as u64 <= LARGEST_RANGE;
            found.map(|object| object.bytes).filter(fits).ok_or_else(unfit)
        };
        self.cache.get(Key::File(table, name, ends), read).await
    }

    /// A reply with the frames between these offsets. To repack them takes longer than to read them
    /// once, so that is done only when they are asked for again.
    pub(super) async fn frames(
        &self,
        table: TableId,
        name: FileName,
        offsets: Vec<u64>,
    ) -> Result<Bytes> {
        let ends = offsets.first().copied().zip(offsets.last().copied());
        let (start, end) = ends.filter(|_| offsets.is_sorted()).ok_or_else(unfit)?;
        // The bucket has links enough for any crowd, and commits need this one.
        self.crowds.affords_piece(end - start).then_some(()).ok_or_else(unfit)?;
        let is_popular = self.cache.has(&Key::File(table, name, ends));
        let all = self.file(table, name, ends).await?;
        if all.len() as u64 != end - start {
            return Err(unfit());
        }
        let frame =
            |ends: &[u64]| all.slice((ends[0] - start) as usize..(ends[1] - start) as usize);
        let mut frames = Vec::from_iter(offsets.windows(2).map(frame).map(Content));
        let reply = |frames| codec::encode(&Reply::Found(Found::Frames(frames)));
        if !is_popular {
            return Ok(reply(frames));
        }
        let repacked = async move {
            for Content(frame) in &mut frames {
                *frame = repack(frame.clone());
                tokio::task::yield_now().await;
            }
            Ok(reply(frames))
        };
        self.cache.get(Key::Frames(table, name, offsets), repacked).await
    }
}

fn unfit() -> Error {
    Error::NotFound("the file is gone, or too long or too short".to_owned())
}

//! Checks every receipt of a log against its segments, whatever vouches for them. Only reads.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::codec::Framed;
use ledgerline_format::{Bookmark, Error, Position, Receipt, Result, Segment, State, layout};
use ledgerline_log::Log;

/// Goes through a log in step with its replay.
pub struct ReceiptCheck<'a> {
    objects: &'a Objects,
    log: &'a Log,
    /// The segments that receipts have named, and that the replay has yet to come to.
    named: BTreeSet<Bookmark>,
}

impl<'a> ReceiptCheck<'a> {
    /// For a replay from `start`, whose run may go on.
    pub async fn begin(objects: &'a Objects, log: &'a Log, start: &State) -> Result<Self> {
        let mut check = Self { objects, log, named: BTreeSet::new() };
        check.intact::<Bookmark>(&layout::bookmark(log.id())).await?;
        if start.run > 0 {
            check.named.extend(check.receipt(start.run).await?.map(|it| it.through()));
        }
        Ok(check)
    }

    /// Fails if one of these lies in the place of a lost segment, or a receipt there is damaged.
    /// No floor may cover them.
    pub async fn segments(&mut self, segments: &[Segment]) -> Result<()> {
        let receipts = try_join_all(segments.iter().map(|it| self.receipt(it.position))).await?;
        self.named.extend(receipts.iter().flatten().flat_map(Receipt::names));
        for own in segments.iter().map(|segment| segment.link().at) {
            while let Some(named) = self.named.first().filter(|it| it.position <= own.position) {
                if named.position == own.position && *named != own {
                    return Err(self.log.replaced(own.position));
                }
                self.named.pop_first();
            }
        }
        Ok(())
    }

    async fn receipt(&self, from: Position) -> Result<Option<Receipt>> {
        let key = layout::receipt(self.log.id(), from);
        match self.intact::<Receipt>(&key).await? {
            Some(receipt) if receipt.from() != from => Err(damaged(&key)),
            found => Ok(found),
        }
    }

    /// Readers pass over a damaged bookmark or receipt, but it would no longer show a loss.
    async fn intact<T: Framed>(&self, key: &str) -> Result<Option<T>> {
        self.objects.read(key, Hedging::Prompt).await.map_err(|error| match error {
            Error::Corrupt { .. } => damaged(key),
            error => error,
        })
    }
}

fn damaged(key: &str) -> Error {
    Error::corrupt(key, "it is damaged: put it back, or delete it, which loses no commit")
}

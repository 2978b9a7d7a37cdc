//! Clients that meet a log whose last segment the bucket has lost.

use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::{Action, Error, Position, Result, TableId, codec, layout};
use tokio::time::sleep;

use super::Client;
use crate::check::Checker;
use crate::plan::seconds;

/// By then every hedged copy of a put has landed, which would put a lost segment back.
const SETTLED: Duration = seconds(15);
const RIVALS: usize = 2;

impl Client {
    /// The bookmark and the witness must each keep a new reader from an old version, and a warm
    /// writer from the gap, and then everyone from what that writer has left there.
    pub async fn meet_a_lost_segment(&self) -> Result<()> {
        let table = self.naming(None, Some("lossy"), self.create("lossy")).await?;
        let _ = self.writer.record(table.into(), Action::Nothing).await?;
        sleep(SETTLED).await;
        let old = self.logs.log(table).bookmark().await?.unwrap_or_default();
        let other = Self::new(&self.process);
        let _ = other.writer.record(table.into(), Action::Nothing).await?;
        other.writer.close().await;
        let last = other.logs.log(table).refresh().await?.state.position;
        let objects = self.logs.objects();
        let has_witness = !objects.env().random().is_multiple_of(2);
        if has_witness {
            self.make_room_for_rivals(table, last).await?;
        }
        sleep(SETTLED).await;
        self.world.store.lose(layout::segment(table.into(), last)).await;
        // As a put that lands late does.
        let key = layout::bookmark(table.into());
        let put_back = || objects.put(&key, codec::encode(&old), Hedging::Idle);
        if has_witness {
            put_back().await?;
        } else {
            self.world.store.lose(layout::witness(table.into(), last)).await;
        }
        self.expect_refusals(table, self).await;

        // Each writer that is refused may leave a segment, on which the next one builds.
        for _ in 0..RIVALS {
            if has_witness {
                put_back().await?;
            }
            self.expect_refusals(table, &Self::new(&self.process)).await;
        }
        Ok(())
    }

    /// The checkers go by the first segment at each position. So that a refused rival's is never
    /// that, the log goes on past `last`, and then loses all that tells of it but the bookmark.
    async fn make_room_for_rivals(&self, table: TableId, last: Position) -> Result<()> {
        let other = Self::new(&self.process);
        for _ in 0..RIVALS {
            let _ = other.writer.record(table.into(), Action::Nothing).await?;
        }
        other.writer.close().await;
        let end = other.logs.log(table).refresh().await?.state.position;
        sleep(SETTLED).await;
        let keys = (last + 1..=end)
            .flat_map(|at| [layout::segment, layout::witness].map(|key| key(table.into(), at)));
        for key in keys.chain([layout::hint(table.into())]) {
            self.world.store.lose(key).await;
        }
        Ok(())
    }

    async fn expect_refusals(&self, table: TableId, writer: &Self) {
        let read = Self::new(&self.process).logs.log(table).refresh().await.map(drop);
        if !matches!(read, Err(Error::Corrupt { .. })) {
            self.world.violate(Checker::Fresh, format!("a read past a lost segment gave {read:?}"));
        }
        if writer.writer.record(table.into(), Action::Nothing).await.is_ok() {
            self.world.violate(Checker::Saved, "a write took a lost segment's place".to_owned());
        }
    }
}

//! Clients that meet a log whose last segment the bucket has lost.

use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::{Action, Error, Result, codec, layout};
use tokio::time::sleep;

use super::Client;
use crate::check::Checker;
use crate::plan::seconds;

/// By then every hedged copy of a put has landed, which would put a lost segment back.
const SETTLED: Duration = seconds(15);

impl Client {
    /// The bookmark and the witness must each keep a new reader from an old version, and a warm
    /// writer from the gap.
    pub async fn meet_a_lost_segment(&self) -> Result<()> {
        let table = self.naming(None, Some("lossy"), self.create("lossy")).await?;
        let _ = self.writer.record(table.into(), Action::Nothing).await?;
        sleep(SETTLED).await;
        let old = self.logs.log(table).bookmark().await?.unwrap_or_default();
        let other = Self::new(&self.process);
        let _ = other.writer.record(table.into(), Action::Nothing).await?;
        other.writer.close().await;
        let last = other.logs.log(table).refresh().await?.state.position;
        sleep(SETTLED).await;
        self.world.store.lose(layout::segment(table.into(), last)).await;
        let objects = self.logs.objects();
        if objects.env().random().is_multiple_of(2) {
            self.world.store.lose(layout::witness(table.into(), last)).await;
        } else {
            // As a put that lands late does.
            let key = layout::bookmark(table.into());
            objects.put(&key, codec::encode(&old), Hedging::Idle).await?;
        }

        let read = Self::new(&self.process).logs.log(table).refresh().await.map(drop);
        if !matches!(read, Err(Error::Corrupt { .. })) {
            self.world.violate(Checker::Fresh, format!("a read past a lost segment gave {read:?}"));
        }
        if self.writer.record(table.into(), Action::Nothing).await.is_ok() {
            self.world.violate(Checker::Saved, "a write took a lost segment's place".to_owned());
        }
        Ok(())
    }
}

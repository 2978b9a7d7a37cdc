//! Clients that meet a log of which the bucket has lost a segment.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_commit::{Delivery, Local, Options, Route, Writer};
use ledgerline_format::{Action, Error, LogId, Position, Request, Result, TableId, codec, layout};
use ledgerline_log::{Need, Target};
use tokio::time::sleep;

use super::Client;
use crate::check::Checker;
use crate::plan::seconds;
use crate::rows::EVERY_KEY;
use crate::world::Process;

/// By then every hedged copy of a put has landed, which would put a lost segment back.
const SETTLED: Duration = seconds(15);
const RIVALS: u64 = 2;
/// Where the first run of a replay from the start ends, so that it does not read the next segment.
const FIRST_RUN: Position = 40;
const LATER_COMMITS: u64 = 12;

impl Client {
    /// The bookmark and the receipts must each keep a new reader from an old version, and a warm
    /// writer from the gap, and then everyone from what that writer has left there.
    ///
    /// The first lost segment may begin a run or lie within one, and either writer may be a server.
    pub async fn meet_a_lost_segment(&self) -> Result<()> {
        let dice = &self.world.dice;
        let [warm, other] = [(); 2].map(|()| {
            self.with_options(Options { is_server: dice.chance(0.5), ..self.process.options() })
        });
        let table = warm.naming(None, Some("lossy"), warm.create("lossy")).await?;
        warm.record_nothing(table, 1).await?;
        sleep(SETTLED).await;
        let old = warm.logs.log(table).bookmark().await?.unwrap_or_default();
        other.record_nothing(table, dice.within(0..4)).await?;
        let first = warm.logs.log(table).refresh().await?.state.position + 1;
        // The checkers go by the first segment at each position, so a refused rival's is never that.
        other.record_nothing(table, 1 + RIVALS).await?;
        let has_receipts = dice.chance(0.6);
        if !has_receipts || dice.chance(0.3) {
            other.writer.close().await;
        }
        sleep(SETTLED).await;
        let last = other.logs.log(table).refresh().await?.state.position;
        let (log, objects) = (table.into(), self.logs.objects());
        let segments = (first..=last).map(|at| layout::segment(log, at));
        let receipts = (1..=last).filter(|_| !has_receipts).map(|at| layout::receipt(log, at));
        for key in segments.chain(receipts).chain([layout::hint(log)]) {
            self.world.store.lose(key).await;
        }

        // Each writer that is refused may leave a segment, on which the next one builds.
        let rivals = (0..RIVALS).map(|_| Self::new(&self.process));
        for writer in [warm].into_iter().chain(rivals) {
            if has_receipts {
                // As a put that lands late does.
                objects.put(&layout::bookmark(log), codec::encode(&old), Hedging::Idle).await?;
            }
            self.expect_refusals(table, &writer).await;
        }
        Ok(())
    }

    async fn record_nothing(&self, table: TableId, times: u64) -> Result<()> {
        for _ in 0..times {
            let _ = self.writer.record(table.into(), Action::Nothing).await?;
        }
        Ok(())
    }

    /// A warm writer claims a lost place that lies behind the newest checkpoint. A reader of that
    /// version may fail, but the checkers hold it to the first commit there if it does not.
    pub async fn meet_a_lost_old_version(&self) -> Result<()> {
        let [warm, other] = [(); 2].map(|()| self.with_checkpoints_every(FIRST_RUN + 6));
        let table = warm.naming(None, Some("old"), warm.create("old")).await?;
        let wanted = FIRST_RUN - self.world.dice.one_of([0, 0, 1, 20]);
        while warm.logs.log(table).refresh().await?.state.position + 1 < wanted {
            let _ = warm.writer.record(table.into(), Action::Nothing).await?;
        }
        sleep(SETTLED).await;
        let head = other.logs.log(table).refresh().await?;
        let (place, version) = (head.state.position + 1, head.state.table.mark.version + 1);
        for _ in 0..=LATER_COMMITS {
            other.commit(&[other.append(table).await?]).await?;
        }
        other.writer.close().await;
        let draft = warm.append(table).await?;
        sleep(SETTLED).await;
        self.world.store.lose(layout::segment(table.into(), place)).await;
        if self.world.dice.chance(0.5) {
            self.world.store.lose(layout::receipt(table.into(), place)).await;
        }
        let _ = warm.commit(&[draft]).await;
        let reader = Self::new(&self.process);
        let read = reader.read_table(table, Target::Version(version), EVERY_KEY).await;
        self.world.add("loss: an old version was refused", read.is_err().into());
        Ok(())
    }

    fn with_checkpoints_every(&self, checkpoint_every: u64) -> Self {
        self.with_options(Options { checkpoint_every, ..self.process.options() })
    }

    fn with_options(&self, options: Options) -> Self {
        let new = Self::new(&self.process);
        Self { writer: Writer::new(new.logs.clone(), new.router.clone(), options), ..new }
    }

    /// The lake log loses a verdict that no table has noted. No reader may take the transaction for
    /// undecided, and no table may note the abort that a warm process then leaves in that place.
    pub async fn meet_a_lost_verdict(&self) -> Result<()> {
        let table = self.naming(None, Some("left"), self.create("left")).await?;
        let second = self.naming(None, Some("right"), self.create("right")).await?;
        sleep(SETTLED).await;
        let writer = Self::new(&Process::start(&self.world, self.process.role));
        writer.commit(&[writer.append(table).await?, writer.append(second).await?]).await?;
        writer.process.is_kept_from_tables.store(true, Relaxed);
        sleep(SETTLED).await;
        writer.process.stop();

        let log = || Self::new(&self.process).logs.log(table);
        let Some(part) = log().refresh().await?.state.undecided().next() else { return Ok(()) };
        let place = Self::new(&self.process).logs.view(table, Target::Latest).await?.mark.lake;
        let proofs = [layout::bookmark(LogId::Lake), layout::receipt(LogId::Lake, place)];
        let lost_too = self.world.dice.some(proofs.into(), self.world.dice.within(0..2));
        for key in lost_too.into_iter().chain([layout::segment(LogId::Lake, place)]) {
            self.world.store.lose(key).await;
        }
        let read = async || {
            Self::new(&self.process).read_table(table, Target::Latest, EVERY_KEY).await.is_err()
        };
        self.world.add("loss: a verdict was missed", read().await.into());

        let (abort, delivery) = (Request::Abort(part), Delivery::default());
        let _ = Local.submit(&self.writer, LogId::Lake, abort, &delivery).await;
        self.world.add("loss: an abort in its place was refused", read().await.into());
        let next = Self::new(&self.process);
        let _ = async { next.commit(&[next.append(table).await?]).await }.await;
        sleep(SETTLED).await;
        Ok(())
    }

    /// A summary is all that tells of the last segment. A reader must believe it while that is there,
    /// and not once it is gone, as committers would go on in its place.
    pub async fn meet_a_summary_of_a_lost_segment(&self) -> Result<()> {
        let writer = self.with_checkpoints_every(LATER_COMMITS / 2);
        let table = writer.naming(None, Some("summed"), writer.create("summed")).await?;
        writer.record_nothing(table, LATER_COMMITS).await?;
        writer.writer.close().await;
        sleep(SETTLED).await;
        let log = || Self::new(&self.process).logs.log(table);
        let head = log().refresh().await?;
        let (id, last) = (table.into(), head.state.position);
        let Some(hint) = log().hint_of(&head, true).await? else { return Ok(()) };
        self.logs.objects().put(&layout::hint(id), hint, Hedging::Idle).await?;
        for key in [layout::bookmark(id), layout::receipt(id, head.state.link().run)] {
            self.world.store.lose(key).await;
        }
        log().head(Need::Summary).await?;

        self.world.store.lose(layout::segment(id, last)).await;
        let read = log().head(Need::Summary).await;
        self.world.add("loss: a summary was refused", read.is_err().into());
        if read.is_ok_and(|head| head.state.position == last) {
            self.world.violate(Checker::Fresh, "a summary stood for a lost segment".to_owned());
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

//! What a writer learns of a bucket first: that it honours put-if-absent, and what its clock says.

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_format::{Error, FileName, Result, Time, layout};
use tokio::time::Instant;

use super::{Haste, Objects};
use crate::Creation;
use crate::clock::Calibration;

impl Objects {
    /// Checks that the bucket honours put-if-absent, and reads its clock. Free after the first time.
    pub async fn prepare_to_write(&self) -> Result<()> {
        futures::try_join!(self.check_put_if_absent(), self.prepare_to_stamp()).map(drop)
    }

    /// Reads the bucket's clock, which is all that a process needs while others claim for it.
    pub async fn prepare_to_stamp(&self) -> Result<()> {
        let is_ready = || self.calibration.lock().is_some_and(|c| !c.is_stale(self.env.now()));
        if is_ready() {
            return Ok(());
        }
        let _alone = self.calibrating.lock().await;
        if is_ready() {
            return Ok(());
        }
        let mut calibration = self.look().await?;
        if calibration.is_rough() {
            calibration = self.probe().await?.after(calibration);
        }
        *self.calibration.lock() = Some(calibration);
        Ok(())
    }

    /// If looks at the store's clock were too slow to date a commit by, looks until one is not.
    pub async fn prepare_to_date(&self) -> Result<()> {
        let is_vague = || self.calibration.lock().is_some_and(|it| it.is_vague());
        let deadline = Instant::now() + self.policy.patience;
        while is_vague() {
            if Instant::now() > deadline {
                let why = "the bucket answers too slowly to tell the time by; try again";
                return Err(Error::Unavailable(why.to_owned()));
            }
            let _alone = self.calibrating.lock().await;
            if is_vague() {
                let calibration = self.look().await?;
                *self.calibration.lock() = Some(calibration);
            }
        }
        Ok(())
    }

    async fn look(&self) -> Result<Calibration> {
        let new = self.probe().await?;
        Ok(self.calibration.lock().map_or(new, |earlier| new.after(earlier)))
    }

    async fn probe(&self) -> Result<Calibration> {
        let key = layout::probe(self.env.random());
        let sent = Instant::now();
        self.put(&key, Bytes::new(), Haste::Normal).await?;
        let probe = self.get(&key, None, Haste::Normal).await?;
        // Another writer's probe may have replaced ours, so the window ends only now.
        let modified = probe.ok_or_else(|| Error::missing(&key))?.modified;
        Ok(Calibration::new(sent, self.env.now(), modified))
    }

    /// Must pass before this process claims anything. Free after the first time.
    pub async fn check_put_if_absent(&self) -> Result<()> {
        let check = async || {
            let key = layout::probe(self.env.random());
            // In all but a new lake the key is taken already, and one try is enough.
            for _ in 0..2 {
                if self.create(&key, Bytes::new()).await? != Creation::Created {
                    return Ok(());
                }
            }
            Err(no_put_if_absent())
        };
        self.honours_conditions.get_or_try_init(check).await.copied()
    }

    /// Looks for a bucket that checks and then writes, in two steps. Worth doing once for a lake.
    pub async fn test_racing_writes(&self) -> Result<()> {
        let keys: Vec<_> =
            (0..4).map(|_| format!("{}-{}", layout::probe(0), self.unique_name())).collect();
        let rounds =
            keys.iter().map(|key| try_join_all((0..8).map(|_| self.create(key, Bytes::new()))));
        let rounds = try_join_all(rounds).await?;
        self.delete(&keys).await?;
        let winners = |round: &Vec<_>| round.iter().filter(|c| **c == Creation::Created).count();
        if rounds.iter().any(|round| winners(round) > 1) { Err(no_put_if_absent()) } else { Ok(()) }
    }

    /// The time by the store's clock, to within a second once [`Self::prepare_to_write`] has run.
    pub fn now(&self) -> Time {
        self.calibration.lock().map_or_else(|| self.env.now(), |calibration| calibration.now())
    }

    /// As [`Self::now`], but never more than two seconds slow.
    pub fn now_or_later(&self) -> Time {
        self.calibration.lock().map_or_else(|| self.env.now(), |it| it.now_or_later())
    }

    /// If `time` is well ahead, the next write first looks at the store's clock again.
    pub fn hear_of(&self, time: Time) {
        if let Some(calibration) = &mut *self.calibration.lock() {
            calibration.hear_of(time);
        }
    }

    /// A new name for a file that a commit will bring. Its grace runs from this stamp.
    pub fn upload_name(&self) -> FileName {
        FileName { stamp: self.now_or_later(), origin: self.env.random(), number: 0 }
    }

    /// A new name for a root or a piece, which the log refuses if it is dated too far ahead.
    /// Stamps rise, even if the clock is set back.
    pub fn unique_name(&self) -> FileName {
        self.unique_name_after(Time::default())
    }

    /// The same, with this and all later stamps after `earlier`, which a faster clock may have read.
    pub fn unique_name_after(&self, earlier: Time) -> FileName {
        let mut last = self.last_stamp.lock();
        *last = self.now().max(earlier.max(*last).next());
        FileName { stamp: *last, origin: self.env.random(), number: 0 }
    }
}

fn no_put_if_absent() -> Error {
    Error::Unsupported(
        "this bucket does not honour put-if-absent, so writing to it could lose commits: \
         use a store that supports If-None-Match"
            .to_owned(),
    )
}

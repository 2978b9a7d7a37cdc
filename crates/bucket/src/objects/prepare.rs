//! What a writer learns of a bucket first: that it honours put-if-absent, and what its clock says.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use ledgerline_format::{Error, FileName, LogId, Result, Time, layout};
use tokio::time::{Instant, timeout};

use super::{Hedging, LASTING_REFUSAL, Objects};
use crate::clock::{Clock, ERROR, MOST_SKEW, Reading};
use crate::{Creation, Failure};

/// Of the 16 probes, so that a few slow ones hold nobody up.
const PROBES_AWAITED: usize = 12;

impl Objects {
    /// Checks that the bucket honours put-if-absent, and reads its clock. Free after the first time.
    pub async fn prepare_to_write(&self) -> Result<()> {
        futures::try_join!(self.check_put_if_absent(), self.prepare_to_stamp()).map(drop)
    }

    /// Reads the bucket's clock, which is all that a process needs while others claim for it.
    pub async fn prepare_to_stamp(&self) -> Result<()> {
        self.bucket.check_safe_to_write()?;
        self.set_clock_if(|clock| clock.is_stale(self.env.now())).await
    }

    /// Waits until this process knows the time well enough to date a commit.
    pub async fn prepare_to_date(&self) -> Result<()> {
        let (began, patience) = (Instant::now(), self.policy.patience);
        loop {
            let Some(clock) = *self.clock.lock() else { return Ok(()) };
            match clock.rift() {
                Some(_) if clock.is_old() && began.elapsed() <= patience => {
                    self.set_clock_if(Clock::is_old).await?;
                }
                Some((apart, since)) if since.elapsed() > patience => return Err(rift(apart)),
                Some(_) => self.pause(Duration::from_secs(1)).await,
                None if !clock.is_vague() => return Ok(()),
                None if began.elapsed() > patience => return Err(too_slow()),
                None => self.set_clock_if(Clock::is_vague).await?,
            }
        }
    }

    async fn set_clock_if(&self, is_due: impl Fn(&Clock) -> bool) -> Result<()> {
        let is_due = || self.clock.lock().as_ref().is_none_or(&is_due);
        if !is_due() {
            return Ok(());
        }
        // Boxed, since every commit comes through here and hardly any goes further.
        Box::pin(self.in_time(async {
            let _alone = self.setting_clock.lock().await;
            if is_due() {
                let reading = self.read_clock().await?;
                self.look_for_leap(true).await?;
                let mut clock = self.clock.lock();
                *clock = Some(Clock::new(reading, *clock));
            }
            Ok(())
        }))
        .await
    }

    /// Most clocks are right, and the date on any reply can show that, with no write.
    async fn confirm_wall_clock(&self) -> Result<Option<Reading>> {
        self.require_lake().await?;
        let confirmed = || self.reading_of_reply().filter(|it| it.confirms(self.env.now()));
        // A process that has a time already reads again because it doubts the replies so far.
        let is_first = self.clock.lock().is_none();
        if let Some(reading) = confirmed().filter(|reading| is_first && reading.is_new()) {
            return Ok(Some(reading));
        }
        if self.bucket.dates_replies() {
            self.get(&layout::probe(self.env.random()), None, Hedging::Prompt).await?;
        }
        Ok(confirmed().filter(Reading::is_new))
    }

    async fn read_clock(&self) -> Result<Reading> {
        if let Some(reading) = self.confirm_wall_clock().await? {
            return self.bucket.check_safe_to_write().map(|()| reading);
        }
        let mut readings = vec![self.probe(self.env.random()).await?];
        if readings[0].is_slow() {
            readings.push(self.probe(self.env.random()).await?);
        }
        if !readings.iter().any(Reading::agrees) {
            // The store has many nodes, and one wrong node dates only some of the probes.
            let first = self.env.random() >> 1;
            let probes = (first..first + layout::SHARDS).map(|choice| self.probe(choice));
            let probes = FuturesUnordered::from_iter(probes);
            readings = probes.take(PROBES_AWAITED).try_collect().await?;
        }
        Reading::choose(&readings).ok_or_else(too_slow)
    }

    async fn probe(&self, choice: u64) -> Result<Reading> {
        let key = if self.bucket.is_remote() { layout::clock_probe } else { layout::probe };
        let (key, sent) = (key(choice), Instant::now());
        self.put(&key, Bytes::new(), Hedging::Normal).await?;
        let probe = self.get(&key, None, Hedging::Normal).await?;
        // Another writer's probe may have replaced ours, so the window ends only now.
        let modified = probe.ok_or_else(|| Error::missing(&key))?.modified;
        Ok(Reading::new(sent, self.env.now(), modified))
    }

    /// Whether one harmless write is refused outright. It is not tried again.
    pub async fn refuses_a_write(&self) -> bool {
        let key = layout::clock_probe(self.env.random());
        let put = timeout(LASTING_REFUSAL, self.bucket.put(&key, Bytes::new()));
        matches!(put.await, Ok(Err(Failure::Rejected(_))))
    }

    /// Must pass before this process claims anything. Free after the first time.
    pub async fn check_put_if_absent(&self) -> Result<()> {
        if self.honours_conditions.initialized() {
            return Ok(());
        }
        let check = async || {
            let key = layout::probe(self.env.random());
            // In all but a new lake the key is taken already, and one try is enough.
            for _ in 0..2 {
                if self.create(&key, Bytes::new()).await? == Creation::Contested {
                    return Ok(());
                }
            }
            Err(no_put_if_absent())
        };
        Box::pin(self.in_time(self.honours_conditions.get_or_try_init(check))).await.copied()
    }

    /// Looks for a bucket that checks and then writes, in two steps. Worth doing once for a lake.
    pub async fn test_racing_writes(&self) -> Result<()> {
        let keys: Vec<_> =
            (0..4).map(|_| format!("{}-{}", layout::probe(0), self.unique_name())).collect();
        let rounds =
            keys.iter().map(|key| try_join_all((0..8).map(|_| self.create(key, Bytes::new()))));
        let rounds = try_join_all(rounds).await?;
        self.discard(&keys).await;
        let winners = |round: &Vec<_>| round.iter().filter(|c| **c == Creation::Created).count();
        if rounds.iter().any(|round| winners(round) > 1) { Err(no_put_if_absent()) } else { Ok(()) }
    }

    /// The time, to within two seconds once [`Self::prepare_to_date`] has passed. It may step back.
    pub fn now(&self) -> Time {
        let fence = self.witnesses.lock().fence;
        self.now_by_clock().max(fence)
    }

    pub(super) fn now_by_clock(&self) -> Time {
        self.clock.lock().map_or_else(|| self.env.now(), |clock| clock.now())
    }

    /// A time that has passed, even if the store's clock or this machine's is wrong.
    pub fn now_or_earlier(&self) -> Time {
        let has_reading = self.clock.lock().is_some();
        let others = self.witnesses.lock().earliest(has_reading);
        self.now_by_clock().min(self.env.now()).min(others)
    }

    /// A time that is not in the past, even if one of those clocks is wrong. A lifetime starts from it.
    pub fn now_or_later(&self) -> Time {
        let (wall, fence) = (self.env.now(), self.witnesses.lock().fence);
        self.clock.lock().map_or(wall, |clock| clock.latest(wall)).max(fence)
    }

    /// The time for a segment, and a later one that it may really be, if the witnesses disagree.
    pub fn now_and_latest(&self, log: LogId) -> (Time, Option<Time>) {
        let now = self.past_fence(log, self.now());
        let latest = self.now_or_later().min(now + MOST_SKEW);
        (now, Some(latest).filter(|latest| *latest > now + ERROR))
    }

    /// The stamp for a request. If neither clock can be believed, it is the later: a log refuses a
    /// request from the future, but would take one from the past for one that it has forgotten.
    pub fn request_stamp(&self) -> Time {
        if self.has_rift() { self.now().max(self.env.now()) } else { self.now() }
    }

    fn has_rift(&self) -> bool {
        self.clock.lock().is_some_and(|clock| clock.rift().is_some())
    }

    /// If `time` is well ahead, the next write first reads the store's clock again.
    pub fn hear_of(&self, time: Time) {
        if let Some(clock) = &mut *self.clock.lock() {
            clock.hear_of(time);
        }
    }

    /// A new name for a file that a commit will bring. Its grace runs from this stamp.
    pub fn upload_name(&self) -> FileName {
        FileName { stamp: self.now_or_later(), origin: self.env.random(), number: 0 }
    }

    /// The same for a file that this log will hold against its fence.
    pub fn upload_name_in(&self, log: LogId) -> FileName {
        let name = self.upload_name();
        FileName { stamp: self.past_fence(log, name.stamp), ..name }
    }

    /// A new name. Stamps rise, even if the clock is set back.
    pub fn unique_name(&self) -> FileName {
        self.name_after(&mut self.last_stamps.lock().0)
    }

    fn name_after(&self, last: &mut Time) -> FileName {
        // A stamp that was far ahead would hold all later ones there.
        let now = if self.has_rift() { self.now_or_earlier() } else { self.now() };
        *last = now.max(last.next());
        FileName { stamp: *last, origin: self.env.random(), number: 0 }
    }

    /// A new name for a root or a piece, which its log refuses if it is dated too far ahead. This
    /// and all later stamps of that log are after `earlier`, which a faster clock may have read.
    pub fn unique_name_after(&self, log: LogId, earlier: Time) -> FileName {
        let (last, ahead) = &mut *self.last_stamps.lock();
        let (name, least) = (self.name_after(last), self.past_fence(log, earlier));
        let last = ahead.remove(&log).unwrap_or_default().max(least);
        if name.stamp > last {
            return name;
        }
        ahead.insert(log, last.next());
        FileName { stamp: last.next(), ..name }
    }
}

fn rift(apart: Duration) -> Error {
    Error::Unavailable(format!(
        "this machine's clock and the bucket's are {} minutes apart, so a commit cannot be dated: \
         set the one that is wrong, and try again",
        apart.as_secs() / 60
    ))
}

fn too_slow() -> Error {
    Error::Unavailable("the bucket answers too slowly to tell the time by; try again".to_owned())
}

fn no_put_if_absent() -> Error {
    Error::Unsupported(
        "this bucket does not honour put-if-absent, so writing to it could lose commits: \
         use a store that supports If-None-Match"
            .to_owned(),
    )
}

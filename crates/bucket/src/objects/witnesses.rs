//! What else tells the time, beside readings of the store's clock: the dates on replies, a
//! machine's uptime, and fences.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::{Bookmark, FileName, LogId, Result, Segment, Time, codec, layout};
use tokio::time::{Instant, sleep};

use super::{Hedging, Objects};
use crate::clock::{ERROR, ROUNDING, Reading};
use crate::leaps::Starts;

/// What they last said, each with when.
#[derive(Debug, Default)]
pub struct Witnesses {
    reply: Option<(Time, Instant)>,
    reading: Option<Reading>,
    /// In a folder, the time by the wall clock less the leaps that are in doubt.
    unleapt: Option<(Time, Instant)>,
    /// The lake log's highest fence that was ahead of this process's time.
    pub(super) fence: Time,
    /// The same for each table. Its writers may have no right to any other.
    fences: BTreeMap<LogId, Time>,
}

impl Witnesses {
    /// No later than this, by the last reply. A reading of the store is better than a reply.
    pub(super) fn earliest(&self, has_reading: bool) -> Time {
        since(self.reply.filter(|_| !has_reading))
    }
}

fn since(said: Option<(Time, Instant)>) -> Time {
    said.map_or(Time::MAX, |(time, at)| time + at.elapsed())
}

impl Objects {
    /// Takes in the date on the reply to a request that was sent then.
    pub(super) fn hear_reply(&self, sent: Instant) {
        let Some(date) = self.bucket.date() else { return };
        self.hear_of(date);
        let mut witnesses = self.witnesses.lock();
        witnesses.reply = Some((date + ROUNDING, Instant::now()));
        witnesses.reading = Some(Reading::new(sent, self.env.now(), date));
    }

    /// A time that may have come, by this process's clocks or by the date on the store's last reply.
    /// A process that has only read has no other witness against a wall clock that is behind.
    pub fn now_by_any_witness(&self) -> Time {
        let reply = self.witnesses.lock().reply;
        let store = reply.map(|(time, at)| time - ROUNDING + at.elapsed());
        self.now_or_later().max(store.unwrap_or_default())
    }

    /// The store's clock by the date on the last reply.
    pub(super) fn reading_of_reply(&self) -> Option<Reading> {
        self.witnesses.lock().reading
    }

    /// A log has this fence. Should it be ahead, it was chosen while every witness was wrong. That
    /// log's time then stands at the fence until it catches up, or nothing could be written to it.
    /// Only the lake log's fence holds for the whole lake.
    pub fn hear_of_fence(&self, log: LogId, stamp: Time) {
        if stamp > self.now_by_clock() + ERROR {
            let Witnesses { fence, fences, .. } = &mut *self.witnesses.lock();
            let fence = if log == LogId::Lake { fence } else { fences.entry(log).or_default() };
            *fence = stamp.max(*fence);
        }
    }

    /// A time, or a table's fence if that is later. Whatever is stamped for a log must go by this.
    pub fn past_fence(&self, log: LogId, time: Time) -> Time {
        self.witnesses.lock().fences.get(&log).map_or(time, |fence| time.max(*fence))
    }

    /// [`Self::now_or_earlier`], less any leaps of a folder's clock that the user has not trusted.
    /// Nothing may be expired or deleted by any other time.
    pub fn now_to_expire_by(&self) -> Time {
        let unleapt = since(self.witnesses.lock().unleapt);
        self.now_or_earlier().min(unleapt)
    }

    /// How far the process that began a lifetime and this one may differ, though neither is wrong.
    /// A folder's processes share one clock.
    pub fn tolerance(&self) -> Duration {
        if self.bucket.is_remote() { ERROR.saturating_mul(2) } else { Duration::ZERO }
    }

    /// Waits until a time that is past by [`Self::now_to_expire_by`] is so beyond the tolerance.
    pub async fn outlast(&self, end: Time) {
        let left = (end + self.tolerance()).since(self.now_to_expire_by()).min(self.tolerance());
        if !left.is_zero() {
            sleep(left).await;
        }
    }

    /// Whether a lifetime is over. One that has only just ended is outlasted first.
    pub async fn has_passed(&self, end: Time) -> bool {
        let has_passed = end <= self.now_to_expire_by();
        if has_passed {
            self.outlast(end).await;
        }
        has_passed
    }

    /// Makes [`Self::now_to_expire_by`] rest on two witnesses in a process that may not write.
    /// Call it after some request. Only in a folder does it make one.
    pub async fn prepare_to_judge(&self) -> Result<()> {
        self.look_for_leap(false).await.map(drop)
    }

    /// How far a folder's clock has leapt since it was last trusted. Zero for a bucket.
    pub async fn look_for_leap(&self, may_write: bool) -> Result<Duration> {
        self.update_starts(may_write, Some(Duration::ZERO)).await
    }

    /// Takes the user's word that this machine's clock is right now.
    pub async fn trust_clock(&self) -> Result<()> {
        self.update_starts(true, None).await.map(drop)
    }

    /// Has a folder doubt its clock by at least this much, on the word of another lake's witnesses.
    pub async fn doubt_clock(&self, lead: Duration) -> Result<()> {
        if lead > ERROR { self.update_starts(true, Some(lead)).await.map(drop) } else { Ok(()) }
    }

    /// `doubt` is the least that is in doubt. None trusts the clock.
    async fn update_starts(&self, may_write: bool, doubt: Option<Duration>) -> Result<Duration> {
        if self.bucket.uptime().is_none() {
            return Ok(Duration::ZERO);
        }
        let (mut noted, mut written) = (self.read_starts().await?, None);
        if noted.is_none() {
            written = self.last_written().await?;
        }
        if written.is_some() {
            // The maker of a lake writes the note before the first segment.
            noted = self.read_starts().await?;
        }
        let Some(up) = self.bucket.uptime() else { return Ok(Duration::ZERO) };
        let (wall, at) = (self.env.now(), Instant::now());
        let old = noted.or(written.map(|it| Starts::unwitnessed(&up, wall, it)));
        let doubt = doubt.filter(|_| !up.is_clock_trusted);
        let mut new = Starts::after(doubt.and(old), &up, wall);
        new.lead = doubt.filter(|it| *it > new.lead + ERROR).unwrap_or(new.lead);
        // With no leap so far, this still keeps one that comes during a vacuum from counting.
        let unleapt = if new.lead.is_zero() { wall + ERROR } else { wall - new.lead };
        self.witnesses.lock().unleapt = Some((unleapt, at));
        if may_write && noted != Some(new) {
            self.put(layout::STARTS, new.encode(&up).into(), Hedging::Normal).await?;
        }
        Ok(new.lead)
    }

    async fn read_starts(&self) -> Result<Option<Starts>> {
        let note = self.get(layout::STARTS, None, Hedging::Normal).await?;
        Ok(note.zip(self.bucket.uptime()).and_then(|(note, up)| Starts::decode(&note.bytes, &up)))
    }

    /// A time that the lake log has reached, or the epoch if that cannot be read. None for a new lake.
    async fn last_written(&self) -> Result<Option<Time>> {
        let fetch = async |key: String| self.fetch(&key, None, Hedging::Normal).await;
        let bookmark = fetch(layout::bookmark(LogId::Lake)).await?;
        let bookmark = bookmark.and_then(|it| codec::decode::<Bookmark>(&it.bytes).ok());
        let position = bookmark.map_or(0, |it| it.position);
        let Some(segment) = fetch(layout::segment(LogId::Lake, position.max(1))).await? else {
            let is_new = position == 0 && fetch(layout::floor(LogId::Lake, 0)).await?.is_none();
            return Ok((!is_new).then(Time::default));
        };
        let segment = codec::decode::<Segment>(&segment.bytes);
        Ok(Some(segment.map_or(Time::default(), |it| it.time)))
    }

    /// Writes a file that a commit will bring, under a name from `names`.
    ///
    /// Its grace runs from that name's stamp. A machine that was suspended may learn only from the
    /// reply that the stamp was long past, and then the file is written again under another.
    pub async fn upload(
        &self,
        first: (FileName, Instant),
        names: impl Fn() -> FileName,
        key: impl Fn(FileName) -> String,
        bytes: impl Fn(FileName) -> Bytes,
    ) -> Result<FileName> {
        const SLACK: Duration = ERROR.saturating_mul(2);
        let (name, named) = first;
        self.put(&key(name), bytes(name), Hedging::Normal).await?;
        if self.clock.lock().is_some() {
            self.prepare_to_stamp().await?;
        }
        if self.now_or_later() <= name.stamp + named.elapsed() + SLACK {
            return Ok(name);
        }
        let name = names();
        self.put(&key(name), bytes(name), Hedging::Normal).await.map(|()| name)
    }
}

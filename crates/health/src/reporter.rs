//! Keeping a server's report in a slot of its own.

use std::time::Duration;

use ledgerline_bucket::{Claim, Hedging, Objects};
use ledgerline_format::{Error, Result, TableId, codec};
use tokio::time::{Instant, sleep_until, timeout};

use crate::report::{MOST_SLOTS, key, slots};
use crate::{Heard, Report, State, Work};

/// How often to call [`Reporter::report`].
pub const REPORT_EVERY: Duration = Duration::from_secs(10);
/// Some stores take one write of a key a second.
const APART: Duration = Duration::from_secs(1);
const PATIENCE_AT_STOP: Duration = Duration::from_secs(4);

/// Writes one server's reports.
#[derive(Debug)]
pub struct Reporter {
    objects: Objects,
    id: u64,
    name: String,
    started: Instant,
    slot: Option<usize>,
    /// See [`Report::found_dead`].
    pub found_dead: Vec<u64>,
    /// The last report that it tried to write, and when it was last at that.
    last: Option<(Report, Instant)>,
}

impl Reporter {
    /// Makes no request.
    pub fn new(objects: Objects, name: String) -> Self {
        let id = objects.env().random();
        Self {
            objects,
            id,
            name,
            started: Instant::now(),
            slot: None,
            found_dead: Vec::new(),
            last: None,
        }
    }

    /// The id in its reports.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Writes a report, or logs why it could not. Read-only credentials give [`Error::Denied`].
    pub async fn report(&mut self, work: Work, busiest: Vec<TableId>) -> Result<()> {
        let (id, name, uptime) = (self.id, self.name.clone(), self.started.elapsed());
        let found_dead = self.found_dead.clone();
        let report = Report { id, name, uptime, is_stopped: false, work, busiest, found_dead };
        self.last = Some((report.clone(), Instant::now()));
        let written = self.write(&report).await;
        self.last = Some((report, Instant::now()));
        written.inspect_err(|error| tracing::warn!(%error, "its health could not be reported"))
    }

    /// Says that the server is stopping on purpose. If this fails, it will be taken for dead.
    pub async fn stop(&mut self) {
        let Some((last, at)) = self.last.take() else { return };
        if !self.objects.bucket().is_folder() {
            sleep_until(at + APART).await;
        }
        let report = Report { is_stopped: true, uptime: self.started.elapsed(), ..last };
        let _ = timeout(PATIENCE_AT_STOP, self.write(&report)).await;
    }

    async fn write(&mut self, report: &Report) -> Result<()> {
        let (objects, bytes) = (self.objects.clone(), codec::encode(report));
        // Another server may have taken the slot at the same moment, or while this one was silent.
        if let Some(key) = self.slot.map(key) {
            let held = objects.read_advice::<Report>(&key, Hedging::Normal).await?;
            if held.is_none_or(|held| held.id == self.id) {
                return objects.put(&key, bytes, Hedging::Idle).await;
            }
        }
        let used = slots(&objects).await?;
        self.slot = self.choose(&used);
        if let Some(slot) = self.slot {
            return objects.put(&key(slot), bytes, Hedging::Idle).await;
        }
        for slot in 0..MOST_SLOTS {
            if used.iter().all(|(other, _)| *other != slot)
                && let Claim::Won = objects.claim(&key(slot), bytes.clone(), Hedging::Idle).await?
            {
                self.slot = Some(slot);
                return Ok(());
            }
        }
        Err(Error::Unavailable(format!("only {MOST_SLOTS} servers can report on one lake")))
    }

    /// Its own slot, or else any whose report no longer matters.
    fn choose(&self, used: &[(usize, Option<Heard>)]) -> Option<usize> {
        let decoded = used.iter().filter_map(|(slot, heard)| Some((*slot, heard.clone()?)));
        let (slots, heard): (Vec<_>, Vec<_>) = decoded.unzip();
        if let Some(own) = heard.iter().position(|it| it.report.id == self.id) {
            return Some(slots[own]);
        }
        let states = State::of_each(&heard);
        let is_free = |index: &usize| {
            matches!(states[*index], State::Stopped | State::Gone) && heard[*index].age > 2 * APART
        };
        // A report may be all that shows another's server to have been replaced.
        let proves_nothing = |index: &usize| !heard.iter().any(|it| heard[*index].excuses(it));
        let mut free = Vec::from_iter((0..slots.len()).filter(is_free).filter(proves_nothing));
        let choice = self.objects.env().random().checked_rem(free.len() as u64)?;
        free.rotate_left(choice as usize);
        free.into_iter().find(|it| !State::holds_a_successor(&heard, *it)).map(|it| slots[it])
    }
}

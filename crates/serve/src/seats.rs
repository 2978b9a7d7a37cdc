//! The limit on a server's connections, and which of them a full server closes.
//!
//! It closes its quietest connection to take a new one. If it refused new ones, anyone could shut out
//! all others by holding connections open.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Waker;
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A connection that has just been answered outlasts those that are opened in this time and say nothing.
const HEAD_START: Duration = Duration::from_secs(10);
/// One seat in so many is kept for connections that await their first answer. Where all the others are
/// in use, each of those would otherwise lose its seat to the next, with its call under way.
const KEPT_FOR_NEW: usize = 4;

/// All of one server's.
#[derive(Debug)]
pub(crate) struct Seats {
    most: usize,
    began: Instant,
    taken: Mutex<Taken>,
}

/// By rank, and then by number. The lowest goes first.
type Ranking = BTreeMap<(u64, u64), Arc<Standing>>;

#[derive(Debug, Default)]
struct Taken {
    admitted: u64,
    unanswered: Ranking,
    /// Their ranks rise at every call, so each is filed anew only when it comes first.
    answered: Ranking,
}

#[derive(Debug, Default)]
struct Standing {
    number: u64,
    /// A time, in microseconds since the server began.
    rank: AtomicU64,
    /// The rank under which it is filed. The lock of [`Taken`] guards this.
    filed: AtomicU64,
    is_lost: AtomicBool,
    task: AtomicWaker,
}

/// One connection's, which is free again when this is dropped.
#[derive(Debug)]
pub(crate) struct Seat {
    standing: Arc<Standing>,
    is_answered: bool,
    seats: Arc<Seats>,
}

impl Seats {
    pub fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, began: Instant::now(), taken: Mutex::default() })
    }

    /// If none is free, another connection loses its own.
    pub fn take(self: &Arc<Self>) -> Seat {
        let taken = &mut *self.taken.lock();
        if taken.unanswered.len() + taken.answered.len() >= self.most
            && let Some(quietest) = taken.remove_quietest(self.most / KEPT_FOR_NEW)
        {
            quietest.is_lost.store(true, SeqCst);
            quietest.task.wake();
        }
        taken.admitted += 1;
        let rank = self.rank_ahead_by(Duration::ZERO).into();
        let standing = Arc::new(Standing { number: taken.admitted, rank, ..Standing::default() });
        file(&mut taken.unanswered, standing.clone());
        Seat { standing, is_answered: false, seats: self.clone() }
    }

    fn rank_ahead_by(&self, lead: Duration) -> u64 {
        (self.began.elapsed() + lead).as_micros() as u64
    }
}

fn file(ranking: &mut Ranking, standing: Arc<Standing>) {
    standing.filed.store(standing.rank.load(SeqCst), SeqCst);
    ranking.insert(standing.key(), standing);
}

impl Standing {
    fn key(&self) -> (u64, u64) {
        (self.filed.load(SeqCst), self.number)
    }
}

impl Taken {
    fn remove_quietest(&mut self, kept_for_new: usize) -> Option<Arc<Standing>> {
        // Bounded, since a rank may rise again as fast as it is filed.
        for _ in 0..self.answered.len() {
            let first = self.answered.first_entry()?;
            if first.get().rank.load(SeqCst) == first.key().0 {
                break;
            }
            let risen = first.remove();
            file(&mut self.answered, risen);
        }
        let new = self.unanswered.keys().next().filter(|_| self.unanswered.len() > kept_for_new);
        let lowest = *new.into_iter().chain(self.answered.keys().next()).min()?;
        self.remove(lowest)
    }

    fn remove(&mut self, key: (u64, u64)) -> Option<Arc<Standing>> {
        self.unanswered.remove(&key).or_else(|| self.answered.remove(&key))
    }
}

impl Seat {
    /// Whether another connection has been given it. If one is later, `task` is woken.
    pub fn is_lost(&self, task: &Waker) -> bool {
        self.standing.task.register(task);
        self.standing.is_lost.load(SeqCst)
    }

    /// A caller that has never been answered gains nothing by sending bytes.
    pub fn note_heard(&self) {
        if self.is_answered {
            self.standing.rank.store(self.seats.rank_ahead_by(HEAD_START), SeqCst);
        }
    }

    pub fn note_answered(&mut self) {
        let is_first = !std::mem::replace(&mut self.is_answered, true);
        self.note_heard();
        if is_first {
            let taken = &mut *self.seats.taken.lock();
            if let Some(standing) = taken.remove(self.standing.key()) {
                file(&mut taken.answered, standing);
            }
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.taken.lock().remove(self.standing.key());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const MOMENT: Duration = Duration::from_millis(1);

    async fn take(seats: &Arc<Seats>, count: usize, are_answered: bool) -> Vec<Seat> {
        let mut taken = Vec::new();
        for _ in 0..count {
            sleep(MOMENT).await;
            let mut seat = seats.take();
            if are_answered {
                seat.note_answered();
            }
            taken.push(seat);
        }
        taken
    }

    fn lost(seats: &[Seat]) -> Vec<usize> {
        (0..seats.len()).filter(|at| seats[*at].is_lost(Waker::noop())).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn new_callers_of_a_full_and_busy_server_keep_their_seats_until_they_are_answered() {
        let seats = Seats::new(16);
        let old = take(&seats, 16, true).await;
        old[0].note_heard();
        let new = take(&seats, 4, false).await;
        assert_eq!((lost(&old), lost(&new)), (vec![1, 2, 3, 4], vec![]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_that_is_never_answered_takes_only_the_seats_kept_for_new_callers() {
        let seats = Seats::new(16);
        let old = take(&seats, 11, true).await;
        let flood = take(&seats, 1000, false).await;
        assert_eq!((lost(&old), lost(&flood)), (vec![], (0..995).collect()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_seat_is_free_once_its_connection_has_ended() {
        let seats = Seats::new(4);
        drop((take(&seats, 3, true).await, take(&seats, 3, false).await));
        assert_eq!(lost(&take(&seats, 4, false).await), Vec::<usize>::new());
    }
}

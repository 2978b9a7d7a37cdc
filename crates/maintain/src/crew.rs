//! Sharing out the shards of one table among the maintainers that resolve it.
//!
//! Each holds a seat, which is a reservation in the table's log. Like any, it is advice: where two
//! maintainers resolve one shard, the log refuses one of them, and that costs only time.

use std::sync::Arc;
use std::time::Duration;

use ledgerline::chore::{Chore, Lease, Seat};
use ledgerline::{Result, Table, TableView};
use ledgerline_data::Task;
use ledgerline_format::{LEASE, Shards, State};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::table::Places;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Others that come at about the same time have sat down by then.
const SETTLES_IN: Duration = Duration::from_millis(2500);

/// A maintainer's part in a table's crew. Its seat lapses once this is dropped.
#[derive(Debug)]
pub struct Crew {
    table: Table,
    places: Arc<Places>,
    shards: Arc<Mutex<Own>>,
    _seated: Task<()>,
    pub joined: Instant,
}

#[derive(Clone, Copy, Debug, Default)]
struct Own {
    claimed: Shards,
    /// Those that it has seen in other seats.
    ceded: Shards,
    /// Those whose keys it has, which it would rather claim than others.
    loaded: Shards,
    /// Since when its seat has had all its share, and those same shards.
    steady_since: Option<Instant>,
}

impl Crew {
    pub fn join(table: &Table, places: &Arc<Places>, loaded: Shards) -> Self {
        let shards = Arc::new(Mutex::new(Own { loaded, ..Own::default() }));
        places.outcomes.lock().shared.insert(table.id());
        let seated = Task::spawn(stay_seated(table.clone(), shards.clone()));
        Self {
            table: table.clone(),
            places: places.clone(),
            shards,
            _seated: seated,
            joined: Instant::now(),
        }
    }

    /// The shards that it answers for, now that it has the keys of these.
    pub fn claimed(&self, loaded: Shards) -> Shards {
        let mut own = self.shards.lock();
        own.loaded = loaded;
        own.claimed
    }

    /// The shards that others answer for. It knows of none until it has looked.
    pub fn ceded(&self) -> Shards {
        self.shards.lock().ceded
    }

    /// Whether its shards are likely to stay its own, with no more to come. To take up any number of
    /// them costs a read of every key.
    pub fn is_settled(&self) -> bool {
        self.shards.lock().steady_since.is_some_and(|since| since.elapsed() >= SETTLES_IN)
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.places.outcomes.lock().shared.remove(&self.table.id());
    }
}

/// Whether any maintainer has a seat at a table.
pub fn is_shared(view: &TableView, state: &State) -> bool {
    !Seat::all(state, view.table().lake().logs().objects().now()).is_empty()
}

/// Whether its stream goes on, too. A crew that keeps up may leave no backlog to tell that by.
pub fn wants_help(view: &TableView, state: &State) -> bool {
    let (log, now) = (view.log_view(), view.table().lake().logs().objects().now());
    let mut recent = log.tail.iter().rev().take_while(|it| now.since(it.mark.time) < LEASE);
    is_shared(view, state) && (log.backlog() > 0 || recent.any(|it| it.change.by_key.is_some()))
}

async fn stay_seated(table: Table, own: Arc<Mutex<Own>>) -> Result<()> {
    let (logs, objects) = (table.lake().logs(), table.lake().logs().objects());
    let mut seat =
        Seat { number: objects.env().random() as u32 % Shards::COUNT, shards: Shards::default() };
    let mut lease = Lease::new(&table, Chore::Share(seat));
    loop {
        if let Ok(head) = logs.glance(&logs.log(table.id())).await {
            let others = Seat::all(&head.state, objects.now()).into_iter();
            let others =
                Vec::from_iter(others.filter(|(id, _)| *id != lease.id()).map(|(_, seat)| seat));
            let (loaded, taken) = (own.lock().loaded, taken_by(&others));
            own.lock().ceded = taken;
            seat.shards = seat.shards - taken;
            if let Some(next) = next_seat(seat, loaded, &others)
                && lease.hold_for(Chore::Share(next)).await.unwrap_or(false)
            {
                seat = next;
            }
            let mut own = own.lock();
            let has_share = seat.shards.len() >= Shards::COUNT / (others.len() as u32 + 1);
            let since = own.steady_since.filter(|_| own.claimed == seat.shards);
            own.steady_since = since.or_else(|| has_share.then(Instant::now));
            own.claimed = seat.shards;
        }
        sleep(objects.env().jitter(LOOK_EVERY)).await;
    }
}

fn taken_by(seats: &[Seat]) -> Shards {
    seats.iter().fold(Shards::default(), |all, seat| all | seat.shards)
}

/// What a maintainer should reserve beside some others: an equal share, as far as shards are free.
/// It keeps those that it has, since each new one means reading every key of the table.
fn next_seat(last: Seat, loaded: Shards, others: &[Seat]) -> Option<Seat> {
    let mut numbers = (0..Shards::COUNT).map(|step| (last.number + step) % Shards::COUNT);
    let number = numbers.find(|number| others.iter().all(|other| other.number != *number))?;
    let (seats, before) =
        (others.len() as u32 + 1, others.iter().filter(|it| it.number < number).count());
    let share = Shards::COUNT / seats + u32::from((before as u32) < Shards::COUNT % seats);
    let (free, own) = (Shards::ALL - taken_by(others), last.shards);
    let ranked = [own & loaded, own - loaded, loaded - own, Shards::ALL - own - loaded];
    let shards = ranked.into_iter().flat_map(|shards| (shards & free).iter());
    Some(Seat { number, shards: shards.take(share as usize).collect() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settle(seats: &mut [Seat]) {
        for at in (0..seats.len()).cycle().take(2 * seats.len()) {
            let others = [&seats[..at], &seats[at + 1..]].concat();
            seats[at] = next_seat(seats[at], seats[at].shards, &others).unwrap_or(seats[at]);
        }
        let sizes = seats.iter().map(|seat| seat.shards.len());
        assert_eq!((taken_by(seats), sizes.clone().sum::<u32>()), (Shards::ALL, Shards::COUNT));
        assert!(sizes.clone().max() <= sizes.min().map(|least| least + 1));
    }

    #[test]
    fn shares_are_equal_and_one_that_comes_or_goes_moves_only_its_own() {
        let mut seats = Vec::<Seat>::new();
        for number in 0..7 {
            let before = seats.clone();
            seats.push(Seat { number, shards: Shards::default() });
            settle(&mut seats);
            assert!(
                before.iter().zip(&seats).all(|(old, new)| (new.shards - old.shards).is_empty())
            );
        }
        while seats.len() > 1 {
            seats.remove(0);
            let before = seats.clone();
            settle(&mut seats);
            assert!(
                before.iter().zip(&seats).all(|(old, new)| (old.shards - new.shards).is_empty())
            );
        }
    }
}

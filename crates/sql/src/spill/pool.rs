//! The memory that the sorts, groups and joins of all this process's statements hold.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use datafusion::execution::runtime_env::RuntimeEnv;
use ledgerline_data::memory::{Allowance, STEP_BYTES};

static HELD: AtomicUsize = AtomicUsize::new(0);
static SPILLERS: AtomicUsize = AtomicUsize::new(0);
/// The part of [`HELD`] that may double with the next batch.
static DOUBLING: AtomicUsize = AtomicUsize::new(0);

/// Where a statement reserves memory and spills.
pub fn runtime(memory: Allowance) -> Result<Arc<RuntimeEnv>> {
    let pool = Pool { memory, size: usize::try_from(memory.limit() / 2).unwrap_or(usize::MAX) };
    super::unnamed::unnamed_files().with_memory_pool(Arc::new(pool)).build_arc()
}

/// An operator that can spill is served until the pool is half full. From then on it gets only its
/// share, so that one which came late still finds room. One that cannot spill could only fail, so
/// it gets whatever the process can really be given.
#[derive(Debug)]
struct Pool {
    memory: Allowance,
    size: usize,
}

/// An aggregate with no groups doubles its buffers first and asks afterwards, in all its threads at
/// once. So it needs room for the doubling that is still to come.
fn doubles(reservation: &MemoryReservation) -> bool {
    reservation.consumer().name().starts_with("AggregateStream")
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "process"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        SPILLERS.fetch_add(consumer.can_spill().into(), Relaxed);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        SPILLERS.fetch_sub(consumer.can_spill().into(), Relaxed);
    }

    fn grow(&self, reservation: &MemoryReservation, more: usize) {
        HELD.fetch_add(more, Relaxed);
        DOUBLING.fetch_add(if doubles(reservation) { more } else { 0 }, Relaxed);
    }

    fn shrink(&self, reservation: &MemoryReservation, less: usize) {
        HELD.fetch_sub(less, Relaxed);
        DOUBLING.fetch_sub(if doubles(reservation) { less } else { 0 }, Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        let (held, step) = (reservation.size(), STEP_BYTES as usize);
        let wanted = held.saturating_add(more);
        // With its first batch, it has nothing to spill.
        let may_spill = reservation.consumer().can_spill() && held > 0 && wanted > step;
        let is_greedy = wanted > self.size / 2 / SPILLERS.load(Relaxed).max(1);
        let most = if is_greedy { self.size / 2 } else { self.size };
        if may_spill && HELD.load(Relaxed).saturating_add(more) > most {
            return resources_err!("{}", reservation.consumer().name());
        }
        // The program around us takes memory too. To spill its rows, an operator may copy them.
        if wanted / step > held / step {
            let next = if doubles(reservation) { DOUBLING.load(Relaxed) } else { 0 };
            let needed = if may_spill { wanted } else { more.max(step).saturating_add(next) };
            self.memory.check(needed as u64).map_err(ledgerline_expr::exhausted)?;
        }
        self.grow(reservation, more);
        Ok(())
    }

    fn reserved(&self) -> usize {
        HELD.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.size)
    }
}

//! Keeping this release from writing to a lake that awaits its upgrade, which would shut out the
//! older releases that still use it.
//!
//! Whoever writes has read a head first, and that tells its format. Only a handle that has seen the
//! first format asks the bucket whether the lake has been upgraded since.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use ledgerline_format::{LogId, Result, State, codec, upgrade};

use super::{Hedging, Objects};

/// What a handle knows of its lake's format.
#[derive(Debug, Default)]
pub struct Upgrades {
    has_seen_first_format: AtomicBool,
    may_write: AtomicBool,
}

impl Objects {
    /// The same, for a process that may write whatever format it finds.
    pub fn for_upgrade(self) -> Self {
        let upgrades = Upgrades { may_write: true.into(), ..Upgrades::default() };
        Self { upgrades: Arc::new(upgrades), ..self }
    }

    /// Takes note of a log's format.
    pub fn hear_of_format(&self, log: LogId, state: &State) {
        if state.awaits_upgrade(log) {
            self.upgrades.has_seen_first_format.store(true, SeqCst);
        }
    }

    /// Fails if the heads that this handle has read are of a lake that still awaits its upgrade.
    pub async fn require_upgraded(&self) -> Result<()> {
        let Upgrades { has_seen_first_format, may_write } = &*self.upgrades;
        if has_seen_first_format.load(SeqCst) && !may_write.load(SeqCst) {
            let consent = Box::pin(self.get(upgrade::CONSENT, None, Hedging::Normal)).await?;
            consent.ok_or_else(upgrade::needed)?;
            may_write.store(true, SeqCst);
        }
        Ok(())
    }

    /// The same, if older releases would refuse this object.
    pub(super) async fn require_upgraded_for(&self, object: &[u8]) -> Result<()> {
        if codec::is_first_format(object) { Ok(()) } else { self.require_upgraded().await }
    }
}

//! What a relay tells its callers of the lake's names.
//!
//! A fresh answer takes a look at the lake log. The relay that writes that log looks with one get, where
//! any other must read all that it has gained, with its receipts. So the others ask it, as a reader,
//! in one call for all the names that their callers are waiting for. If it is slow they look themselves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{LogId, Result, State, TableId, is_valid_name};
use ledgerline_log::Lookup;
use parking_lot::Mutex;

use super::looks::{Caller, LOOKS_AT_ONCE};
use super::{Found, Query, Reads, Turn};
use crate::admission::Priority;
use crate::sharing::{Sharing, Until};

/// The least time between two calls.
const GAP: Duration = Duration::from_millis(15);
/// So many valid names fit in a call.
const MOST_NAMES: usize = 30;
/// The lake log has the same relay as a table with this id would.
const BESIDE_LAKE: TableId = TableId(0);

/// The names that were asked for, and what the lake log said of them.
type Told = Arc<(Vec<String>, State)>;

/// A relay's calls to the lake log's.
#[derive(Debug)]
pub(super) struct Names {
    /// For the next.
    wanted: Mutex<BTreeSet<String>>,
    calls: Sharing<(), Option<Told>>,
}

impl Names {
    pub fn new() -> Self {
        Self { wanted: Mutex::default(), calls: Sharing::new(LOOKS_AT_ONCE) }
    }

    /// False if the next call has no room for them.
    fn want(&self, names: &[String]) -> bool {
        let mut wanted = self.wanted.lock();
        let new = names.iter().filter(|name| !wanted.contains(*name)).count();
        let fit = wanted.len() + new <= MOST_NAMES && names.iter().all(|it| is_valid_name(it));
        wanted.extend(names.iter().filter(|_| fit).cloned());
        fit
    }
}

impl Reads {
    /// What the lake log says of some names. A caller that has no other relay to ask may be a relay.
    pub(super) async fn excerpt(self: &Arc<Self>, lookup: &Lookup, turn: Turn) -> Result<State> {
        let caller = if lookup.is_for_writer { Caller::Writer } else { Caller::Reader };
        let own = async {
            Ok(self.lake_from(lookup.at_least, caller).await?.state.excerpt(&lookup.names))
        };
        if lookup.is_for_writer || turn == Turn::Only || self.lake_at(lookup.at_least).is_some() {
            return own.await;
        }
        self.told_or(self.ask_for_names(&lookup.names), own).await
    }

    /// The answer is fresh, because the call that brings it begins after this one.
    async fn ask_for_names(self: &Arc<Self>, names: &[String]) -> Option<State> {
        let owner = self.relays.owner(LogId::Lake).await?;
        let has_room = self.relays.contact(&owner).full_until(Priority::Read).is_none();
        (has_room && self.names.want(names)).then_some(())?;
        let reads = self.clone();
        let call = async move {
            let names = Vec::from_iter(std::mem::take(&mut *reads.names.wanted.lock()));
            let query = Query::Excerpt(Lookup::of_all(names.clone()));
            Ok(match reads.passing.ask(BESIDE_LAKE, query).await {
                Some(Found::Excerpt(state)) => Some(Arc::new((names, *state))),
                _ => None,
            })
        };
        let told = self.names.calls.run((), Until::ItBegins(GAP), call).await.ok()?.0?;
        // The call before, which was just beginning, may have taken them.
        names.iter().all(|name| told.0.contains(name)).then(|| told.1.excerpt(names))
    }
}

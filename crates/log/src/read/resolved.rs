//! A version's superseded rows, by id, from the resolves that come after it (R12).

use std::time::Duration;

use futures::future::OptionFuture;
use ledgerline_format::feature::DATED_RESOLVES;
use ledgerline_format::{Change, Error, Hindsight, IdSet, Result, layout};
use ledgerline_manifest::{Manifests, fetch};
use tokio::time::{Instant, timeout_at};

use super::{Head, View};

/// A resolve that is in the log already is given at least this long to be read.
const TIME_TO_READ: Duration = Duration::from_secs(10);

/// How much a reader would rather spend than tell the rows by their keys.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// How long a change may have to wait for its resolver. Zero if no resolver is at work.
    pub wait: Duration,
    /// How many commits it will read in search of a resolve.
    pub commits: u64,
}

impl View {
    /// The ids of the rows that its unresolved changes supersede, and that are not dead. None unless
    /// later resolves give them all, within the reader's patience. `head` is no older than the view.
    pub async fn superseded_in_hindsight(&self, head: &Head, patience: Patience) -> Option<IdSet> {
        let rows = Box::pin(self.gather(head, patience)).await;
        rows.inspect_err(|error| tracing::debug!(%error, "no resolve could be read")).ok()?
    }

    async fn gather(&self, head: &Head, patience: Patience) -> Result<Option<IdSet>> {
        let Some(unresolved) =
            Manifests::unresolved_versions(&self.base.manifest, self.tail.eventful())
        else {
            return Ok(Some(IdSet::new()));
        };
        let (table, needed) = (&head.state.table, *unresolved.end());
        let wait = match table.lag.filter(|lag| lag.resolved < needed) {
            Some(lag) => patience.wait.saturating_sub(self.logs.objects().now().since(lag.since)),
            None if table.last_resolve > self.mark.version => patience.wait.max(TIME_TO_READ),
            None => Duration::ZERO,
        };
        if wait.is_zero() || !head.state.required.has(DATED_RESOLVES) {
            return Ok(None);
        }
        let (mut follower, mut commits) = self.logs.follow_resolves(self.table, self.mark, head);
        let (mut rows, mut resolved) = (IdSet::new(), unresolved.start().saturating_sub(1));
        let mut deadline = Instant::now() + wait;
        loop {
            for commit in &commits {
                let through = match commit.change.hindsight() {
                    Hindsight::Nothing => continue,
                    Hindsight::Resolves(through) => through,
                    Hindsight::Lost => return Ok(None),
                };
                let Some(its) = self.superseded_by(&commit.change).await? else {
                    return Ok(None);
                };
                rows |= its;
                if through >= needed {
                    return Ok(Some(rows));
                } else if through > resolved {
                    (resolved, deadline) = (through, deadline.max(Instant::now() + patience.wait));
                }
            }
            let read =
                commits.last().map_or(0, |it| it.mark.version.saturating_sub(self.mark.version));
            if read > patience.commits || Instant::now() >= deadline {
                return Ok(None);
            }
            let Ok(next) = timeout_at(deadline, follower.next()).await else { return Ok(None) };
            commits = next?;
        }
    }

    /// Those of a later resolve's rows that this version has superseded, if it tells.
    async fn superseded_by(&self, resolve: &Change) -> Result<Option<IdSet>> {
        let (objects, version) = (self.logs.objects(), self.mark.version);
        let Some(kill) = &resolve.kill else { return Ok(Some(IdSet::new())) };
        let dates = match &resolve.superseded_at {
            _ if resolve.scope().is_some_and(|scope| scope.through <= version) => None,
            None => return Ok(None),
            Some(dates) => Some(fetch(objects, self.table, dates)),
        };
        let (kill, dates) =
            futures::join!(fetch(objects, self.table, kill), OptionFuture::from(dates));
        let Some(dates) = dates.transpose()? else { return Ok(Some(kill?.clone())) };
        let misfit = || {
            Error::corrupt(
                &layout::home(self.table.into()),
                "a resolve's dates do not fit its rows",
            )
        };
        dates.up_to(version, kill?).ok_or_else(misfit).map(Some)
    }
}

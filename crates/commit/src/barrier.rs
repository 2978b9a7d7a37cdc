//! A snapshot whose order rests on no clock.
//!
//! Dates cannot order two commits that came within the difference of their clocks. But tables that
//! stand still between two snapshots had those versions at every instant between. Those that do not
//! are made to, by a *barrier*: a transaction that changes nothing. Whatever is ahead of one of its
//! parts began before its verdict, and whatever is behind one is acknowledged after that (R6).

use std::collections::BTreeMap;
use std::fmt;

use futures::FutureExt;
use futures::future::{ok, try_join_all};
use ledgerline_format::{Error, Result, TableId};
use ledgerline_log::{Target, View};

use crate::commit::MOST_TABLES;
use crate::{Edit, Sent, Writer};

const MOST_TRIES: usize = 10;

type Views = BTreeMap<String, View>;

/// Why no barrier could be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoBarrier {
    /// A backup was cut by dates, and a barrier would end it.
    Backup,
    /// More tables keep changing than one transaction can take.
    ManyBusyTables,
    /// After each barrier, some table that it had not held had changed, come or gone.
    Restless,
    /// It was not saved in time, as beside many transactions with no relay.
    NoAnswer,
}

impl fmt::Display for NoBarrier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Backup => write!(f, "this is a backup"),
            Self::ManyBusyTables => write!(f, "over {MOST_TABLES} of the tables keep changing"),
            Self::Restless => write!(f, "tables keep coming, going or waking"),
            Self::NoAnswer => write!(f, "the barrier got no answer in time"),
        }
    }
}

impl Writer {
    /// The latest snapshot, with no commit in it that lacks one which was acknowledged before it began.
    ///
    /// If that cannot be had, it is refused.
    pub async fn snapshot_at_barrier(&self, names: Option<&[String]>) -> Result<Views> {
        match self.snapshot_trying_barrier(names).await? {
            (views, None) => Ok(views),
            (_, Some(NoBarrier::Backup)) => Err(Error::InvalidInput(
                "a backup's order rests on its original's clocks: take the snapshot with no barrier"
                    .to_owned(),
            )),
            (_, Some(why)) => Err(Error::Unavailable(format!(
                "no barrier can be had, since {why}: try again, name fewer tables, or take the \
                 snapshot with no barrier"
            ))),
        }
    }

    /// The same, or else a snapshot that goes by dates like any other, with the reason.
    pub async fn snapshot_trying_barrier(
        &self,
        names: Option<&[String]>,
    ) -> Result<(Views, Option<NoBarrier>)> {
        let (mut before, mut held) = (self.snapshot(names, None).await?, BTreeMap::new());
        if before.len() < 2 {
            return Ok((before, None));
        }
        if self.is_at_backup().await? {
            return Ok((before, Some(NoBarrier::Backup)));
        }
        for _ in 0..MOST_TRIES {
            let mut stopped = match self.views_at_barrier(&held).await {
                // One of them has been dropped meanwhile.
                Err(Error::NotFound(_)) => BTreeMap::new(),
                // It changes nothing, whether it is saved or not.
                Err(Error::Unavailable(_) | Error::CommitUnknown(_)) => {
                    return Ok((before, Some(NoBarrier::NoAnswer)));
                }
                views => views?,
            };
            let mut after = self.snapshot(names, None).await?;
            let has_moved = |(name, view): &(&String, &View)| {
                let is_still =
                    |old: &View| old.mark == view.mark || stopped.contains_key(&old.table);
                !before.get(*name).is_some_and(|old| old.table == view.table && is_still(old))
            };
            if after.len() == before.len() && !after.iter().any(|it| has_moved(&it)) {
                for view in after.values_mut() {
                    *view = stopped.remove(&view.table).unwrap_or_else(|| view.clone());
                }
                return Ok((after, None));
            }
            let is_due = |it: &(&String, &View)| {
                after.len() <= MOST_TABLES || held.contains_key(&it.1.table) || has_moved(it)
            };
            held = after.iter().filter(is_due).map(|(name, it)| (it.table, name.clone())).collect();
            before = after;
            if held.len() > MOST_TABLES {
                return Ok((before, Some(NoBarrier::ManyBusyTables)));
            }
        }
        Ok((before, Some(NoBarrier::Restless)))
    }

    async fn views_at_barrier(
        &self,
        tables: &BTreeMap<TableId, String>,
    ) -> Result<BTreeMap<TableId, View>> {
        if tables.is_empty() {
            return Ok(BTreeMap::new());
        }
        let edits = tables.iter().map(|(table, name)| Edit::blind(*table, name, None)).collect();
        // An inspection keeps the parts from being open, so that no later commit gets ahead of one.
        // It changes nothing, so nobody is given its id, which would seem to be that of a pin.
        let marks = Sent::default().watch(self.commit_if(edits, &|| ok(()).boxed())).await?.marks;
        let views = tables.keys().zip(marks).map(async |(&table, mark)| {
            Ok((table, self.logs().view(table, Target::Version(mark.version)).await?))
        });
        try_join_all(Vec::from_iter(views)).await.map(BTreeMap::from_iter)
    }
}

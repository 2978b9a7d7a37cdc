//! A snapshot whose order rests on no clock.
//!
//! Dates cannot order two commits that came within the difference of their clocks. But tables that
//! stand still between two snapshots had those versions at every instant between. Those that do not
//! are made to, by a *barrier*: a transaction that changes nothing. Whatever is ahead of one of its
//! parts began before its verdict, and whatever is behind one is acknowledged after that (R6).

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::{ok, try_join_all};
use ledgerline_format::{Error, Result, TableId};
use ledgerline_log::{Target, View};

use crate::commit::MOST_TABLES;
use crate::{Edit, Sent, Writer};

const MOST_TRIES: usize = 10;

type Views = BTreeMap<String, View>;

impl Writer {
    /// The latest snapshot, with no commit in it that lacks one which was acknowledged before it began.
    ///
    /// It goes by dates, like any other, in a backup, and if more tables keep changing than one
    /// transaction can take.
    pub async fn snapshot_at_barrier(&self, names: Option<&[String]>) -> Result<Views> {
        let (mut before, mut held) = (self.snapshot(names, None).await?, BTreeMap::new());
        if before.len() < 2 || self.is_at_backup().await? {
            return Ok(before);
        }
        for _ in 0..MOST_TRIES {
            let mut stopped = match self.views_at_barrier(&held).await {
                // One of them has been dropped meanwhile.
                Err(Error::NotFound(_)) => BTreeMap::new(),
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
                return Ok(after);
            }
            let is_due = |it: &(&String, &View)| {
                after.len() <= MOST_TABLES || held.contains_key(&it.1.table) || has_moved(it)
            };
            held = after.iter().filter(is_due).map(|(name, it)| (it.table, name.clone())).collect();
            before = after;
            if held.len() > MOST_TABLES {
                return Ok(before);
            }
        }
        let why = "tables keep coming, going or waking during the snapshot: name those that you need, or try again";
        Err(Error::Unavailable(why.to_owned()))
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
        let marks = match Sent::default().watch(self.commit_if(edits, &|| ok(()).boxed())).await {
            Err(Error::CommitUnknown(_)) => {
                let why =
                    "the snapshot's barrier got no answer, and nothing has changed: try again";
                return Err(Error::Unavailable(why.to_owned()));
            }
            saved => saved?.marks,
        };
        let views = tables.keys().zip(marks).map(async |(&table, mark)| {
            Ok((table, self.logs().view(table, Target::Version(mark.version)).await?))
        });
        try_join_all(Vec::from_iter(views)).await.map(BTreeMap::from_iter)
    }
}

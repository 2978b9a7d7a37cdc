//! Putting a transaction in all of its tables, if one of them has noted that it was saved.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_cleanup::last_transactions;
use ledgerline_format::{
    Action, Checkpoint, Commit, Entry, LogId, Record, Request, Result, Ruling, State, TableId,
    TxnId, Verdict, Version, layout,
};
use ledgerline_log::Head;

use super::{Repair, each};

impl Repair {
    /// Gives each undecided part the commit verdict that another of its tables has noted.
    pub(super) async fn copy_notes(&mut self, has_lake: bool) -> Result<()> {
        let queues = self.heads.values().flat_map(|head| head.state.queue.iter());
        let saved =
            self.saved(Vec::from_iter(queues.filter(|it| it.undecided().is_some()))).await?;
        let notes_for = |state: &State| {
            let verdicts = state.undecided().filter_map(|part| saved.get(&part.txn));
            Vec::from_iter(verdicts.cloned().map(Record::Note))
        };
        for (table, head) in self.heads.clone() {
            let mut notes = notes_for(&head.state);
            if has_lake && !notes.is_empty() {
                // Versions may have been given out by a verdict that the lake log has now.
                notes = notes_for(&self.logs.settled(&self.logs.log(table)).await?.state);
            }
            if let count @ 1.. = notes.len() {
                let head = self.append(table.into(), &head, notes).await?;
                self.heads.insert(table, head);
                let label = self.label(table);
                self.did(format!("{label} has its part of {count} saved transactions again"));
            } else if self.shortened.contains(&table.into()) && head.state.open_parts().count() > 0
            {
                // A verdict may give its part a place past the log's new end (R21).
                let head = self.append(table.into(), &head, notes).await?;
                self.heads.insert(table, head);
            } else if has_lake && self.ends_before_a_place(table, &head).await? {
                let head = self.append(table.into(), &head, notes).await?;
                self.heads.insert(table, head);
                let label = self.label(table);
                self.did(format!(
                    "the log of {label} has lost segments that had no receipts, and goes on without \
                     them. It shows the transactions that were saved before them again"
                ));
            }
            if has_lake {
                self.moor_lost_places(table).await?;
            }
        }
        Ok(())
    }

    /// Notes the verdicts that place a table's floating parts past the end of its log (R26).
    async fn moor_lost_places(&mut self, table: TableId) -> Result<()> {
        let (log, head) = (self.logs.log(table), self.heads[&table].clone());
        let floating = head.state.queue.undecided().filter(|it| it.floats());
        let parts = Vec::from_iter(floating.filter_map(Entry::undecided));
        if parts.is_empty() {
            return Ok(());
        }
        let verdicts = self.logs.verdicts_on(&log, &parts, true).await?;
        // Only a head that is read after a verdict must have reached its place.
        let end = log.refresh().await?.state.position;
        if verdicts.iter().any(|verdict| verdict.berth_in(table) > Some(end)) {
            let notes = verdicts.into_iter().filter(Verdict::is_final).map(Record::Note);
            let head = self.append(table.into(), &head, notes.collect()).await?;
            self.heads.insert(table, head);
            let label = self.label(table);
            self.did(format!(
                "the log of {label} goes on without its last segments. It shows the transactions that \
                 were saved before them again"
            ));
        }
        Ok(())
    }

    /// Whether a verdict places one of a table's open parts past the end of its log (R21).
    async fn ends_before_a_place(&self, table: TableId, head: &Head) -> Result<bool> {
        let parts = Vec::from_iter(head.state.open_parts().filter_map(Entry::undecided));
        if parts.is_empty() {
            return Ok(false);
        }
        let log = self.logs.log(table);
        let verdicts = self.logs.verdicts_on(&log, &parts, true).await?;
        let places = verdicts.iter().filter_map(|verdict| {
            head.state.open_parts().find(|it| it.txn() == Some(verdict.txn))?.place_by(verdict)
        });
        // Only a head that is read after a verdict must have reached its place.
        Ok(places.max() > Some(log.refresh().await?.state.position))
    }

    /// Has the parts aborted that stand ahead of a noted commit, and whose own verdicts are lost.
    ///
    /// Until then, readers have that commit only in its other tables. Verdicts come in the order of
    /// their parts (R5), so a sound lake has no such part.
    pub(super) async fn release_held_commits(&mut self) -> Result<()> {
        let holds_a_commit = |head: &Head| {
            let mut verdicts = head.state.queue.iter().filter_map(|it| it.verdict.as_ref());
            verdicts.any(|it| matches!(it.ruling, Ruling::Commit { .. }))
        };
        // A record would end a backup.
        let is_backup = self.logs.objects().is_backup();
        for (table, head) in self.heads.clone() {
            let log = self.logs.log(table);
            if is_backup
                || !holds_a_commit(&head)
                || !holds_a_commit(&*self.logs.settled(&log).await?)
            {
                continue;
            }
            // Any answer comes once all that is ahead has a verdict (R6).
            let _ = self.writer.record(table.into(), Action::Nothing).await?;
            self.heads.insert(table, log.refresh().await?);
            let label = self.label(table);
            self.did(format!("{label} shows the saved transactions that stood behind lost ones"));
        }
        Ok(())
    }

    /// Tells of the parts whose verdicts, if they had any, no table had noted.
    pub(super) async fn report_undecided(&mut self) -> Result<()> {
        for (table, head) in self.heads.clone() {
            if head.state.undecided().next().is_some()
                && let count @ 1.. =
                    self.logs.settled(&self.logs.log(table)).await?.state.undecided().count()
            {
                let label = self.label(table);
                self.did(format!("{count} transactions on {label} have no verdict left, and are in none of their tables"));
            }
        }
        Ok(())
    }

    /// A verdict that the lake log has lost may be noted only in a log that cannot be read.
    pub(super) async fn give_up_unread_verdicts(&mut self) -> Result<()> {
        if self.damaged.is_empty() || !self.shortened.contains(&LogId::Lake) {
            return Ok(());
        }
        for table in Vec::from_iter(self.heads.keys().copied()) {
            let head = self.logs.settled(&self.logs.log(table)).await?;
            let parts = self.heads[&table].state.queue.iter().filter(|it| it.undecided().is_some());
            let shared = parts.filter(|entry| {
                let mut tables = entry.part.iter().flat_map(|part| part.tables.iter());
                tables.any(|it| self.damaged.contains_key(it))
                    && !head.tail.commits().iter().any(|it| it.request == entry.id)
            });
            if let count @ 1.. = shared.count() {
                let what = format!(
                    "{count} transactions of {} and a damaged table are lost, if they were saved",
                    self.label(table)
                );
                self.gives_up(&format!("{}@verdicts", layout::home(table.into())), &what);
            }
        }
        Ok(())
    }

    /// Has a table refuse for good a transaction that the lake log has as saved, and all its tables have lost.
    pub(super) async fn withdraw_lost_parts(&mut self) -> Result<()> {
        for (table, request) in last_transactions(&self.logs).await? {
            let lacks = |state: &State| state.position > 0 && !state.has_heard_of(request);
            if self.heads.get(&table).is_some_and(|head| lacks(&head.state))
                && lacks(&self.logs.log(table).refresh().await?.state)
            {
                self.writer.ask(table.into(), Request::Withdraw(request)).await?;
                self.did(format!(
                    "{} goes on without a transaction that it has lost",
                    self.label(table)
                ));
            }
        }
        Ok(())
    }

    /// Fills the positions that tables speak of, so that no new verdict takes one of them (R7).
    pub(super) async fn lengthen_lake(&mut self) -> Result<()> {
        let mut spoken_of = 0;
        for State { table, queue, .. } in self.witnesses().map(|(_, head)| &head.state) {
            let sinces = queue.iter().map(Entry::undecided_to);
            let verdicts = queue.iter().filter_map(|entry| Some(entry.verdict.as_ref()?.position));
            spoken_of = sinces.chain(verdicts).chain([table.mark.lake]).fold(spoken_of, u64::max);
        }
        let mut lake = self.logs.lake().refresh().await?;
        if lake.state.position >= spoken_of {
            return Ok(());
        }
        self.shortened.insert(LogId::Lake);
        while lake.state.position < spoken_of {
            lake = self.append(LogId::Lake, &lake, Vec::new()).await?;
        }
        self.did(format!("the log of the lake reaches its tables' verdicts again, at {spoken_of}"));
        Ok(())
    }

    /// The commit verdicts on these parts that any of their tables has noted.
    pub(super) async fn saved(&self, parts: Vec<&Entry>) -> Result<BTreeMap<TxnId, Verdict>> {
        let txns = &BTreeSet::from_iter(parts.iter().filter_map(|entry| entry.txn()));
        let parts = parts.iter().filter_map(|entry| entry.part.as_ref());
        let tables = BTreeSet::from_iter(parts.flat_map(|part| part.tables.iter().copied()));
        let search = |table| self.commit_notes(table, |verdict| txns.contains(&verdict.txn));
        let found = each(tables.into_iter().map(search)).await?;
        Ok(found.into_iter().flatten().map(|verdict| (verdict.txn, verdict)).collect())
    }

    /// Those of a table's notes that say "commit" and are wanted, in order.
    pub(super) async fn commit_notes(
        &self,
        table: TableId,
        is_wanted: impl Fn(&Verdict) -> bool,
    ) -> Result<Vec<Verdict>> {
        let mut found = Vec::new();
        let see = |records: &[Record], _: &[Commit], _| {
            for record in records {
                if let Record::Note(verdict @ Verdict { ruling: Ruling::Commit { .. }, .. }) =
                    record
                    && is_wanted(verdict)
                {
                    found.push(verdict.clone());
                }
            }
        };
        if let Some(head) = self.witness(table) {
            self.replay(table, head, see).await?;
        }
        Ok(found)
    }

    /// The checkpoint after which a table's log is still whole, unless all of it is.
    pub(super) async fn start_of(&self, table: TableId, head: &Head) -> Result<Option<Checkpoint>> {
        let log = self.logs.log(table);
        log.checkpoint_where(head, |it| it.number <= head.state.fence.checkpoint).await
    }

    /// Shows all that is left of a table's log: each segment's records with the version before them,
    /// and later the commits that came of them. Gives the last version.
    pub(super) async fn replay(
        &self,
        table: TableId,
        head: &Head,
        mut see: impl FnMut(&[Record], &[Commit], Version),
    ) -> Result<Version> {
        let (log, start) = (self.logs.log(table), self.start_of(table, head).await?);
        let (mut replay, mut version) =
            (log.replay(head, start), start.map_or(0, |it| it.mark.version));
        while let Some(run) = replay.next().await? {
            for (segment, after) in run.segments.iter().zip(run.versions) {
                see(&segment.records, &[], std::mem::replace(&mut version, after));
            }
            see(&[], &run.commits, version);
        }
        Ok(version)
    }
}

//! Putting a transaction in all of its tables, if one of them has noted that it was saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline_commit::Edit;
use ledgerline_format::{
    Action, Basis, Change, Commit, Entry, Error, FileName, Filter, LogId, Record, Refusal, Request,
    RequestId, Result, Ruling, State, TableId, TxnId, Verdict, Version,
};

use super::{Repair, each};
use crate::agreement::last_transactions;

/// A part that its table takes for aborted.
struct Aborted {
    table: TableId,
    entry: Entry,
    /// It conflicts with no commit up to this one.
    version: Version,
}

/// A part that `table` has lost, of the transaction that made a commit of `witness`.
struct LostPart {
    table: TableId,
    witness: TableId,
    commit: Commit,
}

/// Marks an aborted part as given up. No committer refuses a change for this reason.
const GIVEN_UP: Refusal = Refusal::Outrun;

impl Repair {
    /// Gives each undecided part the commit verdict that another of its tables has noted.
    pub(super) async fn copy_notes(&mut self, has_lake: bool) -> Result<()> {
        let queues = self.heads.values().flat_map(|head| &head.state.queue);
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
            }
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
        for State { table, queue, .. } in self.heads.values().map(|head| &head.state) {
            let sinces = queue.iter().filter_map(|entry| Some(entry.part.as_ref()?.since));
            let verdicts = queue.iter().filter_map(|entry| Some(entry.verdict.as_ref()?.position));
            spoken_of = sinces.chain(verdicts).chain([table.mark.lake]).fold(spoken_of, u64::max);
        }
        let mut lake = self.logs.lake().refresh().await?;
        if lake.state.position >= spoken_of {
            return Ok(());
        }
        while lake.state.position < spoken_of {
            lake = self.append(LogId::Lake, &lake, Vec::new()).await?;
        }
        self.did(format!("the log of the lake reaches its tables' verdicts again, at {spoken_of}"));
        Ok(())
    }

    /// A lake that went on unrepaired may have aborted a part of a saved transaction. Later commits
    /// have taken its version, so it is committed anew.
    pub(super) async fn redo_aborted_parts(&mut self) -> Result<()> {
        let surveys = each(self.heads.keys().map(|table| self.survey(*table))).await?;
        let (aborted, lost): (Vec<_>, Vec<_>) = surveys.into_iter().unzip();
        for part in Vec::from_iter(lost.into_iter().flatten()) {
            self.give_up_lost(part).await?;
        }
        let aborted = Vec::from_iter(aborted.into_iter().flatten());
        let saved = self.saved(Vec::from_iter(aborted.iter().map(|it| &it.entry))).await?;
        for Aborted { table, entry, version } in aborted {
            let txn = entry.txn().filter(|txn| saved.contains_key(txn));
            let (Some(txn), Action::Change(change)) = (txn, entry.action) else { continue };
            let idempotency_key = Some(key_of(txn.request, &change));
            // Its named writer may have saved later batches since.
            let mut change = Change { idempotency_key, token: None, ..Change::clone(&change) };
            // The place of an aborted part's file goes with its segment.
            self.copy_out(table, &mut change).await?;
            // It kills its own rows by the ids that they were to get, which a later row may have (R18).
            let read = (change.undone > 0).then_some(Filter::ALL);
            let change = Some(Arc::new(change));
            let (label, basis) = (self.label(table), Some(Basis { version, read }));
            let edit = Edit { table, name: table.to_string(), change, basis };
            match self.writer.commit(vec![edit]).await {
                Ok(redone) => self.did(format!(
                    "{label} has its part of a saved transaction again, as version {}",
                    redone.marks[0].version
                )),
                // Its writer has sent it again, or the table has been dropped.
                Err(Error::AlreadyExists(_) | Error::NotFound(_)) => {}
                Err(error @ (Error::Conflict { .. } | Error::Expired(_))) => {
                    let what = format!(
                        "{label} went on after version {version} without its part of a saved \
                         transaction, and cannot take it now ({error}): make that write again"
                    );
                    if self.gives_up(&id_of(txn.request), &what) {
                        let head = self.logs.log(table).refresh().await?;
                        let mark = Record::Refused { id: txn.request, refusal: GIVEN_UP };
                        self.append(table.into(), &head, vec![mark]).await?;
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn give_up_lost(&mut self, LostPart { table, witness, commit }: LostPart) -> Result<()> {
        let what = format!(
            "{} has lost its part of the transaction that made version {} of {}: after the repair, \
             make that write again, or restore the second table to an earlier version",
            self.label(table),
            commit.mark.version,
            self.label(witness)
        );
        if self.gives_up(&id_of(commit.request), &what) {
            self.writer.ask(table.into(), Request::Withdraw(commit.request)).await?;
        }
        Ok(())
    }

    /// Whether a table, in this state, lacks its part of the transaction that made a commit.
    fn lacks(&self, table: TableId, state: &State, commit: &Commit) -> bool {
        let bridged = self.bridged.get(&table).filter(|it| commit.mark.lake > it.since);
        !state.has_heard_of(commit.request)
            || bridged.is_some_and(|it| !it.parts.contains(&commit.request))
    }

    /// A table's aborted parts, in order, and the parts of its commits that other tables have lost.
    async fn survey(&self, table: TableId) -> Result<(Vec<Aborted>, Vec<LostPart>)> {
        let (mut parts, mut count, mut unheard) = (BTreeMap::new(), 0, Vec::new());
        let mut keys = BTreeMap::new();
        let mut see = |records: &[Record], commits: &[Commit], version: Version| {
            for record in records {
                if let Record::Refused { id, refusal: GIVEN_UP } = record {
                    parts.remove(id);
                }
                let Record::Accepted { id, action, part: Some(part), .. } = record else {
                    continue;
                };
                let Action::Change(change) = action else { continue };
                keys.insert(key_of(*id, change), *id);
                let (action, part, time) = (action.clone(), Some(part.clone()), id.stamp);
                let entry = Entry { id: *id, action, time, part, verdict: None };
                count += 1;
                parts.insert(*id, (count, Aborted { table, entry, version }));
            }
            for commit in commits {
                parts.remove(&commit.request);
                let key = key_of(commit.request, &commit.change);
                keys.remove(&key).and_then(|first| parts.remove(&first));
                let lacks = |other: &&TableId| {
                    self.heads.get(other).is_some_and(|it| self.lacks(**other, &it.state, commit))
                };
                let others = commit.tables.iter().filter(lacks);
                unheard.extend(others.map(|other| (*other, commit.clone())));
            }
        };
        let replayed = self.replay(table, &mut see).await?;
        let settled = self.logs.settled(&self.logs.log(table)).await?;
        let later = self.logs.log(table).commits(&settled, replayed + 1..=Version::MAX);
        see(&[], &later.try_concat().await?, 0);
        for entry in &settled.state.queue {
            parts.remove(&entry.id);
        }

        let mut lost = Vec::new();
        for (other, commit) in unheard {
            // Its head may have been read before the part was placed.
            match self.logs.log(other).refresh().await {
                Ok(head) if self.lacks(other, &head.state, &commit) => {
                    lost.push(LostPart { table: other, witness: table, commit });
                }
                Ok(_) | Err(Error::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok((BTreeMap::from_iter(parts.into_values()).into_values().collect(), lost))
    }

    /// The commit verdicts on these parts that any of their tables has noted.
    async fn saved(&self, parts: Vec<&Entry>) -> Result<BTreeMap<TxnId, Verdict>> {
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
        self.replay(table, see).await?;
        Ok(found)
    }

    /// Shows all that is left of a table's log: each segment's records with the version before them,
    /// and later the commits that came of them. Gives the last version.
    async fn replay(
        &self,
        table: TableId,
        mut see: impl FnMut(&[Record], &[Commit], Version),
    ) -> Result<Version> {
        let (Some(head), log) = (self.heads.get(&table), self.logs.log(table)) else {
            return Ok(0);
        };
        let start =
            log.checkpoint_where(head, |it| it.number <= head.state.fence.checkpoint).await?;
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

/// The key by which a second repair knows that a part has been committed anew.
fn key_of(request: RequestId, change: &Change) -> FileName {
    let origin = request.client.0.wrapping_add(request.sequence);
    change.idempotency_key.unwrap_or(FileName { stamp: request.stamp, origin, number: 0 })
}

/// What a user names a transaction by.
fn id_of(request: RequestId) -> String {
    format!("{:016x}-{}", request.client.0, request.sequence)
}

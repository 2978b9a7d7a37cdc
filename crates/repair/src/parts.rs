//! Finding the tables that lack their parts of saved transactions, and making those parts again.
//!
//! It goes by each log's records. A state cannot tell, as it takes a client's later request for proof
//! that it has had the earlier ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline_cleanup::steps::saved_transactions;
use ledgerline_commit::Edit;
use ledgerline_format::{
    Action, Basis, Change, Commit, Entry, Error, FileName, Filter, Record, Refusal, RequestId,
    Result, State, TableId, TxnId, Version, layout,
};
use ledgerline_log::Head;

use super::{Repair, each};

/// Marks a part as given up. No committer refuses a change for this reason.
const GIVEN_UP: Refusal = Refusal::Outrun;

/// A part that its table takes for aborted.
struct Aborted {
    table: TableId,
    entry: Entry,
    /// It conflicts with no commit up to this one.
    version: Version,
}

/// A transaction that is saved in the table `witness`.
struct Witnessed {
    txn: TxnId,
    tables: Arc<[TableId]>,
    witness: TableId,
    /// None if that table's history no longer goes back so far.
    version: Option<Version>,
}

/// What is left of a table's log says this of transactions.
#[derive(Default)]
struct Survey {
    /// In order.
    aborted: Vec<Aborted>,
    saved: Vec<Witnessed>,
    /// The state before the first segment that is left.
    start: State,
    /// The last attempt of each transaction of which it has had a part since.
    attempts: BTreeMap<RequestId, u32>,
}

impl Survey {
    fn lacks(&self, TxnId { request, attempt }: TxnId) -> bool {
        match self.attempts.get(&request) {
            Some(last) => *last < attempt,
            None => !self.start.has_heard_of(request),
        }
    }
}

impl Repair {
    pub(super) async fn complete_transactions(&mut self) -> Result<()> {
        let verdicts = saved_transactions(&self.logs).await?;
        let surveys = each(self.witnesses().map(|(id, head)| self.survey(*id, head))).await?;
        let mut surveys = BTreeMap::from_iter(self.witnesses().map(|(id, _)| *id).zip(surveys));
        let mut saved = Vec::from_iter(surveys.values_mut().flat_map(|it| it.saved.drain(..)));
        for (verdict, tables) in verdicts {
            let txn = verdict.txn;
            let has_trimmed = |table: &TableId| {
                // A log that cannot be read may well have it.
                self.damaged.contains_key(table)
                    || surveys.get(table).is_some_and(|it| it.start.has_heard_of(txn.request))
            };
            let witness = tables.iter().copied().find(has_trimmed);
            saved.extend(witness.map(|witness| Witnessed { txn, tables, witness, version: None }));
        }
        surveys.retain(|table, _| self.heads.contains_key(table));
        let aborted = Vec::from_iter(surveys.values_mut().flat_map(|it| it.aborted.drain(..)));
        self.give_up_lost_parts(saved, surveys).await?;
        self.redo_aborted_parts(aborted).await
    }

    /// A stopped copy lacks later transactions anyway, so nothing tells which of them it has lost.
    pub(super) fn give_up_stopped_ends(&mut self) {
        let shortened = self.stopped.keys().filter(|it| self.shortened.contains(&(**it).into()));
        for table in Vec::from_iter(shortened.copied()) {
            let what = format!(
                "the copy of the dropped table {table} has lost segments, so a past snapshot may \
                 lack its commits, and have their transactions in other tables only"
            );
            self.gives_up(&table.to_string(), &what);
        }
    }

    async fn give_up_lost_parts(
        &mut self,
        saved: Vec<Witnessed>,
        mut surveys: BTreeMap<TableId, Survey>,
    ) -> Result<()> {
        let (mut reread, mut told) = (BTreeSet::new(), BTreeSet::new());
        for Witnessed { txn, tables, witness, version } in saved {
            for &table in tables.iter() {
                // Its head may have been read before the part was placed.
                if surveys.get(&table).is_some_and(|it| it.lacks(txn)) && reread.insert(table) {
                    match self.logs.log(table).refresh().await {
                        Ok(head) => surveys.insert(table, self.survey(table, &head).await?),
                        Err(Error::NotFound(_)) => surveys.remove(&table),
                        Err(error) => return Err(error),
                    };
                }
                if surveys.get(&table).is_some_and(|it| it.lacks(txn))
                    && told.insert((table, txn.request))
                {
                    let commit =
                        version.map_or("a commit".to_owned(), |it| format!("version {it}"));
                    let (label, witness) = (self.label(table), self.label(witness));
                    let what = format!(
                        "{label} has lost its part of the transaction that made {commit} of \
                         {witness}: after the repair, make that write again, or undo that commit"
                    );
                    self.give_up_part(table, txn.request, &what).await?;
                }
            }
        }
        let untold = self.heads.keys().filter(|table| told.iter().all(|(it, _)| it != *table));
        let shortened =
            Vec::from_iter(untold.filter(|it| self.shortened.contains(&(**it).into())).copied());
        self.give_up_unread_parts(&shortened);
        Ok(())
    }

    /// Once the lake log is trimmed, only a damaged log could show what these tables have lost of its transactions.
    fn give_up_unread_parts(&mut self, shortened: &[TableId]) {
        let Some(&damaged) = self.damaged.keys().next() else { return };
        for &table in shortened {
            let what = format!(
                "{} has lost segments, which may have held its part of a transaction with a \
                 damaged table such as {damaged}: after the repair, make any such write again",
                self.label(table)
            );
            self.gives_up(&format!("{}@parts", layout::home(table.into())), &what);
        }
    }

    async fn give_up_part(&mut self, table: TableId, id: RequestId, what: &str) -> Result<()> {
        if self.gives_up(&id_of(id), what) {
            let head = self.logs.log(table).refresh().await?;
            let mark = Record::Refused { id, refusal: GIVEN_UP };
            self.append(table.into(), &head, vec![mark]).await?;
        }
        Ok(())
    }

    /// A lake that went on unrepaired may have aborted a part of a saved transaction. Later commits
    /// have taken its version, so it is committed anew.
    async fn redo_aborted_parts(&mut self, aborted: Vec<Aborted>) -> Result<()> {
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
            let (label, basis) = (self.label(table), Some(Basis { version, read, seen: None }));
            let edit = Edit { table, name: table.to_string(), change, basis };
            match self.writer.commit(vec![edit]).await {
                Ok(redone) => self.did(format!(
                    "{label} has its part of a saved transaction again, as version {}",
                    redone.marks[0].version
                )),
                // Its writer has sent it again.
                Err(Error::AlreadyExists(_)) => {}
                Err(Error::NotFound(_)) if self.heads[&table].state.is_dropped_for_good() => {}
                Err(error @ (Error::Conflict { .. } | Error::Expired(_) | Error::NotFound(_))) => {
                    let what = format!(
                        "{label} went on after version {version} without its part of a saved \
                         transaction, and cannot take it now ({error}): make that write again"
                    );
                    self.give_up_part(table, txn.request, &what).await?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn survey(&self, table: TableId, head: &Head) -> Result<Survey> {
        let (log, mut survey) = (self.logs.log(table), Survey::default());
        if let Some(start) = self.start_of(table, head).await? {
            let root = log.root(start).await?;
            survey.start = root.ok_or_else(|| Error::missing(&log.root_key(start)))?.state;
        }
        let (mut parts, mut count, mut keys) = (BTreeMap::new(), 0, BTreeMap::new());
        let mut see = |records: &[Record], commits: &[Commit], version: Version| {
            for record in records {
                if let Record::Refused { id, refusal: GIVEN_UP } = record {
                    parts.remove(id);
                    survey.attempts.insert(*id, u32::MAX);
                }
                let Record::Accepted { id, action, part: Some(part), .. } = record else {
                    continue;
                };
                survey.attempts.insert(*id, part.attempt);
                let Action::Change(change) = action else { continue };
                keys.insert(key_of(*id, change), *id);
                let (action, part, time) = (action.clone(), Some(part.clone()), id.stamp);
                let entry = Entry::new(*id, action, time, part);
                count += 1;
                parts.insert(*id, (count, Aborted { table, entry, version }));
            }
            for Commit { request, change, tables, mark, .. } in commits {
                parts.remove(request);
                keys.remove(&key_of(*request, change)).and_then(|first| parts.remove(&first));
                if tables.len() > 1 {
                    let attempt = survey.attempts.get(request).copied().unwrap_or(0);
                    let (txn, tables) = (TxnId { request: *request, attempt }, tables.clone());
                    let version = Some(mark.version);
                    survey.saved.push(Witnessed { txn, tables, witness: table, version });
                }
            }
        };
        let replayed = self.replay(table, head, &mut see).await?;
        let settled = self.logs.settled_or_stopped(&log).await?;
        see(&[], &log.commits(&settled, replayed + 1..=Version::MAX).try_concat().await?, 0);
        for entry in settled.state.queue.iter() {
            parts.remove(&entry.id);
        }
        survey.aborted = BTreeMap::from_iter(parts.into_values()).into_values().collect();
        Ok(survey)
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

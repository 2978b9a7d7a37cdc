//! The calls that commit: what each asks of the log, and what its caller is told.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all, try_join_all};
use ledgerline_format::stopped::STOPPED;
use ledgerline_format::{
    Action, Answer, Basis, Change, CommitId, Definition, Ending, Error, Kind, LogId, Mark, Naming,
    Operation, Proposal, Refusal, Request, Result, Ruling, TableId, Ticket, TxnId, Verdict, Write,
    check_limits,
};
use ledgerline_log::check_name;
use ledgerline_manifest::detach_large_sets;
use tokio::time::{Instant, timeout};

use crate::feeder::Feeding;
use crate::inspect::Checks;
use crate::send::timed_out;
use crate::waits::Wait;
use crate::{Delivery, Inspection, Writer};

pub(crate) const MOST_TABLES: usize = 100;
/// A table's other writers wait while a commit's list of files is stored, and this much takes 0.5 s.
pub const MOST_LISTED_BYTES: usize = 40 << 20;
/// A restore cannot be made in parts, so it may hold them up for longer.
const MOST_REVIVED_BYTES: usize = 1 << 30;
/// A saved change of names waits this long for its *labels*, which speed up finding a table by name.
const LABEL_WITHIN: Duration = Duration::from_secs(2);

/// What a commit does to one table.
#[derive(Clone, Debug)]
pub struct Edit {
    /// The table.
    pub table: TableId,
    /// Its name, for errors.
    pub name: String,
    /// None for a table that was only read.
    pub change: Option<Arc<Change>>,
    /// What was seen of the table. A blind change needs none, and nor does a change by key.
    pub basis: Option<Basis>,
}

impl Edit {
    pub(crate) fn blind(table: TableId, name: &str, change: Option<Change>) -> Self {
        Self { table, name: name.to_owned(), change: change.map(Arc::new), basis: None }
    }

    pub(crate) fn action(&self) -> Action {
        self.change.clone().map_or(Action::Nothing, Action::Change)
    }

    fn has_large_sets(&self) -> bool {
        self.is_compared() && self.change.as_ref().is_some_and(|it| it.set_files().next().is_some())
    }

    /// Under a lock there is nothing to compare its sets with, and the state alone judges a resolve.
    fn is_compared(&self) -> bool {
        self.change.as_ref().is_none_or(|it| it.lock.is_none() && it.scope().is_none())
    }
}

/// A saved commit.
#[derive(Clone, Debug)]
pub struct Saved {
    /// Its id.
    pub id: CommitId,
    /// Its place in each table, in the order of the edits. A table that was only read keeps no
    /// record of it, so once that version has expired its mark is the default.
    pub marks: Vec<Mark>,
    /// Whether its named writer had saved it before, so that this call added nothing.
    pub replayed: bool,
}

impl Writer {
    /// Commits to one table, or to several as a transaction.
    pub async fn commit(&self, edits: Vec<Edit>) -> Result<Saved> {
        match self.commit_naming(edits.clone(), None).await {
            Err(error) if edits.len() > 1 => self.unless_repeated(&edits, error).await,
            result => result,
        }
    }

    /// Creates a table, whose version 0 this is.
    pub async fn create_table(&self, name: &str, definition: Definition) -> Result<Saved> {
        let table = TableId(self.objects().env().random());
        self.create_table_at(table, name, definition, Change::default()).await
    }

    /// An id under which to write the files of a table that is yet to be created.
    ///
    /// Its log is begun, so that cleanup will take the folder if the table never comes. It
    /// waits for a day, or for `grace` if that is longer.
    pub async fn reserve_table(&self, grace: Duration) -> Result<TableId> {
        self.require_writable_lake().await?;
        let table = TableId(self.objects().env().random());
        let outcome = self.record(table.into(), Action::Fill(grace)).await?;
        outcome.map(|_| table).map_err(|refusal| explain("a new table", refusal))
    }

    /// Creates a table with this id. Any files that `rows` adds are its version 1, which the same request saves.
    pub async fn create_table_at(
        &self,
        table: TableId,
        name: &str,
        definition: Definition,
        rows: impl Into<Change>,
    ) -> Result<Saved> {
        check_name(name)?;
        self.objects().prepare_to_write().await?;
        if self.logs().lake().recent(Duration::from_secs(60)).await?.state.position == 0 {
            self.objects().test_racing_writes().await?;
        }
        Box::pin(self.check_lake_can_follow(name)).await?;
        let is_view = definition.view.is_some();
        let naming = Naming { is_view, ..Naming::new(table, None, Some(name)) };
        let (operation, definition) = (Operation::Create, Some(Arc::new(definition)));
        let create = Change { operation, definition, ..rows.into() };
        self.commit_naming(vec![Edit::blind(table, name, Some(create))], Some(naming)).await
    }

    /// Renames a table.
    pub async fn rename_table(&self, from: &str, to: &str) -> Result<()> {
        self.rename(Kind::Table, from, to).await
    }

    /// Renames a table or a view.
    pub async fn rename(&self, kind: Kind, from: &str, to: &str) -> Result<()> {
        check_name(to)?;
        let (table, found) = self.holder(from).await?;
        found.require(kind, from)?;
        self.rename_from(table, from, to).await
    }

    /// Renames this table or view, if it has that name.
    pub async fn rename_from(&self, table: TableId, from: &str, to: &str) -> Result<()> {
        check_name(to)?;
        let naming = Naming::new(table, Some(from), Some(to));
        self.commit_naming(vec![Edit::blind(table, from, None)], Some(naming)).await.map(drop)
    }

    /// Drops a table. Cleanup removes its files once its retention is over.
    pub async fn drop_table(&self, name: &str) -> Result<()> {
        self.drop_table_from(self.table_id(name).await?, name, None).await
    }

    /// Drops this table, if it has this name and nothing that the basis has read has changed.
    pub async fn drop_table_from(
        &self,
        table: TableId,
        name: &str,
        basis: Option<Basis>,
    ) -> Result<()> {
        let change = Change { operation: Operation::Drop, ..Change::default() };
        let edit = Edit { basis, ..Edit::blind(table, name, Some(change)) };
        self.commit_naming(vec![edit], Some(Naming::new(table, Some(name), None))).await.map(drop)
    }

    /// An id for a verdict that has no part.
    pub fn new_txn(&self) -> TxnId {
        TxnId { request: self.0.clients.begin(self.objects(), &[]), attempt: 0 }
    }

    /// Has the lake take a table for dropped, by a verdict with no part. Its log must be gone.
    pub async fn free_name(&self, table: TableId, name: &str) -> Result<()> {
        self.name_without_parts(Naming::new(table, Some(name), None), name).await
    }

    /// Asks for a commit verdict that has only a naming. Errors call the table `name`.
    pub async fn name_without_parts(&self, naming: Naming, name: &str) -> Result<()> {
        let txn = self.new_txn();
        let since = self.logs().lake().refresh().await?.state.position;
        let ticket = Ticket { since, ..Ticket::default() };
        let proposal = Proposal::new(txn, Arc::default(), &[ticket], Some(naming.clone()));
        let answer =
            timeout(self.options().timeout, self.ask(LogId::Lake, Request::Propose(proposal)));
        match answer.await.map_err(|_| timed_out())?? {
            Answer::Decided(Verdict { ruling: Ruling::Commit { .. }, .. }) => {
                self.move_label(Some(&naming)).await;
                Ok(())
            }
            Answer::Decided(Verdict { ruling: Ruling::Refuse(why), .. }) => Err(explain(name, why)),
            _ => Err(timed_out()),
        }
    }

    /// Appends a bookkeeping record. Saved means that every part ahead of it has a verdict (R6).
    ///
    /// After an error the record may still land. So this is only for upkeep, which can be repeated.
    pub async fn record(&self, log: LogId, action: Action) -> Result<Result<Mark, Refusal>> {
        check_limits(&action, None)?;
        self.objects().prepare_to_write().await?;
        let id = self.0.clients.begin(self.objects(), &[log]);
        let request = Request::Write(Write::new(id, action));
        let answer = timeout(self.options().timeout, self.ask(log, request));
        let outcome = match answer.await.map_err(|_| timed_out())?? {
            Answer::Saved(mark) => Ok(mark),
            Answer::Refused(refusal) => Err(refusal),
            _ => return Err(timed_out()),
        };
        self.0.clients.end(id);
        Ok(outcome)
    }

    /// Appends a record that a user has asked for and can ask for again, such as a subscriber's place.
    /// After any error but `Indeterminate`, which has `doubt` for its text, it is not saved.
    pub async fn record_or_doubt(
        &self,
        log: LogId,
        action: Action,
        doubt: impl FnOnce() -> String,
    ) -> Result<Result<(), Refusal>> {
        check_limits(&action, None)?;
        self.objects().prepare_to_write().await?;
        let id = CommitId::of_record(log, self.0.clients.begin(self.objects(), &[log]));
        let (write, delivery) = (Write::new(id.request, action), Delivery::default());
        let deadline = Instant::now() + self.options().timeout;
        let deliver = self.deliver_one(log, write, &delivery);
        let outcome = match self.end_in_time(id, &[log], deadline, &delivery, deliver).await {
            Ok(Ending::Saved(_)) => Ok(()),
            Ok(Ending::Refused(_, refusal)) => Err(refusal),
            Ok(Ending::Forgotten) | Err(Error::CommitUnknown(_)) => {
                return Err(Error::Indeterminate(doubt()));
            }
            Err(error) => return Err(error),
        };
        self.0.clients.end(id.request);
        Ok(outcome)
    }

    /// Appends a named writer's epoch, a pin's name or an edit of a namespace, with the outcomes of a commit:
    /// after any error but `CommitUnknown` it is not saved, and never will be.
    pub async fn commit_record(&self, log: LogId, action: Action) -> Result<Result<(), Refusal>> {
        self.commit_record_then(log, action, async { Ok(()) }).await
    }

    /// The same, for a call that must `read` something once it is saved. If that fails the outcome
    /// is unknown to the caller, and can be resolved.
    pub async fn commit_record_then<T>(
        &self,
        log: LogId,
        action: Action,
        read: impl Future<Output = Result<T>>,
    ) -> Result<Result<T, Refusal>> {
        check_limits(&action, None)?;
        self.objects().prepare_to_stamp().await?;
        let id = CommitId::of_record(log, self.0.clients.begin(self.objects(), &[log]));
        let (write, delivery) = (Write::new(id.request, action), Delivery::default());
        let deadline = Instant::now() + self.options().timeout;
        let deliver = self.deliver_one(log, write, &delivery);
        let unknown = |_| Error::CommitUnknown(id);
        match self.conclude(id, &[log], deadline, &delivery, deliver).await? {
            Ending::Refused(_, refusal) => {
                self.0.clients.end(id.request);
                Ok(Err(refusal))
            }
            Ending::Forgotten if self.find_request(id).await.map_err(unknown)?.is_none() => {
                Err(timed_out())
            }
            _ => read.await.map(Ok).map_err(unknown),
        }
    }

    async fn commit_naming(&self, edits: Vec<Edit>, naming: Option<Naming>) -> Result<Saved> {
        self.commit_inspected(edits, naming, None).await
    }

    pub(crate) fn commit_inspected<'a, 'b: 'a>(
        &'a self,
        mut edits: Vec<Edit>,
        naming: Option<Naming>,
        inspection: Option<Inspection<'b>>,
    ) -> BoxFuture<'a, Result<Saved>> {
        Box::pin(async move {
            self.sign(&mut edits);
            check_tables(&edits)?;
            check_size(&edits)?;
            self.objects().require_upgraded().await?;
            for edit in edits.iter().filter(|_| naming.is_none()) {
                self.route().expect(self, edit.table.into());
            }
            self.objects().prepare_to_stamp().await?;
            self.upload_excess(&mut edits).await?;
            self.store_large_sets(&mut edits).await?;
            edits.iter().try_for_each(|edit| check_limits(&edit.action(), edit.basis.as_ref()))?;
            let wait = Wait::begin(self.options().timeout)?;
            let deadline = wait.deadline;
            // Checking a large set of rows or keys for conflicts would hold up the committer. So the
            // writer checks against the commits so far, and leaves it only those that come meanwhile.
            let mut must_catch_up = edits.iter().any(Edit::has_large_sets);
            let (mut takes_a_turn, mut was_behind) = (false, false);
            let mut feeding = Feeding::new(&edits, self.objects().now());
            loop {
                if must_catch_up {
                    try_join_all(edits.iter_mut().map(|edit| self.catch_up(edit))).await?;
                }
                let checks = Checks { rows: inspection, takes_a_turn };
                let (id, ending) =
                    self.send(&feeding.add_to(&edits), naming.clone(), checks, deadline).await?;
                match ending {
                    Ending::Saved(marks) => {
                        marks.iter().for_each(|mark| self.logs().observed().note(mark.time));
                        self.move_label(naming.as_ref()).await;
                        return Ok(Saved { id, marks, replayed: false });
                    }
                    Ending::Refused(_, Refusal::Behind) => {
                        // If catching up is no help, it must be a transaction to be dated in turn (R8).
                        takes_a_turn |=
                            edits.len() == 1 && (was_behind || edits[0].basis.is_none());
                        (must_catch_up, was_behind) = (true, true);
                    }
                    Ending::Refused(index, refusal) if feeding.has_caused(index, &refusal) => {
                        Box::pin(feeding.catch_up(self, index, &edits[index])).await?;
                    }
                    Ending::Refused(index, refusal) => {
                        return self.refused(&edits, index, refusal).await;
                    }
                    Ending::Forgotten => return self.search_for(&edits, id).await,
                }
            }
        })
    }

    /// Names this process as the author of the changes that name none.
    fn sign(&self, edits: &mut [Edit]) {
        let Some(author) = self.author() else { return };
        for change in
            edits.iter_mut().filter_map(|it| it.change.as_mut()).filter(|it| it.by.is_none())
        {
            Arc::make_mut(change).by = Some(author.clone());
        }
    }

    /// What the caller is told when the table of `edits[index]` refuses.
    pub(crate) fn refused<'a>(
        &'a self,
        edits: &'a [Edit],
        index: usize,
        refusal: Refusal,
    ) -> BoxFuture<'a, Result<Saved>> {
        Box::pin(async move {
            let name = edits.get(index).map_or("", |edit| &edit.name);
            match refusal {
                Refusal::Replayed(_, last) => self.first_answer(edits, index, last).await,
                Refusal::ClockAhead if let Some(error) = self.seen_too_far_ahead(name) => {
                    Err(error)
                }
                refusal => Err(explain(name, refusal)),
            }
        })
    }

    /// Moves large sets of rows or keys into objects of their own. It looks for a conflict first, so
    /// that a commit which is sure to be refused leaves no such objects for cleanup.
    async fn store_large_sets(&self, edits: &mut [Edit]) -> Result<()> {
        if !edits.iter().any(|edit| self.must_store_sets(edit)) {
            return Ok(());
        }
        let others =
            edits.iter_mut().filter(|it| it.change.as_ref().is_none_or(|it| it.scope().is_none()));
        try_join_all(others.map(|edit| self.catch_up(edit))).await?;
        let store = async |edit: &mut Edit| {
            if let Some(change) = edit.change.take().map(Arc::unwrap_or_clone) {
                let change = detach_large_sets(self.objects(), edit.table, change).await?;
                edit.change = Some(Arc::new(change));
            }
            Ok(())
        };
        try_join_all(edits.iter_mut().map(store)).await.map(drop)
    }

    async fn move_label(&self, naming: Option<&Naming>) {
        let Some(Naming { table, from, to, .. }) = naming else { return };
        let labels = [(from, None), (to, Some(table))];
        let changes =
            labels.iter().filter_map(|(name, id)| Some(self.logs().relabel(name.as_ref()?, *id)));
        let _ = timeout(LABEL_WITHIN, join_all(changes)).await;
    }
}

fn check_tables(edits: &[Edit]) -> Result<()> {
    let tables: BTreeSet<_> = edits.iter().map(|edit| edit.table).collect();
    if tables.len() == edits.len() && (1..=MOST_TABLES).contains(&edits.len()) {
        return Ok(());
    }
    Err(Error::InvalidInput(format!("a commit takes from 1 to {MOST_TABLES} different tables")))
}

/// Measuring a long list of files encodes it, and the result is kept, so no committer has to.
fn check_size(edits: &[Edit]) -> Result<()> {
    let changes = || edits.iter().filter_map(|edit| edit.change.as_ref());
    let bytes: usize = changes().map(|c| c.add.packed_bytes() + c.revive.packed_bytes()).sum();
    let is_restore = changes().any(|change| matches!(change.operation, Operation::Restore(_)));
    // An import learns of a refusal only once it has read every file, so their length must not cause one.
    let seals: usize = changes().map(|change| change.part_checksum_bytes()).sum();
    let most = if is_restore { MOST_REVIVED_BYTES } else { MOST_LISTED_BYTES + seals };
    let most = most.min(MOST_REVIVED_BYTES);
    if bytes <= most {
        return Ok(());
    }
    let files: usize = changes().map(|change| change.listed()).sum();
    Err(Error::InvalidInput(format!(
        "a commit has room for about {} files like these, and this one has {files}: \
         commit them in several parts",
        (files as u128 * most as u128 / bytes as u128)
    )))
}

/// The error for a refusal by the table with this name.
pub fn explain(table: &str, refusal: Refusal) -> Error {
    let message = format!("the commit to {table:?} was refused: {refusal}");
    match refusal {
        Refusal::Conflict(version, reason) => Error::conflict(table, version, reason),
        Refusal::BehindFence | Refusal::NotRetained(_) => Error::Expired(message),
        Refusal::NoTable | Refusal::NameGone(_) => Error::NotFound(message),
        Refusal::FileCommitted | Refusal::NameTaken(_) | Refusal::Replayed(..) => {
            Error::AlreadyExists(message)
        }
        Refusal::Behind
        | Refusal::Outrun
        | Refusal::Taken
        | Refusal::Withdrawn
        | Refusal::ClockAhead => Error::Unavailable(format!("{message}; try again")),
        Refusal::Unsupported(feature) if feature == ledgerline_format::MORE_WRITERS => {
            Error::InvalidInput(format!(
                "{table:?} takes no more than {} named writers, and forgets none: reuse a name with a \
                 higher sequence",
                ledgerline_format::MOST_WRITERS
            ))
        }
        Refusal::Unsupported(lack) if lack == ledgerline_format::NO_PLACES => {
            Error::InvalidInput(format!(
                "{table:?} cannot be replaced while it holds the place of a named writer or a \
                 subscriber: stop that job, and reset the writer or unsubscribe"
            ))
        }
        Refusal::Unsupported(rule) if rule.starts_with(ledgerline_format::adoption::RULE) => {
            Error::Unsupported(format!(
                "{table:?} was adopted from a source with a rule that this write might break: to \
                 write without that rule, remove the table's property {rule:?}"
            ))
        }
        Refusal::Unsupported(ref lack) if let Some(why) = lack.strip_prefix(STOPPED) => {
            Error::InvalidInput(format!(
                "a restore of {table:?} {why}. Run `ledgerline resume {table}` to have its stopped \
                 jobs do that work again, or add --skip to go on without it"
            ))
        }
        Refusal::Unsupported(_) => Error::Unsupported(message),
        Refusal::Malformed => Error::InvalidInput(message),
    }
}

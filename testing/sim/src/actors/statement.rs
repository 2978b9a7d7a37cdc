//! Statements that stand alone, which are redone on what the other writers change meanwhile.
//!
//! The passes, the lock and what is undone are the shipped code's. The rows are stand-ins, and so
//! is the source of some statements, which changes at a version that is a multiple of three.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::BoxFuture;
use ledgerline_commit::{Edit, Rebase, Saved};
use ledgerline_format::conflict::Reason;
use ledgerline_format::conflict::ahead::{Ahead, NewRows, Outline};
use ledgerline_format::{
    Attached, Cause, Change, DataFile, Effects, Error, Filter, IdSet, KeySet, Missed, NotRedone,
    Operation, Reach, Result, RowId, TableId, Version,
};
use ledgerline_log::{Target, View};
use tokio::time::sleep;

use super::Client;
use super::draft::Planned;
use crate::rows::{self, Row, Scan};
use crate::statement::Statement;

impl Client {
    /// Runs statements until the storm is over.
    pub async fn keep_redoing(&self) {
        while self.world.next_step().await {
            let Some(&table) = self.some_tables(1).first() else { return };
            self.excuse(Box::pin(self.run_statement(table)).await);
        }
    }

    async fn run_statement(&self, table: TableId) -> Result<()> {
        let statement = Statement::draw(&self.world.dice, self.some_goods());
        let base = self.logs.view(table, Target::Latest).await?;
        let old =
            Vec::from_iter(Scan::read(&self.world, &base, statement.keys.clone()).await?.live());
        let mut run = Run {
            client: self,
            filter: rows::filter(&statement.keys),
            hashes: Vec::from_iter(BTreeSet::from_iter(statement.keys.clone().map(rows::hash))),
            statement,
            seen: (base.mark.version, None),
            base,
            effects: Effects::default(),
            ahead: None,
            known: BTreeMap::new(),
            written: Vec::new(),
            files: Vec::new(),
        };
        let keys = run.hashes.clone();
        run.apply(old, &keys).await?;
        if self.world.strikes(self.world.plan.dawdling) {
            sleep(self.world.fault_span()).await;
        }
        self.writer.commit_rebasing(&mut run).await.map(drop)
    }
}

struct Run<'a> {
    client: &'a Client,
    statement: Statement,
    filter: Filter,
    /// Ascending, as a [`Reach`] has them.
    hashes: Vec<u128>,
    base: View,
    /// The version that it has made up for, and that version's next row.
    seen: (Version, Option<RowId>),
    effects: Effects,
    /// Present once its source has changed.
    ahead: Option<Ahead>,
    /// Every row that it has been run on.
    known: BTreeMap<RowId, Row>,
    /// Every row of its files.
    written: Vec<Row>,
    files: Vec<DataFile>,
}

impl Run<'_> {
    fn reach(&self) -> Reach<'_> {
        Reach {
            fields: &self.base.definition.fields,
            filter: &self.filter,
            only: self.statement.names_keys.then_some(&self.hashes),
            inserts: if self.statement.inserts { &self.hashes } else { &[] },
        }
    }

    /// Runs it on some rows, which are all that the table has of the `keys` that it may insert.
    async fn apply(&mut self, rows: Vec<(RowId, Row)>, keys: &[u128]) -> Result<()> {
        let (client, statement) = (self.client, &self.statement);
        let taken = Vec::from_iter(rows.iter().filter(|(_, row)| statement.takes(row)));
        let successors = taken.iter().filter_map(|(id, row)| {
            Some((Cause::Row(*id), client.new_row(row.key, statement.new_value(row)?)))
        });
        let is_absent = |key: &&u128| rows.iter().all(|(_, row)| rows::hash(row.key) != **key);
        let inserts = keys.iter().filter(|_| statement.inserts).filter(is_absent);
        let inserts = inserts.map(|key| (Cause::Key(*key), client.new_row(*key as i64, 0)));
        let (causes, new): (Vec<_>, Vec<_>) = successors.chain(inserts).unzip();
        if !new.is_empty() {
            let file = Vec::from_iter(new.iter().map(|row| (0, *row)));
            self.files
                .push(DataFile { amends: true, ..client.upload(self.base.table, &file).await? });
        }
        let ids = IdSet::from_iter(taken.iter().map(|(id, _)| *id));
        let keys = taken.iter().map(|(id, row)| (rows::hash(row.key), *id)).collect();
        self.effects.extend(&ids, keys, &causes);
        self.written.extend(new);
        self.known.extend(rows);
        Ok(())
    }

    async fn stay_ahead(&mut self) -> Result<u64> {
        let (client, table, effects) = (self.client, self.base.table, &mut self.effects);
        self.statement.snapshot.get_or_insert(self.seen.0);
        let ahead = self
            .ahead
            .get_or_insert_with(|| Ahead::unseen(effects, effects.inserted().collect(), false));
        let changes_rows = |it: &Change| !it.operation.keeps_rows();
        let backlog = client.writer.backlog(table, self.seen.0, &changes_rows).await?;
        let mut new = NewRows::default();
        let appended = backlog.commits.iter().flat_map(|it| it.added_if(|file| !file.amends));
        for live in Vec::from_iter(appended.filter(|_| ahead.minds_appends())) {
            let found = rows::of_file(&client.world, table, &live).await?;
            new.appended.extend(found.into_iter().map(|(id, row)| (id, rows::hash(row.key))));
        }
        let mut taking = Planned::after(&self.base, Operation::Merge, None);
        taking.take_rows(effects.killed.iter().map(|id| self.known[&id]).collect());
        let own = Outline { added: &self.files, taken: &taking.change.taken };
        ahead.pass(effects, own, &backlog.commits, &new).map_err(|(commit, reason)| {
            Error::conflict(table.to_string(), commit.mark.version, reason)
                .not_redone(NotRedone::SourceChanged)
        })?;
        self.seen = (backlog.version, backlog.next_row.or(self.seen.1));
        Ok(backlog.weight)
    }

    async fn redo(&mut self) -> Result<u64> {
        if self.ahead.is_some() || self.seen.0.is_multiple_of(3) {
            return self.stay_ahead().await;
        }
        let (client, table, reach) = (self.client, self.base.table, self.reach());
        let backlog = client.writer.backlog(table, self.seen.0, &|it| reach.minds(it)).await?;
        let missed = Missed::of(&backlog.commits, reach).map_err(|commit| {
            client.world.add("redo: must start again", 1);
            Error::conflict(table.to_string(), commit.mark.version, Reason::ReadChanged)
                .not_redone(NotRedone::Rewritten)
        })?;
        let mut new = Vec::new();
        for live in &missed.files {
            new.extend(rows::of_file(&client.world, table, live).await?);
        }
        new.retain(|(id, row)| {
            self.statement.keys.contains(&row.key) && !missed.took(*id, Some(rows::hash(row.key)))
        });
        let changed = missed.changed_keys(new.iter().map(|(_, row)| rows::hash(row.key)), reach);
        let is_unsure = |(_, row): &(RowId, Row)| {
            changed.contains(&rows::hash(row.key))
                && missed.may_have_older_rows(rows::hash(row.key))
        };
        if changed.iter().any(|key| missed.may_have_older_rows(*key)) {
            client.world.add("redo: looked for older rows", 1);
            let view = client.logs.view(table, Target::Version(backlog.version)).await?;
            new.retain(|row| !is_unsure(row));
            let scan = Scan::read(&client.world, &view, self.statement.keys.clone()).await?;
            new.extend(scan.live().filter(is_unsure));
        }
        self.effects.undo(&missed, &changed);
        self.apply(new, &changed).await?;
        self.seen = (backlog.version, backlog.next_row.or(self.seen.1));
        Ok(backlog.weight)
    }

    async fn try_once(&self, lock: Option<u64>) -> Result<Saved> {
        let (client, Effects { killed, dropped, .. }) = (self.client, &self.effects);
        let mut draft = Planned::after(&self.base, Operation::Merge, None);
        let named =
            self.hashes.iter().filter(|_| self.statement.names_keys || self.statement.inserts);
        let claims =
            KeySet::from_iter(named.copied().map(KeySet::claim).chain(self.effects.claims()));
        draft.take_rows(killed.iter().map(|id| self.known[&id]).collect());
        let kept = self.written.iter().zip(0..).filter(|(_, place)| !dropped.contains(*place));
        draft.intent.inserted = kept.map(|(row, _)| *row).collect();
        draft.intent.keys = claims.as_slice().iter().map(|claim| *claim as i64).collect();
        (draft.intent.basis, draft.intent.statement) =
            (Some(self.seen.0), Some(self.statement.clone()));
        draft.change.add = self.files.iter().cloned().collect();
        draft.change.kill = (!killed.is_empty()).then(|| Attached::Inline(killed.clone()));
        draft.change.keys = Some(client.attach(self.base.table, claims).await?);
        draft.change.keys.take_if(|_| draft.intent.keys.is_empty());
        (draft.change.claims_taken, draft.change.lock) = (true, lock);
        let finish = |edit: &mut Edit| {
            edit.depend_on(self.reach());
            if self.ahead.is_some() {
                edit.depend_on_all();
            }
            if let Some(next_row) = self.seen.1.filter(|_| !dropped.is_empty()) {
                edit.kill_own_rows(dropped.iter(), next_row);
            }
        };
        let saved = client.commit_finished(&[draft], finish).await?;
        client.world.add("redo: saved under a lock", lock.is_some().into());
        client.world.add("redo: saved with rows undone", (!dropped.is_empty()).into());
        let has_yielded = self.ahead.as_ref().is_some_and(|it| it.dropped > 0);
        client.world.add("redo: saved ahead of an upsert", has_yielded.into());
        Ok(saved)
    }
}

impl Rebase for Run<'_> {
    fn tables_to_lock(&self) -> Vec<TableId> {
        vec![self.base.table]
    }

    fn makes_passes_in(&self, _: &str) -> bool {
        true
    }

    fn pass(&mut self) -> BoxFuture<'_, Result<u64>> {
        Box::pin(async move {
            match self.redo().await {
                Err(error) => Err(self.base.explain(error).await),
                weight => weight,
            }
        })
    }

    fn send(&mut self, lock: Option<u64>) -> BoxFuture<'_, Result<Saved>> {
        Box::pin(self.try_once(lock))
    }
}

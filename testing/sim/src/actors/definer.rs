//! What an engine's catalog does: edits of namespaces, `CREATE TABLE AS`, and replaces.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_commit::explain;
use ledgerline_format::conflict::Reason;
use ledgerline_format::feature::REPLACE;
use ledgerline_format::{
    Action, Definition, Error, Filter, LogId, NamespaceEdit, Operation, Refusal, Result, TableId,
};
use ledgerline_log::Target;
use tokio::time::sleep;

use super::Client;
use super::draft::Planned;
use crate::check::Checker;
use crate::history::{Declaring, Reply};
use crate::rows::{EVERY_KEY, GOODS, Scan};

impl Client {
    /// Works until the storm is over.
    pub async fn keep_defining(&self) {
        while self.world.next_step().await {
            let name = self.world.dice.one_of(["a", "b"]);
            let result = match self.world.dice.within(0..16) {
                0..4 => self.edit_namespace(name).await,
                4..7 => self.create_filled(name).await,
                7 => self.naming(Some(name), None, self.writer.drop_table(name)).await,
                8..14 => Box::pin(self.change_filled(name)).await,
                _ => self.find_filled(name).await,
            };
            self.excuse(result);
        }
    }

    async fn edit_namespace(&self, name: &str) -> Result<()> {
        let from = self.logs.lake().refresh().await?.state.catalog.namespaces.get(name).cloned();
        let properties = BTreeMap::from([("by".to_owned(), self.world.next_number().to_string())]);
        let to = (from.is_none() || self.world.dice.chance(0.7)).then_some(properties);
        let edit = NamespaceEdit { name: name.to_owned(), from, to };
        self.process.trace(format_args!("sends {edit:?}"));
        let number = self.world.history().declarings.len();
        self.world.history().declarings.push(Declaring { edit: edit.clone(), answer: None });
        let result = self.writer.commit_record(LogId::Lake, Action::Namespace(edit)).await;
        if self.is_told_no(&result) {
            self.world.history().declarings[number].answer =
                Some((self.world.next_number(), false));
        }
        let is_saved = match result? {
            Ok(_) => true,
            Err(Refusal::Outrun) => false,
            Err(refusal) => return Err(explain(name, refusal)),
        };
        self.world.count(if is_saved { "namespace: edited" } else { "namespace: outrun" });
        self.world.history().declarings[number].answer = Some((self.world.next_number(), is_saved));
        Ok(())
    }

    async fn create_filled(&self, name: &str) -> Result<()> {
        let table = self.writer.reserve_table(self.world.plan.settings.grace).await?;
        let mut draft = Planned::blind(table, Operation::Append);
        draft.intent.inserted = self.new_rows(GOODS);
        let rows = Vec::from_iter(draft.intent.inserted.iter().map(|row| (0, *row)));
        let files = vec![self.upload_at(table, 0, &rows).await?];
        if self.world.strikes(self.world.plan.dawdling) {
            sleep(self.world.fault_span()).await;
        }
        let write = self.announce(&[draft]);
        self.world.history().fillings.insert(table, write);
        let create = self.writer.create_table_at(table, name, self.definition(), files);
        let result = self.naming(None, Some(name), create).await;
        let reply = match &result {
            Ok(saved) => {
                self.world.count("filled table: created");
                self.world.history().scratch.push(table);
                let marks = saved.marks.iter().map(|mark| (table, *mark)).collect();
                Reply::Saved { at: self.world.next_number(), marks, replayed: false }
            }
            Err(Error::CommitUnknown(id)) => {
                self.world.history().unknown.push((write, *id));
                Reply::Unknown
            }
            Err(error) => Reply::NotSaved(Some(error.clone())),
        };
        self.heard(write, reply);
        result.map(drop)
    }

    /// Replaces such a table, or writes to it while others may.
    async fn change_filled(&self, name: &'static str) -> Result<()> {
        let is_filled = |table: &_| self.world.history().fillings.contains_key(table);
        let Some(table) = self.look_up(name).await?.filter(is_filled) else { return Ok(()) };
        let draft = match self.world.dice.within(0..4) {
            0 => self.append(table).await?,
            1 => self.delete(&self.logs.view(table, Target::Latest).await?, GOODS).await?,
            _ => self.replace(table).await?,
        };
        if self.world.dice.chance(0.3) {
            sleep(self.world.fault_span()).await;
        }
        let replaces = draft.change.replaces_table();
        let result = self.commit(&[draft]).await;
        match &result {
            Ok(()) if replaces => self.world.count("replace: saved"),
            Err(Error::Conflict { .. }) if replaces => self.world.count("replace: outrun"),
            Err(Error::Conflict { reason: Reason::Definition, .. }) => {
                self.world.count("replace: refuses a write from before it");
            }
            _ => {}
        }
        result
    }

    async fn replace(&self, table: TableId) -> Result<Planned> {
        let view = self.logs.view(table, Target::Latest).await?;
        let old = Scan::read(&self.world, &view, EVERY_KEY).await?;
        let mut draft = Planned::after(&view, Operation::Overwrite, None);
        old.files.iter().for_each(|(live, _)| draft.remove_file(live.id));
        draft.take_rows(old.live().map(|(_, row)| row).collect());
        draft.change.retire = self.attach_ids(table, old.dead_in_files()).await?;
        (draft.change.replaces, draft.intent.replaces) = (Some(Filter::ALL), Some(EVERY_KEY));

        let revision = view.definition.revision + 1;
        let mut next = Definition { revision, ..Definition::clone(&view.definition) };
        (next.reads_from_revision, next.reverted_at, next.replaced_at) =
            (revision, revision, revision);
        next.reader_features = vec![REPLACE.to_owned()];
        (draft.change.definition, draft.intent.is_replace) = (Some(Arc::new(next)), true);
        draft.intent.inserted = self.new_rows(GOODS);
        let rows = Vec::from_iter(draft.intent.inserted.iter().map(|row| (0, *row)));
        draft.change.add.push(self.upload_at(table, revision, &rows).await?);
        Ok(draft)
    }

    /// Whoever finds such a table by its name finds its rows too.
    async fn find_filled(&self, name: &'static str) -> Result<()> {
        let is_filled = |table: &_| self.world.history().fillings.contains_key(table);
        let Some(table) = self.look_up(name).await?.filter(is_filled) else { return Ok(()) };
        if self.logs.view(table, Target::Latest).await?.mark.version == 0 {
            self.world.violate(Checker::AllOrNone, format!("{table} was found without its rows"));
        }
        self.world.count("filled table: found by name");
        self.read_table(table, Target::Latest, EVERY_KEY).await
    }
}

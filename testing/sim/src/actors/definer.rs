//! What an engine's catalog does: edits of namespaces, and `CREATE TABLE AS`.

use std::collections::BTreeMap;

use ledgerline_commit::explain;
use ledgerline_format::{Action, Error, LogId, NamespaceEdit, Operation, Refusal, Result};
use ledgerline_log::Target;
use tokio::time::sleep;

use super::Client;
use super::draft::Planned;
use crate::check::Checker;
use crate::history::{Declaring, Reply};
use crate::rows::{EVERY_KEY, GOODS};

impl Client {
    /// Works until the storm is over.
    pub async fn keep_defining(&self) {
        while self.world.next_step().await {
            let name = self.world.dice.one_of(["a", "b"]);
            let result = match self.world.dice.within(0..10) {
                0..4 => self.edit_namespace(name).await,
                4..7 => self.create_filled(name).await,
                7 => self.naming(Some(name), None, self.writer.drop_table(name)).await,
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

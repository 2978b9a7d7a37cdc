//! Giving the lake log back the creations, renames and drops that only their tables still know.

use std::sync::Arc;

use ledgerline_format::{
    Catalog, Commit, LogId, Naming, Record, Result, Ruling, State, Time, TxnId, Verdict,
};

use super::Repair;

impl Repair {
    pub(super) async fn restore_names(&mut self) -> Result<()> {
        let lake = self.logs.lake().refresh().await?;
        let (mut state, mut records) = (lake.state.clone(), Vec::new());
        let mut displaced = Vec::new();
        for (time, Naming { table, to, retention, is_view, .. }, txn) in
            self.lost_namings(&state).await?
        {
            let catalog = &state.catalog;
            let from = catalog.name_of(table).map(str::to_owned);
            displaced.retain(|it| *it != table);
            let to = match to {
                Some(to) if catalog.names.get(&to).is_some_and(|other| *other != table) => {
                    displaced.push(table);
                    Some(format!("recovering_{table}"))
                }
                to => to,
            };
            // A reader may have closed the time that it had (R14).
            let time = time.max(state.complete_to().next());
            let naming = Some(Naming { table, from, to, retention, dropped_at: None, is_view });
            let (position, ruling) = (state.position + 1, Ruling::commit(time, naming));
            let record = Record::Verdict(Verdict { txn, position, ruling }, Arc::default());
            state.record(&record, &mut Vec::<Commit>::new());
            records.push(record);
        }
        if !records.is_empty() {
            self.shortened.insert(LogId::Lake);
            self.append(LogId::Lake, &lake, records).await?;
        }
        // Only a rename tells a table's own log of its new name.
        for table in displaced {
            let (from, to) = (format!("recovering_{table}"), format!("recovered_{table}"));
            self.writer.rename(state.catalog.kind_of(table), &from, &to).await?;
        }
        self.report_names(&lake.state.catalog, &state.catalog);
        Ok(())
    }

    /// The changes of names that tables have noted and `lake`, which was read after them, lacks.
    async fn lost_namings(&self, lake: &State) -> Result<Vec<(Time, Naming, TxnId)>> {
        let mut lost = Vec::new();
        for (&table, head) in self.witnesses() {
            let (own, known) = (&head.state.table, lake.catalog.named_at(table));
            let agrees = lake.catalog.knows(table)
                && lake.catalog.name_of(table) == own.name.as_deref()
                && own.named_at <= lake.newest_time();
            if agrees || own.named_at <= known {
                continue;
            }
            let is_lost = |note: &Verdict| naming_in(note).is_some_and(|(time, ..)| time > known);
            let notes = self.commit_notes(table, is_lost).await?;
            // Only the naming of a creation says so, and that one may have been trimmed.
            let is_view = own.definition.as_ref().is_some_and(|it| it.view.is_some());
            let noted = notes.iter().filter_map(naming_in);
            lost.extend(noted.map(|(time, it, txn)| (time, Naming { is_view, ..it }, txn)));
            if notes.is_empty() {
                // The note has been trimmed, but the table's state has its effect.
                let naming = Naming { is_view, ..Naming::new(table, None, own.name.as_deref()) };
                lost.push((own.named_at, naming, self.writer.new_txn()));
            }
        }
        lost.sort_by_key(|(time, ..)| *time);
        Ok(lost)
    }

    fn report_names(&mut self, before: &Catalog, after: &Catalog) {
        for (table, head) in self.heads.clone().into_iter().chain(self.stopped.clone()) {
            let label = self.label(table);
            if before.named_at(table) != after.named_at(table) {
                self.did(match after.name_of(table) {
                    None => format!("{label} is dropped again"),
                    name if name == head.state.table.name.as_deref() => {
                        format!("{label} has its name again")
                    }
                    _ => format!(
                        "{label} is now \"recovered_{table}\", as another has taken its name"
                    ),
                });
            }
        }
    }
}

fn naming_in(note: &Verdict) -> Option<(Time, Naming, TxnId)> {
    let Ruling::Commit { time, naming, .. } = &note.ruling else { return None };
    Some((*time, Naming::clone(naming.as_ref()?), note.txn))
}

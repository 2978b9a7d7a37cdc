//! Giving tables back the drops, undrops and renames that only the lake log still knows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_cleanup::steps::{drop_ending_pins, pin_holding, saved_transactions};
use ledgerline_format::{
    Action, Change, Definition, Error, LogId, Naming, Operation, Part, Record, Result, Ruling,
    State, TableId, Verdict,
};
use ledgerline_log::Head;

use super::dropped::tells_of_undrop;
use super::{Damage, Repair, each};

impl Repair {
    pub(super) async fn redo_namings(&mut self) -> Result<()> {
        let (logs, lake) = (&self.logs.clone(), self.logs.lake().refresh().await?);
        let catalog = &lake.state.catalog;
        let mut namings = BTreeMap::<_, Vec<_>>::new();
        for (verdict, tables) in saved_transactions(logs).await? {
            if let Ruling::Commit { time, naming: Some(naming), .. } = &verdict.ruling
                && tables.contains(&naming.table)
            {
                namings.entry(naming.table).or_default().push((*time, verdict.clone()));
            }
        }
        let tables = Vec::from_iter(catalog.names.values().chain(catalog.dropped.keys()).copied());
        // Nothing else tells of a table whose creation the lake log has lost.
        if let Some((_, damage)) = self.damaged.iter().find(|(it, _)| !tables.contains(it)) {
            return Err(Error::corrupt(&damage.key, &damage.problem));
        }
        let read = async |table: TableId| Ok((table, logs.settled(&logs.log(table)).await));
        let heads = each(tables.into_iter().map(read)).await?;
        // A name that changed while the tables were read is not judged.
        let later = &logs.lake().refresh().await?.state.catalog;
        for (table, head) in heads {
            if let Some(Damage { key, problem }) = self.damaged.get(&table).cloned() {
                let name = catalog.name_of(table);
                // It may have been undropped since its damage was found.
                if name.is_some() && !self.shortened.contains(&LogId::Lake) {
                    return Err(Error::Corrupt { key, problem });
                } else if name.is_none() && tells_of_undrop(logs.objects(), table).await? {
                    let why = "its table is live, by an undrop that the lake's log has lost";
                    return Err(Error::corrupt(&key, format!("{problem}: put it back, as {why}")));
                }
                match head {
                    Ok(head) => self.give_up_subscribers(table, &head.state.table).await?,
                    Err(Error::Corrupt { .. }) => self.give_up_unread_subscribers(table).await?,
                    Err(Error::NotFound(_)) => {}
                    Err(error) => return Err(error),
                }
                let problem = format!("lacks a sound {key}");
                match name {
                    Some(name) => self.drop_unreadable(table, name, &problem).await?,
                    None => self.give_up_dropped(table, catalog, &problem).await?,
                }
                continue;
            }
            match (head, catalog.name_of(table)) {
                _ if later.named_at(table) != catalog.named_at(table) => {}
                (Ok(head), _) if head.state.table.definition.is_some() => {
                    let since = head.state.table.named_at;
                    let mut lost = namings.remove(&table).unwrap_or_default();
                    lost.retain(|(time, _)| *time > since);
                    let lost = Vec::from_iter(lost.into_iter().map(|(_, verdict)| verdict));
                    self.catch_up(table, head, lost, &lake).await?;
                }
                (Ok(_), Some(name)) => {
                    self.drop_unreadable(table, name, "has lost its whole log").await?
                }
                (Err(Error::NotFound(_)), Some(name)) => {
                    self.writer.free_name(table, name).await?;
                    self.did(format!("table {name:?} is dropped again"));
                }
                (Ok(_), None) => self.give_up_if_lost(table, catalog).await?,
                (Err(Error::NotFound(_)), None) => {}
                (Err(error), _) => return Err(error),
            }
        }
        Ok(())
    }

    async fn drop_unreadable(&mut self, table: TableId, name: &str, problem: &str) -> Result<()> {
        let what = format!("table {name:?} {problem}, and can only be dropped");
        // Later steps would stop at a damaged log, so a rehearsal goes on without it.
        let goes_on = self.is_rehearsal && self.damaged.contains_key(&table);
        if self.gives_up(&table.to_string(), &what) || goes_on {
            // Nobody can unpin while the lake log is refused, so the pin is given up by its id.
            let ends_pin = self.shortened.contains(&LogId::Lake)
                && pin_holding(&self.logs, table).await?.is_some();
            drop_ending_pins(&self.writer, name, ends_pin).await?;
            self.heads.remove(&table);
            self.shortened.extend(ends_pin.then_some(LogId::from(table)));
        }
        Ok(())
    }

    async fn catch_up(
        &mut self,
        table: TableId,
        mut head: Arc<Head>,
        lost: Vec<Verdict>,
        lake: &Head,
    ) -> Result<()> {
        let (catalog, before) = (&lake.state.catalog, head.state.position);
        for verdict in lost {
            head = self.redo_naming(table, &head.state, verdict).await?;
        }
        let (own, name, time) =
            (&head.state.table, catalog.name_of(table), catalog.named_at(table));
        // The lake log has been trimmed, and only its state has the effect.
        let is_behind = own.named_at < time && own.name.as_deref() != name;
        // An undrop needs both logs to have the drop at one time. Only a purge means to bar it (R22).
        let is_misdated = own.dropped
            && name.is_none()
            && own.named_at != time
            && catalog.retentions.get(&table) != Some(&Duration::ZERO);
        if is_behind || is_misdated {
            let naming = Some(Naming::new(table, own.name.as_deref(), name));
            let position = lake.floors.checkpoint().map_or(1, |it| it.position);
            let (txn, ruling) = (self.writer.new_txn(), Ruling::commit(time, naming));
            head = self.redo_naming(table, &head.state, Verdict { txn, position, ruling }).await?;
        }
        if head.state.position > before {
            self.did(match name {
                Some(name) => format!("the log of table {name:?} has that name again"),
                None => format!("the log of table {table} agrees with the lake's on its drop"),
            });
        }
        Ok(())
    }

    /// Writes the part that a change of names needs, with its note. Gives the settled head.
    async fn redo_naming(
        &mut self,
        table: TableId,
        settled: &State,
        verdict: Verdict,
    ) -> Result<Arc<Head>> {
        let is_drop =
            matches!(&verdict.ruling, Ruling::Commit { naming: Some(it), .. } if it.to.is_none());
        let change = |operation, definition| {
            Action::Change(Arc::new(Change { operation, definition, ..Change::default() }))
        };
        let action = match (is_drop, settled.table.dropped, settled.table.definition.as_deref()) {
            (true, false, _) => change(Operation::Drop, None),
            (false, true, Some(last)) => {
                let next = Definition { revision: last.revision + 1, ..last.clone() };
                change(Operation::Undrop, Some(Arc::new(next)))
            }
            _ => Action::Nothing,
        };
        let (attempt, since) = (verdict.txn.attempt, verdict.position.saturating_sub(1));
        let part = Some(Part { attempt, since, tables: [table].into(), ..Part::default() });
        let part = Record::Accepted { id: verdict.txn.request, action, part, time: None };
        let log = self.logs.log(table);
        let head = log.refresh().await?;
        let head = self.append(table.into(), &head, vec![part, Record::Note(verdict)]).await?;
        self.heads.insert(table, head);
        self.logs.settled(&log).await
    }
}

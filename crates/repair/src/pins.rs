//! Making the lake's named pins and its tables' pins agree.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_cleanup::steps::PAUSES;
use ledgerline_cleanup::steps::{is_in_log, pin_one};
use ledgerline_cleanup::{pins, unpin, view_of_pin};
use ledgerline_format::{Action, Error, LogId, NamedPin, Pin, Result};
use ledgerline_log::Head;

use super::Repair;

impl Repair {
    pub(super) async fn check_pins(&mut self) -> Result<()> {
        for (pin, named) in pins(&self.logs).await? {
            let holds = |head: &Arc<Head>| head.state.table.pins.contains_key(&named.id);
            let has_released = |head: &Arc<Head>| head.state.table.released.contains_key(&named.id);
            if self.shortened.contains(&LogId::Lake)
                && self.heads.values().any(has_released)
                && !self.heads.values().any(holds)
            {
                unpin(&self.writer, &pin).await?;
                self.did(format!("the pin {pin:?} had been released, and has lost its name again"));
                continue;
            }
            for (name, &(table, version)) in &named.tables {
                if self.heads.get(&table).is_some_and(holds) {
                    continue;
                }
                let restore = async {
                    let view = view_of_pin(&self.logs, &named, table, version).await?;
                    if self.stopped.contains_key(&table)
                        || is_in_log(&self.logs, &named, table).await?
                    {
                        return Ok(false);
                    }
                    // A dropped table takes no pin.
                    pin_one(&self.writer, name, &view, &named).await.map(|()| true)
                };
                match restore.await {
                    // It can still be read there, but the next vacuum may take its files.
                    Ok(false) if self.heads.get(&table).is_some_and(has_released) => {
                        self.report.unrepaired.push(format!(
                            "the pin {pin:?} no longer holds version {version} of {name:?}, which \
                             has released it: pin that again if you need it, and unpin this one"
                        ));
                    }
                    Ok(false) => {}
                    Ok(true) => self
                        .did(format!("the pin {pin:?} holds version {version} of {name:?} again")),
                    Err(Error::Expired(_) | Error::NotFound(_)) => self.strand(
                        table,
                        &id_of(named.id),
                        format!(
                            "the pin {pin:?} has lost version {version} of {name:?}: unpin it, \
                         unless you need its other tables"
                        ),
                    ),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Only the lake log has a pin's name, and cleanup releases a pin that has none.
    pub(super) async fn give_up_nameless_pins(&mut self) -> Result<()> {
        let is_lost = self.shortened.contains(&LogId::Lake);
        let lake = self.logs.lake().refresh().await?;
        let (catalog, is_backup) = (&lake.state.catalog, self.logs.objects().is_backup());
        let mut nameless = BTreeMap::<_, (NamedPin, Vec<_>)>::new();
        for (&table, head) in &self.heads {
            for &Pin { id, mark, expires, .. } in head.state.table.pins.values() {
                if catalog.pins.values().any(|named| named.id == id) {
                    continue;
                }
                let (named, held) = nameless.entry(id).or_insert_with(|| {
                    let (tables, times, requests, renews, named_by) = Default::default();
                    (NamedPin { id, expires, tables, times, requests, renews, named_by }, vec![])
                });
                let dropped = catalog.dropped_tables().find(|(it, _)| *it == table);
                let name = catalog.name_of(table).or(dropped.map(|(_, name)| name));
                // The pin may have had another table under a name that was taken after this version.
                let is_later = head.state.table.named_at > mark.time;
                let name = name.filter(|it| !is_later && !named.tables.contains_key(*it));
                let name = name.map_or_else(|| format!("recovered_{table}"), str::to_owned);
                named.tables.insert(name, (table, mark.version));
                named.times.insert(table, mark.time);
                held.push(format!("version {} of {}", mark.version, self.label(table)));
            }
        }
        let mut records = Vec::new();
        for (named, held) in nameless.into_values() {
            let (id, held) = (id_of(named.id), held.join(" and "));
            // A log can lose its end with no trace, and then only the user knows what became of it.
            if !is_lost && !self.give_up.contains(&id) {
                if !is_backup && self.stays_nameless(&named).await? {
                    self.report.unrepaired.push(format!(
                        "a pin of {held} has no name, so a vacuum will release it. Its maker has \
                         died, or the lake's log has lost the name. To keep it, run `ledgerline \
                         repair --give-up {id}`"
                    ));
                }
                continue;
            }
            let lost = format!("a pin of {held} has lost its name");
            // A record would end a backup, whose copier may yet bring the name.
            if is_backup {
                self.gives_up(&id, &format!("{lost}: pin that again"));
                continue;
            }
            // A version past its retention can be pinned only by way of another pin.
            let what = format!("{lost}, and is kept as {id:?}: pin that again, or unpin it");
            if self.gives_up(&id, &what) {
                records.push(self.record(&lake.state, Action::NamePin(id, Box::new(named))));
            }
        }
        if !records.is_empty() {
            self.append(LogId::Lake, &lake, records).await?;
        }
        Ok(())
    }

    /// Whether a pin is still in force and has no name, once a maker that runs has had time to give it one.
    async fn stays_nameless(&self, pin: &NamedPin) -> Result<bool> {
        let Some((table, _)) = pin.tables.values().next() else { return Ok(false) };
        if pin.expires <= self.logs.objects().now_to_expire_by() {
            return Ok(false);
        }
        for pause in PAUSES {
            tokio::time::sleep(pause).await;
            let lake = self.logs.lake().refresh().await?;
            let head = self.logs.log(*table).refresh().await?;
            if lake.state.catalog.pins.values().any(|named| named.id == pin.id)
                || !head.state.table.pins.contains_key(&pin.id)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// What a user names a pin by.
fn id_of(pin: u64) -> String {
    format!("pin-{pin:016x}")
}

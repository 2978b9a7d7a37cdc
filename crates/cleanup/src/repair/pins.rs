//! Making the lake's named pins and its tables' pins agree.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_format::{Error, LogId, Result};
use ledgerline_log::Head;

use super::Repair;
use crate::{pins, view_of_pin};

impl Repair {
    pub(super) async fn check_pins(&mut self) -> Result<()> {
        for (pin, named) in pins(&self.logs).await? {
            let holds = |head: &Arc<Head>| head.state.table.pins.contains_key(&named.id);
            let has_released = |head: &Arc<Head>| head.state.table.released.contains_key(&named.id);
            if self.shortened.contains(&LogId::Lake)
                && self.heads.values().any(has_released)
                && !self.heads.values().any(holds)
            {
                pins::unpin(&self.writer, &pin).await?;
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
                        || pins::is_in_log(&self.logs, &named, table).await?
                    {
                        return Ok(false);
                    }
                    // A dropped table takes no pin.
                    pins::pin_one(&self.writer, name, &view, &named).await.map(|()| true)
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
        if !self.shortened.contains(&LogId::Lake) {
            return Ok(());
        }
        let (lake, mut nameless) =
            (self.logs.lake().refresh().await?, BTreeMap::<_, Vec<_>>::new());
        for (&table, head) in &self.heads {
            for pin in head.state.table.pins.values() {
                if !lake.state.catalog.pins.values().any(|named| named.id == pin.id) {
                    let held = format!("version {} of {}", pin.mark.version, self.label(table));
                    nameless.entry(pin.id).or_default().push(held);
                }
            }
        }
        for (id, held) in nameless {
            let what = format!("a pin of {} has lost its name: pin that again", held.join(" and "));
            self.gives_up(&id_of(id), &what);
        }
        Ok(())
    }
}

/// What a user names a pin by.
fn id_of(pin: u64) -> String {
    format!("pin-{pin:016x}")
}

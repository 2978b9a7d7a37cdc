//! Whether a table's columns have changed places since a client connected.
//!
//! For `INSERT INTO t SELECT * FROM t`, Spark opens the table to learn what `*` means, and again to
//! learn where each position goes. It misses a change of order between the two, and writes values
//! into other columns. Nothing ties a statement's loads together, so the first may be any of its client's.

use std::sync::Arc;

use ledgerline::{Definition, Error, Result, Table, TableView, Target, Version};
use ledgerline_format::layout::Load;
use ledgerline_format::{Field, Type};

use crate::Catalog;
use crate::client::Client;

/// A version, and the revision of its definition.
pub type Revised = (Version, u32);

/// The definitions that a client may have been shown, as far as this server has looked.
#[derive(Clone)]
pub struct Layouts {
    through: Revised,
    /// Oldest first. No two have the same fields.
    distinct: Vec<Arc<Definition>>,
}

impl Catalog {
    /// Whether rows that were written by position into a load's columns may be meant for others.
    pub async fn doubts_order(&self, client: Client, now: &TableView, load: Load) -> Result<bool> {
        let (table, key) = (now.table(), (client.id, now.table().id()));
        let known = self.layouts.lock().get(&key).cloned();
        let mut layouts = match known {
            Some(layouts) => layouts,
            None => {
                let through = self.first_shown(client, table).await?;
                if through.1 >= load.revision {
                    return Ok(false);
                }
                Layouts { through, distinct: vec![definition_at(table, through.0).await?] }
            }
        };
        let written = match load.revision == now.definition().revision {
            true => now.definition().clone(),
            false => definition_at(table, load.version).await?,
        };
        layouts.extend(table, load.version, written.clone()).await?;
        let mut earlier = layouts.distinct.iter().take_while(|it| it.revision < load.revision);
        let is_in_doubt = earlier.any(|read| {
            let is_replaced = read.revision < written.replaced_at;
            are_misplaced(&read.fields, &written.fields, is_replaced)
        });
        self.layouts.lock().put(key, layouts);
        Ok(is_in_doubt)
    }

    /// The oldest version that a client can have been shown as the latest. The time at which it
    /// connected tells that if its note is lost, and its note if a clock is wrong.
    async fn first_shown(&self, client: Client, table: &Table) -> Result<Revised> {
        let (by_time, notes) = futures::join!(
            table.view(Target::AsOf(client.connected)),
            self.notes(client, table.id())
        );
        let by_time = match by_time {
            Ok(view) => (view.version(), view.definition().revision),
            Err(Error::NotFound(_) | Error::Expired(_)) => {
                let logs = self.lake.logs();
                let oldest = logs.settled(&logs.log(table.id())).await?.state.swept.oldest;
                (oldest, definition_at(table, oldest).await?.revision)
            }
            Err(error) => return Err(error),
        };
        Ok(notes?.of_client.first.map_or(by_time, |noted| noted.min(by_time)))
    }
}

impl Layouts {
    /// Finds every revision up to a version, by halving the spans that hide one.
    async fn extend(&mut self, table: &Table, to: Version, last: Arc<Definition>) -> Result<()> {
        let mut ahead = vec![(to, last)];
        while let Some((version, definition)) = ahead.pop().filter(|it| it.0 > self.through.0) {
            let middle = version.midpoint(self.through.0);
            if definition.revision > self.through.1 + 1 && middle > self.through.0 {
                let between = definition_at(table, middle).await?;
                ahead.extend([(version, definition), (middle, between)]);
                continue;
            }
            self.through = (version, definition.revision);
            if self.distinct.iter().all(|known| known.fields != definition.fields) {
                self.distinct.push(definition);
            }
        }
        Ok(())
    }
}

async fn definition_at(table: &Table, version: Version) -> Result<Arc<Definition>> {
    Ok(table.view(Target::Version(version)).await?.definition().clone())
}

/// Whether a position means another field. Spark itself refuses too many values, or too few.
/// A replace gives every field a new id, so across one only the names tell.
fn are_misplaced(read: &[Field], written: &[Field], by_name: bool) -> bool {
    let is_misplaced = |(was, is): (&Field, &Field)| {
        (if by_name { was.name != is.name } else { was.id != is.id })
            || was.name != is.name && written.iter().any(|other| other.name == was.name)
            || holds_misplaced(&was.kind, &is.kind, by_name)
    };
    read.len() == written.len() && read.iter().zip(written).any(is_misplaced)
}

fn holds_misplaced(read: &Type, written: &Type, by_name: bool) -> bool {
    match (read, written) {
        (Type::Struct(read), Type::Struct(written)) => are_misplaced(read, written, by_name),
        (Type::List(was), Type::List(is)) | (Type::FixedList(was, _), Type::FixedList(is, _)) => {
            holds_misplaced(&was.kind, &is.kind, by_name)
        }
        (Type::Map { key, value }, Type::Map { key: new_key, value: new_value }) => {
            holds_misplaced(&key.kind, &new_key.kind, by_name)
                || holds_misplaced(&value.kind, &new_value.kind, by_name)
        }
        _ => false,
    }
}

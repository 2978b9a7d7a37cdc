//! Tasks of one connector, which race to save the rows after an offset (R16).

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_format::conflict::Reason;
use ledgerline_format::{Error, Move, Offsets, Operation, Result};

use super::Client;
use super::draft::Planned;
use crate::rows::{GOODS, Row};

const WRITER: &str = "sink";
const SOURCE: &str = "partition";
/// Above the tags of every other row.
const FIRST_TAG: u64 = 9_000_000;

impl Client {
    /// Saves one record, from where this task last knew the offset to stand.
    pub(super) async fn sink(&self, known: &mut Option<u64>) -> Result<()> {
        let tables = self.banks();
        let next = known.unwrap_or(0);
        let step = Move { from: *known, to: Some(next + 1) };
        let mut drafts = vec![Planned::blind(tables[0], Operation::Append)];
        let record = Row { tag: FIRST_TAG + next, key: GOODS.start, value: 0 };
        self.insert(&mut drafts[0], vec![record]).await?;
        let moves = BTreeMap::from([(SOURCE.to_owned(), step)]);
        drafts[0].change.offsets = Some(Arc::new(Offsets { writer: WRITER.to_owned(), moves }));
        drafts[0].intent.offset = Some(step);
        // A part waits in the queue, where a rival must not pass it.
        if let Some(&other) = tables.get(1).filter(|_| self.world.dice.chance(0.5)) {
            drafts.push(self.append(other).await?);
        }
        let result = self.commit(&drafts).await;
        match result {
            Ok(()) => {
                self.world.count("offset: moved");
                *known = step.to;
            }
            Err(Error::Conflict { reason: Reason::Sequence, .. }) => {
                self.world.count("offset: found moved");
                let head = self.logs.settled(&self.logs.log(tables[0])).await?;
                *known =
                    head.state.table.offsets.get(WRITER).and_then(|it| it.get(SOURCE).copied());
            }
            Err(_) => {}
        }
        result
    }
}

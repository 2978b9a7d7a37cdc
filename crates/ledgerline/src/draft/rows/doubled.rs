//! Keeping the rows of a key in order when an update writes several of them again.
//!
//! Appends can leave a key in several rows, of which the last is the newest. An update writes rows in
//! the order in which it finds them, and partition by partition.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::RowOrder;
use ledgerline_format::{DataFile, IdSet, RowId};
use serde::{Deserialize, Serialize};

use crate::draft::commit::{REWRITES_AT_ONCE, survivors};
use crate::view::Overlay;
use crate::{LiveFile, Result, TableView, invalid};

/// Each layer takes at least one file.
const MOST_LAYERS: usize = 256;

/// A row that is written in place of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Successor {
    /// The claim of its key. Keys that share one are only kept in order needlessly.
    pub claim: u64,
    pub replaces: RowId,
    /// How many of the write's rows come before it.
    pub place: u64,
}

/// Moves successors from the places in which they came to those that they have in their writer's files.
/// Gives, for each row of the files, how many came before it.
pub(super) fn locate(
    successors: &mut [Successor],
    order: RowOrder,
    files: &[DataFile],
) -> Vec<usize> {
    let rows = files.iter().map(|file| file.rows as usize).sum();
    let (came, mut places) = (order.arrange(files, Vec::from_iter(0..rows)), vec![0; rows]);
    came.iter().zip(0..).for_each(|(row, place)| places[*row] = place);
    successors.iter_mut().for_each(|it| it.place = places[it.place as usize]);
    came
}

/// The same rows, in files that have those of each key in the order of the rows that they replace.
/// Also gives the places that the rows had, in their new order.
pub(super) async fn keep_order(
    view: &TableView,
    files: Vec<DataFile>,
    successors: Vec<Successor>,
) -> Result<(Vec<DataFile>, Vec<IdSet>)> {
    let layers = layers(successors, files.iter().map(|file| file.rows).sum());
    if layers.len() == 1 {
        return Ok((files, layers));
    } else if layers.len() > MOST_LAYERS {
        return Err(invalid(format!(
            "a key of {:?} is in hundreds of rows, whose order this write cannot keep: \
             upsert that key first, which leaves it one row",
            view.table().name()
        )));
    }
    let mut pieces = Vec::new();
    for layer in &layers {
        let mut first = 0;
        for file in &files {
            let (places, id) = (first..first + file.rows, Overlay::FIRST_ID + first);
            first = places.end;
            if layer.range_cardinality(places.clone()) == 0 {
                continue;
            }
            pieces.push(async move {
                let others = places.filter(|place| !layer.contains(*place));
                let others = Arc::new(others.map(|place| Overlay::FIRST_ID + place).collect());
                survivors(view, &LiveFile { id, first_row: id, file: file.clone() }, &others).await
            });
        }
    }
    let files = stream::iter(pieces).buffered(REWRITES_AT_ONCE).try_concat().await?;
    Ok((files, layers))
}

/// Parts the places of so many rows into as few sets as put each key's in order, one set after another.
fn layers(mut successors: Vec<Successor>, rows: u64) -> Vec<IdSet> {
    successors.sort_unstable();
    let (mut first, mut later, mut layer) = (IdSet::new(), BTreeMap::<usize, IdSet>::new(), 0);
    first.insert_range(0..rows);
    for [older, newer] in successors.array_windows() {
        layer = match older.claim == newer.claim {
            true => layer + usize::from(newer.place < older.place),
            false => 0,
        };
        if layer > 0 {
            first.remove(newer.place);
            later.entry(layer).or_default().insert(newer.place);
        }
    }
    [first].into_iter().chain(later.into_values()).collect()
}

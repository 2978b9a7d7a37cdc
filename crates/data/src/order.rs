//! Where a writer puts each of its rows. Partitions take them out of the order in which they came.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ledgerline_format::DataFile;
use parking_lot::Mutex;

use crate::partition::Share;

/// What [`crate::Writer::follow_order`] gives.
#[derive(Clone, Debug, Default)]
pub struct RowOrder(Arc<Mutex<Noted>>);

#[derive(Debug, Default)]
struct Noted {
    rows: usize,
    /// For each partition, its rows, each by how many came before it.
    partitions: BTreeMap<Vec<u8>, VecDeque<usize>>,
    /// The partition of each file.
    files: Vec<Vec<u8>>,
}

impl RowOrder {
    /// Notes the shares of the next batch.
    pub(crate) fn note_rows(&self, shares: &[Share]) {
        let mut noted = self.0.lock();
        let first = noted.rows;
        for share in shares {
            let rows = share.members.iter().map(|row| first + *row as usize);
            noted.partitions.entry(share.key.clone()).or_default().extend(rows);
            noted.rows += share.members.len();
        }
    }

    pub(crate) fn note_file(&self, partition: &[u8]) {
        self.0.lock().files.push(partition.to_vec());
    }

    /// Given the writer's files, and an item for each row as it came, the items in the files' order.
    pub fn arrange<T: Copy>(self, files: &[DataFile], items: Vec<T>) -> Vec<T> {
        let Noted { rows, mut partitions, files: of_files } = std::mem::take(&mut *self.0.lock());
        if rows == 0 {
            return items;
        }
        let mut arranged = Vec::with_capacity(rows);
        for (file, partition) in files.iter().zip(of_files) {
            let rows = partitions.entry(partition).or_default().drain(..file.rows as usize);
            arranged.extend(rows.map(|row| items[row]));
        }
        arranged
    }
}

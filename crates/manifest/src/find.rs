//! Listing the live files that a reader wants. Each is built once, in the place where it will stay.

use futures::future::try_join_all;
use futures::try_join;
use itertools::Itertools;
use ledgerline_format::{Commit, Error, IdSet, LiveFile, Manifest, Result, layout};

use crate::block::Block;
use crate::pieces::Pieces;
use crate::tail::FileEdit;
use crate::wanted::Wanted;

/// Fewer of a block's files than this take less memory with bounds of their own.
const DEFER_FROM_ONE_IN: usize = 4;

/// The wanted files of one block, removed or not.
enum Found {
    Few(Vec<LiveFile>),
    Rows(Box<Block>, Vec<usize>),
}

impl Found {
    fn new(mut block: Block, rows: Vec<usize>) -> Option<Self> {
        if rows.len() * DEFER_FROM_ONE_IN < block.ids().len() {
            return rows
                .into_iter()
                .map(|row| block.file(row))
                .collect::<Option<_>>()
                .map(Self::Few);
        }
        block.defer_bounds();
        Some(Self::Rows(block.into(), rows))
    }

    /// Leaves out those that are gone, and says how many are left.
    fn without(&mut self, gone: &IdSet) -> usize {
        match self {
            Self::Few(files) => {
                files.retain(|live| !gone.contains(live.id));
                files.len()
            }
            Self::Rows(block, rows) => {
                drop_rows(block, rows, gone);
                rows.len()
            }
        }
    }
}

fn drop_rows(block: &Block, rows: &mut Vec<usize>, gone: &IdSet) {
    let ids = block.ids().iter().copied().minmax().into_option();
    if ids.is_some_and(|(lowest, highest)| gone.range_cardinality(lowest..=highest) > 0) {
        rows.retain(|row| !gone.contains(block.ids()[*row]));
    }
}

impl Pieces<'_> {
    /// By ascending id. Beside those of the `tail`, commits have `appended` the first files of some blocks.
    pub async fn find(
        self,
        base: &Manifest,
        tail: &[Commit],
        appended: &[(&Block, usize)],
        wanted: &Wanted<'_>,
    ) -> Result<Vec<LiveFile>> {
        let FileEdit { touched, added } = FileEdit::new(tail, wanted);
        let surely_gone = &touched | &base.removed.top.added;
        let runs = base.runs.iter().filter(|run| wanted.may_be_among(&run.summary));
        let search = |run| self.search_by_block(run, wanted, &surely_gone, Found::new);
        let listed = try_join_all(runs.clone().map(search));
        let (mut listed, removed) = try_join!(listed, self.removed_from(base, wanted))?;

        let gone = removed | &touched;
        let count = listed.iter_mut().flatten().map(|found| found.without(&gone)).sum::<usize>();
        let most = appended.iter().map(|(block, _)| block.ids().len()).sum::<usize>();
        let mut files = Vec::with_capacity(count + base.loose.len() + added.len() + most);
        for (run, blocks) in runs.zip(listed) {
            for found in blocks {
                match found {
                    Found::Few(mut few) => files.append(&mut few),
                    Found::Rows(block, rows) => {
                        for row in rows {
                            files.push(block.file(row).ok_or_else(|| self.malformed(&run.piece))?);
                        }
                    }
                }
            }
        }
        let is_wanted =
            |live: &&LiveFile| wanted.is(live.id, &live.file) && !touched.contains(live.id);
        files.extend(base.loose.iter().filter(is_wanted).cloned());

        let malformed =
            || Error::corrupt(&layout::home(self.table.into()), "its commits do not fit together");
        let mut added = added.into_iter().peekable();
        for (block, count) in appended {
            let mut rows = wanted.rows_of(block, *count).ok_or_else(malformed)?;
            drop_rows(block, &mut rows, &touched);
            for row in rows {
                // So that they need no sorting.
                while added.peek().is_some_and(|other| other.id < block.ids()[row]) {
                    files.extend(added.next());
                }
                files.push(block.file(row).ok_or_else(malformed)?);
            }
        }
        files.extend(added);
        files.sort_unstable_by_key(|live| live.id);
        Ok(files)
    }
}

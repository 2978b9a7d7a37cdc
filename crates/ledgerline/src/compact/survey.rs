//! Looks at a table, and finds the work that nobody has taken.

use std::collections::BTreeMap;
use std::slice;
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{Commit, FileId, Filter, IdSet, RowId};

use super::Effort;
use super::plan::{self, Group, Rules};
use crate::{LiveFile, Result, TableView};

/// In the background, a table with more files is listed only when it is sure to have a worn one.
const CHEAP_TO_LIST: u64 = 4096;
const COUNTS_AT_ONCE: usize = 16;
/// A file's ids are kept if they take no more than one part in so many of its length.
const IDS_SHARE: u64 = 256;

/// Where a table ended when a run began. A run leaves what came later, or it would never end.
#[derive(Clone, Copy, Debug)]
pub struct Horizon {
    file: FileId,
    row: RowId,
}

impl Horizon {
    pub async fn of(view: &TableView) -> Result<Self> {
        let log = view.table().lake().logs().log(view.table().id());
        let head = log.recent(Duration::MAX).await?;
        let known = Self { file: head.state.table.next_file, row: head.state.table.next_row };
        // The view may also have commits whose verdicts the log has yet to note.
        let later = view.log_view().tail.iter().rev();
        let later = later.take_while(|commit| commit.mark.version > head.state.table.mark.version);
        Ok(later.flat_map(Commit::added).fold(known, |end, live| Self {
            file: end.file.max(live.id.saturating_add(1)),
            row: end.row.max(live.first_row.saturating_add(1)),
        }))
    }
}

/// What was read of a file whose ids are spread among those of other files.
#[derive(Debug)]
enum Wear {
    /// Its ids, which tell its dead rows from then on.
    Ids(IdSet),
    /// Its ids are too scattered to keep. These counts of dead rows hold until many more die.
    Counted { in_range: u64, in_file: u64 },
}

/// Remembers what took a read of a data file to learn.
#[derive(Debug, Default)]
pub struct Surveyor {
    wear: BTreeMap<FileId, Wear>,
}

impl Surveyor {
    /// Small files to merge, and worn files to rewrite alone.
    pub async fn tidy(
        &mut self,
        view: &TableView,
        rules: Rules,
        horizon: Horizon,
        reserved: &IdSet,
    ) -> Result<Vec<Group>> {
        let (log, all) = (view.log_view(), [0..=RowId::MAX]);
        let (mut files, dead) =
            futures::try_join!(log.small_files(rules.enough_bytes()), log.dead_rows(&all))?;
        if !dead.is_empty() && is_worth_listing(view, rules, &dead).await? {
            files = log.files(&Filter::ALL).await?;
        }
        files.retain(|live| live.first_row < horizon.row && is_readable(view, live));

        let partitions = plan::partitions(view.definition(), files);
        let mut groups: Vec<_> =
            partitions.iter().flat_map(|files| rules.merges(files, reserved)).collect();
        let busy = groups.iter().flatten().map(|live| live.id).collect::<IdSet>() | reserved;
        let in_range = |live: &LiveFile| dead.range_cardinality(live.row_range());
        let files = Vec::from_iter(partitions.into_iter().flatten());
        let touched: IdSet = files.iter().filter(|f| in_range(f) > 0).map(|f| f.id).collect();
        self.wear.retain(|file, _| touched.contains(*file));
        let suspects = Vec::from_iter(files.into_iter().filter(|live| {
            !busy.contains(live.id)
                && rules.is_ripe(live)
                && rules.is_worn(in_range(live), live.file.rows)
        }));
        let unknown = suspects.iter().filter(|live| self.dead_in(live, &dead).is_none());
        let reads = Vec::from_iter(unknown.map(|live| read_wear(view, live, &dead)));
        let read: Vec<_> = stream::iter(reads).buffered(COUNTS_AT_ONCE).try_collect().await?;
        self.wear.extend(read);
        let is_worn = |live: &LiveFile| {
            self.dead_in(live, &dead).is_some_and(|dead| rules.is_worn(dead, live.file.rows))
        };
        groups.extend(suspects.into_iter().filter(is_worn).map(|live| vec![live]));
        Ok(groups)
    }

    /// How many of a file's rows are dead, unless it takes a read to tell.
    fn dead_in(&self, live: &LiveFile, dead: &IdSet) -> Option<u64> {
        let (range, rows) = (live.row_range(), live.file.rows);
        let now_in_range = dead.range_cardinality(range.clone());
        if range.end().saturating_sub(*range.start()) < rows {
            return Some(now_in_range);
        }
        match self.wear.get(&live.id)? {
            Wear::Ids(ids) => Some(ids.intersection_len(dead)),
            Wear::Counted { in_range, in_file } => {
                (in_range.abs_diff(now_in_range) <= rows / 20).then_some(*in_file)
            }
        }
    }
}

async fn read_wear(view: &TableView, live: &LiveFile, dead: &IdSet) -> Result<(FileId, Wear)> {
    let mut ids = view.row_ids(slice::from_ref(live)).await?;
    ids.optimize();
    if ids.serialized_size() as u64 <= live.file.bytes / IDS_SHARE {
        return Ok((live.id, Wear::Ids(ids)));
    }
    let (in_range, in_file) =
        (dead.range_cardinality(live.row_range()), ids.intersection_len(dead));
    Ok((live.id, Wear::Counted { in_range, in_file }))
}

/// An imported file that this process may not read stays as it is, and the rest are compacted.
fn is_readable(view: &TableView, live: &LiveFile) -> bool {
    view.table().lake().may_read(&live.file.location)
}

/// Whether to look for worn files among the large ones too.
async fn is_worth_listing(view: &TableView, rules: Rules, dead: &IdSet) -> Result<bool> {
    if rules.effort != Effort::Background {
        return Ok(true);
    }
    let totals = view.log_view().totals().await?;
    Ok(totals.files <= CHEAP_TO_LIST || rules.is_worn(dead.len(), totals.rows))
}

/// Every file from before the run, to be sorted with the rest of its partition.
pub async fn everything(
    view: &TableView,
    rules: Rules,
    horizon: Horizon,
    reserved: &IdSet,
) -> Result<Vec<Group>> {
    let mut files = view.files(&Filter::ALL).await?;
    files.retain(|live| {
        live.id < horizon.file && !reserved.contains(live.id) && is_readable(view, live)
    });
    let partitions = plan::partitions(view.definition(), files);
    Ok(partitions.iter().flat_map(|files| rules.sorts(files)).collect())
}

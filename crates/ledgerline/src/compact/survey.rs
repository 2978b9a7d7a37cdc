//! Looks at a table, and finds the work that nobody has taken.

use std::collections::BTreeMap;
use std::slice;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{Commit, FileId, Filter, IdSet, RowId};

use super::Effort;
use super::plan::{self, Dropped, Group, LIGHT_BYTES, Rules};
use super::spans::Spans;
use crate::chore::Chore;
use crate::{LiveFile, Result, TableView, Time};

/// In the background, a table with more files is listed only when it is sure to have a worn one,
/// or for a search.
const CHEAP_TO_LIST: u64 = 4096;
/// A *search* misses no file that is due to be erased. There are so many in a [`plan::erasure_age`].
/// It also finds the worn files of a large table, so a long age does not make it rarer.
const SEARCHES: u32 = 16;
pub const COUNTS_AT_ONCE: usize = 16;
/// A file's ids are kept if they take no more than one part in so many of its length.
const IDS_SHARE: u64 = 256;

/// Where a table ended when a run began. A run leaves what came later, or it would never end.
#[derive(Clone, Copy, Debug)]
pub struct Horizon {
    file: FileId,
    row: RowId,
    revision: u32,
}

impl Horizon {
    pub async fn of(view: &TableView) -> Result<Self> {
        let mut head = view.table().last_head().await?;
        if view.log_view().base.checkpoint.is_some_and(|it| it.position > head.state.position) {
            head = view.table().head().await?;
        }
        let known = Self {
            file: head.state.table.next_file,
            row: head.state.table.next_row,
            revision: view.definition().revision,
        };
        // The view may also have commits whose verdicts the log has yet to note.
        let later = view.log_view().tail.iter().rev();
        let later = later.take_while(|commit| commit.mark.version > head.state.table.mark.version);
        Ok(later.flat_map(Commit::added).fold(known, |end, live| Self {
            file: end.file.max(live.id.saturating_add(1)),
            row: end.row.max(live.first_row.saturating_add(1)),
            ..end
        }))
    }

    /// The files that may hold a dropped field of rows from before the run. Another compactor that
    /// began before the drop may add one at any time.
    pub async fn files_with_dropped(self, view: &TableView) -> Result<Vec<LiveFile>> {
        let dropped = Dropped::from(view.definition());
        if dropped.is_empty() {
            return Ok(Vec::new());
        }
        let mut files = view.log_view().files(&Filter::ALL).await?;
        files.retain(|live| self.is_outdated(live) && dropped.may_be_in(live));
        Ok(files)
    }

    fn is_outdated(self, live: &LiveFile) -> bool {
        live.first_row < self.row && live.file.revision < self.revision
    }
}

/// The work that a survey has found.
#[derive(Debug, Default)]
pub struct Work {
    pub groups: Vec<Group>,
    /// Each is a job by itself.
    pub spans: Vec<Vec<Group>>,
}

impl Work {
    fn merges(rules: Rules, partitions: &[Vec<LiveFile>], reserved: &IdSet) -> Self {
        let Spans { jobs, taken } = Spans::of(rules, partitions, reserved);
        let taken = taken | reserved;
        let groups = partitions.iter().flat_map(|files| rules.merges(files, &taken)).collect();
        Self { groups, spans: jobs }
    }
}

/// A file with dead rows in the range of its ids. They may be rows of other files.
struct Touched {
    live: LiveFile,
    in_range: u64,
}

impl Touched {
    fn of(live: LiveFile, dead: &IdSet) -> Option<Self> {
        let in_range = dead.range_cardinality(live.row_range());
        (in_range > 0).then_some(Self { live, in_range })
    }

    fn fills_its_range(&self) -> bool {
        let range = self.live.row_range();
        range.end().saturating_sub(*range.start()) < self.live.file.rows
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
    /// When a search last found nothing.
    searched: Option<Time>,
}

impl Surveyor {
    /// Small files to merge, and files to rewrite alone: those that are worn, and old ones with any
    /// deleted value. Only `doomed` rows count in a full run, which would never end if it went back
    /// for each row that dies meanwhile.
    pub async fn tidy(
        &mut self,
        view: &TableView,
        rules: Rules,
        horizon: Horizon,
        reserved: &IdSet,
        doomed: &IdSet,
    ) -> Result<Work> {
        let (log, all) = (view.log_view(), [0..=RowId::MAX]);
        let (mut files, mut dead) =
            futures::try_join!(log.small_files(rules.enough_bytes()), log.dead_rows(&all))?;
        if rules.effort == Effort::Full {
            dead &= doomed;
        }
        let (definition, now) = (view.definition(), rules.now);
        let dropped = Dropped::from(definition);
        let rest = plan::erasure_age(definition).min(plan::LONGEST_ERASURE_AGE) / SEARCHES;
        let searches = rules.effort != Effort::Background
            || self.searched.is_none_or(|last| now.since(last).max(last.since(now)) >= rest);
        let has_deleted = !dead.is_empty() || !dropped.is_empty();
        if has_deleted && (searches || is_worth_listing(view, rules, &dead).await?) {
            files = log.files(&Filter::ALL).await?;
        }
        files.retain(|live| live.first_row < horizon.row && is_readable(view, live));

        let partitions = plan::partitions(view.definition(), files);
        let Work { mut groups, spans } = Work::merges(rules, &partitions, reserved);
        let merged = groups.iter().chain(spans.iter().flatten()).flatten();
        let busy = merged.map(|live| live.id).collect::<IdSet>() | reserved;
        let is_due = |live: &LiveFile| {
            let is_owed = rules.effort == Effort::Full && horizon.is_outdated(live);
            is_owed || live.id < horizon.file && rules.is_due_to_erase(definition, live)
        };
        let files = partitions.into_iter().flatten();
        let (mut alone, files): (Vec<_>, _) =
            files.partition(|it| dropped.may_be_in(it) && is_due(it));
        if searches {
            self.wear.retain(|_, wear| !matches!(wear, Wear::Counted { in_file: 0, .. }));
        }
        let head = view.table().last_head().await?;
        let is_pressed = rules.effort == Effort::Background
            && Chore::KeepResolving.holder(&head.state, now).is_some();
        let is_wanted = |live: &LiveFile, dead| {
            // A stream may wear files out as fast as a run writes them, and other chores wait for its end.
            let is_in_reach = rules.effort != Effort::Background || live.id < horizon.file;
            let is_worn = is_in_reach
                && rules.is_ripe(live)
                && rules.is_worn(dead, live.file.rows)
                && (!is_pressed || rules.is_worn_out(live, dead));
            !busy.contains(live.id) && (is_worn || dead > 0 && is_due(live))
        };
        alone.extend(self.with_dead_rows(view, files, &dead, is_wanted).await?);
        if searches && !alone.iter().any(is_due) {
            self.searched = Some(now);
        }
        groups.extend(alone.into_iter().filter(|it| !busy.contains(it.id)).map(|it| vec![it]));
        Ok(Work { groups, spans })
    }

    /// The files that are wanted, given how many of their rows are dead.
    async fn with_dead_rows(
        &mut self,
        view: &TableView,
        files: Vec<LiveFile>,
        dead: &IdSet,
        is_wanted: impl Fn(&LiveFile, u64) -> bool,
    ) -> Result<Vec<LiveFile>> {
        let mut touched =
            Vec::from_iter(files.into_iter().filter_map(|live| Touched::of(live, dead)));
        let ids: IdSet = touched.iter().map(|file| file.live.id).collect();
        self.wear.retain(|file, _| ids.contains(*file));
        touched.retain(|file| is_wanted(&file.live, file.in_range));
        let unknown = touched.iter().filter(|file| !self.knows(file));
        let reads = Vec::from_iter(unknown.map(|file| read_wear(view, file, dead)));
        let read: Vec<_> = stream::iter(reads).buffered(COUNTS_AT_ONCE).try_collect().await?;
        self.wear.extend(read);
        touched.retain(|file| is_wanted(&file.live, self.dead_in(file, dead)));
        Ok(touched.into_iter().map(|file| file.live).collect())
    }

    /// Whether it can tell how many of a file's rows are dead without a read.
    fn knows(&self, file: &Touched) -> bool {
        match self.wear.get(&file.live.id) {
            None => file.fills_its_range(),
            Some(Wear::Ids(_)) => true,
            Some(Wear::Counted { in_range, .. }) => {
                in_range.abs_diff(file.in_range) <= file.live.file.rows / 20
            }
        }
    }

    /// How many rows are dead in a file that it knows.
    fn dead_in(&self, file: &Touched, dead: &IdSet) -> u64 {
        match self.wear.get(&file.live.id) {
            None => file.in_range,
            Some(Wear::Ids(ids)) => ids.intersection_len(dead),
            Some(Wear::Counted { in_file, .. }) => *in_file,
        }
    }
}

async fn read_wear(view: &TableView, file: &Touched, dead: &IdSet) -> Result<(FileId, Wear)> {
    let Touched { live, in_range } = file;
    let mut ids = view.row_ids(slice::from_ref(live)).await?;
    ids.optimize();
    if ids.serialized_size() as u64 <= live.file.bytes / IDS_SHARE {
        return Ok((live.id, Wear::Ids(ids)));
    }
    Ok((live.id, Wear::Counted { in_range: *in_range, in_file: ids.intersection_len(dead) }))
}

/// An imported file that this process may not read stays as it is, and the rest are compacted.
fn is_readable(view: &TableView, live: &LiveFile) -> bool {
    view.table().lake().may_read(&live.file)
}

/// Whether to look for worn files among the large ones too.
async fn is_worth_listing(view: &TableView, rules: Rules, dead: &IdSet) -> Result<bool> {
    let totals = view.log_view().totals().await?;
    Ok(totals.files <= CHEAP_TO_LIST || rules.is_worn(dead.len(), totals.rows))
}

/// Only the merges of small files that are soon done.
pub async fn light(
    view: &TableView,
    rules: Rules,
    horizon: Horizon,
    reserved: &IdSet,
) -> Result<Work> {
    let mut files = view.log_view().small_files(rules.enough_bytes()).await?;
    files.retain(|live| live.first_row < horizon.row && is_readable(view, live));
    let partitions = plan::partitions(view.definition(), files);
    let mut work = Work::merges(rules, &partitions, reserved);
    work.groups.retain(|group| plan::bytes(group) <= LIGHT_BYTES);
    Ok(work)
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

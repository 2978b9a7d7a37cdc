//! Merging a stream's carried files by spans of load order, in all partitions at once.
//!
//! The files of every partition lie side by side in the same segments and packs. A job for one
//! partition would make a request for each file or two, and fetch its neighbours in vain. A job for a
//! span fetches each object once.

use std::collections::BTreeMap;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{IdSet, RowId, by_request};

use super::Effort;
use super::plan::{Group, LIGHT_BYTES, RIPE_FILES, Rules, fill};
use crate::{LiveFile, Result, TableView};

/// A span has this many files, or up to twice as many, if there are so many.
const SPAN_FILES: usize = 1024;
/// Fewer are not worth a put, and wait for more of their partition.
const LEAST_FILES: usize = 16;
const REQUESTS_AT_ONCE: usize = 128;

/// What becomes of the carried files.
#[derive(Debug, Default)]
pub struct Spans {
    pub jobs: Vec<Vec<Group>>,
    /// The files of those, and any that wait for their span to fill. No other merge may take them.
    pub taken: IdSet,
}

pub fn is_carried(live: &LiveFile) -> bool {
    live.file.place().is_some()
}

impl Spans {
    /// Given the files of each partition, in load order.
    pub fn of(rules: Rules, partitions: &[Vec<LiveFile>], reserved: &IdSet) -> Self {
        let mut spans = Self::default();
        if rules.effort != Effort::Background || partitions.len() < 2 {
            return spans;
        }
        let is_free = |live: &LiveFile| is_carried(live) && !reserved.contains(live.id);
        let runs = partitions.iter().flat_map(|files| files.split(|live| !is_free(live)));
        let runs = Vec::from_iter(runs.filter(|run| run.len() >= LEAST_FILES));
        let mut by_span = BTreeMap::<usize, Vec<Group>>::new();
        let starts = starts(rules, &runs);
        let span_of = |live: &LiveFile| starts.partition_point(|start| *start <= live.first_row);
        for part in runs.iter().flat_map(|run| run.chunk_by(|a, b| span_of(a) == span_of(b))) {
            // As in any merge, the files of updates and upserts stay apart from appended ones.
            let lanes: (Group, Group) = part.iter().cloned().partition(|live| live.file.amends);
            let lanes = <[Group; 2]>::from(lanes).into_iter().filter(|it| it.len() >= LEAST_FILES);
            by_span.entry(span_of(&part[0])).or_default().extend(lanes);
        }
        for groups in by_span.into_values().filter(|groups| groups.len() > 1) {
            let files = || groups.iter().flatten();
            let is_last = files().all(|live| span_of(live) == starts.len());
            let is_due = !is_last || files().count() >= (RIPE_FILES * groups.len()).min(SPAN_FILES);
            // A slow stream's files are better merged with what earlier merges have left.
            if is_due || !files().any(|live| rules.is_ripe(live)) {
                spans.taken.extend(files().map(|live| live.id));
                spans.jobs.extend(is_due.then_some(groups));
            }
        }
        spans
    }
}

/// The first row of each span.
fn starts(rules: Rules, runs: &[&[LiveFile]]) -> Vec<RowId> {
    let mut files = runs.concat();
    files.sort_by_key(|live| live.first_row);
    let each = files.len().div_ceil((files.len() / SPAN_FILES).max(1));
    let spans = fill(&files, each, LIGHT_BYTES.min(rules.target_bytes));
    spans.iter().map(|span| span[0].first_row).collect()
}

/// The same groups, with their carried files in memory. Each shared object is fetched once for all.
pub async fn fetched(view: &TableView, groups: &[Group]) -> Result<Vec<Group>> {
    let (table, objects) = (view.table().id(), view.table().lake().logs().objects());
    let mut carried = Vec::from_iter(groups.iter().flatten().filter(|live| is_carried(live)));
    carried.sort_by_key(|live| {
        live.file.place().map(|it| (it.pack, it.pack.is_none().then_some(it.position), it.offset))
    });
    let read = async |files: Vec<&LiveFile>| {
        let found =
            objects.read_shared(table, files.iter().map(|live| &live.file).collect()).await?;
        let contents = files.iter().zip(found).map(|(live, (_, content))| (live.id, content));
        Result::Ok(Vec::from_iter(contents))
    };
    let reads = Vec::from_iter(by_request(carried, |live| &live.file).into_iter().map(read));
    let contents = stream::iter(reads).buffer_unordered(REQUESTS_AT_ONCE).try_concat().await;
    let mut contents = match contents {
        Ok(contents) => BTreeMap::from_iter(contents),
        Err(error) => return Err(view.explain(error).await),
    };
    let mut groups = groups.to_vec();
    for live in groups.iter_mut().flatten() {
        if let Some(content) = contents.remove(&live.id) {
            live.file = live.file.clone().enclosing(content);
        }
    }
    Ok(groups)
}

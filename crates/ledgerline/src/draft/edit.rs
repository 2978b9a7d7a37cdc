//! What a draft asks of its table's log: its effect, on its conditions.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline_commit::Edit;
use ledgerline_data::Reader;
use ledgerline_format::{
    Attached, Basis, Bounds, ByKey, Change, DataFile, Filter, IdSet, KeySet, Location,
};

use super::Draft;
use super::rows::MOST_BOUNDS;
use crate::stage::Stager;
use crate::view::Overlay;
use crate::{LiveFile, Operation, Plan, Result, TableView, invalid, writers};

/// Each holds a file in memory.
const REWRITES_AT_ONCE: usize = 4;

impl Draft {
    /// The draft's own rows have no ids yet to be killed by, so their files are written again.
    pub(super) async fn drop_own_dead_rows(&mut self) -> Result<()> {
        if self.overlay.killed.range_cardinality(Overlay::FIRST_ID..) == 0 {
            return Ok(());
        }
        let (view, dead) = (self.peek().await?, Arc::new(self.overlay.killed.clone()));
        let given = self.overlay.added.clone();
        let files = Vec::from_iter(given.iter().map(|live| survivors(&view, live, &dead)));
        let files = stream::iter(files).buffered(REWRITES_AT_ONCE).try_concat().await?;
        let spent = given.iter().filter(|live| dead.range_cardinality(live.row_range()) > 0);
        spent.for_each(|live| self.spend(live));
        let overlay = Arc::make_mut(&mut self.overlay);
        overlay.added.clear();
        overlay.killed.remove_range(Overlay::FIRST_ID..);
        self.add_files(files.into_iter());
        Ok(())
    }

    /// Notes that one of its files is used up, and will not be committed.
    pub(super) fn spend(&mut self, live: &LiveFile) {
        if let Location::Own(name) = live.file.location {
            self.spent.push(name);
        }
    }

    /// A compaction has moved rows that an overwrite takes away. Their ids still find them.
    pub(super) fn keep_files(&mut self) {
        let overlay = Arc::make_mut(&mut self.overlay);
        overlay.removed.clear();
        overlay.killed |= std::mem::take(&mut self.removed_live);
        self.removed_dead.clear();
    }

    pub(super) fn edit(&self) -> Result<Edit> {
        let read =
            Some(self.reads.lock().clone()).filter(|reads| !reads.is_empty()).map(Filter::Or);
        let seen = self.base.iter().map(|base| base.mark.version).chain(self.since);
        let change =
            self.change()?.map(|it| self.condition().into_iter().fold(it, Change::leaving_out));
        Ok(Edit {
            table: self.table.id,
            name: self.table.name().to_owned(),
            change: change.map(Arc::new),
            basis: seen.chain(self.filled_at).min().map(|version| Basis {
                version,
                read,
                seen: self.seen.clone(),
            }),
        })
    }

    fn change(&self) -> Result<Option<Change>> {
        let Some(operation) = self.operation else { return Ok(None) };
        self.token.iter().try_for_each(|token| writers::check_name(&token.name))?;
        let spent = Vec::from_iter(self.spent.iter().copied().map(Location::Own));
        if !self.overlay.added.iter().map(|live| &live.file.location).chain(&spent).all_unique() {
            return Err(invalid("the same staged rows are given twice"));
        }
        let keys = KeySet::from_iter(self.keys.iter().copied());
        let (by_key, taken) = self.by_key().unzip();
        let claims_taken = self.claims_taken && !self.taken.is_empty();
        // Of a write that does anything but append, the rows must all be claimed or listed.
        let is_listed = operation == Operation::Append
            || self.replaces.is_empty() && (by_key.is_some() || claims_taken);
        // An insert claims all its keys, and an empty list says so.
        let is_insert = operation == Operation::Append && !keys.is_empty();
        let appended = self.appended.clone().filter(|it| is_insert || is_listed && !it.is_empty());
        let guard = self.guard();
        let keeping = self.keeping.clone().filter(|_| by_key.is_some());
        let (copied, kept) = keeping.map(|it| (it.any, it.all)).unzip();
        Ok(Some(Change {
            operation,
            add: self.overlay.added.iter().map(|live| live.file.clone()).collect(),
            remove: IdSet::clone(&self.overlay.removed),
            kill: packed(&self.overlay.killed),
            retire: packed(&self.removed_dead),
            keys: (!keys.is_empty()).then_some(Attached::Inline(keys)),
            claims_taken,
            omitted: by_key.as_ref().and_then(|_| self.omitted()),
            searched: self.searched(),
            by_key,
            inserts: guard.clone().filter(|_| operation == Operation::Append).map(|it| it.keys),
            guard,
            copied: copied.filter(|_| self.may_fill_again()),
            kept: kept.flatten(),
            appended: appended.map(KeySet::from_iter),
            spent: self.all_spent(),
            taken: taken.unwrap_or_else(|| self.taken.clone()),
            replaces: (!self.replaces.is_empty()).then(|| Filter::Or(self.replaces.clone())),
            token: self.token.clone(),
            by: self.table.lake.writer().options().author.clone(),
            note: self.note.clone(),
            offsets: self.offsets.clone().map(Arc::new),
            definition: self.new_definition(),
            premise: self.whole_premise(),
            ..Change::default()
        }))
    }

    /// The keys whose old rows it has not looked for, and their bounds.
    fn by_key(&self) -> Option<(ByKey, Vec<Bounds>)> {
        let writes = self.unread.iter().filter(|(keys, _)| !keys.hashes().is_empty());
        let revision = writes.clone().map(|(_, revision)| *revision).min()?;
        let hashes = writes.clone().flat_map(|(keys, _)| keys.hashes()).copied().collect();
        let bounds = Vec::from_iter(writes.map(|(keys, _)| keys.bounds().clone()));
        Some((ByKey::new(hashes, revision), Bounds::at_most(MOST_BOUNDS, &bounds)))
    }
}

/// The files that hold what is left of one of a draft's own.
async fn survivors(view: &TableView, live: &LiveFile, dead: &Arc<IdSet>) -> Result<Vec<DataFile>> {
    match dead.range_cardinality(live.row_range()) {
        0 => return Ok(vec![live.file.clone()]),
        count if count == live.file.rows => return Ok(Vec::new()),
        _ => {}
    }
    let reader = Reader::new(view.shape(), &view.shape().names(), None)?;
    let plan = Plan { files: vec![live.clone()], dead: dead.clone(), superseded: None };
    let stager = Stager::new(view.table(), Some(view.shape().clone())).await?;
    let (file, mut batches) = (&live.file, view.read(reader, plan));
    let mut writer =
        if file.enclosed().is_some() { stager } else { stager.uploading() }.writer()?;
    while let Some(batch) = batches.try_next().await? {
        writer.write_shaped(&batch).await?;
    }
    let amends = file.amends;
    Ok(writer.finish().await?.into_iter().map(|file| DataFile { amends, ..file }).collect())
}

fn packed(ids: &IdSet) -> Option<Attached<IdSet>> {
    let mut ids = ids.clone();
    ids.optimize();
    (!ids.is_empty()).then_some(Attached::Inline(ids))
}

//! What a draft asks of its table's log: its effect, on its conditions.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_commit::Edit;
use ledgerline_data::{Reader, sort_on_all_cores};
use ledgerline_format::{Attached, Basis, Change, DataFile, Filter, IdSet, KeySet};

use super::Draft;
use crate::stage::Stager;
use crate::view::Overlay;
use crate::{LiveFile, Operation, Plan, Result, TableView};

/// Each holds a file in memory.
const REWRITES_AT_ONCE: usize = 4;

impl Draft {
    /// The draft's own rows have no ids yet to be killed by, so their files are written again.
    pub(super) async fn drop_own_dead_rows(&mut self) -> Result<()> {
        if self.effect.overlay.killed.range_cardinality(Overlay::FIRST_ID..) == 0 {
            return Ok(());
        }
        let (view, dead) = (self.peek().await?, Arc::new(self.effect.overlay.killed.clone()));
        let given = self.effect.overlay.added.clone();
        let files = Vec::from_iter(given.iter().map(|live| survivors(&view, live, &dead)));
        let files = stream::iter(files).buffered(REWRITES_AT_ONCE).try_concat().await?;
        let spent = given.iter().filter(|live| dead.range_cardinality(live.row_range()) > 0);
        spent.for_each(|live| self.effect.spend(live));
        let overlay = Arc::make_mut(&mut self.effect.overlay);
        overlay.added.clear();
        overlay.killed.remove_range(Overlay::FIRST_ID..);
        self.add_files(files.into_iter());
        Ok(())
    }

    pub(super) fn edit(&self) -> Result<Edit> {
        let read = Some(self.conditions.reads.lock().clone())
            .filter(|reads| !reads.is_empty())
            .map(Filter::Or);
        let seen = self.base.iter().map(|base| base.mark.version).chain(self.conditions.since);
        Ok(Edit {
            table: self.table.id,
            name: self.table.name().to_owned(),
            change: self.change()?.map(Arc::new),
            basis: seen.chain(self.copied_at()).min().map(|version| Basis {
                version,
                read,
                seen: self.conditions.seen.clone(),
            }),
        })
    }

    fn change(&self) -> Result<Option<Change>> {
        let (Self { effect, conditions, .. }, copied) = (self, self.partial.copied.as_ref());
        let Some(change) = effect.change()? else { return Ok(None) };
        let (is_append, is_by_key) =
            (change.operation == Operation::Append, change.by_key.is_some());
        let mut claims = conditions.claims.clone();
        sort_on_all_cores(&mut claims);
        let keys = KeySet::from_iter(claims);
        let claims_taken = conditions.claims_taken && !effect.taken.is_empty();
        // Of a write that does anything but append, the rows must all be claimed or listed.
        let is_listed = is_append || conditions.replaces.is_empty() && (is_by_key || claims_taken);
        // An insert claims all its keys, and an empty list says so.
        let is_insert = is_append && !keys.is_empty();
        let appended =
            effect.appended.clone().filter(|it| is_insert || is_listed && !it.is_empty());
        let (guard, copied) = (self.guard(), copied.filter(|_| is_by_key));
        let change = Change {
            keys: (!keys.is_empty()).then_some(Attached::Inline(keys)),
            claims_taken,
            appended: appended.map(KeySet::from_iter),
            inserts: guard.clone().filter(|_| is_append).map(|it| it.keys),
            guard,
            copied: copied.filter(|_| self.may_fill_again()).map(|it| it.any.clone()),
            kept: copied.and_then(|it| it.all.clone()),
            omitted: is_by_key.then(|| self.omitted()).flatten(),
            searched: self.searched(),
            minds_conditions: conditions.minds_conditions,
            replaces: (!conditions.replaces.is_empty())
                .then(|| Filter::Or(conditions.replaces.clone())),
            premise: self.whole_premise(),
            by: self.table.lake.writer().author().cloned(),
            ..change
        };
        Ok(Some(self.uncopied().into_iter().fold(change, Change::leaving_out)))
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

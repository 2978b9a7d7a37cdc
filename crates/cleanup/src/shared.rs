//! Data files that lie within segments and packs (R17).
//!
//! Those objects go when the log is trimmed, whatever they hold. So before a cleaner publishes a
//! floor, it copies to its own key each file that is still needed and that a segment under it accepted.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use ledgerline_format::layout::Area;
use ledgerline_format::{Checkpoint, DataFile, FileId, IdSet, PACK_LEAD, Result, State};

use crate::expired::queued;
use crate::late_copies::withdraw_late_copies;
use crate::sweep::Sweep;
use crate::table::Round;

impl Sweep<'_> {
    /// `added` has the files of the commits from the floor to the oldest retained version, and `gone`
    /// those that this version lacks.
    ///
    /// The files of earlier segments were copied before the floor passed them. No later record can
    /// bring back a file that this leaves, for the same reasons that no deleted one comes back.
    pub async fn copy_out_needed(
        &self,
        round: &Round,
        added: &BTreeMap<FileId, DataFile>,
        mut gone: IdSet,
    ) -> Result<()> {
        let Some(retained) = round.retained.as_ref().filter(|_| !self.options.dry_run) else {
            return Ok(());
        };
        let is_trimmed_now = |file: &DataFile| {
            file.place().is_some_and(|place| {
                place.position <= retained.checkpoint.position
                    && !round.head.floors.cover(place.position)
            })
        };
        let shared = Vec::from_iter(added.iter().filter(|(_, file)| is_trimmed_now(file)));
        gone &= IdSet::from_iter(shared.iter().map(|(id, _)| **id));
        self.spare(round, &mut gone).await?;
        let judged = HashSet::<_>::from_iter(shared.iter().map(|(_, file)| &file.location));
        let queued = queued(&retained.root.state).flat_map(|change| &change.add);
        let queued = queued.filter(|it| is_trimmed_now(it) && !judged.contains(&it.location));
        let needed = Vec::from_iter(shared.iter().filter(|(id, _)| !gone.contains(**id)));
        let files = Vec::from_iter(needed.iter().map(|(_, file)| *file).chain(queued));
        let copies =
            needed.iter().filter_map(|(id, it)| Some((**id, it.location.key(round.table)?)));
        let copies = Vec::from_iter(copies);
        let copied = self.objects.copy_out(round.table, files).await;
        if !copies.is_empty() {
            // If this fails, the weekly sweep takes them.
            let oldest = round.fence.oldest;
            let _ = Box::pin(withdraw_late_copies(self.logs, round.table, oldest, copies)).await;
        }
        copied
    }

    /// Once a floor covers the checkpoint with this state. No later segment can name these packs.
    pub async fn delete_packs(&mut self, state: &State) -> Result<()> {
        if !state.shares_objects() {
            return Ok(());
        }
        self.delete_older(Area::Packs, state.fenced_at, &BTreeSet::new()).await
    }

    /// Whether packs may outlast the trimming of a log up to the checkpoint of its last commit.
    pub async fn may_leave_packs(&self, state: &State, at: Option<Checkpoint>) -> Result<bool> {
        let retained = self.retained(at.filter(|_| state.shares_objects())).await?;
        Ok(retained.is_some_and(|it| it.root.state.fenced_at <= state.table.mark.time + PACK_LEAD))
    }
}

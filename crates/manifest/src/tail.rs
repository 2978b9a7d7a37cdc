//! The net effect of a run of commits.

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_format::{Attached, Commit, IdSet, LiveFile, Result, SetEdit};

use crate::layers::follow;
use crate::pieces::Pieces;
use crate::sets::fetch;
use crate::wanted::Wanted;

pub const FETCHES: usize = 32;

/// What some commits do to the files of a manifest.
#[derive(Default)]
pub struct FileEdit {
    /// Whatever the manifest says of these ids no longer holds.
    pub touched: IdSet,
    /// The wanted files that the commits leave live, by ascending id.
    pub added: Vec<LiveFile>,
}

impl FileEdit {
    pub fn new(commits: &[Commit], wanted: &Wanted) -> Self {
        let mut edit = Self { added: Vec::with_capacity(commits.len()), ..Self::default() };
        // Newest first, so that a file which is removed later is never copied.
        for commit in commits.iter().rev() {
            let change = &commit.change;
            let revived = change.revive.iter().filter(|live| wanted.may_be(&live.file)).cloned();
            for live in commit.added_if(|file| wanted.may_be(file)).chain(revived) {
                if !edit.touched.contains(live.id) && wanted.is(live.id, &live.file) {
                    edit.added.push(live);
                }
            }
            edit.touched.extend(change.revive.iter().map(|live| live.id));
            edit.touched |= &change.remove;
        }
        edit.added.reverse();
        edit.added.sort_by_key(|live| live.id);
        edit.added.dedup_by_key(|live| live.id);
        edit
    }
}

impl Pieces<'_> {
    /// What some commits do to the dead rows.
    pub async fn row_edit(self, commits: &[Commit]) -> Result<SetEdit> {
        let sets = commits.iter().flat_map(|c| c.change.retire.iter().chain(&c.change.kill));
        let unfetched = sets.filter(|set| set.get().is_none());
        let fetches = Vec::from_iter(unfetched.map(|s| fetch(&self.shared.objects, self.table, s)));
        stream::iter(fetches).buffered(FETCHES).try_collect::<Vec<_>>().await?;

        let (mut edit, none) = (SetEdit::default(), IdSet::new());
        for Commit { change, .. } in commits {
            let [retire, kill] = [&change.retire, &change.kill]
                .map(|set| set.as_ref().and_then(Attached::get).unwrap_or(&none));
            follow(&mut edit, retire, kill);
        }
        Ok(edit)
    }

    /// What some commits do to the hashes of the imported files.
    pub async fn import_edit(self, commits: &[Commit]) -> Result<SetEdit> {
        let mut edit = SetEdit::default();
        for Commit { change, .. } in commits {
            if let Some(restored) = &change.imported {
                let restored = fetch(&self.shared.objects, self.table, restored).await?;
                follow(&mut edit, &restored.cleared, &restored.added);
            }
            edit.added.extend(change.add.iter().filter_map(|file| file.location.import_hash()));
        }
        Ok(edit)
    }
}

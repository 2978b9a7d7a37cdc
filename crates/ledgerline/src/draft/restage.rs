//! Writes staged rows again, for a table whose definition has come to refuse their files.
//!
//! A job's checkpoint holds only the files, and its sources will not give those rows a second time.

use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline_data::{Reader, Shape, evolve};
use ledgerline_format::{DataFile, Field, Premise};

use super::omissions::loosened;
use crate::stage::Stager;
use crate::view::Overlay;
use crate::{Definition, Destination, LiveFile, Result, Staged};

impl Destination {
    /// What to commit in place of a write that was staged for `from`, which is this job's destination
    /// or that of an earlier plan. Commit it with a token, since the table cannot tell it for a repeat.
    ///
    /// The rows get past a restore. They get past a name that has passed to another column only if the
    /// job has been planned again, and their values then go to that column. Any other write comes back
    /// as it is.
    pub async fn restage(&self, mut staged: Staged, from: &Self) -> Result<Staged> {
        from.require_own(self.table())?;
        let to = self.table().destination().await?;
        let now = to.definition();
        let unrestored = Definition { reverted_at: now.replaced_at, ..Definition::clone(now) };
        let then = from.definition().revision;
        let takes_keys = |it: &Definition| staged.by_key.is_none() || it.accepts_keys(then);
        let takes_rows = |it: &Definition| {
            staged.premise.holds_in(it) && staged.files.iter().all(|file| it.accepts(file))
        };
        let is_replanned = then < self.definition().revision;
        let may_pass = takes_keys(&unrestored) && (is_replanned || takes_rows(&unrestored));
        let is_its = staged.table == self.table().id
            && staged.grown.is_none()
            && staged.files.iter().all(|file| file.revision == then);
        if takes_keys(now) && takes_rows(now) || !may_pass || !is_its {
            return Ok(staged);
        }
        self.table().check_staged(std::slice::from_ref(&staged)).await?;
        let mut files = std::mem::take(&mut staged.files).into_iter();
        for chunk in staged.by_key.iter_mut().flat_map(|it| &mut it.chunks) {
            let own = files.by_ref().take(chunk.files).collect();
            let copies = to.copy(own, from.definition(), chunk.omissions.lacks_required).await?;
            (chunk.files, chunk.revision) = (copies.len(), now.revision);
            chunk.omissions = Arc::new(chunk.omissions.by_names_of(now));
            staged.files.extend(copies);
        }
        staged.files.extend(to.copy(files.collect(), from.definition(), false).await?);
        Ok(Staged { premise: Premise::default(), ..staged })
    }

    async fn copy(
        &self,
        files: Vec<DataFile>,
        from: &Definition,
        lack_required: bool,
    ) -> Result<Vec<DataFile>> {
        let (table, now) = (self.table(), self.definition());
        let fields = now.fields.iter().filter_map(|field| source_of(field, from, now)).collect();
        let given = loosened(&Shape::new(Arc::new(Definition { fields, ..Definition::default() })));
        let live = |(file, id)| LiveFile { id, first_row: id, file };
        let files = files.into_iter().zip(Overlay::FIRST_ID..).map(live).collect();
        let mut batches = table.read(Reader::new(&given, &given.names(), None)?, files);
        let shape = Shape::new(now.clone());
        let shape = if lack_required { loosened(&shape) } else { shape };
        let stager = Stager::new(table, Some(shape)).await?.uploading();
        let mut writer = stager.writer()?;
        while let Some((_, batch)) = batches.try_next().await? {
            writer.write_shaped(&stager.shape.conform(&batch)?).await?;
        }
        writer.finish().await
    }
}

/// How to read a column's values from older files: from the column that had its name, or else from
/// itself, unless its old name is another's now.
fn source_of(column: &Field, then: &Definition, now: &Definition) -> Option<Field> {
    let is_renamed =
        |old: &&Field| old.id == column.id && now.fields.iter().all(|it| it.name != old.name);
    let namesake = then.fields.iter().find(|old| old.name == column.name);
    let old = namesake.or_else(|| then.fields.iter().find(is_renamed))?;
    let is_readable = old.id == column.id
        && evolve::can_read(std::slice::from_ref(column), std::slice::from_ref(old));
    Some(if is_readable {
        column.clone()
    } else {
        Field { name: column.name.clone(), ..old.clone() }
    })
}

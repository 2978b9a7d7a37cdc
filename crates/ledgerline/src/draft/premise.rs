//! Gathers what a write takes from its table's definition, for the committer to check.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::try_join_all;
use ledgerline_commit::Edit;
use ledgerline_data::evolve::{all_fields, children_mut};
use ledgerline_data::{Shape, narrowed};
use ledgerline_format::{ColumnId, Field, Filter, Premise, Seen, Type};

use super::Draft;
use crate::{Definition, Isolation, Result};

impl Draft {
    /// That of its writes, and of the version that it has read or copied values from.
    pub(super) fn whole_premise(&self) -> Option<Arc<Premise>> {
        let mut premise = self.conditions.premise.clone();
        premise.extend(Premise {
            names_of: self.partial.copied.as_ref().map(|it| it.revision),
            ..Premise::default()
        });
        if let Some(seen) = self.base.as_ref().map(|base| &base.definition) {
            // An expression's values are cast before they are written, so any may have been rounded.
            let written = if self.effect.overlay.added.is_empty() { &[] } else { &seen.fields[..] };
            premise.extend(Premise {
                names_of: Some(seen.revision),
                rounded: narrow_floats(written).chain(self.compared_floats(seen)).collect(),
                reads_unchecked: self.has_unchecked_reads(),
                ..Premise::default()
            });
        }
        // Keys are judged by their revision, but only by a committer that knows premises.
        (!premise.is_empty() || !self.effect.unread.is_empty()).then(|| Arc::new(premise))
    }

    /// If it has serializable reads, has it refused once the table loses a field, or this name.
    pub fn depend_on_names(&mut self, name: Option<String>) {
        let base = self.base.as_ref().filter(|_| self.conditions.has_reads());
        self.conditions.seen = base.map(|base| {
            let rounded = self.compared_floats(&base.definition);
            Box::new(Seen { revision: base.definition.revision, name, rounded })
        });
    }

    /// The `float32` columns that its reads and ranges compare with numbers, which were rounded for it.
    fn compared_floats(&self, seen: &Definition) -> BTreeSet<ColumnId> {
        let reads = self.conditions.reads.lock();
        let filters = || reads.iter().chain(&self.conditions.replaces);
        narrow_floats(&seen.fields).filter(|id| filters().any(|it| compares(it, *id))).collect()
    }

    /// Has it refused unless the table still has just the fields that it read.
    pub(super) fn depend_on_all_fields(&mut self) {
        self.conditions.premise.fields_of = self.base.as_ref().map(|base| base.definition.revision);
    }

    /// Whether a definition would refuse its writes, though each of their names means what it did.
    /// Making them again is then right, whether they came before that definition or after it.
    pub fn needs_remaking_for(&self, latest: &Definition) -> bool {
        let revisions = self.effect.unread.iter().map(|(_, revision)| *revision);
        latest.keeps_names_of(revisions.fold(self.conditions.oldest_revision, u32::min))
            && !self.conditions.premise.holds_in(latest)
    }

    /// The hash of its table's properties as last seen, if it has read nothing that would tell of others.
    pub(super) fn known_properties(&self) -> Option<u64> {
        let known = self.table.lake.logs().log(self.table.id).last_definition();
        known.filter(|_| self.base.is_none()).map(|it| it.hash_of_properties())
    }

    /// Its edit, which is refused if the table has other properties than these.
    pub(super) fn edit_knowing(&self, properties: Option<u64>) -> Result<Edit> {
        let mut edit = self.edit()?;
        if let Some(change) = edit.change.as_mut().filter(|_| properties.is_some()) {
            let premise = Arc::make_mut(change).premise.get_or_insert_default();
            Arc::make_mut(premise).properties = properties;
        }
        Ok(edit)
    }

    fn has_unchecked_reads(&self) -> bool {
        let isolation = self.base.as_ref().map(|it| it.definition.isolation.max(self.isolation));
        isolation == Some(Isolation::WriteSerializable)
    }
}

/// Has a write refused once its table has lost this name. A rename makes no version.
pub(crate) fn by_name(seen: &Definition, name: &str) -> Box<Seen> {
    Box::new(Seen {
        revision: seen.revision,
        name: Some(name.to_owned()),
        rounded: BTreeSet::new(),
    })
}

/// Fails if a table that was only read has become serializable since. No committer hears of such a read.
pub(super) async fn check_only_read(drafts: &[Draft]) -> Result<()> {
    let only_read = drafts.iter().filter(|it| !it.has_written() && it.has_unchecked_reads());
    try_join_all(Vec::from_iter(only_read.map(require_unserializable))).await.map(drop)
}

async fn require_unserializable(draft: &Draft) -> Result<()> {
    match draft.table.definition().await {
        Ok(now) if now.isolation == Isolation::Serializable => Err(draft.redefined().await?),
        Ok(_) | Err(crate::Error::NotFound(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// The fields in which `shaped` would hold other numbers if they were `float64`.
pub(crate) fn rounded(shape: &Shape, given: &RecordBatch, shaped: &RecordBatch) -> Vec<ColumnId> {
    let mut ids = Vec::new();
    for column in shape.definition().fields.iter().filter(|it| has_narrow_floats(it)) {
        let name = &column.name;
        if given.schema_ref().field_with_name(name).is_ok_and(narrowed::is_marked) {
            ids.extend(narrow_floats(std::slice::from_ref(column)));
        }
        let arrays = given.column_by_name(name).zip(shaped.column_by_name(name));
        let Some((given, shaped)) = arrays.filter(|(a, b)| a.data_type() != b.data_type()) else {
            continue;
        };
        let mut wide = column.clone();
        widen_floats(&mut wide);
        let wide = Shape::new(Arc::new(Definition { fields: vec![wide], ..Definition::default() }));
        if wide.conform_column(name, given) != wide.conform_column(name, shaped) {
            ids.extend(narrow_floats(std::slice::from_ref(column)));
        }
    }
    ids
}

fn compares(filter: &Filter, column: ColumnId) -> bool {
    match filter {
        Filter::And(parts) | Filter::Or(parts) => parts.iter().any(|it| compares(it, column)),
        Filter::Between(id, ..) => *id == column,
        Filter::Null(_) => false,
    }
}

fn has_narrow_floats(field: &Field) -> bool {
    narrow_floats(std::slice::from_ref(field)).next().is_some()
}

fn narrow_floats(fields: &[Field]) -> impl Iterator<Item = ColumnId> {
    all_fields(fields).into_iter().filter(|it| it.kind == Type::Float32).map(|it| it.id)
}

fn widen_floats(field: &mut Field) {
    if field.kind == Type::Float32 {
        field.kind = Type::Float64;
    }
    children_mut(&mut field.kind).into_iter().for_each(widen_floats);
}

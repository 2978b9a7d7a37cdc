//! What a list of updates comes to, and whether a table can do it. No I/O.

use std::collections::BTreeSet;

use itertools::Itertools;
use ledgerline::{Definition, Lake, Note, TableId, Token, Version};
use ledgerline_format::FileName;
use ledgerline_format::layout::Load;

use super::protocol::{MAIN, NewSnapshot, Requirement, Update};
use super::summary;
use crate::failure::{Result, invalid, unsupported};
use crate::mirror::{history, metadata};
use crate::notes::SortOrder;
use crate::properties::{self, Properties};
use crate::schema::Schema;

const NO_REPLACING: &str =
    "a table is replaced only by a request of its own, which sets its schema, partitions and order";

#[derive(Debug, Default)]
pub struct Wish {
    pub uuid: Option<String>,
    location: Option<String>,
    pub schema: Option<Schema>,
    /// In place of `schema`. An engine does not send again one that its load had, but names it.
    earlier_schema: Option<i64>,
    pub order: Option<SortOrder>,
    /// In place of `order`: the id of one that the request does not bring.
    kept_order: Option<i64>,
    pub set: Properties,
    pub unset: BTreeSet<String>,
    /// Each is the parent of the next.
    pub snapshots: Vec<NewSnapshot>,
}

impl Wish {
    pub fn new(updates: Vec<Update>) -> Result<Self> {
        let wish = Self::of_replace(updates)?;
        // Only the first snapshot of all has no parent. Taken as an append, this would keep old rows.
        let restarts = |s: &NewSnapshot| s.parent_snapshot_id.is_none() && s.sequence_number > 1;
        match wish.snapshots.iter().any(restarts) {
            true => Err(unsupported(NO_REPLACING)),
            false => Ok(wish),
        }
    }

    /// One whose first snapshot need have no parent.
    pub fn of_replace(updates: Vec<Update>) -> Result<Self> {
        let (mut wish, mut head, mut added_schema) = (Self::default(), None, None);
        let mut added_order = None::<SortOrder>;
        for update in updates {
            match update {
                Update::AssignUuid { uuid } => wish.uuid = Some(uuid),
                Update::SetLocation { location } => wish.location = Some(location),
                Update::AddSchema { schema } => added_schema = Some(schema),
                Update::SetCurrentSchema { schema_id } => {
                    let is_meant = |s: &mut Schema| [-1, s.schema_id.into()].contains(&schema_id);
                    wish.schema = added_schema.take_if(is_meant);
                    wish.earlier_schema = wish.schema.is_none().then_some(schema_id);
                }
                Update::AddSortOrder { sort_order } => added_order = Some(sort_order),
                Update::SetDefaultSortOrder { sort_order_id } => {
                    wish.order = match sort_order_id {
                        0 => Some(SortOrder::default()),
                        id => added_order.take_if(|it| id == -1 || it.order_id == Some(id)),
                    };
                    wish.kept_order = wish.order.is_none().then_some(sort_order_id);
                }
                Update::SetProperties { updates } => {
                    wish.unset.retain(|key| !updates.contains_key(key));
                    wish.set.extend(updates);
                }
                Update::RemoveProperties { removals } => {
                    wish.set.retain(|key, _| !removals.contains(key));
                    wish.unset.extend(removals);
                }
                Update::AddSnapshot { snapshot } => wish.snapshots.push(snapshot),
                Update::SetSnapshotRef {
                    ref_name,
                    snapshot_id,
                    kind,
                    max_ref_age_ms: None,
                    max_snapshot_age_ms: None,
                    min_snapshots_to_keep: None,
                } if ref_name == MAIN && kind.as_deref().is_none_or(|kind| kind == "branch") => {
                    head = Some(snapshot_id);
                }
                Update::RemoveSnapshotRef { ref_name } if ref_name == MAIN => {
                    return Err(unsupported(NO_REPLACING));
                }
                update => check_harmless(&update)?,
            }
        }
        if added_schema.is_some() || added_order.is_some_and(|order| !order.fields.is_empty()) {
            return Err(unsupported("a schema or an order is kept only if it becomes the table's"));
        }
        wish.check_snapshots(head).map(|()| wish)
    }

    /// `head` is the one that `main` is to be.
    fn check_snapshots(&self, head: Option<i64>) -> Result<()> {
        let follows =
            |a: &NewSnapshot, b: &NewSnapshot| b.parent_snapshot_id == Some(a.snapshot_id);
        if head != self.snapshots.last().map(|last| last.snapshot_id)
            || !self.snapshots.is_sorted_by(follows)
        {
            return Err(unsupported("history is one line: nothing can be staged or rolled back"));
        }
        if self.summaries("operation").any(|operation| operation == "replace") {
            return Err(unsupported(
                "files are rewritten by `ledgerline compact`, which keeps row ids",
            ));
        }
        self.note().map(drop)
    }

    /// The labels of all its snapshots, if they have any.
    pub fn note(&self) -> Result<Option<Note>> {
        let mut note = Note::default();
        for snapshot in &self.snapshots {
            note = Note::of_labels(summary::labels(&snapshot.summary)?).after(Some(&note))?;
        }
        Ok(Some(note).filter(|note| !note.labels.is_empty()))
    }

    /// The earlier revision whose schema it asks for, as it does to undo a change of columns.
    ///
    /// `REPLACE TABLE` names a schema too, but that may be the current one, which it never requires.
    pub fn earlier_revision(&self, requirements: &[Requirement]) -> Result<Option<u32>> {
        let current = requirements.iter().find_map(|requirement| match requirement {
            Requirement::AssertCurrentSchemaId { current_schema_id } => Some(*current_schema_id),
            _ => None,
        });
        let earlier = |id| u32::try_from(id).ok().filter(|id| Some(*id) < current);
        let refusal = || unsupported(NO_REPLACING);
        self.earlier_schema.map(|id| earlier(id).ok_or_else(refusal)).transpose()
    }

    /// The revision whose schema it names, if it brings none.
    pub fn schema_named(&self) -> Option<u32> {
        self.earlier_schema?.try_into().ok()
    }

    /// Whether it names the table's present sort order.
    pub fn keeps_order(&self) -> bool {
        self.kept_order.is_some()
    }

    pub fn summaries(&self, key: &str) -> impl Iterator<Item = &String> {
        self.snapshots.iter().filter_map(move |snapshot| snapshot.summary.get(key))
    }

    /// The load onto which it moved its snapshots.
    pub fn moved(&self, lake: &Lake) -> Option<Load> {
        self.snapshots.iter().filter_map(|it| it.load(lake)).min_by_key(|load| load.version)
    }

    /// The version that its snapshots were built on.
    pub fn parent(&self, table: TableId) -> Result<Version> {
        let parent = self.snapshots.first().and_then(|first| first.parent_snapshot_id);
        let id = parent.unwrap_or(0).try_into();
        Ok(history::version_under(
            table,
            id.map_err(|_| invalid("the parent snapshot is unknown"))?,
        ))
    }

    /// Spark looks for its last batch in the history, which keeps only labels. So it sends a
    /// batch again after a crash, and this makes the log save it only once.
    pub fn token(&self) -> Result<Option<Token>> {
        let mut batches = self.snapshots.iter().map(|snapshot| {
            (snapshot.summary.get(summary::QUERY), snapshot.summary.get(summary::BATCH))
        });
        match batches.all_equal_value() {
            Err(None) | Ok((None, None)) => Ok(None),
            Ok((Some(query), Some(batch)))
                if query.len() <= 128
                    && let Ok(sequence) = batch.parse() =>
            {
                Ok(Some(Token { name: format!("spark/{query}"), epoch: 0, sequence }))
            }
            _ => {
                Err(invalid("a stream's commit is one numbered batch, of a query with a short id"))
            }
        }
    }

    pub fn idempotency_key(&self, lake: &Lake) -> Option<FileName> {
        self.snapshots.last().map(|snapshot| snapshot.idempotency_key(lake))
    }

    pub fn check_fits(&self, lake: &Lake, table: TableId, definition: &Definition) -> Result<()> {
        if self.uuid.as_ref().is_some_and(|uuid| *uuid != metadata::uuid(table))
            || self.location.as_ref().is_some_and(|at| *at != metadata::location(lake, table))
        {
            return Err(unsupported("the catalog decides a table's UUID and location"));
        }
        if self.kept_order.is_some_and(|id| id != i64::from(SortOrder::of(definition).id())) {
            return Err(unsupported("only the table's present sort order is kept: send it whole"));
        }
        if let Some(key) = self.unset.iter().find(|key| properties::is_derived(key)) {
            return Err(unsupported(format!("the catalog decides the property {key}")));
        }
        if !self.summaries("replace-partitions").any(|flag| flag == "true") {
            return Ok(());
        }
        // The engine sees one partition, so it would replace them all.
        if !definition.partition_by.is_empty() {
            return Err(unsupported("partitions cannot be overwritten dynamically: give a filter"));
        }
        Ok(definition.check_dynamic_overwrite()?)
    }
}

fn check_harmless(update: &Update) -> Result<()> {
    match update {
        Update::UpgradeFormatVersion { format_version: 2 }
        | Update::SetDefaultSpec { spec_id: -1 | metadata::SPEC_ID }
        // Hints, which Trino sends after every insert.
        | Update::SetStatistics
        | Update::RemoveStatistics => Ok(()),
        Update::AddSpec { spec } if spec.fields.is_empty() => Ok(()),
        Update::UpgradeFormatVersion { .. } => Err(unsupported("the format version is always 2")),
        Update::AddSpec { .. } | Update::SetDefaultSpec { .. } => {
            Err(unsupported("a table's partitions are fixed"))
        }
        Update::SetSnapshotRef { .. } | Update::RemoveSnapshotRef { .. } => {
            Err(unsupported("there are no branches or tags, nor ages for them: pin a snapshot instead"))
        }
        _ => Err(unsupported("an update has no meaning here; `ledgerline vacuum` expires versions")),
    }
}

//! What a list of updates comes to, and whether a table can do it. No I/O.

use std::collections::BTreeSet;

use ledgerline::{Definition, Lake, TableId, Version};
use ledgerline_format::FileName;

use super::deletes::Positions;
use super::files::FileEdit;
use super::protocol::{CommitTable, NewSnapshot, Requirement, Update};
use crate::caller::Caller;
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::format::Format;
use crate::mirror::metadata::{self, Loaded};
use crate::notes::SortOrder;
use crate::properties::Properties;
use crate::schema::Schema;
use crate::spec::Spec;

const MAIN: &str = "main";
const UNSTAMPED: &str = "to change rows, Trino needs a token (iceberg.rest-catalog.security=OAUTH2) \
                         and iceberg.rest-catalog.http-headers=Ledgerline-Loads:per-query";

#[derive(Debug, Default)]
pub struct Wish {
    pub uuid: Option<String>,
    location: Option<String>,
    /// Whether it makes the table anew, with none of its old rows.
    pub replaces: bool,
    /// Whether it does so believing that the table has had no commit.
    pub replaces_nothing: bool,
    pub schema: Option<Schema>,
    /// The id of a schema that it was shown and wants back, if it adds none.
    pub earlier_schema: Option<i64>,
    pub format: Option<Format>,
    pub spec: Option<Spec>,
    /// The same for a partition spec.
    earlier_spec: Option<i64>,
    pub order: Option<SortOrder>,
    pub set: Properties,
    pub unset: BTreeSet<String>,
    /// Each is the parent of the next.
    pub snapshots: Vec<NewSnapshot>,
    pub caller: Caller,
}

impl Wish {
    pub fn new(CommitTable { requirements, updates, caller, .. }: CommitTable) -> Result<Self> {
        let mut wish = Self { caller, ..Self::default() };
        let (mut head, mut added_schema, mut added_spec, mut added_order) =
            (None, None, None, None);
        for update in updates {
            match update {
                Update::AssignUuid { uuid } => wish.uuid = Some(uuid),
                Update::SetLocation { location } => wish.location = Some(location),
                Update::AddSchema { schema } => added_schema = Some(schema),
                Update::SetCurrentSchema { schema_id } => {
                    let is_meant = |s: &Schema| [-1, s.schema_id.into()].contains(&schema_id);
                    wish.schema = added_schema.take().filter(is_meant);
                    wish.earlier_schema = wish.schema.is_none().then_some(schema_id);
                }
                Update::UpgradeFormatVersion { format_version } => {
                    wish.format = Some(format_version.to_string().parse()?);
                }
                Update::AddSpec { spec } => added_spec = Some(spec),
                Update::SetDefaultSpec { spec_id } => {
                    wish.spec = added_spec.take();
                    wish.earlier_spec = wish.spec.is_none().then_some(spec_id);
                }
                Update::AddSortOrder { sort_order } => added_order = Some(sort_order),
                Update::SetDefaultSortOrder { sort_order_id: 0 } => {
                    wish.order = Some(SortOrder::default());
                }
                // If none was added, it means the one that the table has.
                Update::SetDefaultSortOrder { .. } => wish.order = added_order.take(),
                Update::SetProperties { updates } => {
                    wish.unset.retain(|key| !updates.contains_key(key));
                    wish.set.extend(updates);
                }
                Update::RemoveProperties { removals } => {
                    wish.set.retain(|key, _| !removals.contains(key));
                    wish.unset.extend(removals);
                }
                Update::AddSnapshot { snapshot } => wish.snapshots.push(snapshot),
                Update::SetSnapshotRef { ref_name, snapshot_id } if ref_name == MAIN => {
                    head = Some(snapshot_id);
                }
                Update::RemoveSnapshotRef { ref_name } if ref_name == MAIN => {
                    wish.replaces = true;
                }
                update => check_harmless(&update)?,
            }
        }
        // A table with no snapshot has no `main` to remove. But a replace sets both the schema and
        // the spec, and unlike a change of them, it does not ask what they were.
        let asks = |it: &Requirement| {
            matches!(it, Requirement::AssertCreate | Requirement::AssertCurrentSchemaId { .. })
        };
        wish.replaces_nothing = !wish.replaces
            && (wish.schema.is_some() || wish.earlier_schema.is_some())
            && (wish.spec.is_some() || wish.earlier_spec.is_some())
            && !requirements.iter().any(asks);
        wish.replaces |= wish.replaces_nothing;
        let follows =
            |a: &NewSnapshot, b: &NewSnapshot| b.parent_snapshot_id == Some(a.snapshot_id);
        if head != wish.snapshots.last().map(|last| last.snapshot_id)
            || !wish.snapshots.is_sorted_by(follows)
        {
            return Err(unsupported("history is one line: nothing can be staged or rolled back"));
        }
        // Only the first snapshot of all has no parent. Taken as an append, this would keep old rows.
        let restarts = |s: &NewSnapshot| s.parent_snapshot_id.is_none() && s.sequence_number > 1;
        if wish.snapshots.iter().any(restarts) && !wish.replaces {
            return Err(unsupported("a snapshot with no parent can only replace the table"));
        }
        if wish.summaries("operation").any(|operation| operation == "replace") {
            return Err(unsupported(
                "files are rewritten by `ledgerline compact`, which keeps row ids",
            ));
        }
        Ok(wish)
    }

    /// Fills in the schema and the spec that it names by their ids, from those that it was shown.
    pub fn recall(&mut self, schemas: &[Schema], definition: &Definition) -> Result<()> {
        let gone = |what| Failure::Outdated(format!("the table no longer has that {what}"));
        if let Some(id) = self.earlier_schema {
            let schema = schemas.iter().find(|schema| i64::from(schema.schema_id) == id);
            self.schema = Some(schema.cloned().ok_or_else(|| gone("schema"))?);
        }
        if let Some(id) = self.earlier_spec {
            let own = Spec::of(definition);
            let spec =
                own.for_the_rest().into_iter().chain([own]).find(|it| i64::from(it.spec_id) == id);
            self.spec = Some(spec.ok_or_else(|| gone("partition spec"))?);
        }
        Ok(())
    }

    pub fn summaries(&self, key: &str) -> impl Iterator<Item = &String> {
        self.snapshots.iter().filter_map(move |snapshot| snapshot.summary.get(key))
    }

    /// The version that its snapshots were built on.
    pub fn parent(&self) -> Result<Version> {
        let parent = self.snapshots.first().and_then(|first| first.parent_snapshot_id);
        parent.unwrap_or(0).try_into().map_err(|_| invalid("the parent snapshot is unknown"))
    }

    /// The version that its engine read, if its files tell. That may be older than the parent.
    ///
    /// An engine moves its snapshot onto the newest before it commits. But each load tells it to
    /// write to a folder of that version's own, within `home`.
    pub fn version_read(
        &self,
        home: &str,
        files: &FileEdit,
        named: &Positions,
    ) -> Result<Option<Version>> {
        let is_from_trino = self.summaries("trino_query_id").next().is_some();
        if is_from_trino && self.caller.loaded.is_none() && !files.deletes.is_empty() {
            return Err(unsupported(UNSTAMPED));
        }
        let folder = |uri: &String| Some(Loaded::of(uri, home)?.version);
        // DuckDB puts a delete file beside its data file. It never moves its snapshot.
        let of_deletes = files.deletes.iter().filter_map(|file| folder(&file.uri));
        let newest_named = named.keys().filter_map(folder).max();
        let mut versions =
            Vec::from_iter(of_deletes.filter(|version| Some(*version) > newest_named));
        for uri in files.added.keys() {
            versions.push(
                folder(uri).ok_or_else(|| invalid(format!("{uri} is not in write.data.path")))?,
            );
        }
        versions.extend(self.caller.loaded.filter(|_| !versions.is_empty()));
        Ok(versions.into_iter().min())
    }

    pub fn idempotency_key(&self) -> Option<FileName> {
        self.snapshots.last().map(NewSnapshot::idempotency_key)
    }

    pub fn check_fits(&self, lake: &Lake, table: TableId, definition: &Definition) -> Result<()> {
        if self.uuid.as_ref().is_some_and(|uuid| *uuid != metadata::uuid(table))
            || !self.replaces
                && self.location.as_ref().is_some_and(|at| *at != metadata::location(lake, table))
        {
            return Err(unsupported("the catalog decides a table's UUID and location"));
        }
        if self.spec.as_ref().is_some_and(|spec| !spec.splits_like(&Spec::of(definition))) {
            return Err(unsupported("a table's partitions are fixed, unless it is replaced"));
        }
        Ok(())
    }
}

fn check_harmless(update: &Update) -> Result<()> {
    match update {
        // Hints, which Trino sends after every insert.
        Update::SetStatistics | Update::RemoveStatistics => Ok(()),
        Update::SetSnapshotRef { .. } | Update::RemoveSnapshotRef { .. } => {
            Err(unsupported("engines make no branches or tags: a pin is shown as a tag"))
        }
        _ => {
            Err(unsupported("an update has no meaning here; `ledgerline vacuum` expires versions"))
        }
    }
}

/// That `main` has not moved is not required. The log judges conflicts by row instead.
pub fn check(requirements: &[Requirement], table: TableId, definition: &Definition) -> Result<()> {
    let failed = |requirement: &Requirement| match requirement {
        Requirement::AssertCreate => Some("table already exists"),
        Requirement::AssertTableUuid { uuid } if *uuid != metadata::uuid(table) => {
            Some("UUID does not match")
        }
        Requirement::AssertRefSnapshotId { branch, snapshot_id: Some(_) } if branch != MAIN => {
            Some("branch or tag is missing")
        }
        Requirement::AssertCurrentSchemaId { current_schema_id }
            if *current_schema_id != definition.revision =>
        {
            Some("current schema changed")
        }
        Requirement::AssertLastAssignedFieldId { last_assigned_field_id }
            if *last_assigned_field_id != definition.next_column - 1 =>
        {
            Some("last assigned field id changed")
        }
        Requirement::AssertDefaultSpecId { default_spec_id }
            if *default_spec_id != Spec::of(definition).spec_id =>
        {
            Some("default partition spec changed")
        }
        Requirement::AssertDefaultSortOrderId { default_sort_order_id }
            if *default_sort_order_id != SortOrder::of(definition).id() =>
        {
            Some("default sort order changed")
        }
        _ => None,
    };
    match requirements.iter().find_map(failed) {
        Some(problem) => Err(Failure::Outdated(format!("Requirement failed: {problem}"))),
        None => Ok(()),
    }
}

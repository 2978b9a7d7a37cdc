//! What a request requires of a table. Each requirement is checked, and an unknown one is not parsed.

use std::sync::OnceLock;

use ledgerline::{Error, Reason, Table, TableView, Target, Version};

use super::protocol::{MAIN, Requirement};
use super::wish::Wish;
use crate::failure::{Failure, Result};
use crate::mirror::buckets;
use crate::mirror::history::version_under;
use crate::mirror::metadata::{self, LAST_PARTITION_ID, SPEC_ID, version_shown};
use crate::notes::SortOrder;

/// Requirements that held when a request came, and can be looked at again as it is saved.
pub struct Required {
    table: Table,
    requirements: Vec<Requirement>,
    problem: OnceLock<&'static str>,
}

impl Required {
    /// Fails unless all hold now.
    ///
    /// A request with snapshots requires `main` to be their parent. That names the version which the
    /// write rests on, and the log judges the later commits by their rows, as it does for any write.
    pub fn check(mut all: Vec<Requirement>, wish: &Wish, now: &TableView) -> Result<Self> {
        let parent = wish.snapshots.first().map(|first| first.parent_snapshot_id);
        all.retain(|requirement| {
            !matches!(requirement, Requirement::AssertRefSnapshotId { branch, snapshot_id }
                if branch == MAIN
                    && Some(*snapshot_id) == parent
                    && version_of(*snapshot_id, now).is_some_and(|it| it <= now.version()))
        });
        match all.iter().find_map(|requirement| problem(requirement, now)) {
            Some(problem) => Err(failed(problem)),
            None => {
                Ok(Self { table: now.table().clone(), requirements: all, problem: OnceLock::new() })
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requirements.is_empty()
    }

    /// Whether any commit to the table would break one.
    pub fn fixes_the_version(&self) -> bool {
        self.requirements.iter().any(
            |it| matches!(it, Requirement::AssertRefSnapshotId { branch, .. } if branch == MAIN),
        )
    }

    pub async fn look(&self) -> ledgerline::Result<()> {
        let now = self.table.view(Target::Latest).await?;
        let Some(problem) = self.requirements.iter().find_map(|it| problem(it, &now)) else {
            return Ok(());
        };
        self.problem.get_or_init(|| problem);
        Err(Error::conflict(self.table.name(), now.version(), Reason::ReadChanged))
    }

    /// What the engine is told, if a look has failed.
    pub fn refusal(&self) -> Option<Failure> {
        self.problem.get().copied().map(failed)
    }
}

/// Fails unless all hold of a table that does not exist.
pub fn check_of_no_table(requirements: &[Requirement]) -> Result<()> {
    let holds = |requirement: &Requirement| {
        matches!(
            requirement,
            Requirement::AssertCreate | Requirement::AssertRefSnapshotId { snapshot_id: None, .. }
        )
    };
    if requirements.iter().all(holds) { Ok(()) } else { Err(failed("table does not exist")) }
}

fn problem(requirement: &Requirement, now: &TableView) -> Option<&'static str> {
    let definition = now.definition();
    let (holds, problem) = match requirement {
        Requirement::AssertCreate => (false, "table already exists"),
        Requirement::AssertTableUuid { uuid } => {
            (*uuid == metadata::uuid(now.table().id()), "UUID does not match")
        }
        Requirement::AssertRefSnapshotId { branch, snapshot_id } if branch == MAIN => {
            (version_of(*snapshot_id, now) == Some(now.version()), "branch main has changed")
        }
        Requirement::AssertRefSnapshotId { snapshot_id, .. } => {
            (snapshot_id.is_none(), "branch or tag is missing")
        }
        Requirement::AssertCurrentSchemaId { current_schema_id } => {
            (*current_schema_id == definition.revision, "current schema changed")
        }
        Requirement::AssertLastAssignedFieldId { last_assigned_field_id } => (
            *last_assigned_field_id == definition.next_column - 1,
            "last assigned field id changed",
        ),
        Requirement::AssertDefaultSortOrderId { default_sort_order_id } => {
            (*default_sort_order_id == SortOrder::of(definition).id(), "default sort order changed")
        }
        Requirement::AssertLastAssignedPartitionId { last_assigned_partition_id } => {
            let shown = if now.version() > 0 { buckets::fields(definition).len() } else { 0 };
            (
                *last_assigned_partition_id == LAST_PARTITION_ID + shown as i64,
                "last assigned partition id changed",
            )
        }
        Requirement::AssertDefaultSpecId { default_spec_id } => {
            (*default_spec_id == SPEC_ID, "default partition spec changed")
        }
    };
    (!holds).then_some(problem)
}

/// Version 0 has no snapshot.
fn version_of(snapshot: Option<i64>, now: &TableView) -> Option<Version> {
    let id = snapshot.unwrap_or(0).try_into().ok()?;
    Some(version_shown(version_under(now.table().id(), id)))
}

fn failed(problem: &str) -> Failure {
    Failure::Outdated(format!("Requirement failed: {problem}"))
}

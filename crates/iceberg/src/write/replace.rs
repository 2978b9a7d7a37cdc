//! `CREATE OR REPLACE TABLE`.
//!
//! An engine gives a column the field id that its name had, even with another type. Its rows are
//! written again in any case, so they are read by its ids and saved under new ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::{Definition, TableOptions, TableView, Version};
use ledgerline_data::evolve::children_mut;
use ledgerline_data::{Shape, replace};
use ledgerline_format::{ColumnId, Field};

use super::files::Folder;
use super::protocol::{CommitTable, PartitionField, Requirement, Spec, Update};
use super::required::Required;
use super::sources::Touched;
use super::wish::Wish;
use super::{Saved, Sender, adopt, define, empty_lists, plan};
use crate::Catalog;
use crate::client::Client;
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::mirror::metadata::SPEC_ID;
use crate::mirror::{buckets, metadata_of};
use crate::notes::SortOrder;
use crate::properties;
use crate::schema::Schema;

impl CommitTable {
    /// A replace says so only by what it sends: it sets the schema, the partitions and the order, even
    /// if they stay, and requires none of them to be as it found them.
    pub fn replaces(&self) -> bool {
        let has = |is_wanted: fn(&Update) -> bool| self.updates.iter().any(is_wanted);
        let builds_on_it = |it: &Requirement| {
            matches!(
                it,
                Requirement::AssertCreate
                    | Requirement::AssertCurrentSchemaId { .. }
                    | Requirement::AssertDefaultSpecId { .. }
                    | Requirement::AssertRefSnapshotId { .. }
            )
        };
        has(|it| matches!(it, Update::SetCurrentSchema { .. }))
            && has(|it| matches!(it, Update::SetDefaultSpec { .. }))
            && has(|it| matches!(it, Update::SetDefaultSortOrder { .. }))
            && !self.requirements.iter().any(builds_on_it)
    }
}

/// Takes out the updates that only a replace may have, and gives the partitions that they ask for.
fn take_spec(updates: &mut Vec<Update>, now: &Definition) -> Option<Spec> {
    let (mut added, mut chosen) = (None, None);
    for update in updates.extract_if(.., |it| {
        matches!(it, Update::AddSpec { .. } | Update::SetDefaultSpec { .. }) || it.removes_main()
    }) {
        match update {
            Update::AddSpec { spec } => added = Some(spec),
            Update::SetDefaultSpec { spec_id: SPEC_ID } => chosen = None,
            // If it brings none, it means the only other that it was shown.
            Update::SetDefaultSpec { .. } => {
                chosen = added.take().or_else(|| Some(shown_buckets(now)))
            }
            _ => {}
        }
    }
    chosen
}

fn shown_buckets(now: &Definition) -> Spec {
    let field = |it: &buckets::Field| PartitionField {
        source_id: it.source,
        transform: format!("bucket[{}]", it.count),
    };
    Spec { fields: buckets::fields(now).iter().map(field).collect() }
}

impl Catalog {
    pub(super) async fn replace(
        &self,
        now: &TableView,
        mut request: CommitTable,
        (library, client): Sender,
    ) -> Result<Saved> {
        let (table, old) = (now.table(), now.definition());
        let spec = take_spec(&mut request.updates, old);
        let mut wish = Wish::of_replace(request.updates)?;
        Required::check(request.requirements, &wish, now)?;
        plan::check_handle(&wish, client)?;
        wish.check_fits(&self.lake, table.id(), old)?;
        if wish.token()?.is_some() {
            return Err(unsupported("a stream's batch cannot replace its table"));
        }
        let schema = match (wish.schema.take(), wish.schema_named()) {
            (Some(schema), _) => schema,
            (None, Some(revision)) if revision == old.revision => Schema::of(old)?,
            (None, Some(revision)) => self.earlier_schema(now, revision, (library, client)).await?,
            (None, None) => return Err(invalid("a replace names no schema")),
        };
        let next = Arc::new(redefine(now, &wish, &schema, spec.as_ref())?);
        let (theirs, ours) = (Shape::new(numbered_like(&next, &schema)?), Shape::new(next.clone()));
        let folder = Folder { lake: &self.lake, table: table.id() };
        let edit = folder.edit(&wish.snapshots).await?;
        edit.check_lists_only_its_own()?;
        let uploads = folder.uploads(&theirs, &edit).await?;
        empty_lists::check(folder, &theirs, &wish, &uploads, library).await?;
        let loads = uploads.iter().filter_map(|it| it.load).chain(wish.moved(&self.lake));
        let since =
            loads.map(|it| it.version).fold(self.first_seen(now, client).await?, Version::min);
        self.check_labels(now, &wish, since, (library, client)).await?;
        if let Some(sources) = self.sources(now, &wish, (library, client)).await? {
            sources.check_older(since, &Touched::everything()).await?;
        }
        let rows = folder.adopt_as((&theirs, &ours), &uploads).await?.files;
        let rows = self.identified(&wish, &uploads, rows.into())?;
        let saved = table.commit_replacement(since, next, rows).await;
        let made = saved.map_err(super::save::failure)?.version;
        self.caller.note_saved(table.name(), made);
        Ok(Saved { table: table.id(), made: Some(made), litter: adopt::litter(&uploads) })
    }

    /// The oldest version that a client's token shows it may have read.
    async fn first_seen(&self, now: &TableView, client: Option<Client>) -> Result<Version> {
        let (table, mut version) = (now.table(), now.version());
        if let Some(handle) = client.and_then(|it| it.handle) {
            if handle.table != table.id() {
                return Err(Failure::Outdated("another table has taken its name".to_owned()));
            }
            version = version.min(handle.opened);
        }
        // Its query loads the table once to read it, and again to replace it.
        if let Some(query) = client.and_then(|it| it.query) {
            let lost = || Failure::Outdated("what this query read is forgotten".to_owned());
            version = version.min(self.first_opened(query, table.id()).await?.ok_or_else(lost)?);
        }
        Ok(version)
    }
}

fn redefine(
    now: &TableView,
    wish: &Wish,
    schema: &Schema,
    spec: Option<&Spec>,
) -> Result<Definition> {
    let old = now.definition();
    let shown = metadata_of(now, 0).properties();
    properties::check(&wish.set, &shown, true)?;
    let TableOptions { partition_by, key, properties, .. } =
        define::options(schema, spec, &wish.set)?;
    let mut options = TableOptions { partition_by, key, ..TableOptions::kept_from(old) };
    options.properties.retain(|key, _| !wish.unset.contains(key));
    options.properties.extend(properties);
    let mut next = replace::replacement(old, &schema.to_arrow()?, &options)?;
    let kept = wish.keeps_order().then(|| SortOrder::of(old));
    define::keep_notes(schema, wish.order.as_ref().or(kept.as_ref()), &mut next)?;
    Ok(next)
}

/// The same columns under an engine's ids, by which its files are read.
fn numbered_like(ours: &Definition, theirs: &Schema) -> Result<Arc<Definition>> {
    fn renumber(field: &mut Field, ids: &BTreeMap<ColumnId, ColumnId>) {
        field.id = ids.get(&field.id).copied().unwrap_or_default();
        children_mut(&mut field.kind).into_iter().for_each(|child| renumber(child, ids));
    }
    let wanted = theirs.ids();
    if !itertools::Itertools::all_unique(&mut wanted.iter()) {
        return Err(invalid("two fields have one id"));
    }
    let next_column = wanted.iter().max().map_or(1, |last| last.saturating_add(1));
    let ids = Schema::of(ours)?.ids().into_iter().zip(wanted).collect();
    let mut fields = ours.fields.clone();
    fields.iter_mut().for_each(|field| renumber(field, &ids));
    Ok(Arc::new(Definition { fields, next_column, ..Definition::default() }))
}

//! An engine's creates and commits, as ordinary commits to the log.

mod define;
mod files;
mod intent;
pub mod protocol;
mod repeat;
mod rewrite;
mod wish;

use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::try_join_all;
use ledgerline::{Error, Operation, Reason, Table, TableId, TableView, Target};
use ledgerline_commit::Edit;
use ledgerline_data::Shape;
use ledgerline_format::{Basis, Change, layout};
use serde_json::{Value, json};

use self::files::{FileEdit, Folder};
use self::intent::Intent;
use self::protocol::{CommitTable, CreateTable, Requirement};
use self::repeat::Identity;
use self::wish::Wish;
use crate::Catalog;
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::mirror::metadata::{self, Metadata};
use crate::mirror::metadata_of;
use crate::properties;
use crate::schema::Schema;

impl Catalog {
    /// Creates a table, or only says what it would be like and where its files would go.
    pub async fn create(&self, name: &str, request: CreateTable) -> Result<Value> {
        if request.location.is_some() {
            return Err(unsupported("the catalog decides a table's location"));
        }
        let (lake, objects) = (&self.lake, self.lake.logs().objects());
        let (spec, order) = (request.partition_spec.as_ref(), request.write_order.as_ref());
        let definition = define::create(&request.schema, spec, order, &request.properties)?;
        let table = match request.stage_create {
            true => {
                let reserve = |()| lake.writer().reserve_table(definition.grace);
                lake.require_free(name).and_then(reserve).await?
            }
            false => TableId(objects.env().random()),
        };
        let time = objects.now();
        let day = layout::cache_day(time);
        let metadata = Metadata { lake, table, definition: &definition, version: 0, time, day };
        properties::check(&request.properties, &metadata.properties())?;
        if request.stage_create {
            return Ok(json!({"metadata": metadata.render(&[Schema::of(&definition)?], &[])}));
        }
        lake.writer().create_table_at(table, name, definition, Change::default()).await?;
        self.after_commit(&lake.table_by_id(table, name)).await
    }

    /// Commits to one table, and gives its new metadata.
    pub async fn commit_table(&self, name: &str, request: CommitTable) -> Result<Value> {
        let identity = Identity::of(&self.lake, &request);
        let commit = async {
            if request.requirements.iter().any(|r| matches!(r, Requirement::AssertCreate)) {
                return self.finish_creating(name, Wish::new(request.updates)?).await;
            }
            let table = self.lake.table(name).await?;
            let edit = self.edit(&table, request).await.map_err(Failure::of_commit)?;
            self.save(Vec::from_iter(edit)).await.map(|()| table.id())
        };
        let table = commit.or_else(|failure| self.saved_before(identity, failure)).await?;
        self.after_commit(&self.lake.table_by_id(table, name)).await
    }

    /// Commits to all of several tables, or to none.
    pub async fn commit_tables(&self, requests: Vec<CommitTable>) -> Result<()> {
        let identity = requests.iter().find_map(|request| Identity::of(&self.lake, request));
        let edits = requests.into_iter().map(|request| async move {
            let name = request.identifier.as_ref().ok_or_else(|| invalid("a table is unnamed"))?;
            self.edit(&self.lake.table(&name.writable()?).await?, request).await
        });
        let commit = async {
            let edits = try_join_all(edits).await.map_err(Failure::of_commit)?;
            self.save(edits.into_iter().flatten().collect()).await
        };
        commit.or_else(|failure| self.saved_before(identity, failure).map_ok(drop)).await
    }

    /// CREATE TABLE AS.
    async fn finish_creating(&self, name: &str, wish: Wish) -> Result<TableId> {
        let id = wish.uuid.as_deref().and_then(metadata::table_of_uuid);
        let (id, schema) = id.zip(wish.schema.as_ref()).ok_or_else(|| invalid("stage it first"))?;
        let definition = define::create(schema, None, wish.order.as_ref(), &wish.set)?;
        define::check_same(&definition, schema)?;
        wish.check_fits(&self.lake, id, &definition)?;
        let folder = Folder { lake: &self.lake, table: id };
        let shape = Shape::new(Arc::new(definition.clone()));
        let add = folder.describe(&shape, &folder.edit(&wish.snapshots).await?).await?;
        let rows = Change { idempotency_key: wish.idempotency_key(), ..add.into() };
        match self.lake.writer().create_table_at(id, name, definition, rows).await {
            Ok(_) => Ok(id),
            // The id has its table, so this is a repeat, though perhaps with no snapshot to show it.
            Err(error @ Error::Conflict { .. }) => Err(Failure::Unknown(error.to_string())),
            Err(error) => Err(error.into()),
        }
    }

    /// What a request does to a table, if anything.
    async fn edit(&self, table: &Table, request: CommitTable) -> Result<Option<Edit>> {
        let (wish, now) = (Wish::new(request.updates)?, table.view(Target::Latest).await?);
        wish::check(&request.requirements, table.id(), now.definition())?;
        wish.check_fits(&self.lake, table.id(), now.definition())?;
        let day = layout::cache_day(self.lake.logs().objects().now());
        let shown = metadata_of(&now, day).properties();
        let definition = define::revise(now.definition(), &wish, &shown)?.map(Arc::new);
        let (change, basis) = if !wish.snapshots.is_empty() {
            let shape = Shape::new(definition.as_ref().unwrap_or(now.definition()).clone());
            let folder = Folder { lake: &self.lake, table: table.id() };
            let files = folder.edit(&wish.snapshots).await?;
            let add = folder.describe(&shape, &files).await?.into();
            let (token, idempotency_key) = (wish.token(), wish.idempotency_key());
            let change = Change { add, definition, token, idempotency_key, ..Change::default() };
            let intent = Intent::of(&wish, &files, &shape, self.lake.logs().objects().now())?;
            self.place(&now, &wish, &files, intent, change).await?
        } else if definition.is_some() {
            (Change { operation: Operation::Alter, definition, ..Change::default() }, None)
        } else {
            return Ok(None);
        };
        let (name, change) = (table.name().to_owned(), Some(Arc::new(change)));
        Ok(Some(Edit { table: table.id(), name, change, basis }))
    }

    /// An append depends on nothing. Anything else depends on what its engine saw.
    async fn place(
        &self,
        now: &TableView,
        wish: &Wish,
        files: &FileEdit,
        intent: Intent,
        change: Change,
    ) -> Result<(Change, Option<Basis>)> {
        let change = match intent {
            Intent::Append => return Ok((change, None)),
            Intent::Edit => change,
            Intent::Overwrite(range) => Change { replaces: Some(range), ..change },
        };
        let parent = wish.parent()?;
        let shown = if parent == 0 {
            Some(0)
        } else {
            self.mirrors.files_shown(now.table(), parent).await?
        };
        let forgotten = || Failure::Outdated(format!("the snapshot {parent} is no longer cached"));
        if shown.ok_or_else(forgotten)?.cast_signed() != files.listed_before {
            return Err(invalid("the snapshot leaves out files that it does not list as deleted"));
        }
        let (change, basis) = rewrite::rewrite(now, parent, files, change).await?;
        Ok((change, Some(basis)))
    }

    async fn save(&self, edits: Vec<Edit>) -> Result<()> {
        let tables = edits.len();
        if tables == 0 {
            return Ok(());
        }
        match self.lake.writer().commit(edits).await {
            Ok(_) => Ok(()),
            // A stream repeats a batch from before its last, which Iceberg's own sink would skip.
            Err(Error::Conflict { reason: Reason::Sequence, .. }) if tables == 1 => Ok(()),
            // Its files are committed already. Told that it failed, the engine would delete them.
            Err(Error::AlreadyExists(problem)) => Err(Failure::Unknown(problem)),
            Err(error) => Err(Failure::from(error).of_commit()),
        }
    }

    async fn after_commit(&self, table: &Table) -> Result<Value> {
        let served = async { self.mirrors.latest(&table.view(Target::Latest).await?).await }.await;
        Ok(served.map_err(|error| Failure::Unknown(error.to_string()))?.response())
    }
}

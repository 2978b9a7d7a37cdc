//! An engine's creates and commits, as ordinary commits to the log.

mod define;
mod deletes;
mod files;
mod intent;
pub mod protocol;
mod repeat;
mod rewrite;
mod sink;
mod wish;

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{TryFutureExt, try_join};
use ledgerline::{Definition, Error, Operation, Reason, Table, TableId, TableView, Target};
use ledgerline_bucket::Hedging;
use ledgerline_commit::Edit;
use ledgerline_data::Shape;
use ledgerline_format::{Basis, Change, layout};
use serde_json::{Value, json};

use self::deletes::Positions;
use self::files::{FileEdit, Folder};
use self::intent::Intent;
use self::protocol::{CommitTable, CreateTable, Requirement};
use self::repeat::Identity;
use self::sink::Place;
use self::wish::Wish;
use crate::Catalog;
use crate::caller::Caller;
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::mirror::metadata::{self, Metadata};
use crate::mirror::{Served, metadata_of};
use crate::properties::{self, Properties};
use crate::schema::Schema;

/// What a request does to one table.
struct Prepared {
    edit: Edit,
    /// The keys of its delete files that cleanup would never find.
    strays: Vec<String>,
}

impl Catalog {
    /// Creates a table, or only says what it would be like and where its files would go.
    ///
    /// It lies under its id, whatever location is asked for. The answer tells the engine so.
    pub async fn create(&self, name: &str, request: CreateTable, caller: Caller) -> Result<Value> {
        let (lake, objects) = (&self.lake, self.lake.logs().objects());
        let (spec, order) = (request.partition_spec.as_ref(), request.write_order.as_ref());
        let definition = define::create(&request.schema, spec, order, &request.properties)?;
        let table = match request.stage_create {
            true => lake.require_free(name).and_then(|()| lake.writer().reserve_table()).await?,
            false => TableId(objects.env().random()),
        };
        let time = objects.now();
        let day = layout::cache_day(time);
        let format = caller.format(&definition);
        let metadata = Metadata {
            lake,
            table,
            definition: &definition,
            version: 0,
            time,
            day,
            format,
            next_row: 0,
        };
        properties::check(&request.properties, &metadata.properties())?;
        if request.stage_create {
            let metadata = metadata.render(&[Schema::of(&definition)?], &[], &[]);
            // On a disk, this also makes the folder for manifests, which DuckDB expects to find.
            let key = layout::cache(table, day) + "staged.metadata.json";
            objects.put(&key, metadata.to_string().into(), Hedging::Normal).await?;
            return Ok(json!({ "metadata": metadata }));
        }
        lake.writer().create_table_at(table, name, definition, Change::default()).await?;
        self.after_commit(&lake.table_by_id(table, name), caller).await
    }

    /// Commits to one table, and gives its new metadata.
    pub async fn commit_table(&self, name: &str, request: CommitTable) -> Result<Value> {
        let (identity, caller) = (Identity::of(&self.lake, &request), request.caller);
        let commit = async {
            if request.requirements.iter().any(|r| matches!(r, Requirement::AssertCreate)) {
                return self.finish_creating(name, Wish::new(request)?).await;
            }
            let (now, wish) = self.open(name, request).await?;
            if wish.replaces {
                self.replace(&now, &wish).await.map_err(Failure::of_commit)?;
            } else {
                let edit = self.edit(&now, &wish).await.map_err(Failure::of_commit)?;
                self.save(Vec::from_iter(edit)).await?;
            }
            Ok(now.table().id())
        };
        let table = commit.or_else(|failure| self.saved_before(identity, failure)).await?;
        self.after_commit(&self.lake.table_by_id(table, name), caller).await
    }

    /// Commits to all of several tables, or to none.
    pub async fn commit_tables(&self, requests: Vec<CommitTable>) -> Result<()> {
        let identity = requests.iter().find_map(|request| Identity::of(&self.lake, request));
        let edits = requests.into_iter().map(|request| async move {
            let name = request.identifier.as_ref().ok_or_else(|| invalid("a table is unnamed"))?;
            let (now, wish) = self.open(&name.writable()?, request).await?;
            if wish.replaces {
                return Err(unsupported("a table is replaced by a commit of its own"));
            }
            self.edit(&now, &wish).await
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
        let mut definition =
            define::create(schema, wish.spec.as_ref(), wish.order.as_ref(), &wish.set)?;
        wish.format.unwrap_or_default().keep(&mut definition);
        define::check_same(&definition, schema)?;
        wish.check_fits(&self.lake, id, &definition)?;
        let folder = Folder { lake: &self.lake, table: id };
        let files = folder.edit(&wish, &definition).await?;
        let rows = folder.first_rows(&wish, &files, Arc::new(definition.clone())).await?;
        match self.lake.writer().create_table_at(id, name, definition, rows).await {
            Ok(_) => Ok(id),
            // The id has its table, so this is a repeat, though perhaps with no snapshot to show it.
            Err(error @ Error::Conflict { .. }) => Err(Failure::Unknown(error.to_string())),
            Err(error) => Err(error.into()),
        }
    }

    /// The table that a request is for, if it meets the requirements, and what is wanted of it.
    async fn open(&self, name: &str, request: CommitTable) -> Result<(TableView, Wish)> {
        let now = self.lake.table(name).await?.view(Target::Latest).await?;
        wish::check(&request.requirements, now.table().id(), now.definition())?;
        let mut wish = Wish::new(request)?;
        let served = match wish.earlier_schema {
            Some(_) => Some(self.mirrors.latest(&now, wish.caller.format(now.definition())).await?),
            None => None,
        };
        wish.recall(served.as_ref().map_or(&[], Served::schemas), now.definition())?;
        Ok((now, wish))
    }

    /// The properties that a load would show.
    fn shown(&self, now: &TableView, wish: &Wish) -> Properties {
        let day = layout::cache_day(self.lake.logs().objects().now());
        metadata_of(now, day, wish.caller.format(now.definition())).properties()
    }

    /// REPLACE TABLE. It conflicts with any change of the table after the version that was read.
    async fn replace(&self, now: &TableView, wish: &Wish) -> Result<()> {
        if wish.replaces_nothing && now.version() > 0 {
            return Err(Failure::Outdated("the table was empty when it was loaded".to_owned()));
        }
        let (table, shown) = (now.table(), self.shown(now, wish));
        let next = Arc::new(define::replace(now.definition(), wish, &shown)?);
        wish.check_fits(&self.lake, table.id(), &next)?;
        let folder = Folder { lake: &self.lake, table: table.id() };
        let files = folder.edit(wish, &next).await?;
        let rows = folder.first_rows(wish, &files, next.clone()).await?;
        let home = metadata::location(&self.lake, table.id());
        let read = wish.version_read(&home, &files, &Positions::new())?.unwrap_or(now.version());
        table.replace_files(&table.view(Target::Version(read)).await?, next, rows).await?;
        Ok(())
    }

    /// What a request does to a table, if anything.
    async fn edit(&self, now: &TableView, wish: &Wish) -> Result<Option<Prepared>> {
        let table = now.table();
        wish.check_fits(&self.lake, table.id(), now.definition())?;
        let definition =
            define::revise(now.definition(), wish, &self.shown(now, wish))?.map(Arc::new);
        let folder = Folder { lake: &self.lake, table: table.id() };
        let files = folder.edit(wish, now.definition()).await?;
        folder.check_current(&files, now.definition())?;
        let (change, basis) = if !wish.snapshots.is_empty() {
            self.change_rows(now, wish, &files, definition).await?
        } else if definition.is_some() {
            (Change { operation: Operation::Alter, definition, ..Change::default() }, None)
        } else {
            return Ok(None);
        };
        let (name, change) = (table.name().to_owned(), Some(Arc::new(change)));
        let edit = Edit { table: table.id(), name, change, basis };
        Ok(Some(Prepared { edit, strays: folder.strays(&files) }))
    }

    /// What a request's snapshots do, under a new definition if it brings one.
    async fn change_rows(
        &self,
        now: &TableView,
        wish: &Wish,
        files: &FileEdit,
        definition: Option<Arc<Definition>>,
    ) -> Result<(Change, Option<Basis>)> {
        let (logs, table) = (self.lake.logs(), now.table().id());
        let folder = Folder { lake: &self.lake, table };
        let shape = Shape::new(definition.as_ref().unwrap_or(now.definition()).clone());
        let Place { token, bookmark } = wish.place(logs, table).await?;
        let ((add, positions), keys, idempotency_key) = try_join!(
            folder.rows_of(&shape, files),
            folder.keys(&shape, files),
            repeat::idempotency_key(folder, wish, files),
        )?;
        let change = Change {
            add: add.into(),
            definition,
            token,
            bookmark,
            idempotency_key,
            ..Change::default()
        };
        if keys.is_empty() {
            let intent = Intent::of(wish, (files, &positions), &shape, logs.objects().now())?;
            return self.depend(now, wish, (files, &positions), intent, change).await;
        }
        if wish.snapshots.len() > 1 || !files.removed.is_empty() || !positions.is_empty() {
            return Err(unsupported("a commit with equality deletes takes no other old rows"));
        }
        Ok((folder.by_key(&shape, &keys, change).await?, None))
    }

    /// An append depends on nothing. Anything else depends on what its engine saw.
    async fn depend(
        &self,
        now: &TableView,
        wish: &Wish,
        (files, positions): (&FileEdit, &Positions),
        intent: Intent,
        change: Change,
    ) -> Result<(Change, Option<Basis>)> {
        let change = match intent {
            Intent::Append => return Ok((change, None)),
            Intent::Edit => change,
            Intent::Overwrite(range) => Change { replaces: Some(range), ..change },
            Intent::Partitions(range) => {
                rewrite::check_split(now, &range).await?;
                Change { replaces: Some(range), ..change }
            }
        };
        let parent = wish.parent()?;
        let shown = if parent == 0 {
            Some(0)
        } else {
            self.mirrors
                .files_shown(now.table(), wish.caller.format(now.definition()), parent)
                .await?
        };
        let forgotten = || Failure::Outdated(format!("the snapshot {parent} is no longer cached"));
        if shown.ok_or_else(forgotten)?.cast_signed() != files.listed_before {
            return Err(invalid("the snapshot leaves out files that it does not list as deleted"));
        }
        let read = wish
            .version_read(&metadata::location(&self.lake, now.table().id()), files, positions)?
            .map_or(parent, |read| read.min(parent));
        let (change, basis) =
            rewrite::rewrite(now, (read, parent), (files, positions), change).await?;
        Ok((change, Some(basis)))
    }

    async fn save(&self, prepared: Vec<Prepared>) -> Result<()> {
        let (edits, strays): (Vec<_>, Vec<_>) =
            prepared.into_iter().map(|it| (it.edit, it.strays)).unzip();
        let changes =
            Vec::from_iter(edits.iter().map(|edit| edit.change.clone().unwrap_or_default()));
        let has_bookmark = changes.iter().any(|change| change.bookmark.is_some());
        if edits.is_empty() {
            return Ok(());
        }
        match self.lake.writer().commit(edits.clone()).await {
            Ok(saved) if saved.replayed && has_bookmark => Err(sink::overtaken()),
            Ok(saved) => {
                // The commit is saved, and a file that stays behind harms nobody.
                _ = self.lake.logs().objects().delete(&strays.concat()).await;
                for ((edit, change), mark) in edits.iter().zip(changes).zip(saved.marks) {
                    let Some(by_key) = &change.by_key else { continue };
                    let table = self.lake.table_by_id(edit.table, &edit.name);
                    table.share_resolving(mark.version, by_key.count).await;
                }
                Ok(())
            }
            // A stream repeats a batch from before its last, which Iceberg's own sink would skip.
            Err(Error::Conflict { reason: Reason::Sequence, .. })
                if edits.len() == 1 && !has_bookmark =>
            {
                Ok(())
            }
            // Its files are committed already. Told that it failed, the engine would delete them.
            Err(Error::AlreadyExists(problem)) => Err(Failure::Unknown(problem)),
            Err(error) => Err(Failure::from(error).of_commit()),
        }
    }

    async fn after_commit(&self, table: &Table, caller: Caller) -> Result<Value> {
        let served = async {
            let view = table.view(Target::Latest).await?;
            self.mirrors.latest(&view, caller.format(view.definition())).await
        };
        let served = served.await;
        Ok(served.map_err(|error| Failure::Unknown(error.to_string()))?.response(&[]))
    }
}

//! An engine's creates and commits, as ordinary commits to the log.

mod adopt;
mod append;
mod define;
mod empty_lists;
mod files;
mod insert;
mod intent;
mod keyless;
mod labels;
mod named;
mod nulls;
mod plan;
mod positions;
pub mod protocol;
mod range;
mod reads;
mod repeat;
mod replace;
mod required;
mod rewrite;
mod rows;
mod save;
mod seen;
mod sources;
mod summary;
mod wish;

use std::sync::Arc;

use futures::future::{OptionFuture, try_join_all};
use futures::{TryFutureExt, join, try_join};
use ledgerline::grants::Right;
use ledgerline::{Error, Operation, Reason, Table, TableId, TableView, Target, Version};
use ledgerline_commit::Edit;
use ledgerline_data::Shape;
use ledgerline_format::{Basis, Change, Definition, FileName, Filter, layout};
use serde_json::{Value, json};

use self::adopt::{Adopted, Upload};
use self::append::Append;
use self::files::{FileEdit, Folder};
use self::insert::Insert;
use self::intent::{Intent, MERGE_INSERTS};
use self::keyless::Doubt;
use self::nulls::Deletion;
use self::protocol::{CommitTable, CreateTable, Requirement};
use self::repeat::Identity;
use self::required::Required;
use self::seen::Seen;
use self::summary::{POLARS, REPLACES};
use self::wish::Wish;
use crate::Catalog;
use crate::client::{Client, Library};
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::mirror::metadata::{self, Metadata};
use crate::mirror::{Served, metadata_of};
use crate::names::NOW;
use crate::properties;
use crate::schema::Schema;
use crate::session::{Event, Opening};

/// How often an append is judged afresh, when the log refuses it for keys that it may not share.
const MOST_REBASES: usize = 4;

type Sender = (Library, Option<Client>);

/// A table that has had a commit.
struct Saved {
    table: TableId,
    /// None if the request changed nothing, or only repeated another.
    made: Option<Version>,
    litter: Vec<String>,
}

/// What a request does to a table.
struct Prepared {
    edit: Edit,
    /// The keys of the engine's files, which the edit does not need.
    litter: Vec<String>,
    insert: Option<Insert>,
    doubt: Option<Doubt>,
    required: Option<Required>,
}

impl Prepared {
    fn new(table: &Table, change: Change, basis: Option<Basis>, uploads: &[Upload]) -> Self {
        let mut prepared = Self { litter: adopt::litter(uploads), ..Self::unchanged(table, basis) };
        prepared.edit.change = Some(Arc::new(change));
        prepared
    }

    fn unchanged(table: &Table, basis: Option<Basis>) -> Self {
        Self {
            edit: Edit { table: table.id(), name: table.name().to_owned(), change: None, basis },
            litter: Vec::new(),
            insert: None,
            doubt: None,
            required: None,
        }
    }

    fn needs_a_look(&self) -> bool {
        self.doubt.is_some() || self.required.is_some()
    }

    /// Checks what the log cannot. It counts only if it is made once the commit has its place.
    async fn look(&self) -> ledgerline::Result<()> {
        OptionFuture::from(self.required.as_ref().map(Required::look)).await.transpose()?;
        OptionFuture::from(self.doubt.as_ref().map(Doubt::look)).await.transpose().map(drop)
    }

    /// What the engine is told, if a look has failed.
    fn refusal(&self) -> Option<Failure> {
        let unmet = self.required.as_ref().and_then(Required::refusal);
        unmet.or_else(|| self.doubt.as_ref()?.refusal())
    }

    /// Says whether it is an append that could be moved onto a later version.
    async fn rebase(&mut self) -> Result<bool> {
        let (Some(insert), Some(basis)) = (&self.insert, &mut self.edit.basis) else {
            return Ok(false);
        };
        Ok(insert.later_basis(basis.version).await?.map(|later| basis.version = later).is_some())
    }
}

fn alter(table: &Table, definition: Option<Arc<Definition>>) -> Option<Prepared> {
    let alter = Change { operation: Operation::Alter, definition, ..Change::default() };
    alter.definition.is_some().then(|| Prepared::new(table, alter, None, &[]))
}

/// The version that a request's snapshots were built on.
async fn parent_of(now: &TableView, wish: &Wish) -> Result<TableView> {
    match metadata::version_shown(wish.parent(now.table().id())?) {
        parent if parent == now.version() => Ok(now.clone()),
        parent if parent < now.version() => Ok(now.table().view(Target::Version(parent)).await?),
        parent => Err(Failure::Outdated(format!("the snapshot {parent} is no version"))),
    }
}

impl Catalog {
    /// Creates a table, or only says what it would be like and where its files would go.
    pub async fn create(
        &self,
        name: &str,
        request: CreateTable,
        sender: Sender,
    ) -> Result<(TableId, Value, Option<Served>)> {
        if request.location.is_some_and(|at| !at.starts_with(&metadata::any_location(&self.lake))) {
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
        properties::check(&request.properties, &metadata.properties(), true)?;
        if request.stage_create {
            let metadata = metadata.render(&[Schema::of(&definition)?], &[]);
            self.note_staging(table, name).await?;
            return Ok((table, json!({ "metadata": metadata }), None));
        }
        lake.writer().create_table_at(table, name, definition, Change::default()).await?;
        self.caller.note_saved(name, 0);
        self.grant_to_creator(table, name).await?;
        let served = self.after_commit(&lake.table_by_id(table, name), sender).await?;
        Ok((table, served.response(sender.0), Some(served)))
    }

    /// Commits to one table, and gives its new metadata and the version that it has made.
    pub async fn commit_table(
        &self,
        name: &str,
        request: CommitTable,
        sender: Sender,
    ) -> Result<(Served, Option<Version>)> {
        let identity = Identity::of(&self.lake, &request);
        let commit = async {
            if request.requirements.iter().any(|r| matches!(r, Requirement::AssertCreate)) {
                required::check_of_no_table(&request.requirements)?;
                return self.finish_creating(name, Wish::new(request.updates)?, sender.0).await;
            }
            let now = self.view(name, &NOW).await?;
            if request.replaces() {
                self.require(Right::Manage, now.table().id(), name).await?;
                let replace = Box::pin(self.replace(&now, request, sender));
                return replace.await.map_err(Failure::of_commit);
            }
            let edit = self.edit(&now, request, sender).map_err(Failure::of_commit);
            let (edit, opened) = try_join!(edit, self.strict_openings(sender))?;
            let (made, litter) = self.finish(Vec::from_iter(edit), &opened, sender).await?;
            Ok(Saved { table: now.table().id(), made, litter })
        };
        let repeat = |table| Saved { table, made: None, litter: Vec::new() };
        let saved = commit.or_else(|failure| self.saved_before(identity, failure).map_ok(repeat));
        let Saved { table, made, litter } = saved.await?;
        let table = self.lake.table_by_id(table, name);
        let served = join!(self.after_commit(&table, sender), adopt::discard(&self.lake, litter)).0;
        Ok((served?, made))
    }

    /// Commits to all of several tables, or to none.
    pub async fn commit_tables(&self, requests: Vec<CommitTable>, sender: Sender) -> Result<()> {
        let identity = requests.iter().find_map(|request| Identity::of(&self.lake, request));
        let edits = requests.into_iter().map(|request| async move {
            let name = request.identifier.as_ref().ok_or_else(|| invalid("a table is unnamed"))?;
            self.edit(&self.view(&name.writable()?, &NOW).await?, request, sender).await
        });
        let commit = async {
            let edits = try_join_all(edits).map_err(Failure::of_commit);
            let (edits, opened) = try_join!(edits, self.strict_openings(sender))?;
            let edits = edits.into_iter().flatten().collect();
            let (_, litter) = self.finish(edits, &opened, sender).await?;
            adopt::discard(&self.lake, litter).await;
            Ok(())
        };
        commit.or_else(|failure| self.saved_before(identity, failure).map_ok(drop)).await
    }

    /// CREATE TABLE AS.
    async fn finish_creating(&self, name: &str, wish: Wish, library: Library) -> Result<Saved> {
        let id = wish.uuid.as_deref().and_then(metadata::table_of_uuid);
        let (id, schema) = id.zip(wish.schema.as_ref()).ok_or_else(|| invalid("stage it first"))?;
        self.require_to_name(name).await?;
        self.require_to_fill(id, name).await?;
        let definition = define::create(schema, None, wish.order.as_ref(), &wish.set)?;
        define::check_same(&definition, schema)?;
        wish.check_fits(&self.lake, id, &definition)?;
        let (lake, time) = (&self.lake, self.lake.logs().objects().now());
        let day = layout::cache_day(time);
        let metadata = Metadata { lake, table: id, definition: &definition, version: 0, time, day };
        properties::check(&wish.set, &metadata.properties(), true)?;
        let folder = Folder { lake, table: id };
        let shape = Shape::new(Arc::new(definition.clone()));
        let edit = folder.edit(&wish.snapshots).await?;
        edit.check_has_no_deletes()?;
        let uploads = folder.uploads(&shape, &edit).await?;
        empty_lists::check(folder, &shape, &wish, &uploads, library).await?;
        let rows = folder.adopt(&shape, &uploads).await?.files;
        let rows = self.identified(&wish, &uploads, rows.into())?;
        let created = Saved { table: id, made: None, litter: adopt::litter(&uploads) };
        match self.lake.writer().create_table_at(id, name, definition, rows).await {
            // It named a table that exists, and a batch that a stream has saved there.
            Ok(saved) if saved.replayed => Ok(created),
            Ok(saved) => {
                // Rows come in a version of their own, after the create's.
                saved.marks.iter().for_each(|mark| self.caller.note_saved(name, mark.version));
                self.grant_to_creator(id, name).await.map(|()| created)
            }
            // The id has its table, so this is a repeat, though perhaps with no snapshot to show it.
            Err(error @ Error::Conflict { .. }) => Err(Failure::Unknown(error.to_string())),
            Err(error) => Err(error.into()),
        }
    }

    /// None if the request neither changes nor requires anything.
    async fn edit(
        &self,
        now: &TableView,
        request: CommitTable,
        sender: Sender,
    ) -> Result<Option<Prepared>> {
        self.require(Right::Write, now.table().id(), now.table().name()).await?;
        let (mut wish, table) = (Wish::new(request.updates)?, now.table());
        let earlier = wish.earlier_revision(&request.requirements)?;
        let required = Required::check(request.requirements, &wish, now)?;
        if let Some(revision) = earlier {
            wish.schema = Some(self.earlier_schema(now, revision, sender).await?);
        }
        wish.check_fits(&self.lake, table.id(), now.definition())?;
        let day = layout::cache_day(self.lake.logs().objects().now());
        let shown = metadata_of(now, day).properties();
        let definition = define::revise(now.definition(), &wish, &shown)?.map(Arc::new);
        if definition.is_some() {
            self.require(Right::Manage, table.id(), table.name()).await?;
        }
        let prepared = match wish.snapshots.is_empty() {
            true => alter(table, definition),
            false => self.change_rows(now, &wish, definition, sender).await?,
        };
        Ok(match prepared {
            // The log judges a change against every later definition.
            Some(prepared) if !required.fixes_the_version() => Some(prepared),
            Some(prepared) => Some(Prepared { required: Some(required), ..prepared }),
            None if required.is_empty() => None,
            None => {
                let basis = Basis { version: now.version(), read: None, seen: None };
                Some(Prepared {
                    required: Some(required),
                    ..Prepared::unchanged(table, Some(basis))
                })
            }
        })
    }

    /// One of the schemas that a client may have been shown.
    async fn earlier_schema(
        &self,
        now: &TableView,
        revision: u32,
        sender: Sender,
    ) -> Result<Schema> {
        let shown = match sender.1.and_then(Client::frozen) {
            Some(handle) => self.mirrors.brief_at(now.table(), handle.opened).await?,
            None => self.latest_for(now, sender.0, sender.1).await?,
        };
        match shown.schema(revision) {
            Err(_) => self.mirrors.latest(now).await?.schema(revision),
            found => found,
        }
    }

    /// An append depends on nothing but its keys. Anything else depends on what its engine saw.
    async fn change_rows(
        &self,
        now: &TableView,
        wish: &Wish,
        definition: Option<Arc<Definition>>,
        (library, client): Sender,
    ) -> Result<Option<Prepared>> {
        plan::check_handle(wish, client)?;
        let shape = Shape::new(definition.as_ref().unwrap_or(now.definition()).clone());
        let folder = Folder { lake: &self.lake, table: now.table().id() };
        let edit = folder.edit(&wish.snapshots).await?;
        definition.as_ref().map_or(Ok(()), |_| edit.check_has_no_deletes())?;
        let intent = Intent::of(wish, &edit, &shape, self.lake.logs().objects().now())?;
        let uploads = folder.uploads(&shape, &edit).await?;
        seen::check_columns(now, wish, &uploads)?;
        let mut seen = Seen::of(now, wish, &uploads)?;
        let planned = plan::check_trino(now.table(), wish, &uploads, client).await?;
        self.check_order(now, wish, &uploads, client).await?;
        empty_lists::check(folder, &shape, wish, &uploads, library).await?;
        // Its query may have found by either version that its keys were free.
        let version = planned.map_or(seen.basis, |planned| planned.min(seen.basis));
        self.check_labels(now, wish, version, (library, client)).await?;
        if !edit.deletes.is_empty() {
            return self.change_by_position(now, wish, (&edit, &uploads), version).await.map(Some);
        }
        // PyIceberg's delete, its upsert's search and its append go by the table that writes.
        let is_lazy = library != Library::PyIceberg || wish.summaries(POLARS).next().is_some();
        let brings_rows =
            !matches!(intent, Intent::Append) && wish.snapshots.iter().any(|it| it.is_append());
        let sources = async {
            match is_lazy || brings_rows {
                true => self.sources(now, wish, (library, client)).await,
                false => Ok(None),
            }
        };
        let (Adopted { files, claims }, sources) =
            try_join!(folder.adopt(&shape, &uploads), sources)?;
        if edit.takes_bait {
            let (parent, shape) = (&parent_of(now, wish).await?, &shape);
            Deletion { parent, shape, edit: &edit, uploads: &uploads, claims: &claims }
                .check(wish)
                .await?;
        }
        let change = Change { definition, ..self.identified(wish, &uploads, files.into())? };
        let insert = Insert::of(now, &change, claims.clone());
        let may_upsert = wish.summaries(MERGE_INSERTS).any(|rows| rows != "0")
            || uploads.iter().any(|it| it.is_appended);
        let is_in_doubt = may_upsert && Doubt::arises_in(now, &change);
        let doubt = is_in_doubt
            .then(|| Doubt::of(now, version, intent.range_searched(wish, &edit, version)));
        let change = match intent {
            Intent::Append => {
                let append = Append { change, version, insert, doubt };
                let prepared = append.prepare(now, wish, (library, sources), &uploads);
                return prepared.await.map(Some);
            }
            Intent::Edit if edit.matched_nothing() && uploads.is_empty() => {
                return Ok(alter(now.table(), change.definition));
            }
            Intent::Edit => change,
            Intent::Overwrite(range) => Change { replaces: Some(range), ..change },
        };
        let parent = parent_of(now, wish).await?;
        edit.check_leaves_out_nothing(&parent).await?;
        nulls::check_spark(&parent, wish, &edit).await?;
        // Only PyIceberg knows its range. When it tries again, it has found that still empty.
        let is_unstated = edit.matched_nothing() && wish.summaries(REPLACES).next().is_none();
        if is_unstated && seen.basis < parent.version() {
            let is_taken = insert.as_ref().map(|insert| insert.is_taken_since(seen.basis, &parent));
            if OptionFuture::from(is_taken).await.transpose()? != Some(true) {
                seen = seen.up_to_its_move(parent.version());
            }
        }
        let only_inserts = edit.removed.is_empty() && wish.summaries(MERGE_INSERTS).count() > 0;
        if let Some(insert) = insert.as_ref().filter(|_| only_inserts) {
            append::check_keys(now, version, insert).await?;
        }
        if let Some(sources) = sources {
            // With no file, only its handle tells which load it wrote by.
            let handle = client.and_then(|it| it.handle).filter(|_| uploads.is_empty());
            let versions = (handle.map_or(version, |it| it.opened.min(version)), seen.basis);
            sources.check_rewrite(versions, &parent, (wish, &edit), (&change, insert)).await?;
        }
        let client = client.filter(|_| library == Library::Java);
        let noted = client.filter(|it| it.query.is_none()).zip(seen.moved);
        let loads = noted.map(|(client, moved)| self.loads(client, folder.table, moved));
        let loads = OptionFuture::from(loads).await.transpose()?;
        let seen = seen.knowing(client.zip(loads), wish, &edit);
        let (change, basis) = rewrite::rewrite((now, &parent), seen, &edit, claims, change).await?;
        Ok(Some(Prepared { doubt, ..Prepared::new(now.table(), change, Some(basis), &uploads) }))
    }

    /// A change that has position deletes. It rests on the oldest version that its engine may have read.
    async fn change_by_position(
        &self,
        now: &TableView,
        wish: &Wish,
        (files, uploads): (&FileEdit, &[Upload]),
        version: Version,
    ) -> Result<Prepared> {
        if wish.summaries(REPLACES).next().is_some() {
            return Err(unsupported(format!("a commit with delete files takes no {REPLACES}")));
        }
        let folder = Folder { lake: &self.lake, table: now.table().id() };
        let (parent, (positions, deletes)) =
            try_join!(parent_of(now, wish), folder.positions(files))?;
        let read = match version == parent.version() {
            true => parent.clone(),
            false => now.table().view(Target::Version(version)).await?,
        };
        let (mut edit, ()) = try_join!(
            rows::edit(&read, files, uploads, positions),
            files.check_leaves_out_nothing(&parent)
        )?;
        let change = Arc::unwrap_or_clone(edit.change.take().unwrap_or_default());
        let change = self.identified(wish, uploads, change)?;
        // A merge that inserts looks just like an update.
        let is_in_doubt = Doubt::arises_in(now, &change) && !change.add.is_empty();
        let mut prepared = Prepared::new(now.table(), change, edit.basis, uploads);
        prepared.litter.extend(deletes);
        Ok(Prepared {
            doubt: is_in_doubt.then(|| Doubt::of(now, version, Filter::ALL)),
            ..prepared
        })
    }

    /// A change with its labels, and with all by which the log will know a repeat.
    fn identified(&self, wish: &Wish, uploads: &[Upload], change: Change) -> Result<Change> {
        let now = self.lake.logs().objects().now();
        Ok(Change {
            token: wish.token()?,
            note: wish.note()?.map(Arc::new),
            idempotency_key: wish.idempotency_key(&self.lake),
            spent: uploads.iter().map(|it| FileName::of_upload(&it.path, now)).collect(),
            ..change
        })
    }

    /// Saves them all, unless a serializable table has changed since it was `opened`. Gives the first
    /// table's new version, and their litter.
    async fn finish(
        &self,
        mut prepared: Vec<Prepared>,
        opened: &[Opening],
        (library, client): Sender,
    ) -> Result<(Option<Version>, Vec<String>)> {
        if prepared.iter().all(|it| it.edit.change.is_none()) {
            return Ok((None, Vec::new()));
        }
        self.add_reads(&mut prepared, opened).await?;
        let made = self.save_or_rebase(&mut prepared).await;
        let has_ended = made.as_ref().map_or_else(Failure::is_refusal, |_| true);
        if let Some(client) = client.filter(|_| library == Library::DuckDb)
            && has_ended
            && !opened.is_empty()
        {
            // A failure can only have its next commit refused.
            self.record(client.id, Event::Committed).await.ok();
        }
        Ok((made?, prepared.into_iter().flat_map(|it| it.litter).collect()))
    }

    async fn save_or_rebase(&self, prepared: &mut [Prepared]) -> Result<Option<Version>> {
        let mut rebases = 0..MOST_REBASES;
        loop {
            let failure = match self.save(prepared).await {
                Ok(made) => return Ok(made),
                Err(failure) if failure.is_refusal() => {
                    prepared.iter().find_map(Prepared::refusal).unwrap_or(failure)
                }
                Err(failure) => failure,
            };
            let is_doubtful = matches!(
                failure,
                Failure::Outdated(_)
                    | Failure::Lake(Error::Conflict { reason: Reason::SameKey, .. })
            );
            if !is_doubtful || rebases.next().is_none() {
                return Err(failure);
            }
            let moved = try_join_all(Vec::from_iter(prepared.iter_mut().map(Prepared::rebase)));
            if !moved.await.map_err(Failure::of_commit)?.contains(&true) {
                return Err(failure);
            }
        }
    }

    async fn after_commit(&self, table: &Table, (library, client): Sender) -> Result<Served> {
        let view = table.view(Target::Latest).err_into();
        let served = view.and_then(async |view| self.latest_for(&view, library, client).await);
        served.await.map_err(|error| Failure::Unknown(error.to_string()))
    }
}

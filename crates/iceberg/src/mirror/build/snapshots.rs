//! The snapshots that a load adds, and the lists of manifests that they name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline::{Definition, Error, LiveFile};
use ledgerline_data::is_inside_int32;
use ledgerline_format::{ColumnId, Filter, layout};
use tokio_util::task::AbortOnDropHandle;

use super::{Builder, oldest_import};
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::mirror::appends::Run;
use crate::mirror::chunks::Chunk;
use crate::mirror::encode::{self, Content, DeleteFile, Entry, Manifest, Status};
use crate::mirror::history::{self, Operation, Snapshot, SnapshotId, Span, Totals};
use crate::mirror::uploads::joined;
use crate::mirror::{Dead, Mirror, bait, buckets, chunks, metadata_of};
use crate::properties::Properties;
use crate::schema::is_int;

impl Builder {
    /// Stores the snapshots of the appends.
    pub(super) async fn list_appends(self: &Arc<Self>) -> Result<Vec<Snapshot>> {
        if self.appends.files.is_none() {
            return Ok(vec![self.snapshot(self.span.id_of_appends(), Operation::Append, None)]);
        }
        try_join_all(self.appends.runs.iter().map(|run| self.list_run(run.clone()))).await
    }

    async fn list_run(self: &Arc<Self>, Run { span, time, until, files }: Run) -> Result<Snapshot> {
        let (shown, end) = (&self.appends.known()[files.clone()], files.end);
        let id = match shown.iter().any(|live| self.bundles.contains_key(&live.id)) {
            true => span.id_of_bundled_appends(shown),
            false => span.id_of_appends(),
        };
        let (oldest_import, may_widen) =
            (oldest_import(shown), may_widen(self.view.definition(), shown));
        let snapshot = self.snapshot(id, Operation::Append, oldest_import);
        let snapshot = Snapshot { time, until, may_widen, ..snapshot };
        // Spark miscounts its place in a manifest that has other files beside the new ones.
        let manifests = files.step_by(chunks::MOST_FILES).map(|first| {
            let this = self.clone();
            joined::<_, Failure>(AbortOnDropHandle::new(tokio::spawn(async move {
                let files = this.appends.known()[first..end].iter().take(chunks::MOST_FILES);
                let entries = files.map(|live| this.entry((Status::Added, id), live));
                Ok(this.manifests(id, Content::Data, entries.collect()).await)
            })))
        });
        let manifests = try_join_all(Vec::from_iter(manifests)).await?;
        let folder = layout::cache(self.view.table().id(), self.day);
        let others = Manifest::missing(format!("{folder}this-snapshot-is-not-a-version"));
        let guard = until.map(|until| {
            let (first, after) = (time.0 / 1000, until.0 / 1000 + 1);
            let advice =
                format!("/these-appends-share-a-snapshot-so-stream-from-{first}-or-{after}");
            Manifest::missing(advice).added_by(history::id_of_guard(id))
        });
        let manifests = Vec::from_iter(manifests.iter().flatten().chain([&others]).chain(&guard));
        Ok(Snapshot { list_key: Some(self.list(id, &manifests).await), ..snapshot })
    }

    /// Adds the snapshots to a mirror that has its chunks, and stores its list and its metadata.
    pub(super) async fn finish(
        &self,
        mut next: Mirror,
        appends: Vec<Snapshot>,
        gone: Vec<Entry>,
    ) -> Result<Mirror> {
        let oldest_import = self.oldest_import_of(&next)?;
        let rest = self.span.id_of_the_rest();
        let gone = self.manifests(rest, Content::Data, gone).await;
        let dropped = self.manifests(rest, Content::Deletes, self.dropped_deletes(&next)).await;
        let manifests = Vec::from_iter(manifests_of(&next.chunks).chain(&gone).chain(&dropped));
        let list_key = self.list(self.version(), &manifests).await;

        if self.version() > 0 {
            let bait = self.bait().await?;
            let list = self.list(self.version(), &[&manifests[..], &[&bait]].concat()).await;
            next.bait = Some((bait, list));
            let listed = |id, operation| self.listed(id, operation, oldest_import, &list_key);
            let mut rest = self.appends.rest.map(|operation| listed(rest, operation));
            let marks = self.marks_of_restore().await?;
            if let Some(rest) = rest.as_mut().filter(|_| !marks.is_empty()) {
                let marked = Vec::from_iter(manifests.iter().copied().chain(&marks));
                rest.list_key = Some(self.list(rest.id, &marked).await);
            }
            let totals = Some(totals(&manifests));
            let mut version = Snapshot { totals, ..listed(self.version(), Operation::Append) };
            let mut new = Vec::from_iter(appends.into_iter().chain(rest));
            for (through, labels) in self.appends.labels.iter().flatten().cloned() {
                let id = Span { after: through - 1, through, ..self.span }.id_of_labels();
                match through == self.version() {
                    true => version.labels = labels,
                    false => new.push(Snapshot { labels, ..listed(id, Operation::Replace) }),
                }
            }
            new.push(version);
            next.history = self.history(new);
        }
        self.store(next, list_key).await
    }

    /// The same for a brief mirror. It does not say what was added or removed between its versions.
    pub(super) async fn finish_briefly(
        &self,
        mut next: Mirror,
        mut snapshots: Vec<Snapshot>,
    ) -> Result<Mirror> {
        let (version, list_key) = self.whole_version(&next).await?;
        if let Some(version) = version {
            snapshots.push(version);
            next.history = history::shortened(self.history(snapshots));
        }
        self.store(next, list_key).await
    }

    /// The same for an export, which has one snapshot and stores its own metadata.
    pub(super) async fn finish_alone(&self, next: Mirror) -> Result<Mirror> {
        let (version, _) = self.whole_version(&next).await?;
        self.uploads.finish().await?;
        let history =
            Vec::from_iter(version.map(|it| Snapshot { time: self.view.timestamp(), ..it }));
        Ok(Mirror { day: self.day, history, schemas: vec![self.schema.clone()], ..next })
    }

    /// Stores the list of a mirror's chunks, and gives its snapshot, which version 0 lacks, and its key.
    async fn whole_version(&self, next: &Mirror) -> Result<(Option<Snapshot>, String)> {
        let oldest_import = self.oldest_import_of(next)?;
        let manifests = Vec::from_iter(manifests_of(&next.chunks));
        let list_key = self.list(self.version(), &manifests).await;
        let version = self.listed(self.version(), Operation::Append, oldest_import, &list_key);
        let version = Snapshot { totals: Some(totals(&manifests)), ..version };
        Ok(((self.version() > 0).then_some(version), list_key))
    }

    fn oldest_import_of(&self, next: &Mirror) -> Result<Option<u32>> {
        let oldest = next.chunks.iter().filter_map(|chunk| chunk.oldest_import).min();
        self.is_mapped(oldest).then_some(oldest).ok_or_else(|| {
            unsupported(
                "a column's name was reused after files were imported, and engines would misread them",
            )
        })
    }

    fn is_mapped(&self, oldest_import: Option<u32>) -> bool {
        oldest_import.is_none_or(|revision| revision >= self.view.definition().reads_from_revision)
    }

    /// A snapshot that has all the version's rows.
    fn listed(
        &self,
        id: SnapshotId,
        operation: Operation,
        oldest_import: Option<u32>,
        list_key: &str,
    ) -> Snapshot {
        Snapshot {
            list_key: Some(list_key.to_owned()),
            // A stream from the commit's very time starts at the newest snapshot of that time.
            time: self.view.timestamp() + Duration::from_millis(1),
            ..self.snapshot(id, operation, oldest_import)
        }
    }

    /// The old mirror's snapshots that engines can still read, and then these.
    fn history(&self, new: Vec<Snapshot>) -> Vec<Snapshot> {
        let usable = |it: &Snapshot| {
            let is_readable = self.keeps_history || it.version > self.span.after;
            is_readable && it.day + 1 >= self.day && self.is_mapped(it.oldest_import)
        };
        let definition = self.view.definition();
        let old = self.old.history.iter().map(|it| it.widened(&self.widened, definition));
        let mut old = Vec::from_iter(old);
        // A commit that was not read may have given any label a later value.
        if self.appends.labels.is_none() {
            old.iter_mut().for_each(|it| it.labels.clear());
        }
        history::extend(&old, new, usable)
    }

    /// Stores the metadata of a mirror that has its history, and waits for all the puts.
    async fn store(&self, mut next: Mirror, list_key: String) -> Result<Mirror> {
        let is_used = |id| next.history.iter().any(|snapshot| snapshot.revision == id);
        let schemas = self.old.schemas.iter().filter(|schema| is_used(schema.schema_id));
        let schemas = BTreeMap::from_iter(schemas.chain([&self.schema]).map(|s| (s.schema_id, s)));
        next.schemas = schemas.into_values().cloned().collect();

        let metadata = metadata_of(&self.view, self.day).render(&next.schemas, &next.history);
        let (metadata_key, metadata) = (self.new_key("metadata.json"), metadata.to_string());
        self.uploads.start(&metadata_key, metadata.into_bytes()).await;
        self.check_in_time(self.uploads.finish().await?).await?;
        let (lake_uri, version) = (self.view.table().lake().uri().to_owned(), self.version());
        Ok(Mirror {
            lake_uri,
            version,
            time: self.view.timestamp(),
            day: self.day,
            metadata_key,
            list_key,
            names_shown_keys: true,
            is_brief: self.is_brief,
            beside_nulls: self.beside_nulls.clone(),
            ..next
        })
    }

    /// Manifests hold bounds, and so values. If this load was paused for so long that their version is
    /// gone, they may have come after the table's last daily vacuum.
    async fn check_in_time(&self, stored: Vec<String>) -> Result<()> {
        let (table, version) = (self.view.table(), self.version());
        let (logs, objects) = (table.lake().logs(), table.lake().logs().objects());
        if layout::cache_day(objects.now()) <= layout::cache_day(self.view.timestamp()) {
            return Ok(());
        }
        let is_kept = match logs.settled_or_stopped(&logs.log(table.id())).await {
            Err(Error::NotFound(_)) => false,
            head => {
                let state = &head?.state;
                version >= state.swept.oldest
                    || state.table.pins.values().any(|pin| pin.mark.version == version)
            }
        };
        if is_kept {
            return Ok(());
        }
        objects.delete(&stored).await?;
        Err(Error::Expired(format!("version {version} of {:?} has expired", table.name())).into())
    }

    /// The manifest of [the bait](bait), which is stored unless the old mirror's still does.
    async fn bait(&self) -> Result<Manifest> {
        if let Some((old, _)) = self.old.bait.as_ref().filter(|_| self.reuses_manifests) {
            return Ok(old.clone());
        }
        let (table, encoded) = (self.view.table(), bait::encode(self.view.shape()));
        let (stem, encoded) =
            (bait::stem(table.id(), self.day, self.schema.schema_id), encoded.map_err(invalid)?);
        let (file, list) = (format!("{stem}.parquet"), format!("{stem}.avro"));
        let entry = Entry::empty(format!("{}{file}", table.lake().uri()), encoded.len() as u64);
        let (manifest, listed) =
            Manifest::encode(list.clone(), (0, 1), (&self.schema, &[]), Content::Data, &[entry]);
        self.uploads.start(&file, encoded.into()).await;
        self.uploads.start(&list, listed).await;
        Ok(manifest)
    }

    /// If the table was restored since the old mirror: a new delete file in each partition, which deletes no row.
    ///
    /// Iceberg cannot say that dead rows are back, so an engine would move a rewrite past the
    /// restore and take rows that it never read. It does look for new deletes, and then gives up.
    async fn marks_of_restore(&self) -> Result<Vec<Manifest>> {
        let (lake, Span { after, through, .. }) = (self.view.table().lake(), self.span);
        if after == 0 || self.appends.rest != Some(Operation::Overwrite) {
            return Ok(Vec::new());
        }
        let head = lake.logs().settled(&lake.logs().log(self.view.table().id())).await?;
        if head.state.table.restores.range(after + 1..=through).next().is_none() {
            return Ok(Vec::new());
        }
        let encoded = encode::delete_file("/no-file", &[0]).map_err(invalid)?;
        let (key, bytes) = (self.new_key("the-table-was-restored.parquet"), encoded.len() as u64);
        self.uploads.start(&key, encoded).await;
        let path = format!("{}{key}", lake.uri());
        let file = DeleteFile { key, bytes, rows: 1, version: through };
        let (definition, mut partitions) = (self.view.definition(), BTreeSet::from([None]));
        if !buckets::fields(definition).is_empty() {
            let files = self.view.files(&Filter::ALL).await?;
            partitions.extend(files.iter().map(|live| self.partition(live)));
        }
        let entry = || Entry::deletes(self.status(true), path.clone(), &file, String::new());
        let entries = partitions.into_iter().map(|it| entry().of_any_file().within(it)).collect();
        Ok(self.manifests(self.span.id_of_the_rest(), Content::Deletes, entries).await)
    }

    /// The old mirror's delete files that have no successor, unless only compaction has taken them.
    ///
    /// Spark's changelog takes every row of a removed file for newly deleted. These tell it that
    /// some were dead already, and it then gives up, as it does on any table of Iceberg's.
    fn dropped_deletes(&self, next: &Mirror) -> Vec<Entry> {
        if self.appends.rest <= Some(Operation::Replace) {
            return Vec::new();
        }
        let deleted = (Status::Deleted, self.span.id_of_the_rest());
        let dropped = self.old.dead.iter().filter_map(|(id, dead)| match dead {
            Dead::Some(file) if !matches!(next.dead.get(id), Some(Dead::Some(_))) => Some(file),
            _ => None,
        });
        let path = |file: &DeleteFile| format!("{}{}", self.view.table().lake().uri(), file.key);
        dropped.map(|file| Entry::deletes(deleted, path(file), file, "/gone".into())).collect()
    }

    /// One that has no list of manifests yet.
    fn snapshot(
        &self,
        id: SnapshotId,
        operation: Operation,
        oldest_import: Option<u32>,
    ) -> Snapshot {
        Snapshot {
            id,
            version: self.version(),
            time: self.view.timestamp(),
            until: None,
            day: self.day,
            revision: self.schema.schema_id,
            oldest_import,
            operation,
            list_key: None,
            totals: None,
            may_widen: Vec::new(),
            is_narrow: false,
            labels: Properties::new(),
        }
    }

    /// Stores a list of manifests, and gives its key.
    async fn list(&self, snapshot: SnapshotId, manifests: &[&Manifest]) -> String {
        let (key, lake) = (self.new_key("list.avro"), self.view.table().lake());
        let list = encode::manifest_list(lake.uri(), (snapshot, self.version()), manifests);
        self.uploads.start(&key, list).await;
        key
    }
}

fn manifests_of(chunks: &[Chunk]) -> impl Iterator<Item = &Manifest> {
    chunks.iter().flat_map(|chunk| chunk.data.iter().chain(&chunk.deletes))
}

fn may_widen(definition: &Definition, files: &[LiveFile]) -> Vec<ColumnId> {
    let narrow = definition.fields.iter().filter(|field| is_int(&field.kind)).map(|field| field.id);
    narrow.filter(|id| files.iter().all(|live| is_inside_int32(&live.file, *id))).collect()
}

fn totals(manifests: &[&Manifest]) -> Totals {
    let total = |content| {
        let live = manifests.iter().filter(|m| m.content() == content).map(|m| m.live());
        live.fold((0, 0), |sum, (files, rows)| (sum.0 + files, sum.1 + rows))
    };
    let ((data_files, rows), (delete_files, dead_rows)) =
        (total(Content::Data), total(Content::Deletes));
    Totals { data_files, rows, delete_files, dead_rows }
}

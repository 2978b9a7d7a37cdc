//! Leaving no table with a version or a pin whose files are gone.
//!
//! A log that loses a vacuum's records offers again the versions whose files that vacuum deleted. If it
//! has also lost the commits that replaced those files, its latest version is among them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use futures::{FutureExt, TryStreamExt};
use ledgerline_bucket::Hedging::Normal;
use ledgerline_bucket::Objects;
use ledgerline_cleanup::steps::{Listing, queued};
use ledgerline_commit::Edit;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Action, Basis, Change, Checkpoint, Commit, Error, Fence, Filter, IdSet, LiveFile, Mark,
    Operation, Pin, Reference, Referrer, Result, TableId, Version,
};
use ledgerline_log::{Head, Log, Logs, Target};

use super::losses::NAMED_FILES;
use super::{Repair, each};

/// Cleanup that runs meanwhile takes files away, and then the search begins again.
const TRIES: usize = 8;

/// What a table lacks.
#[derive(Default)]
struct Lack {
    /// The keys of the files that are gone.
    keys: BTreeSet<String>,
    /// Those that its latest version has.
    live: Vec<LiveFile>,
    /// The last commit that removed any of the others.
    whole_from: Option<Mark>,
    /// The last commit that lacks a set, and the first checkpoint that does without it.
    set: Option<(Version, Option<Checkpoint>)>,
    /// The pins that cannot be read.
    pins: Vec<Pin>,
    /// The listed files that no version or pin has. A lost commit may have added them.
    strays: BTreeSet<String>,
}

/// One look for a table's files.
struct Search<'a> {
    objects: &'a Objects,
    table: TableId,
    head: &'a Head,
    listed: BTreeSet<String>,
    lack: Lack,
}

impl Search<'_> {
    /// Those of the files that are gone. A listing may lag, so only a get shows that.
    async fn gone(&mut self, files: Vec<LiveFile>) -> Result<Vec<LiveFile>> {
        let (objects, mut unlisted) = (self.objects, Vec::new());
        for mut live in files {
            let Some(key) = live.file.location.key(self.table) else { continue };
            self.lack.strays.remove(&key);
            self.head.floors.forget_trimmed_place(&mut live.file);
            if live.file.place().is_none() && !self.listed.contains(&key) {
                unlisted.push((key, live));
            }
        }
        let look = |(key, live): (String, LiveFile)| async move {
            Ok(objects.get(&key, Some(0..1), Normal).await?.is_none().then_some((key, live)))
        };
        let gone = each(unlisted.into_iter().map(look)).await?;
        let (keys, files): (Vec<_>, _) = gone.into_iter().flatten().unzip();
        self.lack.keys.extend(keys);
        Ok(files)
    }

    async fn sets(&mut self, commits: &[Commit]) -> Result<()> {
        for Commit { mark, change, .. } in commits {
            let key = |name| layout::file(self.table.into(), Area::Sets, name);
            let sets =
                Referrer::Change(change).references().into_iter().filter_map(|it| match it {
                    Reference::Set(set) => Some(set.files()),
                    // `gone` looks for these, by the versions that have them.
                    Reference::Data(_) => None,
                    // No change has any.
                    Reference::Piece(_) | Reference::WriteSet(_) | Reference::Snapshot(_) => None,
                });
            for key in Vec::from_iter(sets.flatten().map(key)) {
                if !self.listed.contains(&key)
                    && self.objects.get(&key, Some(0..1), Normal).await?.is_none()
                {
                    self.lack.keys.insert(key);
                    self.lack.set = Some((mark.version, None));
                }
            }
        }
        Ok(())
    }

    /// Finds the first checkpoint from which no set is missing.
    async fn pass_lost_sets(&mut self, log: &Log) -> Result<()> {
        let Some((version, covering)) = &mut self.lack.set else { return Ok(()) };
        let before = log.checkpoint_where(self.head, |it| it.mark.version < *version).await?;
        let next = before.map_or(0, |it| it.number) + 1;
        let next = log.checkpoint_where(self.head, |it| it.number <= next).await?;
        *covering = next.filter(|it| it.mark.version >= *version);
        let marks = self.lack.whole_from.into_iter().chain(covering.map(|it| it.mark));
        self.lack.whole_from = marks.max_by_key(|it| it.version);
        Ok(())
    }

    async fn versions(&mut self, logs: &Logs) -> Result<()> {
        let (head, log) = (self.head, logs.log(self.table));
        let (oldest, latest) = (head.state.fence.oldest, head.state.table.mark.version);
        if head.state.table.dropped && oldest >= latest {
            return Ok(());
        }
        let start = log.checkpoint_where(head, |it| it.mark.version <= oldest).await?;
        let base = log.base(start).await?;
        let first = start.filter(|_| base.definition.is_some()).map_or(0, |it| it.mark.version + 1);
        let tail = log.commits(head, first..=oldest).try_concat().await?;
        let files = logs.manifests().files(self.table, &base.manifest, &tail, &Filter::ALL).await?;
        let mut live = self.gone(files).await?;
        self.sets(&tail).await?;
        let mut later = pin!(log.commits(head, oldest.saturating_add(1)..=latest));
        while let Some(commits) = later.try_next().await? {
            self.sets(&commits).await?;
            for commit in commits {
                if live.extract_if(.., |it| commit.change.remove.contains(it.id)).count() > 0 {
                    self.lack.whole_from = Some(commit.mark);
                }
                let added = commit.added().chain(commit.change.revive.clone()).collect();
                live.extend(self.gone(added).await?);
            }
        }
        self.lack.live = live;
        self.pass_lost_sets(&log).await
    }

    async fn pins(&mut self, logs: &Logs) -> Result<()> {
        let (table, log) = (self.table, logs.log(self.table));
        for pin in Vec::from_iter(self.head.state.table.pins.values().cloned()) {
            let files = async {
                let view = logs.pinned(&log, &pin).await?;
                logs.manifests().files(table, &view.base.manifest, &[], &Filter::ALL).await
            };
            let is_whole = match files.await {
                Err(Error::Corrupt { key, .. }) => {
                    self.lack.keys.insert(key);
                    false
                }
                files => self.gone(files?).await?.is_empty(),
            };
            self.lack.pins.extend((!is_whole).then_some(pin));
        }
        Ok(())
    }
}

async fn lack_at(logs: &Logs, table: TableId, head: &Head) -> Result<Lack> {
    let objects = logs.objects();
    let mut listed = Listing::all(table.into(), "data/").keys(objects).await?;
    listed.retain(|key| Objects::shown_file(key).is_none());
    let waiting = queued(&head.state).flat_map(|it| &it.add);
    let strays = &listed - &waiting.filter_map(|it| it.location.key(table)).collect();
    listed.extend(Listing::all(table.into(), "sets/").keys(objects).await?);
    let mut search =
        Search { objects, table, head, listed, lack: Lack { strays, ..Lack::default() } };
    search.versions(logs).await?;
    search.pins(logs).await?;
    Ok(search.lack)
}

/// None if the table has all its files.
async fn find_lack(logs: &Logs, table: TableId) -> Result<Option<(Arc<Head>, Lack)>> {
    let log = logs.log(table);
    let progress = |it: &Head| (it.state.fence, it.floors.count, it.state.table.pins.clone());
    let search = async {
        for _ in 0..TRIES {
            let head = logs.settled_or_stopped(&log).await?;
            if head.state.table.definition.is_none() {
                return Ok(None);
            }
            let lack = lack_at(logs, table, &head).await;
            if lack.as_ref().is_ok_and(|it| it.keys.is_empty()) {
                return Ok(None);
            } else if progress(&*log.refresh().await?) == progress(&head) {
                return Ok(Some((head, lack?)));
            }
        }
        Err(super::another_writer())
    };
    match Box::pin(search).await {
        Err(Error::NotFound(_)) => Ok(None),
        found => found,
    }
}

impl Repair {
    pub(super) async fn check_files(&mut self) -> Result<()> {
        let search = |&table: &TableId| find_lack(&self.logs, table).map(move |it| Ok((table, it)));
        for (table, found) in each(self.heads.keys().map(search)).await? {
            let (head, lack) = match found {
                Ok(Some((head, lack))) => (head, lack),
                Ok(None) => continue,
                Err(error @ Error::Corrupt { .. }) if !self.shortened.contains(&table.into()) => {
                    self.report.unrepaired.push(format!("{}: {error}", self.label(table)));
                    continue;
                }
                Err(error) => return Err(error),
            };
            let gone = format!("{} lacks {}", self.label(table), some_of(&lack.keys));
            if self.logs.objects().is_backup() {
                // To add to its log would end the backup.
                self.report.unrepaired.push(format!("{gone}: run `backup` again"));
                continue;
            }
            let id = format!("{}@files-{}", layout::home(table.into()), lack.keys.len());
            if let Some((version, None)) = lack.set {
                let what = format!(
                    "{gone}, and no checkpoint stands in for the sets of its version {version}: put \
                     them back from a backup, or else drop the table"
                );
                self.strand(table, &id, what);
                continue;
            }
            let costs = self.costs(&head, &lack).await?;
            if !costs.is_empty() {
                let what = format!(
                    "{gone}. Unless you put them back from a backup, {}",
                    costs.join(", and ")
                );
                // A table whose log is whole does not hold up the repair of the others.
                if !self.shortened.contains(&table.into()) && !self.give_up.contains(&id) {
                    self.report.unrepaired.push(match lack.live.is_empty() {
                        true => {
                            format!("{what}. Accept this with `ledgerline repair --give-up {id}`")
                        }
                        // A backup would follow a commit that gave these up, and delete its copies.
                        false => format!("{gone}: put them back from a backup"),
                    });
                    continue;
                } else if !self.gives_up(&id, &what) {
                    continue;
                }
            }
            self.do_without(table, lack).await?;
        }
        Ok(())
    }

    /// What it costs to do without the files, beyond what any vacuum would take.
    async fn costs(&self, head: &Head, lack: &Lack) -> Result<Vec<String>> {
        let (table, objects, mut costs) = (&head.state.table, self.logs.objects(), Vec::new());
        let named = ledgerline_cleanup::pins(&self.logs).await?;
        let retention = table.definition.as_ref().map(|it| it.retention).unwrap_or_default();
        let is_wanted = |from: &Mark| {
            objects.now_to_expire_by().since(from.time) < retention
                || table.subscribers.values().any(|it| it.version < from.version)
        };
        if !lack.live.is_empty() {
            let rows: u64 = lack.live.iter().map(|it| it.file.rows).sum();
            costs.push(match table.dropped {
                true => "it cannot be undropped".to_owned(),
                false => format!("up to {rows} rows leave it, and all its earlier versions expire"),
            });
            if !lack.strays.is_empty() {
                costs.push(format!(
                    "a vacuum deletes {}, to which a lost commit may have moved rows, so copy \
                     them out first",
                    some_of(&lack.strays)
                ));
            }
        } else if let Some(from) = lack.whole_from.filter(is_wanted) {
            costs.push(format!("its versions before {} expire", from.version));
        }
        let broken = named.iter().filter(|(_, it)| lack.pins.iter().any(|pin| pin.id == it.id));
        costs.extend(broken.map(|(name, _)| format!("the pin {name:?} no longer holds it")));
        Ok(costs)
    }

    async fn do_without(&mut self, table: TableId, lack: Lack) -> Result<()> {
        let (log, label) = (self.logs.log(table), self.label(table));
        let mut oldest = lack.whole_from.map(|it| it.version);
        if !lack.live.is_empty() {
            oldest = Some(self.remove_files(table, &lack.live).await?);
        }
        let mut steps = Vec::from_iter(lack.pins.iter().map(|pin| {
            let what = format!("a pin of version {} of {label} is released", pin.mark.version);
            (Action::Unpin(pin.id), what)
        }));
        if let Some(oldest) = oldest {
            let head = self.logs.settled(&log).await?;
            let revision = head.state.table.definition.as_ref().map(|it| it.revision);
            let checkpoint = lack.set.and_then(|(_, it)| it).map_or(0, |it| it.number);
            let fence = Action::Fence(Fence { oldest, checkpoint, revision, ..Fence::default() });
            steps.push((fence, format!("the versions of {label} before {oldest} are expired")));
        }
        for (action, what) in steps {
            self.writer.record(table.into(), action).await?.map_err(|_| super::another_writer())?;
            self.did(format!("{what}, as files are gone"));
        }
        self.heads.insert(table, log.refresh().await?);
        Ok(())
    }

    /// Gives the first version that does not have the files.
    async fn remove_files(&self, table: TableId, gone: &[LiveFile]) -> Result<Version> {
        let head = self.logs.settled(&self.logs.log(table)).await?;
        if head.state.table.dropped {
            return Ok(head.state.table.mark.version);
        }
        let view = self.logs.view(table, Target::Latest).await?;
        let remove = IdSet::from_iter(gone.iter().map(|it| it.id));
        let mut kept = view.files(&Filter::ALL).await?;
        kept.retain(|it| !remove.contains(it.id));
        let Some(retire) = dead_in(gone, &kept, &view.dead_rows(&[0..=u64::MAX]).await?) else {
            let key = gone[0].file.location.key(table).unwrap_or_default();
            let problem =
                "it is lost, and nothing else tells which deleted rows it had: put it back";
            return Err(Error::corrupt(&key, problem));
        };
        let change = Change {
            operation: Operation::Overwrite,
            remove,
            retire: ledgerline_manifest::attach_ids(self.logs.objects(), table, retire).await?,
            taken: Vec::from_iter(
                gone.iter().map(|it| it.file.bounds.clone()).reduce(|a, b| a.union(&b)),
            ),
            replaces: Some(Filter::ALL),
            ..Change::default()
        };
        let basis = Some(Basis { version: view.mark.version, read: None, seen: None });
        let edit = Edit { table, name: table.to_string(), change: Some(Arc::new(change)), basis };
        Ok(self.writer.commit(vec![edit]).await?.marks[0].version)
    }
}

/// The dead rows of the files that are `gone`. None if one of them may as well lie in a `kept` file.
fn dead_in(gone: &[LiveFile], kept: &[LiveFile], dead: &IdSet) -> Option<IdSet> {
    let within = |files: &[LiveFile], is_certain: bool| {
        let mut ids = IdSet::new();
        for live in files {
            let range = live.row_range();
            if is_certain == (range.end() - range.start() < live.file.rows) {
                ids.insert_range(range);
            }
        }
        ids & dead
    };
    let certain = within(gone, true);
    let likely = within(gone, false) - within(kept, true) - &certain;
    likely.is_disjoint(&within(kept, false)).then(|| certain | likely)
}

fn some_of(keys: &BTreeSet<String>) -> String {
    format!("{} files (such as {:?})", keys.len(), Vec::from_iter(keys.iter().take(NAMED_FILES)))
}

//! Lakes, transactions and snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::time::Duration;

use ledgerline::grants::{Grant, On, right_named};
use ledgerline::{
    BackupOptions, Isolation, Options, Surroundings, TableId, TableOptions, Time, UpgradeOptions,
    VacuumOptions,
};
use ledgerline_adopt::ImportOptions;
use ledgerline_adopt::{AdoptOptions, adopt};
use ledgerline_cli::Progress;
use ledgerline_format::Site;
use ledgerline_sql::Session;
use pyo3::prelude::*;

use crate::capsule::{Capsule, import_schema};
use crate::errors::{commit_id, raise};
use crate::read::{Source, View};
use crate::runtime::{Local, Threads, run, wait};
use crate::sql::{Inputs, sql};
use crate::table::Table;
use crate::values::{self, Commit, Labels, Token, json, variant};
use crate::views::Names;
use crate::write::Writer;

#[pyclass(frozen, module = "ledgerline._native")]
pub struct Lake {
    lake: Local<ledgerline::Lake>,
    threads: &'static Threads,
    /// A forked process opens the lake again by these.
    surroundings: Surroundings,
    /// Kept apart from `lake`, which a forked process may not touch.
    site: Site,
}

fn set_grants(
    py: Python<'_>,
    lake: &ledgerline::Lake,
    grants: &[Grant],
    revokes: bool,
) -> PyResult<()> {
    if revokes { run(py, lake.revoke(grants)) } else { run(py, lake.grant(grants)) }
}

/// The variables that name a handle's proxies and certificates.
type WayOut = BTreeMap<String, Option<OsString>>;

/// What a handle takes from an earlier one.
#[derive(FromPyObject)]
enum Parent<'py> {
    InMemory(PyRef<'py, Lake>),
    Pickled(WayOut),
}

#[pymethods]
impl Lake {
    #[new]
    #[allow(clippy::too_many_arguments, reason = "they are Python's keywords")]
    fn new(
        py: Python<'_>,
        parent: Option<Parent<'_>>,
        uri: &str,
        create: Option<bool>,
        storage_options: BTreeMap<String, String>,
        via: &str,
        timeout: Option<Duration>,
        hedge: bool,
        allow_imports: Option<Vec<String>>,
        cache: Option<&str>,
        memory_limit: Option<&str>,
    ) -> PyResult<Self> {
        ledgerline_cli::log_if_asked();
        let (via, defaults) = (via.parse().map_err(raise)?, Options::default());
        let timeout = timeout.unwrap_or(defaults.timeout);
        let create = create.unwrap_or(defaults.create);
        let mut options =
            Options { create, storage_options, allow_imports, via, timeout, hedge, ..defaults };
        let size = |text: Option<&str>| text.map(ledgerline::parse_size).transpose().map_err(raise);
        (options.cache, options.memory_limit) = (size(cache)?, size(memory_limit)?);
        let surroundings = match parent {
            Some(Parent::InMemory(lake)) => lake.surroundings.clone(),
            Some(Parent::Pickled(way_out)) => Surroundings::now().with_way_out(way_out),
            None => Surroundings::now(),
        };
        options.surroundings = Some(surroundings.clone());
        let threads = Threads::get(py)?;
        let _entered = threads.runtime.enter();
        // With the GIL held, as it is during a fork, so that a child finds nothing locked.
        options.share_with_handles_on(uri);
        let lake = run(py, async { ledgerline::Lake::open(uri, options) })?;
        Ok(Self { site: lake.site(), lake: Local::new(lake), threads, surroundings })
    }

    fn ready(&self, py: Python<'_>) -> PyResult<()> {
        run(py, self.lake.get()?.ready())
    }

    fn uri(&self) -> PyResult<&str> {
        Ok(self.lake.get()?.uri())
    }

    fn endpoints(&self) -> BTreeSet<u64> {
        self.site.endpoints.clone()
    }

    fn is_at(&self, endpoints: BTreeSet<u64>) -> bool {
        self.site.is_same(&Site { endpoints, ..self.site.clone() })
    }

    fn way_out(&self) -> WayOut {
        self.surroundings.way_out()
    }

    fn address(&self) -> PyResult<&str> {
        Ok(self.lake.get()?.address())
    }

    #[allow(clippy::too_many_arguments, reason = "they are Python's keywords")]
    fn create_table(
        &self,
        name: &str,
        schema: &Capsule<'_>,
        partition_by: Vec<String>,
        key: Vec<String>,
        retention: Option<Duration>,
        grace: Option<Duration>,
        isolation: &str,
        properties: BTreeMap<String, String>,
        exist_ok: bool,
        replace: bool,
        labels: Labels,
    ) -> PyResult<u64> {
        let isolation: Isolation = variant(isolation)?;
        let given = |options: &mut TableOptions| {
            (options.partition_by, options.key) = (partition_by, key);
            options.retention = retention.unwrap_or(options.retention);
            options.grace = grace.unwrap_or(options.grace);
            options.isolation = isolation.max(options.isolation);
            options.properties.extend(properties);
        };
        let (py, schema) = (schema.py(), import_schema(schema)?);
        let lake = self.labelled(labels)?;
        if replace {
            let to = lake.reserve_or_replace(name, &schema, given);
            return Ok(run(py, async { to.await?.fill(Vec::new()).await })?.id.table.0);
        }
        let mut options = TableOptions::default();
        given(&mut options);
        let table = match exist_ok {
            true => run(py, lake.ensure_table(name, &schema, &options))?,
            false => run(py, lake.create_table(name, &schema, &options))?,
        };
        Ok(table.id().0)
    }

    fn names(&self) -> PyResult<Names> {
        Ok(Names(Local::new(self.lake.get()?.clone())))
    }

    fn sql(&self, py: Python<'_>, text: &str, inputs: &Inputs) -> PyResult<Source> {
        sql(py, Session::new(self.lake.get()?.clone()), text, inputs)
    }

    fn table_id(&self, py: Python<'_>, name: &str) -> PyResult<u64> {
        Ok(run(py, self.lake.get()?.table(name))?.id().0)
    }

    fn table(&self, id: u64, name: &str) -> PyResult<Table> {
        Ok(Table(Local::new(self.lake.get()?.table_by_id(TableId(id), name))))
    }

    fn tables(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        let tables = run(py, self.lake.get()?.tables())?;
        Ok(tables.iter().map(|table| table.name().to_owned()).collect())
    }

    fn rename_table(&self, py: Python<'_>, old: &str, new: &str) -> PyResult<()> {
        run(py, self.lake.get()?.rename_table(old, new))
    }

    fn drop_table(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        run(py, self.lake.get()?.drop_table(name))
    }

    fn dropped(&self, py: Python<'_>) -> PyResult<String> {
        json(run(py, self.lake.get()?.dropped())?)
    }

    fn undrop_table(
        &self,
        py: Python<'_>,
        name: &str,
        to: Option<&str>,
    ) -> PyResult<(u64, String)> {
        let table = run(py, self.lake.get()?.undrop_table(name, to))?;
        Ok((table.id().0, table.name().to_owned()))
    }

    fn resolve(&self, py: Python<'_>, id: &str) -> PyResult<Option<Commit>> {
        Ok(run(py, self.lake.get()?.resolve(commit_id(id).map_err(raise)?))?.map(values::commit))
    }

    fn transaction(
        &self,
        isolation: &str,
        on_conflict: &str,
        labels: Labels,
    ) -> PyResult<Transaction> {
        let on_conflict = on_conflict.parse().map_err(raise)?;
        let transaction = self.labelled(labels)?.transaction_with(variant(isolation)?, on_conflict);
        Ok(Transaction(Local::new(transaction.map_err(raise)?)))
    }

    fn snapshot(
        &self,
        py: Python<'_>,
        names: Option<Vec<String>>,
        as_of: Option<i64>,
    ) -> PyResult<Snapshot> {
        let snapshot = run(py, self.lake.get()?.snapshot(names.as_deref(), as_of.map(Time)))?;
        Ok(Snapshot(Local::new(snapshot)))
    }

    fn snapshot_at_barrier(
        &self,
        py: Python<'_>,
        names: Option<Vec<String>>,
    ) -> PyResult<Snapshot> {
        Ok(Snapshot(Local::new(run(py, self.lake.get()?.snapshot_at_barrier(names.as_deref()))?)))
    }

    fn pinned(&self, py: Python<'_>, pin: &str, names: Option<Vec<String>>) -> PyResult<Snapshot> {
        Ok(Snapshot(Local::new(run(py, self.lake.get()?.pinned(pin, names.as_deref()))?)))
    }

    fn pins(&self, py: Python<'_>) -> PyResult<String> {
        json(run(py, self.lake.get()?.pins())?)
    }

    fn set_rights(
        &self,
        py: Python<'_>,
        rights: Vec<String>,
        on: (Vec<String>, Vec<String>, bool),
        to: (Vec<String>, Vec<String>),
        revokes: bool,
    ) -> PyResult<()> {
        let rights: Result<Vec<_>, _> = rights.iter().map(|it| right_named(it)).collect();
        let on = On::all(on.0, on.1, on.2);
        let grants = Grant::rights(&rights.map_err(raise)?, &on, &to.0, &to.1);
        set_grants(py, self.lake.get()?, &grants, revokes)
    }

    fn set_members(
        &self,
        py: Python<'_>,
        group: &str,
        users: Vec<String>,
        revokes: bool,
    ) -> PyResult<()> {
        set_grants(py, self.lake.get()?, &Grant::members(group, &users), revokes)
    }

    fn grants(&self, py: Python<'_>) -> PyResult<String> {
        json(run(py, self.lake.get()?.grants())?)
    }

    fn grant_history(&self, py: Python<'_>) -> PyResult<String> {
        json(run(py, self.lake.get()?.grant_history())?)
    }

    fn confirm_grants(&self, py: Python<'_>) -> PyResult<()> {
        run(py, self.lake.get()?.confirm_grants())
    }

    fn unpin(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        run(py, self.lake.get()?.unpin(name))
    }

    #[allow(clippy::too_many_arguments, reason = "they are Python's keywords")]
    fn import_files(
        &self,
        py: Python<'_>,
        table: &str,
        folder: Option<&str>,
        files: Vec<String>,
        only_new: bool,
        trust_listing: bool,
        trust_nulls: bool,
        labels: Labels,
    ) -> PyResult<String> {
        let options =
            ImportOptions { only_new, trust_listing, trust_nulls, ..ImportOptions::default() };
        let progress = Progress::new("importing").callback();
        let lake = self.labelled(labels)?;
        json(match folder {
            Some(folder) => {
                run(py, ledgerline_adopt::import(&lake, table, folder, &options, progress))?
            }
            None => {
                run(py, ledgerline_adopt::import_files(&lake, table, &files, &options, progress))?
            }
        })
    }

    #[allow(clippy::too_many_arguments, reason = "they are Python's keywords")]
    fn adopt(
        &self,
        py: Python<'_>,
        table: &str,
        source: &str,
        key: Vec<String>,
        partition_types: &Capsule<'_>,
        trust_listing: bool,
        moved: bool,
        settings_only: bool,
        labels: Labels,
    ) -> PyResult<String> {
        let partition_types =
            import_schema::<arrow::datatypes::Schema>(partition_types)?.fields().clone();
        let mut options =
            AdoptOptions { partition_types, trust_listing, moved, ..AdoptOptions::default() };
        (options.table.key, options.settings_only) = (key, settings_only);
        let (lake, progress) = (self.labelled(labels)?, Progress::new("adopting").callback());
        json(run(py, adopt(&lake, table, source, &options, &progress))?)
    }

    fn vacuum(
        &self,
        py: Python<'_>,
        dry_run: bool,
        full: bool,
        trust_clock: bool,
    ) -> PyResult<String> {
        let progress = Progress::new("vacuuming").callback();
        let (lake, options) = (self.lake.get()?, VacuumOptions { dry_run, full, trust_clock });
        json(run(py, lake.vacuum(options, progress))?)
    }

    fn upgrade(&self, py: Python<'_>, take_over: bool, dry_run: bool) -> PyResult<String> {
        let progress = Progress::new("upgrading").callback();
        json(run(py, self.lake.get()?.upgrade(UpgradeOptions { take_over, dry_run }, progress))?)
    }

    fn verify(&self, py: Python<'_>) -> PyResult<String> {
        json(run(py, self.lake.get()?.verify(Progress::new("verifying").callback()))?)
    }

    fn backup(
        &self,
        py: Python<'_>,
        place: &Self,
        requests_per_second: Option<u64>,
        bytes_per_second: Option<u64>,
        leave_outside: bool,
        moved: bool,
    ) -> PyResult<String> {
        let usual = BackupOptions::default();
        let options = BackupOptions {
            requests_per_second: requests_per_second.unwrap_or(usual.requests_per_second),
            bytes_per_second: bytes_per_second.unwrap_or(usual.bytes_per_second),
            leave_outside,
            moved,
        };
        let (lake, place) = (self.lake.get()?, place.lake.get()?);
        let progress = Progress::new("backing up").callback();
        json(run(py, async { lake.backup_to(place, options)?.run(&progress).await })?)
    }

    fn repair(&self, py: Python<'_>, accept_dates: bool, give_up: Vec<String>) -> PyResult<String> {
        json(run(py, self.lake.get()?.repair_giving_up(accept_dates, give_up))?)
    }

    /// Has it finish its background work, without waiting for that.
    fn begin_closing(&self) {
        if let Ok(lake) = self.lake.get().cloned() {
            let Threads { runtime, closing, .. } = self.threads;
            closing.spawn_on(async move { lake.close().await }, runtime.handle());
        }
    }
}

impl Lake {
    fn labelled(&self, labels: Labels) -> PyResult<ledgerline::Lake> {
        self.lake.get()?.labelled(labels).map_err(raise)
    }
}

impl Drop for Lake {
    fn drop(&mut self) {
        self.begin_closing();
    }
}

#[pyfunction]
pub fn wait_for_closing(py: Python<'_>, patience: Duration) -> PyResult<()> {
    let closing = &Threads::get(py)?.closing;
    wait(py, async { drop(tokio::time::timeout(patience, closing.wait()).await) })
}

#[pyclass(frozen, module = "ledgerline._native")]
pub struct Transaction(pub Local<ledgerline::Transaction>);

#[pymethods]
impl Transaction {
    fn table_id(&self, py: Python<'_>, name: &str) -> PyResult<u64> {
        Ok(run(py, self.0.get()?.table(name))?.table().id().0)
    }

    fn open(&self, table: &Table) -> PyResult<()> {
        self.join(table).map(drop)
    }

    fn view(&self, py: Python<'_>, table: &Table) -> PyResult<View> {
        run(py, self.join(table)?.view()).map(View::new)
    }

    fn writer(&self, table: &Table, token: Token) -> PyResult<Writer> {
        let table = self.join(table)?;
        Ok(values::token(token).map_or_else(|| table.clone(), |token| table.once(token)).into())
    }

    fn commit(&self, py: Python<'_>) -> PyResult<BTreeMap<String, Commit>> {
        let commits = run(py, self.0.get()?.commit())?;
        Ok(commits.into_iter().map(|(name, commit)| (name, values::commit(commit))).collect())
    }

    fn sql(&self, py: Python<'_>, text: &str, inputs: &Inputs) -> PyResult<Source> {
        sql(py, Session::within(self.0.get()?.clone()), text, inputs)
    }

    fn abort(&self, py: Python<'_>) -> PyResult<()> {
        wait(py, self.0.get()?.abort())
    }
}

impl Transaction {
    fn join(&self, table: &Table) -> PyResult<ledgerline::TransactionTable> {
        self.0.get()?.join(table.0.get()?).map_err(raise)
    }
}

#[pyclass(frozen, module = "ledgerline._native")]
pub struct Snapshot(Local<ledgerline::Snapshot>);

#[pymethods]
impl Snapshot {
    fn sql(&self, py: Python<'_>, text: &str, inputs: &Inputs) -> PyResult<Source> {
        sql(py, Session::over(self.0.get()?.clone()), text, inputs)
    }

    fn versions(&self) -> PyResult<BTreeMap<String, u64>> {
        Ok(self.0.get()?.versions())
    }

    fn pin(&self, py: Python<'_>, name: &str, ttl: Duration) -> PyResult<String> {
        json(run(py, self.0.get()?.pin(name, ttl))?)
    }

    fn table(&self, name: &str) -> PyResult<View> {
        self.0.get()?.table(name).cloned().map(View::new).map_err(raise)
    }
}

/// What all spellings of a lake's address have in common.
#[pyfunction]
pub fn address(uri: &str) -> PyResult<String> {
    ledgerline::address(uri).map_err(raise)
}

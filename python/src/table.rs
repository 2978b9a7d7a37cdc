//! A table, but for the writes that a transaction has too.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline::{CompactOptions, SubscribeOptions, Target, Time, VacuumOptions};
use ledgerline_cli::Progress;
use pyo3::prelude::*;

use crate::capsule::{Capsule, export_schema, import_schema};
use crate::feed::Feed;
use crate::read::{Source, View};
use crate::runtime::{Local, run};
use crate::subscribe::Subscription;
use crate::values::{self, Commit, Labels, Token, commit, json, variant};
use crate::write::Writer;

#[pyclass(frozen, module = "ledgerline._native")]
pub struct Table(pub Local<ledgerline::Table>);

#[pymethods]
impl Table {
    fn version(&self, py: Python<'_>) -> PyResult<u64> {
        run(py, self.0.get()?.version())
    }

    /// The columns as last seen, which is how a write goes by them. It seldom makes a request.
    fn __arrow_c_schema__<'py>(&self, py: Python<'py>) -> PyResult<Capsule<'py>> {
        let table = self.0.get()?;
        let definition = run(py, table.lake().writer().definition(table.id()))?;
        export_schema(py, ledgerline_data::Shape::new(definition).schema())
    }

    fn view(&self, py: Python<'_>, version: Option<u64>, as_of: Option<i64>) -> PyResult<View> {
        let target = version.map(Target::Version).or(as_of.map(Time).map(Target::AsOf));
        run(py, self.0.get()?.view(target.unwrap_or_default())).map(View::new)
    }

    fn history(&self, py: Python<'_>, limit: usize) -> PyResult<String> {
        json(run(py, self.0.get()?.history(limit))?)
    }

    fn changes(
        &self,
        py: Python<'_>,
        after: u64,
        through: Option<u64>,
        old_rows: bool,
        columns: Option<Vec<String>>,
    ) -> PyResult<Source> {
        let table = self.0.get()?;
        run(py, async {
            let changes = table.changes(after, through).await?.with_old_rows(old_rows);
            columns.iter().try_fold(changes, |all, columns| all.select(columns)).map(Source::from)
        })
    }

    fn labelled(&self, labels: Labels) -> PyResult<Self> {
        Ok(Self(Local::new(self.0.get()?.labelled(labels).map_err(crate::errors::raise)?)))
    }

    fn subscribe(
        &self,
        py: Python<'_>,
        after: Option<u64>,
        name: Option<String>,
        old_rows: bool,
        columns: Option<Vec<String>>,
    ) -> PyResult<Subscription> {
        let options = SubscribeOptions { after, name, old_rows };
        let table = self.0.get()?;
        run(py, table.subscribe_to(columns, options)).map(Subscription::from)
    }

    fn subscribers(&self, py: Python<'_>) -> PyResult<BTreeMap<String, u64>> {
        run(py, self.0.get()?.subscribers())
    }

    fn unsubscribe(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        run(py, self.0.get()?.unsubscribe(name))
    }

    fn writer(&self, token: Token) -> PyResult<Writer> {
        let table = self.0.get()?;
        Ok(values::token(token).map_or_else(|| table.clone(), |token| table.once(token)).into())
    }

    fn stage(&self, merge_schema: bool) -> PyResult<Feed> {
        let table = self.0.get()?.clone();
        Ok(Feed::merging(merge_schema, |rows| async move {
            let staged = table.stage(rows).await?;
            Ok((staged.to_bytes().to_vec(), staged.rows()))
        }))
    }

    fn writer_state(&self, py: Python<'_>, name: &str) -> PyResult<String> {
        json(run(py, self.0.get()?.writer(name))?)
    }

    fn claim_writer(&self, py: Python<'_>, name: &str) -> PyResult<String> {
        json(run(py, self.0.get()?.claim_writer(name))?)
    }

    fn reset_writer(&self, py: Python<'_>, name: &str) -> PyResult<Commit> {
        run(py, self.0.get()?.reset_writer(name)).map(commit)
    }

    fn restore(&self, py: Python<'_>, view: &View) -> PyResult<(Commit, String)> {
        let (saved, stopped) = run(py, self.0.get()?.restore_and_list(view.0.get()?))?;
        Ok((commit(saved), json(stopped)?))
    }

    fn stopped_jobs(&self, py: Python<'_>) -> PyResult<String> {
        json(run(py, self.0.get()?.stopped_jobs())?)
    }

    fn resume_jobs(&self, py: Python<'_>, how: &str) -> PyResult<String> {
        json(run(py, self.0.get()?.resume_jobs(variant(how)?))?)
    }

    fn compact(
        &self,
        py: Python<'_>,
        target_bytes: Option<u64>,
        sort_by: Vec<String>,
        effort: &str,
    ) -> PyResult<String> {
        let effort = variant(effort)?;
        let options = CompactOptions { target_bytes, sort_by, effort, ..CompactOptions::default() };
        let mut compactor = self.0.get()?.compactor(options);
        json(run(py, compactor.run(Progress::new("compacting").callback()))?)
    }

    fn vacuum(
        &self,
        py: Python<'_>,
        dry_run: bool,
        full: bool,
        trust_clock: bool,
    ) -> PyResult<String> {
        let _progress = Progress::new("vacuuming");
        let table = self.0.get()?;
        json(run(py, table.vacuum(VacuumOptions { dry_run, full, trust_clock }))?)
    }

    fn verify(&self, py: Python<'_>) -> PyResult<String> {
        let _progress = Progress::new("verifying");
        json(run(py, self.0.get()?.verify())?)
    }

    fn add_column(&self, field: &Capsule<'_>, within: Option<&str>) -> PyResult<Commit> {
        let (py, table, field) = (field.py(), self.0.get()?, import_schema(field)?);
        match within {
            None => run(py, table.add_column(&field)).map(commit),
            Some(path) => run(py, table.add_field(path, &field)).map(commit),
        }
    }

    fn rename_column(&self, py: Python<'_>, old: &str, new: &str) -> PyResult<Commit> {
        run(py, self.0.get()?.rename_column(old, new)).map(commit)
    }

    fn drop_column(&self, py: Python<'_>, name: &str) -> PyResult<Commit> {
        run(py, self.0.get()?.drop_column(name)).map(commit)
    }

    fn widen_column(&self, name: &str, to: &Capsule<'_>) -> PyResult<Commit> {
        let (py, table, to) = (to.py(), self.0.get()?, import_schema(to)?);
        run(py, table.alter(|next| ledgerline_data::evolve::widen_like(next, name, &to)))
            .map(commit)
    }

    fn configure(
        &self,
        py: Python<'_>,
        retention: Option<Duration>,
        grace: Option<Duration>,
        isolation: Option<&str>,
        properties: BTreeMap<String, Option<String>>,
    ) -> PyResult<Commit> {
        let isolation = isolation.map(variant).transpose()?;
        run(py, self.0.get()?.configure(retention, grace, isolation, properties)).map(commit)
    }
}

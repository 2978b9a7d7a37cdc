//! Views and namespaces.

use std::collections::BTreeMap;

use ledgerline::{Kind, Target};
use ledgerline_sql::{NewView, Session};
use pyo3::prelude::*;
use serde_json::json;

use crate::runtime::{Local, run};
use crate::sql::on_query_threads;
use crate::values::json;

#[pyclass(frozen, module = "ledgerline._native")]
pub struct Names(pub Local<ledgerline::Lake>);

#[pymethods]
impl Names {
    fn create_view(
        &self,
        py: Python<'_>,
        name: &str,
        sql: &str,
        dialects: BTreeMap<String, String>,
        replace: bool,
    ) -> PyResult<()> {
        let (mut view, mut session) =
            (NewView::new(name, sql), Session::new(self.0.get()?.clone()));
        (view.others, view.may_replace) = (dialects, replace);
        on_query_threads(py, session.run(view.into())).map(drop)
    }

    fn view(&self, py: Python<'_>, name: &str, version: Option<u64>) -> PyResult<String> {
        let target = version.map(Target::Version).unwrap_or_default();
        let view = run(py, self.0.get()?.sql_view(name, target))?;
        let texts = BTreeMap::from_iter(view.query().texts.clone());
        let columns = Vec::from_iter(view.definition().fields.iter().map(|it| &it.name));
        json(json!({"name": name, "version": view.version(), "columns": columns, "texts": texts}))
    }

    fn views(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        run(py, self.0.get()?.sql_views())
    }

    fn rename_view(&self, py: Python<'_>, old: &str, new: &str) -> PyResult<()> {
        run(py, self.0.get()?.rename_view(old, new))
    }

    fn drop_view(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        run(py, self.0.get()?.drop_view(name))
    }

    fn undrop_view(&self, py: Python<'_>, name: &str, to: Option<&str>) -> PyResult<()> {
        run(py, self.0.get()?.undrop(Some(Kind::View), name, to)).map(drop)
    }

    fn namespaces(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        Ok(Vec::from_iter(run(py, self.0.get()?.listing())?.namespaces()))
    }
}

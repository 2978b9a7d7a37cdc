//! Writes, to a table or to a table within a transaction.

use ledgerline::{Expression, Staged, Table, TransactionTable, Version};
use ledgerline_expr::datafusion::common::ScalarValue;
use ledgerline_expr::sql;
use ledgerline_ffi::Receiver;
use pyo3::prelude::*;

use crate::capsule::{Capsule, import_stream};
use crate::errors::{invalid, raise};
use crate::feed::Feed;
use crate::runtime::{Local, run};
use crate::values::{Commit, Labels, commit};

#[derive(Clone)]
enum Destination {
    Table(Table),
    Transaction(TransactionTable),
}

/// Its methods give the commit, or within a transaction nothing.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct Writer(Local<Destination>);

impl From<Table> for Writer {
    fn from(table: Table) -> Self {
        Self(Local::new(Destination::Table(table)))
    }
}

impl From<TransactionTable> for Writer {
    fn from(table: TransactionTable) -> Self {
        Self(Local::new(Destination::Transaction(table)))
    }
}

/// The future of a method that both kinds of destination have.
macro_rules! either {
    ($destination:ident.$($call:tt)*) => {
        async move {
            match $destination {
                Destination::Table(table) => table.$($call)*.await.map(commit).map(Some),
                Destination::Transaction(table) => table.$($call)*.await.map(|()| None),
            }
        }
    };
}

#[pymethods]
impl Writer {
    fn append(&self, merge_schema: bool) -> PyResult<Feed> {
        let to = self.0.get()?.clone();
        Ok(Feed::merging(merge_schema, |rows| either!(to.append(rows))))
    }

    fn commit(&self, py: Python<'_>, staged: Vec<Vec<u8>>) -> PyResult<Option<Commit>> {
        let staged = staged.iter().map(|bytes| Staged::from_bytes(bytes).map_err(raise));
        let (to, staged) = (self.0.get()?, staged.collect::<PyResult<Vec<_>>>()?);
        run(py, either!(to.commit(staged)))
    }

    fn upsert(&self, missing: &str, merge_schema: bool) -> PyResult<Feed> {
        let (to, missing) = (self.0.get()?.clone(), missing.parse().map_err(raise)?);
        Ok(Feed::merging(merge_schema, |rows| either!(to.upsert(rows.missing(missing)))))
    }

    fn delete_keys(&self) -> PyResult<Feed> {
        let to = self.0.get()?.clone();
        Ok(Feed::new(|keys| either!(to.delete_keys(keys))))
    }

    fn apply(&self, deleted: Option<String>, missing: &str, merge_schema: bool) -> PyResult<Feed> {
        let (to, missing) = (self.0.get()?.clone(), missing.parse().map_err(raise)?);
        Ok(Feed::merging(merge_schema, |rows| {
            either!(to.apply(rows.missing(missing), deleted.as_deref()))
        }))
    }

    fn labelled(&self, labels: Labels) -> PyResult<Self> {
        Ok(match self.0.get()? {
            Destination::Table(table) => table.labelled(labels).map_err(raise)?.into(),
            Destination::Transaction(table) => table.labelled(labels).map_err(raise)?.into(),
        })
    }

    fn since(&self, version: Version) -> PyResult<Self> {
        Ok(match self.0.get()? {
            Destination::Table(table) => table.since(version).into(),
            Destination::Transaction(table) => table.since(version).into(),
        })
    }

    fn delete(&self, py: Python<'_>, filter: String) -> PyResult<Option<Commit>> {
        let to = self.0.get()?;
        run(py, either!(to.delete(sql(filter))))
    }

    fn update(
        &self,
        py: Python<'_>,
        values: Vec<(String, Bound<'_, PyAny>)>,
        filter: Option<String>,
    ) -> PyResult<Option<Commit>> {
        let values = values.into_iter().map(|(column, value)| Ok((column, new_value(&value)?)));
        let values = values.collect::<PyResult<_>>()?;
        let (to, filter) = (self.0.get()?, filter.map(sql));
        run(py, either!(to.update(values, filter)))
    }

    fn overwrite(
        &self,
        filter: Option<String>,
        allow_empty: bool,
        merge_schema: bool,
    ) -> PyResult<Feed> {
        let (to, filter) = (self.0.get()?.clone(), filter.map(sql));
        Ok(Feed::merging(merge_schema, |rows| {
            either!(to.overwrite(rows.allow_empty(allow_empty), filter))
        }))
    }
}

/// SQL, or else an Arrow stream of one value.
fn new_value(value: &Bound<'_, PyAny>) -> PyResult<Expression> {
    if let Ok(text) = value.extract::<String>() {
        return Ok(sql(text));
    }
    one_value(value.cast()?).map(ledgerline_expr::value)
}

/// The one value of an Arrow stream.
pub fn one_value(stream: &Capsule<'_>) -> PyResult<ScalarValue> {
    let batch = import_stream(stream, &mut Receiver::default(), false)?.next().transpose();
    let batch =
        batch.map_err(invalid)?.filter(|batch| batch.num_rows() == 1 && batch.num_columns() == 1);
    let batch = batch.ok_or_else(|| invalid("expected one value"))?;
    ledgerline_data::extension::check_values(batch.schema_ref().field(0)).map_err(raise)?;
    ScalarValue::try_from_array(batch.column(0), 0).map_err(invalid)
}

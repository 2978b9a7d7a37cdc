//! Our table functions: a table's changes and history, and files.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, RecordBatch, StringArray, TimestampMicrosecondArray, UInt64Array,
};
use arrow::datatypes::{DataType, UInt64Type};
use datafusion::catalog::TableProvider;
use datafusion::datasource::MemTable;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, FunctionArgExpr, ObjectName, TableFunctionArgs, Value,
};
use ledgerline::{HistoryEntry, Result, TableView};

use super::Sources;
use super::csv::Csv;
use super::files::{Files, Format};
use super::streams::Streams;
use crate::engine::Engine;
use crate::{failed, invalid};

#[derive(Debug)]
pub enum Call {
    /// Its bounds are the first version, and perhaps the last.
    Changes {
        table: String,
        bounds: Vec<Expr>,
    },
    History {
        table: String,
        limit: Option<Box<Expr>>,
    },
    Files {
        places: Vec<String>,
        format: Format,
    },
}

impl Call {
    /// None if it is a table, or a function of DataFusion's. A name in single quotes is a file.
    pub fn of(name: &ObjectName, args: Option<&TableFunctionArgs>) -> Result<Option<Self>> {
        let Some(name) = name.0.first().filter(|_| name.0.len() == 1).and_then(|it| it.as_ident())
        else {
            return Ok(None);
        };
        let Some(TableFunctionArgs { args, .. }) = args else {
            let file = |format| Self::Files { places: vec![name.value.clone()], format };
            return (name.quote_style == Some('\''))
                .then(|| Format::of(&name.value).map(file))
                .transpose();
        };
        let (unnamed, options) = sort_out(args);
        let files = |format| match &unnamed[..] {
            [Expr::Array(list)] => Some(Self::Files {
                places: list.elem.iter().map(text).collect::<Option<_>>()?,
                format,
            }),
            [place] => Some(Self::Files { places: vec![text(place)?], format }),
            _ => None,
        };
        let table = unnamed.first().and_then(text).filter(|_| unnamed.len() == args.len());
        let is_bare = unnamed.len() == args.len();
        let (call, usage) = match name.value.to_lowercase().as_str() {
            "table_changes" => (
                table
                    .filter(|_| matches!(args.len(), 2 | 3))
                    .map(|table| Self::Changes { table, bounds: unnamed[1..].to_vec() }),
                "'table', first_version [, last_version]",
            ),
            "table_history" => (
                table.filter(|_| args.len() <= 2).map(|table| Self::History {
                    table,
                    limit: unnamed.get(1).cloned().map(Box::new),
                }),
                "'table' [, how_many]",
            ),
            "read_parquet" => (files(Format::Parquet).filter(|_| is_bare), "'path'"),
            "read_json" => (files(Format::Json).filter(|_| is_bare), "'path'"),
            "read_csv" => (
                csv(&options)
                    .filter(|_| unnamed.len() + options.len() == args.len())
                    .map(Format::Csv)
                    .and_then(files),
                "'path' [, delim = ';'] [, header = false] [, all_varchar = true]",
            ),
            _ => return Ok(None),
        };
        call.map(Some).ok_or_else(|| invalid(format!("write {name}({usage})")))
    }

    /// What a statement calls a file that it gives no other name.
    pub fn stem(path: &str) -> &str {
        Path::new(path).file_stem().and_then(|stem| stem.to_str()).unwrap_or(path)
    }

    /// The table that it tells of.
    pub fn table(&self) -> Option<&str> {
        match self {
            Self::Changes { table, .. } | Self::History { table, .. } => Some(table),
            Self::Files { .. } => None,
        }
    }

    /// What it tells of a table ends at the version that `sources` has.
    pub async fn open(self, sources: &Sources, engine: &Engine) -> Result<Arc<dyn TableProvider>> {
        match self {
            Self::Changes { table, bounds } => {
                let (view, first) =
                    (sources.table(&table).await?, count(&bounds[0], engine).await?);
                let last = match bounds.get(1) {
                    Some(last) => count(last, engine).await?,
                    None => view.version(),
                };
                let changes = view.table().changes(first.saturating_sub(1), Some(last)).await?;
                let schema = changes.schema().clone();
                Ok(Arc::new(Streams { schema, parts: vec![Arc::new(move |_| changes.stream())] }))
            }
            Self::History { table, limit } => {
                let limit = match limit {
                    Some(limit) => {
                        usize::try_from(count(&limit, engine).await?).map_err(invalid)?
                    }
                    None => usize::MAX,
                };
                let rows = history_rows(&history(&sources.table(&table).await?, limit).await?)?;
                Ok(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]]).map_err(failed)?))
            }
            Self::Files { places, format } => {
                sources.refuse_in_view("a file")?;
                Ok(Arc::new(Files::find(sources.lake(), &places).await?.read_as(format)?))
            }
        }
    }
}

/// The plain arguments, and those like `header = true`. Any other is in neither.
fn sort_out(args: &[FunctionArg]) -> (Vec<Expr>, BTreeMap<String, &Expr>) {
    let (mut unnamed, mut options) = (Vec::new(), BTreeMap::new());
    for arg in args {
        match arg {
            FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. } => {
                options.insert(name.value.to_lowercase(), value);
            }
            FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::BinaryOp {
                left,
                op: BinaryOperator::Eq,
                right,
            })) => {
                options.insert(left.to_string().to_lowercase(), right);
            }
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => unnamed.push(value.clone()),
            _ => {}
        }
    }
    (unnamed, options)
}

fn literal(expr: &Expr) -> Option<&Value> {
    if let Expr::Value(literal) = expr { Some(&literal.value) } else { None }
}

fn text(expr: &Expr) -> Option<String> {
    literal(expr)?.clone().into_string()
}

fn csv(options: &BTreeMap<String, &Expr>) -> Option<Csv> {
    options.iter().try_fold(Csv::default(), |csv, (name, value)| {
        Some(match (name.as_str(), literal(value)?) {
            ("header", &Value::Boolean(has_header)) => Csv { has_header, ..csv },
            ("all_varchar", &Value::Boolean(is_all_text)) => Csv { is_all_text, ..csv },
            ("delim" | "sep", _) => match text(value)?.as_bytes() {
                &[delimiter] => Csv { delimiter, ..csv },
                br"\t" => Csv { delimiter: b'\t', ..csv },
                _ => return None,
            },
            _ => return None,
        })
    })
}

async fn count(expr: &Expr, engine: &Engine) -> Result<u64> {
    let value = engine.constant(expr.clone(), DataType::is_integer, &DataType::UInt64).await?;
    let count = value.map(|it| it.as_primitive::<UInt64Type>().value(0));
    count.ok_or_else(|| invalid(format!("{expr} is no whole number")))
}

/// The last commits up to a view's, newest first.
async fn history(view: &TableView, limit: usize) -> Result<Vec<HistoryEntry>> {
    let mut asked = limit;
    loop {
        let mut entries = view.table().history(asked).await?;
        let is_all = entries.len() < asked;
        entries.retain(|entry| entry.version <= view.version());
        if is_all || entries.len() >= limit {
            entries.truncate(limit);
            return Ok(entries);
        }
        asked = asked.saturating_mul(4);
    }
}

fn history_rows(entries: &[HistoryEntry]) -> Result<RecordBatch> {
    let numbers = |of: fn(&HistoryEntry) -> Option<u64>| {
        Arc::new(UInt64Array::from_iter(entries.iter().map(of))) as ArrayRef
    };
    let texts = |of: fn(&HistoryEntry) -> Option<String>| {
        Arc::new(StringArray::from_iter(entries.iter().map(of))) as ArrayRef
    };
    let times =
        TimestampMicrosecondArray::from_iter_values(entries.iter().map(|it| it.timestamp.0));
    let operation =
        |it: &HistoryEntry| format!("{:?}", it.operation).split('(').next().map(str::to_lowercase);
    let columns = [
        ("version", numbers(|it| Some(it.version))),
        ("timestamp", Arc::new(times.with_timezone("UTC"))),
        ("operation", texts(operation)),
        ("rows_added", numbers(|it| Some(it.rows_added))),
        ("rows_deleted", numbers(|it| it.rows_deleted)),
        ("files_added", numbers(|it| Some(it.files_added))),
        ("files_removed", numbers(|it| Some(it.files_removed))),
        ("bytes_added", numbers(|it| Some(it.bytes_added))),
        ("writer", texts(|it| Some(it.writer.as_ref()?.name.clone()))),
        ("sequence", numbers(|it| Some(it.writer.as_ref()?.sequence))),
        ("author", texts(|it| Some(it.author.as_ref()?.name.clone()))),
        ("host", texts(|it| Some(it.author.as_ref()?.host.clone()))),
        ("labels", texts(|it| serde_json::to_string(&it.author.as_ref()?.labels).ok())),
        ("id", texts(|it| Some(it.id.to_string()))),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, it)| (name, it, true)))
        .map_err(invalid)
}

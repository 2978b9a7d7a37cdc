//! Functions on JSON, which is held as text. Their names and their paths are DuckDB's.

mod casts;
mod text;

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListBuilder, StringArray, StringBuilder,
};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, exec_datafusion_err};

pub(super) use self::casts::read;
pub use self::casts::{is_extraction, origins, read_in_casts};
use self::text::Json;
use super::function::{Function, is_text};

pub(super) const EXTRACT: &str = "json_extract";
pub(super) const EXTRACT_STRING: &str = "json_extract_string";

pub(super) fn functions() -> [Function; 7] {
    let takes = "JSON as text, and a path, a key or an index";
    let at_path = |name, gives, run| Function { name, takes, fit: text_and_path, gives, run };
    let keys = DataType::new_list(DataType::Utf8, true);
    [
        at_path(EXTRACT, DataType::Utf8, |it| {
            gather::<_, StringArray>(it, |it| it.map(Json::minified))
        }),
        at_path(EXTRACT_STRING, DataType::Utf8, |it| {
            gather::<_, StringArray>(it, |it| it?.as_text())
        }),
        at_path("json_type", DataType::Utf8, |it| {
            gather::<_, StringArray>(it, |it| it.map(Json::kind))
        }),
        at_path("json_exists", DataType::Boolean, |it| {
            gather::<_, BooleanArray>(it, |found| Some(found.is_some()))
        }),
        at_path("json_array_length", DataType::Int64, |it| {
            gather::<_, Int64Array>(it, |found| Some(found?.items().len() as i64))
        }),
        at_path("json_keys", keys, json_keys),
        Function {
            name: "json_valid",
            takes: "text",
            fit: |given| text_and_path(given).filter(|fitted| fitted.len() == 1),
            gives: DataType::Boolean,
            run: json_valid,
        },
    ]
}

fn text_and_path(given: &[DataType]) -> Option<Vec<DataType>> {
    let path = match given.split_first().filter(|(json, _)| is_text(json))?.1 {
        [] => None,
        [path] if is_text(path) => Some(DataType::Utf8),
        [index] if index.is_integer() => Some(DataType::Int64),
        _ => return None,
    };
    Some([DataType::Utf8].into_iter().chain(path).collect())
}

/// One step into an object or an array.
enum Step {
    Key(String),
    /// A negative one counts from the end.
    Index(i64),
    /// A part of a JSON Pointer, which is whichever fits.
    Either(String),
}

/// `$.a[0]."b c"`, `/a/0`, or a bare key.
fn parse_path(path: &str) -> Option<Vec<Step>> {
    if let Some(parts) = path.strip_prefix('/') {
        let part = |part: &str| Step::Either(part.replace("~1", "/").replace("~0", "~"));
        return Some(parts.split('/').map(part).collect());
    }
    let Some(mut rest) = path.strip_prefix('$') else {
        return Some(Vec::from_iter((!path.is_empty()).then(|| Step::Key(path.to_owned()))));
    };
    let mut steps = Vec::new();
    while !rest.is_empty() {
        let (step, after) = if let Some(quoted) = rest.strip_prefix(".\"") {
            let (key, after) = quoted.split_once('"').filter(|(key, _)| !key.contains('\\'))?;
            (Step::Key(key.to_owned()), after)
        } else if let Some(bare) = rest.strip_prefix('.') {
            let (key, after) = bare.split_at(bare.find(['.', '[']).unwrap_or(bare.len()));
            (Step::Key(Some(key).filter(|key| !matches!(*key, "" | "*" | "**"))?.to_owned()), after)
        } else {
            let (index, after) = rest.strip_prefix('[')?.split_once(']')?;
            let from_end = index.strip_prefix('#').filter(|index| index.starts_with('-'));
            (Step::Index(from_end.unwrap_or(index).parse().ok()?), after)
        };
        steps.push(step);
        rest = after;
    }
    Some(steps)
}

fn follow<'a>(json: Json<'a>, step: &Step) -> Option<Json<'a>> {
    let member = |key: &str| json.members().into_iter().find(|it| it.0 == key).map(|it| it.1);
    let item = |index: i64| {
        let items = json.items();
        let index = if index < 0 { index + items.len() as i64 } else { index };
        items.get(usize::try_from(index).ok()?).copied()
    };
    match step {
        Step::Key(key) => member(key),
        Step::Index(index) => item(*index),
        Step::Either(part) => member(part).or_else(|| item(part.parse::<u32>().ok()?.into())),
    }
}

/// What `tell` makes of each row's value at its path, if it has one. A null argument gives null.
fn each<'a, T>(
    columns: &'a [ArrayRef],
    tell: impl Fn(Option<Json<'a>>) -> Option<T>,
) -> impl Iterator<Item = Result<Option<T>>> {
    let (texts, paths) = (columns[0].as_string::<i32>(), columns.get(1));
    texts.iter().enumerate().map(move |(row, text)| {
        let Some(text) = text.filter(|_| paths.is_none_or(|it| it.is_valid(row))) else {
            return Ok(None);
        };
        let steps = match paths.map(|paths| (paths.as_string_opt::<i32>(), paths)) {
            None => Vec::new(),
            Some((None, indexes)) => {
                vec![Step::Index(indexes.as_primitive::<Int64Type>().value(row))]
            }
            Some((Some(paths), _)) => parse_path(paths.value(row)).ok_or_else(|| {
                let path = paths.value(row);
                exec_datafusion_err!("{path:?} is no JSON path like '$.legs[0].port', without *")
            })?,
        };
        let json = Json::parse(text).map_err(|error| {
            exec_datafusion_err!(
                "`{text:.60}` is not JSON: {error}. json_valid tells which rows are"
            )
        })?;
        Ok(tell(steps.iter().try_fold(json, follow)))
    })
}

fn gather<'a, T, A: Array + FromIterator<Option<T>> + 'static>(
    columns: &'a [ArrayRef],
    tell: impl Fn(Option<Json<'a>>) -> Option<T>,
) -> Result<ArrayRef> {
    Ok(Arc::new(A::from_iter(each(columns, tell).collect::<Result<Vec<_>>>()?)))
}

fn json_keys(columns: &[ArrayRef]) -> Result<ArrayRef> {
    let mut lists = ListBuilder::new(StringBuilder::new());
    for members in each(columns, |found| found.map(Json::members)) {
        lists.append_option(members?.map(|it| it.into_iter().map(|(key, _)| Some(key))));
    }
    Ok(Arc::new(lists.finish()))
}

fn json_valid(columns: &[ArrayRef]) -> Result<ArrayRef> {
    let is_valid = |text: Option<&str>| Some(Json::parse(text?).is_ok());
    Ok(Arc::new(BooleanArray::from_iter(columns[0].as_string::<i32>().iter().map(is_valid))))
}

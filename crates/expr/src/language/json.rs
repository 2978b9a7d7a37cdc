//! Functions on JSON, which is held as text. Their names and their paths are DuckDB's.

use std::fmt;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListBuilder, StringArray, StringBuilder,
};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::Expr;
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::function::{Function, is_text};
use super::session;

pub const EXTRACT: &str = "json_extract";
pub const EXTRACT_STRING: &str = "json_extract_string";

pub fn functions() -> [Function; 7] {
    let takes = "JSON as text, and a path, a key or an index";
    let at_path = |name, gives, run| Function { name, takes, fit: text_and_path, gives, run };
    let keys = DataType::new_list(DataType::Utf8, true);
    [
        at_path(EXTRACT, DataType::Utf8, |it| gather::<_, StringArray>(it, |it| it.map(minified))),
        at_path(EXTRACT_STRING, DataType::Utf8, |it| {
            gather::<_, StringArray>(it, |it| as_text(it?))
        }),
        at_path("json_type", DataType::Utf8, |it| gather::<_, StringArray>(it, |it| it.map(kind))),
        at_path("json_exists", DataType::Boolean, |it| {
            gather::<_, BooleanArray>(it, |found| Some(found.is_some()))
        }),
        at_path("json_array_length", DataType::Int64, |it| {
            gather::<_, Int64Array>(it, |found| Some(items(found?).len() as i64))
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

/// Has an extraction give plain text, so that a cast reads the JSON string `"5"` as it does `5`.
pub fn unquote(value: &mut Expr) -> Result<()> {
    if let Expr::ScalarFunction(call) = value
        && call.name() == EXTRACT
    {
        call.func = session().udf(EXTRACT_STRING)?;
    }
    Ok(())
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

fn follow<'a>(json: &'a RawValue, step: &Step) -> Option<&'a RawValue> {
    let member = |key: &str| members(json).into_iter().find(|it| it.0 == key).map(|it| it.1);
    let item = |index: i64| {
        let items = items(json);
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
    tell: impl Fn(Option<&'a RawValue>) -> Option<T>,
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
        let json = serde_json::from_str(text).map_err(|error| {
            exec_datafusion_err!(
                "`{text:.60}` is not JSON: {error}. json_valid tells which rows are"
            )
        })?;
        Ok(tell(steps.iter().try_fold(json, follow)))
    })
}

fn gather<'a, T, A: Array + FromIterator<Option<T>> + 'static>(
    columns: &'a [ArrayRef],
    tell: impl Fn(Option<&'a RawValue>) -> Option<T>,
) -> Result<ArrayRef> {
    Ok(Arc::new(A::from_iter(each(columns, tell).collect::<Result<Vec<_>>>()?)))
}

fn json_keys(columns: &[ArrayRef]) -> Result<ArrayRef> {
    let mut lists = ListBuilder::new(StringBuilder::new());
    for members in each(columns, |found| found.map(members)) {
        lists.append_option(members?.map(|it| it.into_iter().map(|(key, _)| Some(key))));
    }
    Ok(Arc::new(lists.finish()))
}

fn json_valid(columns: &[ArrayRef]) -> Result<ArrayRef> {
    let is_valid = |text: Option<&str>| Some(serde_json::from_str::<&RawValue>(text?).is_ok());
    Ok(Arc::new(BooleanArray::from_iter(columns[0].as_string::<i32>().iter().map(is_valid))))
}

/// Empty, unless it is an array.
fn items(json: &RawValue) -> Vec<&RawValue> {
    serde_json::from_str(json.get()).unwrap_or_default()
}

/// In the order of the text. Empty, unless it is an object.
fn members(json: &RawValue) -> Vec<(String, &RawValue)> {
    serde_json::from_str(json.get()).map_or_else(|_| Vec::new(), |Members(members)| members)
}

struct Members<'a>(Vec<(String, &'a RawValue)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}

/// Without the spaces between its tokens. Numbers keep all their digits.
fn minified(json: &RawValue) -> String {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let is_kept = |letter: &char| {
        is_quoted ^= *letter == '"' && !is_escaped;
        is_escaped = *letter == '\\' && !is_escaped;
        is_quoted || !letter.is_ascii_whitespace()
    };
    json.get().chars().filter(is_kept).collect()
}

fn as_text(json: &RawValue) -> Option<String> {
    serde_json::from_str(json.get()).unwrap_or_else(|_| Some(minified(json)))
}

fn kind(json: &RawValue) -> &'static str {
    let text = json.get();
    match text.as_bytes().first() {
        Some(b'{') => "OBJECT",
        Some(b'[') => "ARRAY",
        Some(b'"') => "VARCHAR",
        Some(b't' | b'f') => "BOOLEAN",
        Some(b'n') => "NULL",
        _ if text.parse::<u64>().is_ok() => "UBIGINT",
        _ if text.parse::<i64>().is_ok() => "BIGINT",
        _ => "DOUBLE",
    }
}

//! Parameters. Each becomes a constant in the parsed statement, so it is never read as SQL, and it
//! may stand wherever a constant may.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use arrow::util::display::array_value_to_string;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::{self, Expr, Value, VisitMut, VisitorMut};
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use ledgerline::{Error, Result};
use ledgerline_data::language::Ledgerline;

use crate::names::quoted;
use crate::{failed, invalid};

/// The values of `$name` or `:name`. Those of `$1` and of the first `?` go by the name `1`.
pub type Params = BTreeMap<String, ScalarValue>;

/// Numbers each `?` by its place in the text. A value that has no place is most likely a mistake.
pub fn number(tokens: &mut [TokenWithSpan], params: &Params) -> Result<()> {
    let (mut count, mut highest) = (0, 0);
    for token in tokens {
        let Token::Placeholder(name) = &mut token.token else { continue };
        if name == "?" {
            count += 1;
            *name = format!("${count}");
        }
        highest = highest.max(name[1..].parse().unwrap_or(0));
    }
    match params.keys().filter_map(|name| name.parse::<usize>().ok()).max() {
        Some(given) if given > highest => Err(invalid(format!(
            "{given} parameters are given, and the SQL has places for {highest}"
        ))),
        _ => Ok(()),
    }
}

pub fn bind(statement: &mut ast::Statement, params: &Params) -> Result<()> {
    statement.visit(&mut Binder(params)).break_value().map_or(Ok(()), Err)
}

struct Binder<'a>(&'a Params);

impl Binder<'_> {
    /// The value, as an array of one, if `expr` is a parameter.
    fn value_of(&self, expr: &Expr) -> Result<Option<ArrayRef>> {
        let Expr::Value(ast::ValueWithSpan { value: Value::Placeholder(name), .. }) = expr else {
            return Ok(None);
        };
        let missing = || invalid(format!("no value is given for the parameter {name}"));
        self.0.get(&name[1..]).ok_or_else(missing)?.to_array().map(Some).map_err(failed)
    }

    fn bind(&self, expr: &mut Expr) -> Result<()> {
        if let Expr::InList { list, negated, .. } = expr
            && let [only] = &list[..]
            && let Some(values) = self.value_of(only)?
            && let Some(items) = values.as_list_opt::<i32>().filter(|it| it.is_valid(0))
        {
            *list = constants(&items.value(0))?;
            if list.is_empty() {
                *expr = Expr::value(Value::Boolean(*negated));
            }
        } else if let Some(value) = self.value_of(expr)? {
            *expr = constant(&value, 0)?;
        }
        Ok(())
    }
}

impl VisitorMut for Binder<'_> {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.bind(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}

fn constants(values: &dyn Array) -> Result<Vec<Expr>> {
    (0..values.len()).map(|row| constant(values, row)).collect()
}

/// The constant that a user would write for a value.
fn constant(values: &dyn Array, row: usize) -> Result<Expr> {
    let text = || array_value_to_string(values, row).map_err(invalid);
    let kind = values.data_type();
    Ok(match kind {
        _ if kind.is_null() || values.is_null(row) => Expr::value(Value::Null),
        DataType::Boolean => Expr::value(Value::Boolean(values.as_boolean().value(row))),
        _ if kind.is_integer() || kind.is_decimal() => Expr::value(Value::Number(text()?, false)),
        _ if kind.is_string() => Expr::value(Value::SingleQuotedString(text()?)),
        _ if kind.is_binary() => Expr::value(Value::HexStringLiteral(text()?)),
        _ if kind.is_floating() => Expr::TypedString(ast::TypedString {
            data_type: ast::DataType::DoublePrecision,
            value: Value::SingleQuotedString(text()?).into(),
            uses_odbc_syntax: false,
        }),
        DataType::Timestamp(unit, Some(_)) => {
            time(values, row, &DataType::Timestamp(*unit, Some("+00:00".into())))?
        }
        DataType::Date32
        | DataType::Timestamp(..)
        | DataType::Time64(_)
        | DataType::Duration(_) => time(values, row, kind)?,
        DataType::List(_) => {
            let elem = constants(&values.as_list::<i32>().value(row))?;
            Expr::Array(ast::Array { elem, named: false })
        }
        DataType::Struct(fields) => {
            let members = fields.iter().zip(values.as_struct().columns()).map(|(field, values)| {
                let (key, value) = (quoted(field.name()), constant(values, row)?.into());
                Ok(ast::DictionaryField { key, value })
            });
            Expr::Dictionary(members.collect::<Result<_>>()?)
        }
        _ => return Err(invalid(format!("a parameter cannot have the type {kind}"))),
    })
}

/// Only a count and the name of a type go into this text.
fn time(values: &dyn Array, row: usize, kind: &DataType) -> Result<Expr> {
    let counts = cast(&values.slice(row, 1), &DataType::Int64).map_err(invalid)?;
    let sql = format!("arrow_cast({}, '{kind}')", counts.as_primitive::<Int64Type>().value(0));
    Parser::new(&Ledgerline).try_with_sql(&sql).and_then(|mut it| it.parse_expr()).map_err(invalid)
}

//! Parameters. Each becomes a constant in the parsed statement, so it is never read as SQL, and it
//! means what that constant would.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Int64Type};
use arrow::util::display::array_value_to_string;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::{self, Expr, Value, ValueWithSpan, Visitor, VisitorMut};
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Location, Span};
use ledgerline::{Error, Result};
use ledgerline_data::conform::{cast, item_of};
use ledgerline_expr::language::{Kernel, Ledgerline, UuidText, call};
use ledgerline_expr::walk;
use ledgerline_format::DEEPEST_NESTING;

use crate::tables::quoted;
use crate::{Inputs, failed, invalid};

/// Puts values in the place of parameters, in the statements of one text in turn.
pub struct Binder<'a> {
    values: &'a BTreeMap<String, ScalarValue>,
    uuids: &'a BTreeSet<(String, String)>,
    /// The name of the parameter whose constant was put in last, and is visited next.
    latest: String,
    /// Where each `?` so far stands, in order.
    marks: Vec<Location>,
    /// The highest number that a parameter has had.
    highest: usize,
}

impl<'a> Binder<'a> {
    pub fn new(inputs: &'a Inputs) -> Self {
        Self {
            values: &inputs.params,
            uuids: &inputs.uuids,
            latest: String::new(),
            marks: Vec::new(),
            highest: 0,
        }
    }

    pub fn bind(&mut self, statement: &mut ast::Statement) -> Result<()> {
        if !self.values.is_empty() {
            let _ = walk::visit(statement, &mut Marks(&mut self.marks));
            self.marks.sort_unstable();
        }
        walk::visit_mut(statement, self).break_value().map_or(Ok(()), Err)
    }

    /// A numbered value that has no place has most likely moved the others out of theirs.
    pub fn finish(self) -> Result<()> {
        match self.values.keys().filter_map(|name| name.parse::<usize>().ok()).max() {
            Some(given) if given > self.highest => Err(invalid(format!(
                "{given} parameters are given, and the SQL has places for {}",
                self.highest
            ))),
            _ => Ok(()),
        }
    }

    /// The value, as an array of one, if this is a parameter.
    fn value_of(&mut self, value: &ValueWithSpan) -> Result<Option<ArrayRef>> {
        let Value::Placeholder(written) = &value.value else { return Ok(None) };
        let name = match written.as_str() {
            "?" => (self.marks.partition_point(|it| *it < value.span.start) + 1).to_string(),
            _ => written.chars().skip(1).collect(),
        };
        self.highest = self.highest.max(name.parse().unwrap_or(0));
        self.latest.clone_from(&name);
        let missing = || invalid(format!("no value is given for the parameter ${name}"));
        self.values.get(&name).ok_or_else(missing)?.to_array().map(Some).map_err(failed)
    }

    fn bind_expr(&mut self, expr: &mut Expr) -> Result<()> {
        if let Expr::InList { expr: sought, list, negated } = expr
            && let [Expr::Value(only)] = &list[..]
            && let Some(value) = self.value_of(only)?
            && let Expr::Array(ast::Array { elem, .. }) = constant(&value, 0)?
        {
            *list = elem;
            if list.is_empty() {
                // The left side stays, for it may be an aggregate or hold a parameter.
                *expr = Expr::Nested(Box::new(Expr::BinaryOp {
                    left: Expr::IsNull(Expr::Nested(sought.clone()).into()).into(),
                    op: if *negated { ast::BinaryOperator::Or } else { ast::BinaryOperator::And },
                    right: Expr::value(Value::Boolean(*negated)).into(),
                }));
            }
        } else if let Expr::UnaryOp { expr: operand, .. } = expr
            && matches!(**operand, Expr::Value(ValueWithSpan { value: Value::Placeholder(_), .. }))
        {
            // The planner would join the sign to the text of a number that has one already.
            **operand = Expr::Nested(operand.clone());
        } else if let Expr::Value(value) = expr
            && let Some(value) = self.value_of(value)?
        {
            *expr = constant(&value, 0)?;
        }
        Ok(())
    }

    /// For the places that take a literal and no expression, as in `DATE $day`.
    fn bind_literal(&mut self, literal: &mut ValueWithSpan) -> Result<()> {
        match self.value_of(literal)?.map(|value| constant(&value, 0)).transpose()? {
            Some(Expr::Value(value)) => *literal = value,
            Some(_) => return Err(invalid(format!("{literal} must be text where it stands"))),
            None => {}
        }
        Ok(())
    }
}

impl VisitorMut for Binder<'_> {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.bind_expr(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        // What is written in the statement has a place in it.
        if let Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), span }) = expr
            && *span == Span::empty()
            && self.uuids.contains(&(self.latest.clone(), text.clone()))
        {
            *expr = call(UuidText::NAME, [expr.clone()]);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_value(&mut self, value: &mut ValueWithSpan) -> ControlFlow<Error> {
        self.bind_literal(value).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_order_by_expr(&mut self, key: &mut ast::OrderByExpr) -> ControlFlow<Error> {
        check_key(&key.expr)
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        if let Some(ast::Distinct::On(keys)) = &select.distinct {
            keys.iter().try_for_each(check_key)?;
        }
        match &select.group_by {
            ast::GroupByExpr::Expressions(keys, _) => keys.iter().try_for_each(check_key),
            ast::GroupByExpr::All(_) => ControlFlow::Continue(()),
        }
    }
}

/// As a key, a number would pick a column by its place, and a column's name would do nothing.
fn check_key(key: &Expr) -> ControlFlow<Error> {
    match key {
        Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) => ControlFlow::Break(
            invalid(format!("{name} is a value, and cannot name a column to sort or group by")),
        ),
        Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => check_key(inner),
        Expr::Tuple(keys) => keys.iter().try_for_each(check_key),
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter().flatten().try_for_each(check_key)
        }
        _ => ControlFlow::Continue(()),
    }
}

struct Marks<'a>(&'a mut Vec<Location>);

impl Visitor for Marks<'_> {
    type Break = ();

    fn pre_visit_value(&mut self, value: &ValueWithSpan) -> ControlFlow<()> {
        if matches!(&value.value, Value::Placeholder(name) if name == "?") {
            self.0.push(value.span.start);
        }
        ControlFlow::Continue(())
    }
}

/// The constant that a user would write for the one value of an array.
fn constant(one: &ArrayRef, depth: usize) -> Result<Expr> {
    if depth > DEEPEST_NESTING {
        return Err(invalid(format!("a parameter may nest {DEEPEST_NESTING} deep at most")));
    }
    let text = || array_value_to_string(one, 0).map_err(invalid);
    let recast = |to: &DataType| constant(&cast(one, to).map_err(invalid)?, depth);
    let kind = one.data_type();
    Ok(match kind {
        _ if one.logical_null_count() > 0 => Expr::value(Value::Null),
        DataType::Boolean => Expr::value(Value::Boolean(one.as_boolean().value(0))),
        // With no point it would be read as an integer, and divided as one.
        DataType::Decimal128(digits, 0) | DataType::Decimal256(digits, 0) => {
            spelt(&format!("CAST('{}' AS DECIMAL({digits}, 0))", text()?))?
        }
        _ if kind.is_integer() || kind.is_decimal() => Expr::value(Value::Number(text()?, false)),
        _ if kind.is_string() => Expr::value(Value::SingleQuotedString(text()?)),
        _ if kind.is_binary() => Expr::value(Value::HexStringLiteral(text()?)),
        DataType::Float64 => spelt(&format!("DOUBLE PRECISION '{}'", text()?))?,
        DataType::Float16 | DataType::Float32 => recast(&DataType::Float64)?,
        DataType::Dictionary(_, values) => recast(values)?,
        DataType::Date64 => recast(&DataType::Date32)?,
        DataType::Time32(_) => recast(&DataType::Time64(arrow::datatypes::TimeUnit::Microsecond))?,
        DataType::Timestamp(unit, Some(_)) => {
            time(one, &DataType::Timestamp(*unit, Some("UTC".into())))?
        }
        DataType::Date32
        | DataType::Timestamp(..)
        | DataType::Time64(_)
        | DataType::Duration(_) => time(one, kind)?,
        DataType::List(_) => {
            let items = one.as_list::<i32>().value(0);
            let each = (0..items.len()).map(|at| constant(&items.slice(at, 1), depth + 1));
            Expr::Array(ast::Array { elem: each.collect::<Result<_>>()?, named: false })
        }
        DataType::Struct(fields) => {
            let members = fields.iter().zip(one.as_struct().columns()).map(|(field, member)| {
                let (key, value) = (quoted(field.name()), constant(member, depth + 1)?.into());
                Ok(ast::DictionaryField { key, value })
            });
            Expr::Dictionary(members.collect::<Result<_>>()?)
        }
        _ => match item_of(kind) {
            Some(item) => recast(&DataType::List(item))?,
            None => return Err(invalid(format!("a parameter cannot have the type {kind}"))),
        },
    })
}

fn time(one: &ArrayRef, kind: &DataType) -> Result<Expr> {
    let ticks = cast(one, &DataType::Int64).map_err(invalid)?;
    spelt(&format!("arrow_cast({}, '{kind}')", ticks.as_primitive::<Int64Type>().value(0)))
}

/// Only numbers and the names of types may go into this text.
fn spelt(sql: &str) -> Result<Expr> {
    Parser::new(&Ledgerline).try_with_sql(sql).and_then(|mut it| it.parse_expr()).map_err(invalid)
}

//! The keys that a condition names, whether or not a row has them.
//!
//! A delete or an update claims these keys, so that it cannot be saved after an upsert of one that
//! it did not see. A key too many costs at worst a needless conflict. A read whose condition names
//! all its keys looks them up in the key index, so none may be left out.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Operator, lit};
use itertools::Itertools;
use ledgerline_data::{KeyHasher, Shape, arrow_type, for_each, value_at};
use ledgerline_format::{Field, Value};

use crate::language::uncast;
use crate::prune::{column_of, constant_for};

/// Lists of values that are joined by `AND` multiply. No product is longer than this.
const MOST_COMBINATIONS: usize = 1 << 20;
/// Deeper than the parser lets a condition nest.
const DEEPEST: usize = 128;

/// What a condition says of one column of the key. Each kind says more than those before it.
#[derive(Clone, Debug)]
enum Given {
    Open,
    /// One of more values than were worth listing.
    Many,
    /// What a constant of another type comes to. Rows with other values may equal it too.
    About(Value),
    /// An expression in which no column of the table occurs, such as another table's column.
    Computed(Arc<Expr>),
    Exactly(Value),
}

impl Given {
    fn rank(&self) -> u8 {
        match self {
            Self::Open => 0,
            Self::Many => 1,
            Self::About(_) => 2,
            Self::Computed(_) => 3,
            Self::Exactly(_) => 4,
        }
    }

    fn value(&self) -> Option<&Value> {
        if let Self::About(value) | Self::Exactly(value) = self { Some(value) } else { None }
    }
}

/// Something for each column of the key.
type Pattern = Vec<Given>;

/// What some conditions say of the key. Every row that meets them fits one of its patterns.
#[derive(Debug)]
pub struct NamedKeys<'a> {
    shape: &'a Shape,
    patterns: Vec<Pattern>,
}

impl<'a> NamedKeys<'a> {
    /// For conditions that must all hold, and whose types are settled.
    pub fn new<'e>(shape: &'a Shape, conditions: impl IntoIterator<Item = &'e Expr>) -> Self {
        let finder = Finder { shape, depth: 0 };
        let patterns = conditions.into_iter().map(|condition| finder.patterns(condition));
        Self { shape, patterns: patterns.fold(finder.anything(), both) }
    }

    /// The hashes of the keys that the conditions give whole, by constants.
    pub fn hashes(&self) -> Vec<u128> {
        let hash = |pattern: &Pattern| {
            let mut hasher = KeyHasher::default();
            for given in pattern {
                hasher.add(given.value()?.into());
            }
            Some(hasher.finish())
        };
        self.patterns.iter().filter(|pattern| is_whole(pattern)).filter_map(hash).collect()
    }

    /// The same, ascending, if no row with any other key can meet the conditions.
    pub fn only_hashes(&self) -> Option<Vec<u128>> {
        let is_closed = self.patterns.iter().all(is_whole)
            && self.patterns.iter().flatten().all(|given| matches!(given, Given::Exactly(_)));
        is_closed.then(|| self.hashes().into_iter().sorted_unstable().dedup().collect())
    }

    /// Whether they name more keys than it lists.
    pub fn are_too_many(&self) -> bool {
        let mut named = self.patterns.iter().filter(|pattern| !pattern.iter().any(is_open));
        named.any(|pattern| pattern.iter().any(|given| matches!(given, Given::Many)))
    }

    /// The keys that the conditions give whole, but not by constants alone.
    pub fn sought(&self) -> Vec<Sought<'_>> {
        let computed = |given: &Given| match given {
            Given::Computed(expr) => Some(expr.clone()),
            _ => None,
        };
        let whole = self.patterns.iter().filter(|pattern| is_whole(pattern));
        let groups = whole.into_group_map_by(|it| Vec::from_iter(it.iter().map(computed)));
        let groups = groups.into_iter().filter(|(values, _)| values.iter().any(Option::is_some));
        groups.map(|(values, patterns)| Sought { shape: self.shape, values, patterns }).collect()
    }
}

/// Keys that take the same expressions to tell.
#[derive(Debug)]
pub struct Sought<'a> {
    shape: &'a Shape,
    values: Vec<Option<Arc<Expr>>>,
    patterns: Vec<&'a Pattern>,
}

impl Sought<'_> {
    /// Each expression, with the name and the type under which [`Self::hashes_with`] takes it.
    pub fn values(&self) -> impl Iterator<Item = (&Expr, &str, DataType)> {
        let values = self.values.iter().zip(self.shape.key());
        values.filter_map(|(value, field)| Some((&**value.as_ref()?, &*field.name, in_utc(field))))
    }

    /// How many keys each row of values gives.
    pub fn per_row(&self) -> usize {
        self.patterns.len()
    }

    /// The hashes of those keys. The rows hold no null.
    pub fn hashes_with(&self, rows: &RecordBatch) -> Vec<u128> {
        let complete = |pattern: &&Pattern| {
            let mut hashers = vec![KeyHasher::default(); rows.num_rows()];
            for (field, given) in self.shape.key().zip(*pattern) {
                match given.value() {
                    Some(value) => hashers.iter_mut().for_each(|hasher| hasher.add(value.into())),
                    None => for_each(rows.column_by_name(&field.name)?, |row, cell| {
                        hashers[row].add(cell);
                    }),
                }
            }
            Some(hashers.into_iter().map(KeyHasher::finish))
        };
        self.patterns.iter().filter_map(complete).flatten().collect()
    }
}

/// A column's type, to cast to. A time without a zone means UTC, whatever the column's zone.
fn in_utc(field: &Field) -> DataType {
    match arrow_type(&field.kind) {
        DataType::Timestamp(unit, Some(_)) => DataType::Timestamp(unit, Some("+00:00".into())),
        other => other,
    }
}

fn is_whole(pattern: &Pattern) -> bool {
    !pattern.is_empty() && !pattern.iter().any(|given| matches!(given, Given::Open | Given::Many))
}

fn is_open(given: &Given) -> bool {
    matches!(given, Given::Open)
}

/// The patterns of the rows that fit both lists.
fn both(mut these: Vec<Pattern>, mut those: Vec<Pattern>) -> Vec<Pattern> {
    if these.len().min(those.len()) > 1
        && these.len().saturating_mul(those.len()) > MOST_COMBINATIONS
    {
        let dropped = if these.iter().any(is_whole) { &mut those } else { &mut these };
        let column = |at: usize| match dropped.iter().all(|pattern| is_open(&pattern[at])) {
            true => Given::Open,
            false => Given::Many,
        };
        *dropped = vec![(0..dropped[0].len()).map(column).collect()];
    }
    let merge = |(this, that): (&Pattern, &Pattern)| {
        let values = this.iter().zip(that).map(|pair| match pair {
            (Given::Exactly(a), Given::Exactly(b)) if a != b => None,
            (a, b) => Some(if a.rank() < b.rank() { b } else { a }.clone()),
        });
        values.collect()
    };
    these.iter().cartesian_product(&those).filter_map(merge).collect()
}

/// The patterns of the rows that fit any list. One open pattern stands for all such.
fn either(lists: impl Iterator<Item = Vec<Pattern>>) -> Vec<Pattern> {
    let (open, mut patterns): (Vec<_>, Vec<_>) =
        lists.flatten().partition(|pattern| pattern.iter().all(is_open));
    patterns.extend(open.into_iter().take(1));
    patterns
}

#[derive(Clone, Copy)]
struct Finder<'a> {
    shape: &'a Shape,
    depth: usize,
}

impl Finder<'_> {
    fn anything(self) -> Vec<Pattern> {
        vec![vec![Given::Open; self.shape.definition().key.len()]]
    }

    fn patterns(self, expr: &Expr) -> Vec<Pattern> {
        let inner = Self { depth: self.depth + 1, ..self };
        let parts = |op| terms(expr, op).into_iter().map(|term| inner.patterns(term));
        match expr {
            _ if self.depth == DEEPEST => self.anything(),
            Expr::IsTrue(condition) => inner.patterns(condition),
            Expr::Alias(alias) => inner.patterns(&alias.expr),
            Expr::Literal(ScalarValue::Boolean(None | Some(false)), _) => Vec::new(),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::And => parts(*op).fold(self.anything(), both),
                Operator::Or => either(parts(*op)),
                // How the planner spells a condition that it has taken out of a CASE.
                Operator::Eq | Operator::IsNotDistinctFrom if **right == lit(true) => {
                    inner.patterns(left)
                }
                Operator::Eq | Operator::IsNotDistinctFrom => {
                    both(self.equal(left, right), self.equal(right, left))
                }
                _ => self.anything(),
            },
            Expr::InList(InList { expr, list, negated: false }) => {
                either(list.iter().map(|item| both(self.equal(expr, item), self.equal(item, expr))))
            }
            Expr::Case(Case { expr, when_then_expr, else_expr }) => {
                let holds = |when| {
                    expr.as_ref().map_or_else(|| inner.patterns(when), |it| self.equal(it, when))
                };
                let branches = when_then_expr.iter();
                let branches = branches.map(|(when, then)| both(holds(when), inner.patterns(then)));
                either(branches.chain(else_expr.iter().map(|rest| inner.patterns(rest))))
            }
            // A boolean column, which is how the planner spells `= true` and `= false`.
            Expr::Column(_) => self.equal(expr, &lit(true)),
            Expr::Not(column) => self.equal(column, &lit(false)),
            _ => self.anything(),
        }
    }

    /// For a column and a value, or a tuple of each.
    fn equal(self, column: &Expr, value: &Expr) -> Vec<Pattern> {
        let mut patterns = self.anything();
        for (column, value) in pairs(column, value) {
            let Some(field) = column_of(self.shape, uncast(column)) else { continue };
            let place = self.shape.definition().key.iter().position(|id| *id == field.id);
            let Some(place) = place.filter(|_| !value.any_column_refs()) else { continue };
            let exact = column_of(self.shape, column).and_then(|_| constant_for(field, &value));
            patterns[0][place] = match (exact, value) {
                (Some(value), _) => Given::Exactly(value),
                (None, Expr::Literal(constant, _)) => {
                    let cast = constant.cast_to(&in_utc(field)).and_then(|it| it.to_array());
                    cast.ok().and_then(|it| value_at(&it, 0)).map_or(Given::Open, Given::About)
                }
                (None, computed) => Given::Computed(computed.into()),
            };
        }
        patterns
    }
}

/// The members of a tuple or a struct that is written out, with their names.
fn members(expr: &Expr) -> Option<Vec<(String, &Expr)>> {
    let Expr::ScalarFunction(call) = uncast(expr) else { return None };
    let named =
        |(name, member): (&Expr, _)| Some((name.as_literal()?.try_as_str()??.to_owned(), member));
    match call.name() {
        "struct" => Some((0..).map(|at| format!("c{at}")).zip(&call.args).collect()),
        "named_struct" => call.args.iter().tuples().map(named).collect(),
        _ => None,
    }
}

/// Pairs the members of two tuples, or else the expressions themselves.
fn pairs<'e>(column: &'e Expr, value: &Expr) -> Vec<(&'e Expr, Expr)> {
    let Some(columns) = members(column) else { return vec![(column, value.clone())] };
    // A cast matches members by name, so those with the same names must be in the same places.
    let names = Vec::from_iter(columns.iter().map(|(name, _)| name));
    let values: Vec<_> = match (value, members(value)) {
        (_, Some(values)) if values.iter().map(|(name, _)| name).eq(names.iter().copied()) => {
            values.into_iter().map(|(_, value)| value.clone()).collect()
        }
        (Expr::Literal(ScalarValue::Struct(tuple), _), _) => {
            let member = |array: &ArrayRef| {
                lit(ScalarValue::try_from_array(array, 0).unwrap_or(ScalarValue::Null))
            };
            let is_in_place = tuple.fields().iter().map(|it| it.name()).eq(names.iter().copied());
            tuple.columns().iter().filter(|_| is_in_place).map(member).collect()
        }
        _ => names.iter().map(|name| get_field(value.clone(), name.as_str())).collect(),
    };
    columns.iter().zip(values).flat_map(|((_, column), value)| pairs(column, &value)).collect()
}

/// The operands of a chain of one operator, which may be too long to recurse through.
fn terms(expr: &Expr, operator: Operator) -> Vec<&Expr> {
    let (mut terms, mut rest) = (Vec::new(), vec![expr]);
    while let Some(expr) = rest.pop() {
        match expr {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if *op == operator => {
                rest.extend([&**right, left]);
            }
            term => terms.push(term),
        }
    }
    terms
}

//! The keys that a condition names, whether or not a row has them.
//!
//! A delete or an update claims these keys, so that it cannot be saved after an upsert of one that
//! it did not see. A key too many costs at worst a needless conflict. A read whose condition names
//! all its keys looks them up in the key index, so none may be left out.

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, Operator, lit};
use itertools::Itertools;
use ledgerline_format::Value;

use crate::Shape;
use crate::keys::KeyHasher;
use crate::prune::{DEEPEST, column_of, constant_for};
use crate::value::for_each;

/// Lists of values that are joined by `AND` multiply. No product is longer than this.
const MOST_COMBINATIONS: usize = 1 << 20;

/// A value for each column of the key, or None where the condition leaves that column open.
type Pattern = Vec<Option<Value>>;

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

    /// The hashes of the keys that the conditions give whole.
    pub fn hashes(&self) -> Vec<u128> {
        let whole = self.patterns.iter().filter(|pattern| is_whole(pattern));
        let hash = |pattern: &Pattern| {
            let mut hasher = KeyHasher::default();
            pattern.iter().flatten().for_each(|value| hasher.add(value.into()));
            hasher.finish()
        };
        whole.map(hash).collect()
    }

    /// The same, ascending, if no row with any other key can meet the conditions.
    pub fn only_hashes(&self) -> Option<Vec<u128>> {
        let is_closed = self.patterns.iter().all(is_whole);
        is_closed.then(|| self.hashes().into_iter().sorted_unstable().dedup().collect())
    }

    /// The hashes of the keys that become whole with one of `rows`, as in a join. The rows hold
    /// some of the key's columns, in the table's types, and no null.
    pub fn hashes_with(&self, rows: &RecordBatch) -> Vec<u128> {
        let complete = |pattern: &Pattern| {
            let mut hashers = vec![KeyHasher::default(); rows.num_rows()];
            for (field, value) in self.shape.key().zip(pattern) {
                match value {
                    Some(value) => hashers.iter_mut().for_each(|hasher| hasher.add(value.into())),
                    None => for_each(rows.column_by_name(&field.name)?, |row, cell| {
                        hashers[row].add(cell);
                    }),
                }
            }
            Some(hashers.into_iter().map(KeyHasher::finish))
        };
        let open = self.patterns.iter().filter(|pattern| !is_whole(pattern));
        open.filter_map(complete).flatten().collect()
    }
}

fn is_whole(pattern: &Pattern) -> bool {
    !pattern.is_empty() && pattern.iter().all(Option::is_some)
}

fn is_open(pattern: &Pattern) -> bool {
    pattern.iter().all(Option::is_none)
}

/// The patterns of the rows that fit both lists. Either list alone would also do.
fn both(these: Vec<Pattern>, those: Vec<Pattern>) -> Vec<Pattern> {
    if these.len().min(those.len()) > 1
        && these.len().saturating_mul(those.len()) > MOST_COMBINATIONS
    {
        return if these.iter().any(is_whole) { these } else { those };
    }
    let merge = |(this, that): (&Pattern, &Pattern)| {
        let values = this.iter().zip(that).map(|pair| match pair {
            (Some(a), Some(b)) if a != b => None,
            (a, b) => Some(a.as_ref().or(b.as_ref()).cloned()),
        });
        values.collect()
    };
    these.iter().cartesian_product(&those).filter_map(merge).collect()
}

/// The patterns of the rows that fit any list. One open pattern stands for all such.
fn either(lists: impl Iterator<Item = Vec<Pattern>>) -> Vec<Pattern> {
    let (open, mut patterns): (Vec<_>, Vec<_>) = lists.flatten().partition(is_open);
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
        vec![vec![None; self.shape.definition().key.len()]]
    }

    fn patterns(self, expr: &Expr) -> Vec<Pattern> {
        let inner = Self { depth: self.depth + 1, ..self };
        let parts = |op| terms(expr, op).into_iter().map(|term| inner.patterns(term));
        match expr {
            _ if self.depth == DEEPEST => self.anything(),
            Expr::IsTrue(condition) => inner.patterns(condition),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::And => parts(*op).fold(self.anything(), both),
                Operator::Or => either(parts(*op)),
                Operator::Eq | Operator::IsNotDistinctFrom => {
                    both(self.equal(left, right), self.equal(right, left))
                }
                _ => self.anything(),
            },
            Expr::InList(InList { expr, list, negated: false }) => {
                either(list.iter().map(|item| self.equal(expr, item)))
            }
            // A boolean column, which is how the planner spells `= true` and `= false`.
            Expr::Column(_) => self.equal(expr, &lit(true)),
            Expr::Not(column) => self.equal(column, &lit(false)),
            _ => self.anything(),
        }
    }

    /// For a column and a constant, or a tuple of each.
    fn equal(self, column: &Expr, constant: &Expr) -> Vec<Pattern> {
        let mut patterns = self.anything();
        for (column, constant) in pairs(column, constant) {
            let Some(field) = column_of(self.shape, column) else { continue };
            let place = self.shape.definition().key.iter().position(|id| *id == field.id);
            if let Some(place) = place {
                patterns[0][place] = constant_for(field, &constant);
            }
        }
        patterns
    }
}

/// Pairs the members of two tuples, or else the expressions themselves.
fn pairs<'e>(column: &'e Expr, constant: &Expr) -> Vec<(&'e Expr, Expr)> {
    match (column, constant) {
        (Expr::Cast(Cast { expr, .. }), Expr::Literal(ScalarValue::Struct(_), _)) => {
            pairs(expr, constant)
        }
        (Expr::ScalarFunction(tuple), Expr::Literal(ScalarValue::Struct(members), _))
            // A cast matches members by name, so they must have the names of their places.
            if tuple.name() == "struct"
                && (0..).zip(members.fields()).all(|(at, it)| *it.name() == format!("c{at}")) =>
        {
            let member = |array: &ArrayRef| {
                ScalarValue::try_from_array(array, 0).unwrap_or(ScalarValue::Null)
            };
            tuple.args.iter().zip(members.columns().iter().map(member).map(lit)).collect()
        }
        (_, Expr::Literal(..)) => vec![(column, constant.clone())],
        _ => Vec::new(),
    }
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

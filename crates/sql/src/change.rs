//! `UPDATE`, `DELETE` and `MERGE` in one form: some joined rows, and what to do with each.

use datafusion::sql::sqlparser::ast::{
    self, Assignment, AssignmentTarget, BinaryOperator, Expr, FromTable, Join, JoinConstraint,
    JoinOperator, MergeAction, MergeClause, MergeClauseKind, MergeInsertKind, MergeUpdateKind,
    ObjectName, SetExpr, TableFactor, TableWithJoins, UpdateTableFromKind,
};
use ledgerline::{Operation, Result};

use crate::engine::template;
use crate::statement::plain_name;
use crate::tables::{alias_of, quoted};
use crate::{invalid, refuse, unsupported};

/// The name of the table being changed, seen with its row ids.
pub const TARGET: &str = "@target";
/// A column of a merge's source, which is null where the source has no row.
pub const IN_SOURCE: &str = "_in_source";

#[derive(Clone, Debug)]
pub struct Change {
    pub operation: Operation,
    pub table: String,
    /// What the statement calls the table.
    pub alias: String,
    /// What a merge calls its source, and how it joins it.
    pub source: Option<(String, Expr)>,
    pub from: Vec<TableWithJoins>,
    pub filter: Option<Expr>,
    /// Each row takes the first that fits it.
    pub branches: Vec<Branch>,
}

#[derive(Clone, Debug)]
pub struct Branch {
    pub side: Side,
    pub condition: Option<Expr>,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Both,
    SourceOnly,
    TargetOnly,
}

#[derive(Clone, Debug)]
pub enum Action {
    Nothing,
    Delete,
    /// Columns that are not set stay as they were, which for a new row is null.
    Set(Vec<(String, Expr)>),
    /// Every column, in order.
    SetAll(Vec<Expr>),
    /// Every column, from the source's of the same name.
    Copy,
}

impl Change {
    pub fn update(update: ast::Update) -> Result<Self> {
        refuse(&[
            ("RETURNING", update.returning.is_some() || update.output.is_some()),
            ("a hint", !update.optimizer_hints.is_empty()),
            ("UPDATE OR", update.or.is_some()),
            ("UPDATE with a limit", update.limit.is_some() || !update.order_by.is_empty()),
        ])?;
        let mut change = Self::of(Operation::Update, update.table)?;
        if let Some(UpdateTableFromKind::BeforeSet(from) | UpdateTableFromKind::AfterSet(from)) =
            update.from
        {
            change.from.extend(from);
        }
        let action = change.set(update.assignments)?;
        Ok(change.with(update.selection, action))
    }

    pub fn delete(delete: ast::Delete) -> Result<Self> {
        let (FromTable::WithFromKeyword(mut from) | FromTable::WithoutKeyword(mut from)) =
            delete.from;
        refuse(&[
            ("RETURNING", delete.returning.is_some() || delete.output.is_some()),
            ("a hint", !delete.optimizer_hints.is_empty()),
            ("DELETE with a limit", delete.limit.is_some() || !delete.order_by.is_empty()),
            ("deleting from several tables", from.len() != 1 || !delete.tables.is_empty()),
        ])?;
        let mut change = Self::of(Operation::Delete, from.remove(0))?;
        change.from.extend(delete.using.into_iter().flatten());
        Ok(change.with(delete.selection, Action::Delete))
    }

    pub fn merge(merge: ast::Merge) -> Result<Self> {
        refuse(&[
            ("RETURNING", merge.output.is_some()),
            ("a hint", !merge.optimizer_hints.is_empty()),
            ("MERGE without WHEN", merge.clauses.is_empty()),
        ])?;
        let mut change = Self::of(Operation::Merge, alone(merge.table))?;
        let branches = merge.clauses.into_iter().map(|clause| change.branch(clause));
        change.branches = branches.collect::<Result<_>>()?;
        let (name, relation) = marked(merge.source)?;
        let on = JoinConstraint::On((*merge.on).clone());
        let join_operator = match (change.has(Side::SourceOnly), change.has(Side::TargetOnly)) {
            (false, false) => JoinOperator::Inner(on),
            (false, true) => JoinOperator::RightOuter(on),
            (true, false) => JoinOperator::LeftOuter(on),
            (true, true) => JoinOperator::FullOuter(on),
        };
        // The left side is held in memory, and the source is usually the smaller.
        let target = std::mem::replace(&mut change.from[0].relation, relation);
        change.from[0].joins.push(Join { relation: target, global: false, join_operator });
        change.source = Some((name, *merge.on));
        Ok(change)
    }

    pub fn has(&self, side: Side) -> bool {
        self.branches.iter().any(|branch| branch.side == side)
    }

    /// Whether a merge matches only rows that have `value` in this column of its target.
    pub fn joins_on(&self, column: &str, value: &Expr) -> bool {
        let source = self.source.as_ref().map(|(name, _)| name);
        let is_value = |expr: &Expr| match [expr, value].map(|it| column_of(source, it)) {
            [Some(one), Some(other)] => one == other,
            _ => expr == value,
        };
        let is_column = |expr: &Expr| match expr {
            Expr::Identifier(name) => name.value == column,
            Expr::CompoundIdentifier(parts) => {
                parts.iter().map(|part| &part.value).eq([&self.alias, column])
            }
            _ => false,
        };
        let mut terms = Vec::from_iter(self.source.iter().map(|(_, on)| on));
        while let Some(term) = terms.pop() {
            match term {
                Expr::Nested(inner) => terms.push(inner),
                Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                    terms.extend([&**left, right]);
                }
                Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
                    if is_column(left) != is_column(right)
                        && is_value(if is_column(left) { right } else { left }) =>
                {
                    return true;
                }
                _ => {}
            }
        }
        false
    }

    fn of(operation: Operation, mut target: TableWithJoins) -> Result<Self> {
        let TableFactor::Table { name, alias, args: None, .. } = &mut target.relation else {
            return Err(unsupported("changing anything but a table"));
        };
        let table = plain_name(name)?;
        let alias = alias.get_or_insert_with(|| alias_of(&table));
        refuse(&[
            ("changing an old version", table.contains('@')),
            ("changing a join", !target.joins.is_empty()),
            ("renaming the columns of the table to change", !alias.columns.is_empty()),
        ])?;
        let alias = alias.name.value.clone();
        *name = quoted(TARGET).into();
        let (from, branches) = (vec![target], Vec::new());
        Ok(Self { operation, table, alias, source: None, from, filter: None, branches })
    }

    fn with(self, filter: Option<Expr>, action: Action) -> Self {
        let branches = vec![Branch { side: Side::Both, condition: None, action }];
        Self { filter, branches, ..self }
    }

    fn branch(&self, clause: MergeClause) -> Result<Branch> {
        let side = match clause.clause_kind {
            MergeClauseKind::Matched => Side::Both,
            MergeClauseKind::NotMatched | MergeClauseKind::NotMatchedByTarget => Side::SourceOnly,
            MergeClauseKind::NotMatchedBySource => Side::TargetOnly,
        };
        let refusal = unsupported(format!("`{clause}`"));
        let action = match (clause.action, side) {
            (MergeAction::DoNothing { .. }, _) => Action::Nothing,
            (MergeAction::Delete { .. }, Side::Both | Side::TargetOnly) => Action::Delete,
            (MergeAction::Update(update), Side::Both | Side::TargetOnly)
                if update.update_predicate.is_none() && update.delete_predicate.is_none() =>
            {
                match update.kind {
                    MergeUpdateKind::Set(assignments) => self.set(assignments)?,
                    MergeUpdateKind::Wildcard if side == Side::Both => Action::Copy,
                    MergeUpdateKind::Wildcard => return Err(refusal),
                }
            }
            (MergeAction::Insert(insert), Side::SourceOnly)
                if insert.insert_predicate.is_none() =>
            {
                match insert.kind {
                    MergeInsertKind::Wildcard if insert.columns.is_empty() => Action::Copy,
                    MergeInsertKind::Values(mut values) if values.rows.len() == 1 => {
                        self.insert(&insert.columns, values.rows.remove(0).content)?
                    }
                    _ => return Err(refusal),
                }
            }
            _ => return Err(refusal),
        };
        Ok(Branch { side, condition: clause.predicate, action })
    }

    fn set(&self, assignments: Vec<Assignment>) -> Result<Action> {
        let pairs = assignments.into_iter().map(|Assignment { target, value }| match target {
            AssignmentTarget::ColumnName(name) => Ok((self.column(&name)?, value)),
            AssignmentTarget::Tuple(_) => Err(unsupported("setting a tuple")),
        });
        pairs.collect::<Result<_>>().map(Action::Set)
    }

    fn insert(&self, columns: &[ObjectName], values: Vec<Expr>) -> Result<Action> {
        if columns.is_empty() {
            return Ok(Action::SetAll(values));
        } else if columns.len() != values.len() {
            return Err(invalid("INSERT needs one value for each column"));
        }
        let pairs = columns.iter().zip(values).map(|(name, value)| Ok((self.column(name)?, value)));
        pairs.collect::<Result<_>>().map(Action::Set)
    }

    fn column(&self, name: &ObjectName) -> Result<String> {
        match &name.0[..] {
            [table, column] if table.as_ident().is_some_and(|table| table.value == self.alias) => {
                plain_name(&ObjectName(vec![column.clone()]))
            }
            _ => plain_name(name),
        }
    }
}

/// The name of the column that `expr` is, if that may be a column of `table`.
fn column_of<'a>(table: Option<&String>, expr: &'a Expr) -> Option<&'a String> {
    match expr {
        Expr::Identifier(name) => Some(&name.value),
        Expr::CompoundIdentifier(parts) => match parts.as_slice() {
            [owner, name] if Some(&owner.value) == table => Some(&name.value),
            _ => None,
        },
        _ => None,
    }
}

fn alone(relation: TableFactor) -> TableWithJoins {
    TableWithJoins { relation, joins: Vec::new() }
}

/// A merge's source under its own name, with the column [`IN_SOURCE`] added.
fn marked(source: TableFactor) -> Result<(String, TableFactor)> {
    let name = match &source {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. } => alias.name.value.clone(),
        TableFactor::Table { name, .. } => plain_name(name)?,
        _ => return Err(invalid("a merge's source must be a table, or a query with a name")),
    };
    let mut subquery = template(&format!("SELECT *, true AS {IN_SOURCE}"))?;
    if let SetExpr::Select(select) = &mut *subquery.body {
        select.from = vec![alone(source)];
    }
    let alias = Some(alias_of(&name));
    Ok((name, TableFactor::Derived { lateral: false, subquery, alias, sample: None }))
}

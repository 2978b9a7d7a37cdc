//! The clauses of a query that are honoured. Any other is refused.
//!
//! The parser knows many dialects, and the planner passes over some of what it is given without a
//! word. So every node that has clauses is taken apart here with all its fields named: a field
//! that a later parser adds does not compile until it has been judged.

use std::fmt::Display;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Cte, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArgumentList, FunctionArguments, GroupByExpr, Join, JoinConstraint, JoinOperator,
    NamedWindowExpr, Query, Select, SelectFlavor, SelectItem, SetExpr, Statement, TableAlias,
    TableFactor, TableWithJoins, UpdateTableFromKind, Visit, Visitor, WildcardAdditionalOptions,
    WindowFrameBound, WindowSpec, WindowType,
};
use ledgerline_format::{Error, Result};

use super::session;
use crate::{invalid, walk};

/// Refuses SQL that has a clause which would have no effect.
pub fn check(sql: &impl Visit) -> Result<()> {
    walk::visit(sql, &mut Honoured).break_value().map_or(Ok(()), Err)
}

struct Honoured;

impl Visitor for Honoured {
    type Break = Error;

    fn pre_visit_statement(&mut self, it: &Statement) -> ControlFlow<Error> {
        // The rest of a statement is judged by what runs it.
        match it {
            Statement::Delete(delete) => delete.using.iter().flatten().try_for_each(joins),
            Statement::Update(ast::Update {
                from:
                    Some(UpdateTableFromKind::BeforeSet(from) | UpdateTableFromKind::AfterSet(from)),
                ..
            }) => from.iter().try_for_each(joins),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_query(&mut self, it: &Query) -> ControlFlow<Error> {
        query(it)
    }

    fn pre_visit_select(&mut self, it: &Select) -> ControlFlow<Error> {
        select(it)
    }

    fn pre_visit_table_factor(&mut self, it: &TableFactor) -> ControlFlow<Error> {
        factor(it)
    }

    fn pre_visit_expr(&mut self, it: &Expr) -> ControlFlow<Error> {
        // The planner itself refuses each kind of expression that it does not know.
        match it {
            Expr::Function(call) => function(call),
            Expr::Trim { trim_characters: Some(sets), .. } => require(sets.len() == 1, it),
            Expr::Like { escape_char: Some(escape), .. }
            | Expr::ILike { escape_char: Some(escape), .. } => {
                require(escape.to_string() == r"'\'", it)
            }
            // See `patterns`.
            Expr::SimilarTo { .. } => ControlFlow::Break(invalid(
                "SIMILAR TO takes a regular expression: for %, _ or ESCAPE, use LIKE or ~",
            )),
            _ => ControlFlow::Continue(()),
        }
    }
}

fn require(is_honoured: bool, sql: impl Display) -> ControlFlow<Error> {
    match is_honoured {
        true => ControlFlow::Continue(()),
        false => ControlFlow::Break(invalid(format!(
            "some clause of `{:.200}` is not supported",
            sql.to_string()
        ))),
    }
}

fn refuse(clauses: &[(&str, bool)]) -> ControlFlow<Error> {
    let present = clauses.iter().find(|(_, is_present)| *is_present);
    present.map_or(ControlFlow::Continue(()), |(clause, _)| {
        ControlFlow::Break(invalid(format!("{clause} is not supported")))
    })
}

fn query(it: &Query) -> ControlFlow<Error> {
    let Query {
        with,
        body,
        order_by: _,
        limit_clause: _,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = it;
    refuse(&[
        ("FETCH", fetch.is_some()),
        ("locking rows", !locks.is_empty()),
        ("FOR", for_clause.is_some()),
        ("SETTINGS", settings.is_some()),
        ("FORMAT", format_clause.is_some()),
        ("a pipe operator", !pipe_operators.is_empty()),
    ])?;
    for (with, named) in with.iter().flat_map(|it| it.cte_tables.iter().map(move |cte| (it, cte))) {
        let Cte { alias: name, query, from, materialized: _, closing_paren_token: _ } = named;
        require(from.is_none() && is_plain(name), named)?;
        let is_recursive = with.recursive && matches!(*query.body, SetExpr::SetOperation { .. });
        let has_more =
            query.with.is_some() || query.order_by.is_some() || query.limit_clause.is_some();
        refuse(&[("WITH, ORDER BY or LIMIT on a recursive union", is_recursive && has_more)])?;
    }
    let mut unseen = vec![&**body];
    while let Some(body) = unseen.pop() {
        match body {
            SetExpr::SetOperation { left, op: _, set_quantifier: _, right } => {
                unseen.extend([&**left, right]);
            }
            SetExpr::Select(_) | SetExpr::Query(_) | SetExpr::Values(_) => {}
            SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_)
                if with.is_some() =>
            {
                return ControlFlow::Break(invalid(
                    "WITH before a write is not supported: put it within, as in INSERT INTO t WITH \
                     ... SELECT ..., or MERGE INTO t USING (WITH ... SELECT ...) AS s",
                ));
            }
            other => require(false, other)?,
        }
    }
    ControlFlow::Continue(())
}

fn select(it: &Select) -> ControlFlow<Error> {
    let Select {
        select_token: _,
        optimizer_hints,
        distinct: _,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by: GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers),
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window,
        qualify: _,
        window_before_qualify: _,
        value_table_mode,
        flavor,
    } = it;
    refuse(&[
        ("a hint", !optimizer_hints.is_empty() || select_modifiers.is_some()),
        ("TOP", top.is_some()),
        ("EXCLUDE after a list of columns", exclude.is_some()),
        ("SELECT INTO", into.is_some()),
        ("LATERAL VIEW", !lateral_views.is_empty()),
        ("PREWHERE", prewhere.is_some()),
        ("CONNECT BY", !connect_by.is_empty()),
        ("a modifier after GROUP BY", !modifiers.is_empty()),
        ("CLUSTER BY", !cluster_by.is_empty()),
        ("DISTRIBUTE BY", !distribute_by.is_empty()),
        ("SORT BY", !sort_by.is_empty()),
        ("SELECT AS", value_table_mode.is_some()),
        ("FROM before SELECT", *flavor != SelectFlavor::Standard),
    ])?;
    for item in projection {
        if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item {
            let WildcardAdditionalOptions {
                wildcard_token: _,
                opt_ilike,
                opt_exclude: _,
                opt_except: _,
                opt_replace: _,
                opt_rename,
                opt_alias,
            } = options;
            require(opt_ilike.is_none() && opt_rename.is_none() && opt_alias.is_none(), item)?;
        }
    }
    for ast::NamedWindowDefinition(_, named) in named_window {
        if let NamedWindowExpr::WindowSpec(spec) = named {
            window(spec)?;
        }
    }
    from.iter().try_for_each(joins)
}

fn joins(from: &TableWithJoins) -> ControlFlow<Error> {
    use JoinOperator as Kind;
    from.joins.iter().try_for_each(|join| {
        let Join { relation: _, global, join_operator } = join;
        let is_honoured = match join_operator {
            Kind::CrossJoin(how) => *how == JoinConstraint::None,
            // Without a condition, the word before `JOIN` was most likely not meant as an alias.
            Kind::Join(how)
            | Kind::Inner(how)
            | Kind::Left(how)
            | Kind::LeftOuter(how)
            | Kind::Right(how)
            | Kind::RightOuter(how)
            | Kind::FullOuter(how)
            | Kind::LeftSemi(how)
            | Kind::RightSemi(how)
            | Kind::LeftAnti(how)
            | Kind::RightAnti(how) => *how != JoinConstraint::None,
            Kind::AsOf { match_condition: _, constraint } => {
                matches!(constraint, JoinConstraint::On(_) | JoinConstraint::None)
            }
            _ => false,
        };
        require(is_honoured && !global, join)
    })
}

fn factor(it: &TableFactor) -> ControlFlow<Error> {
    let alias = match it {
        TableFactor::Table {
            name: _,
            alias,
            args,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_hints,
        } => {
            refuse(&[
                ("TABLESAMPLE", sample.is_some()),
                ("PARTITION", !partitions.is_empty()),
                ("a table hint", !with_hints.is_empty() || !index_hints.is_empty()),
                ("WITH ORDINALITY", *with_ordinality),
                ("a path after a table", json_path.is_some()),
                ("SETTINGS", args.as_ref().is_some_and(|args| args.settings.is_some())),
                ("a version of a function", args.is_some() && version.is_some()),
            ])?;
            alias
        }
        TableFactor::Derived { lateral: _, subquery: _, alias, sample } => {
            refuse(&[("TABLESAMPLE", sample.is_some())])?;
            alias
        }
        TableFactor::NestedJoin { table_with_joins, alias } => {
            joins(table_with_joins)?;
            alias
        }
        TableFactor::Function { lateral: _, name: _, args, with_ordinality: false, alias }
            if args.iter().all(|it| matches!(it, FunctionArg::Unnamed(_))) =>
        {
            alias
        }
        TableFactor::UNNEST {
            alias,
            array_exprs: _,
            with_offset: false,
            with_offset_alias: None,
            with_ordinality: false,
        } => alias,
        _ => return require(false, it),
    };
    require(alias.as_ref().is_none_or(is_plain), it)
}

fn is_plain(TableAlias { explicit: _, name: _, columns, at }: &TableAlias) -> bool {
    at.is_none() && columns.iter().all(|column| column.data_type.is_none())
}

/// The aggregates that heed `DISTINCT` and an order, or to which those make no difference.
const DISTINCT: &str = "approx_distinct array_agg avg bit_and bit_or bit_xor bool_and bool_or \
    count max median min percentile_cont stddev stddev_pop string_agg sum var var_pop";
/// The others that heed an order.
const ORDERED: &str = "approx_percentile_cont approx_percentile_cont_with_weight first_value \
    last_value nth_value";
const SKIPS_NULLS: &str = "first_value lag last_value lead nth_value";

fn function(it: &Function) -> ControlFlow<Error> {
    let Function {
        name,
        uses_odbc_syntax: _,
        parameters,
        args,
        within_group,
        filter,
        null_treatment,
        over,
    } = it;
    let (mut is_distinct, mut is_ordered) = (false, !within_group.is_empty());
    let mut treats_nulls = null_treatment.is_some();
    let name = name.to_string().replace('"', "").to_lowercase();
    match args {
        FunctionArguments::None => {}
        FunctionArguments::Subquery(_) => require(false, it)?,
        FunctionArguments::List(FunctionArgumentList { duplicate_treatment, args, clauses }) => {
            is_distinct = *duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
            for clause in clauses {
                match clause {
                    FunctionArgumentClause::IgnoreOrRespectNulls(_) => treats_nulls = true,
                    FunctionArgumentClause::OrderBy(keys) => {
                        // The planner would take a constant for the number of a table's column.
                        let has_constant =
                            keys.iter().any(|key| matches!(key.expr, Expr::Value(_)));
                        require(keys.len() == 1 || !has_constant, it)?;
                        is_ordered = true;
                    }
                    _ => require(false, it)?,
                }
            }
            for argument in args {
                let (FunctionArg::Named { arg, .. }
                | FunctionArg::ExprNamed { arg, .. }
                | FunctionArg::Unnamed(arg)) = argument;
                match arg {
                    FunctionArgExpr::Expr(_) => {}
                    FunctionArgExpr::Wildcard | FunctionArgExpr::QualifiedWildcard(_) => {
                        require(!is_distinct, it)?;
                    }
                    FunctionArgExpr::WildcardWithOptions(_) => require(false, it)?,
                }
            }
        }
    }
    let aggregate = session().aggregate_functions().get(&name).map(|it| it.name());
    let is_window = over.is_some() && session().window_functions().contains_key(&name);
    let is_in = |list: &str, name: &str| list.split_whitespace().any(|it| it == name);
    let is_honoured = match aggregate {
        _ if is_window => {
            let has_more = is_distinct || is_ordered || filter.is_some();
            !has_more && (!treats_nulls || is_in(SKIPS_NULLS, &name))
        }
        // Without `OVER`, the planner asks an aggregate whether it can skip nulls.
        Some(name) if name != "grouping" => {
            let heeds =
                is_in(DISTINCT, name) || !is_distinct && (!is_ordered || is_in(ORDERED, name));
            heeds && !(treats_nulls && over.is_some())
        }
        _ => !(is_distinct || is_ordered || treats_nulls || filter.is_some() || over.is_some()),
    };
    require(is_honoured && *parameters == FunctionArguments::None, it)?;
    match over {
        Some(WindowType::WindowSpec(spec)) => window(spec),
        _ => ControlFlow::Continue(()),
    }
}

fn window(it: &WindowSpec) -> ControlFlow<Error> {
    let WindowSpec { window_name: _, partition_by: _, order_by: _, window_frame } = it;
    let Some(ast::WindowFrame { units: _, start_bound, end_bound }) = window_frame else {
        return ControlFlow::Continue(());
    };
    std::iter::once(start_bound).chain(end_bound).try_for_each(|bound| match bound {
        WindowFrameBound::Preceding(Some(offset)) | WindowFrameBound::Following(Some(offset)) => {
            let Expr::Interval(interval) = &**offset else { return ControlFlow::Continue(()) };
            let ast::Interval {
                value,
                leading_field,
                leading_precision,
                last_field,
                fractional_seconds_precision,
            } = interval;
            // The planner could not tell one without a unit from a number.
            let has_unit =
                leading_field.is_some() || value.to_string().contains(char::is_alphabetic);
            let has_digits = leading_precision.or(*fractional_seconds_precision).is_some();
            require(has_unit && !has_digits && last_field.is_none(), bound)
        }
        _ => ControlFlow::Continue(()),
    })
}

//! DataFusion's planner, with the settings and hooks that every way of writing SQL shares.

use std::any::Any;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, DataFusionError, Result, plan_err};
use datafusion::execution::{
    FunctionRegistry, SessionState, SessionStateBuilder, SessionStateDefaults,
};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawAggregateExpr, RawBinaryExpr, RawDictionaryExpr, RawScalarExpr,
    RawWindowExpr, TypePlanner,
};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, binary_expr, cast};
use datafusion::optimizer::decorrelate_predicate_subquery::DecorrelatePredicateSubquery;
use datafusion::optimizer::{Optimizer, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::ensure_requirements::EnsureRequirements;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::prelude::SessionConfig;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, ExactNumberInfo, TimezoneInfo};
use ledgerline_data::conform::item_of;
use ledgerline_data::uuids::BYTES;

use super::casts::timestamp;
use super::function::Function;
use super::kernel::Kernel;
use super::last::LastTouches;
use super::once::NullIf;
use super::pulled::NamePulled;
use super::pushdown::careful;
use super::quantified::Unsettled;
use super::unique::TrueKeys;
use super::unsorted::{HideHeldOrder, HideKeysOfGroups};
use super::{arithmetic, depth, json, lists, uuids};

/// Functions, rules and settings, without any table. A process that uses no SQL never makes it.
pub fn session() -> &'static SessionState {
    static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
        // Every plan needs this static value. A fork waits for the session, and so for it too.
        DFSchema::empty_ref();
        let mut config = SessionConfig::new();
        let options = config.options_mut();
        options.sql_parser.enable_ident_normalization = false;
        options.sql_parser.parse_float_as_decimal = true;
        options.sql_parser.map_string_types_to_utf8view = false;
        options.sql_parser.enable_subquery_sort_elimination = false;
        options.execution.time_zone = "+00:00".parse().ok();
        // It sets memory aside for the whole limit, however few rows there are.
        options.optimizer.enable_topk_aggregation = false;
        // It computes a struct's field below an outer join, even of a struct that was made above it.
        options.optimizer.enable_leaf_expression_pushdown = false;
        // It fails where only the logical plan can tell that a `CASE` is never null.
        options.execution.skip_physical_aggregate_schema_check = true;
        let mut planners = SessionStateDefaults::default_expr_planners();
        planners.insert(0, Arc::new(Hooks));
        let mut functions = SessionStateDefaults::default_scalar_functions();
        functions.extend([Unsettled.function().into(), uuids::UuidText.function().into()]);
        functions.extend(json::functions().map(Function::into_udf));
        SessionStateBuilder::new()
            .with_config(config)
            .with_default_features()
            .with_scalar_functions(functions)
            .with_analyzer_rule(Arc::new(TrueKeys))
            .with_optimizer_rules(rules())
            .with_physical_optimizer_rules(physical_rules())
            .with_expr_planners(planners)
            .with_type_planner(Arc::new(Hooks))
            .build()
    });
    &SESSION
}

fn rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    let mut rules = Vec::new();
    for rule in Optimizer::new().rules {
        if rule.name() == DecorrelatePredicateSubquery::new().name() {
            rules.push(Arc::new(NamePulled) as _);
        }
        rules.push(careful(rule));
    }
    rules.push(Arc::new(LastTouches));
    rules
}

/// Conditions are not moved a second time. No scan of ours would take one at that stage.
fn physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    rules.retain(|rule| !rule.name().starts_with("FilterPushdown"));
    let chosen = rules.iter().position(|rule| rule.name() == JoinSelection::new().name());
    rules.insert(chosen.map_or(0, |at| at + 1), Arc::new(HideHeldOrder));
    let sorted = rules.iter().position(|rule| rule.name() == EnsureRequirements::new().name());
    rules.insert(sorted.unwrap_or(0), Arc::new(HideKeysOfGroups));
    rules
}

/// The error for a panic that was caught in DataFusion, as some malformed queries cause.
pub fn unwound(panic: Box<dyn Any + Send>) -> DataFusionError {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or_default();
    DataFusionError::Plan(format!("DataFusion cannot run this SQL: {text}"))
}

/// The rules that decide a result's type. The planner needs them, since it fixes the types of
/// `VALUES` and of recursive queries before anything is settled.
#[derive(Debug)]
struct Hooks;

impl TypePlanner for Hooks {
    /// Nanoseconds, which are DataFusion's default, reach only from 1677 to 2262, and few engines
    /// read them.
    fn plan_type_field(&self, kind: &ast::DataType) -> Result<Option<FieldRef>> {
        depth::check_written(kind)?;
        let planned = |kind| Ok(Some(Field::new("", kind, true).into()));
        let (digits, zone) = match kind {
            ast::DataType::Timestamp(digits, zone) => (digits, zone),
            ast::DataType::Time(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                return planned(DataType::Time64(TimeUnit::Microsecond));
            }
            // Without the mark, which would keep it from sharing a column with other values.
            ast::DataType::Uuid => return planned(BYTES),
            // DataFusion's has 24 bits, however many are asked for.
            ast::DataType::Float(bits) => {
                return match bits {
                    ExactNumberInfo::None | ExactNumberInfo::Precision(1..=24) => Ok(None),
                    ExactNumberInfo::Precision(25..=53) => planned(DataType::Float64),
                    _ => plan_err!("{kind} is not supported: a float has up to 53 bits"),
                };
            }
            _ => return Ok(None),
        };
        let unit = match digits {
            Some(0) => TimeUnit::Second,
            Some(3) => TimeUnit::Millisecond,
            Some(6) | None => TimeUnit::Microsecond,
            Some(9) => TimeUnit::Nanosecond,
            Some(_) => return Ok(None),
        };
        let is_zoned = matches!(zone, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone);
        planned(timestamp(unit, is_zoned))
    }
}

impl ExprPlanner for Hooks {
    fn plan_scalar(
        &self,
        mut call: RawScalarExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawScalarExpr>> {
        depth::check_columns(schema)?;
        if matches!(call.func.name(), "arrow_cast" | "arrow_try_cast") {
            call.args.iter().skip(1).try_for_each(depth::check_spelt)?;
        }
        if matches!(call.func.name(), "concat" | "concat_ws") {
            spell_beside_text(call.args.iter_mut().collect(), schema);
        }
        if uuids::unites_arguments(call.func.name()) {
            uuids::cast_texts(&mut call.args, schema);
        }
        Ok(PlannerResult::Planned(match (call.func.name(), &call.args[..]) {
            ("now", _) => cast(call.func.call(call.args), timestamp(TimeUnit::Microsecond, true)),
            // It gives a view, and all other text here is plain.
            ("md5", _) => cast(call.func.call(call.args), DataType::Utf8),
            // DataFusion's takes two nulls for booleans, and makes text or floats of integers.
            ("nvl", [_, _]) | ("coalesce", [_, ..]) => coalesce(with_texts_read(call.args, schema)),
            ("nullif", [_, _]) => NullIf(None).of(call.args),
            _ => return Ok(PlannerResult::Original(call)),
        }))
    }

    fn plan_aggregate(
        &self,
        mut call: RawAggregateExpr,
    ) -> Result<PlannerResult<RawAggregateExpr>> {
        // This one looks for its arguments among the keys.
        let is_named = call.func.name() != "grouping";
        call.args
            .iter_mut()
            .filter(|_| is_named)
            .try_for_each(name_casts)
            .map(|()| PlannerResult::Original(call))
    }

    fn plan_window(&self, mut call: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        call.args.iter_mut().try_for_each(name_casts).map(|()| PlannerResult::Original(call))
    }

    fn plan_array_literal(
        &self,
        mut items: Vec<Expr>,
        schema: &DFSchema,
    ) -> Result<PlannerResult<Vec<Expr>>> {
        uuids::cast_texts(&mut items, schema);
        depth::check_columns(schema).map(|()| PlannerResult::Original(items))
    }

    fn plan_dictionary_literal(
        &self,
        raw: RawDictionaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawDictionaryExpr>> {
        depth::check_columns(schema).map(|()| PlannerResult::Original(raw))
    }

    fn plan_binary_op(
        &self,
        mut raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{Custom, Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};
        // A type that is not known yet is left to `settle`.
        let kind = |side: &Expr| side.get_type(schema).unwrap_or(DataType::Null);
        let op = match raw.op {
            BinaryOperator::StringConcat => {
                return Ok(joined(raw, schema));
            }
            BinaryOperator::Arrow | BinaryOperator::LongArrow => {
                let is_json = raw.op == BinaryOperator::Arrow;
                let function =
                    session().udf(if is_json { json::EXTRACT } else { json::EXTRACT_STRING })?;
                return Ok(PlannerResult::Planned(function.call(vec![raw.left, raw.right])));
            }
            Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship => {
                uuids::read_sides(&mut raw.left, &mut raw.right, schema)?;
                return Ok(PlannerResult::Original(raw));
            }
            Custom(ref name)
                if let Some(op) = DISTINCTIONS.iter().find(|it| it.to_string() == *name) =>
            {
                uuids::read_sides(&mut raw.left, &mut raw.right, schema)?;
                return Ok(PlannerResult::Planned(binary_expr(raw.left, *op, raw.right)));
            }
            BinaryOperator::Plus => Operator::Plus,
            BinaryOperator::Minus => Operator::Minus,
            BinaryOperator::Divide => Operator::Divide,
            _ => return Ok(PlannerResult::Original(raw)),
        };
        let (left, right) = (kind(&raw.left), kind(&raw.right));
        let binary = BinaryExpr::new(raw.left.into(), op, raw.right.into());
        arithmetic::widen(binary, &left, &right)
            .map(|it| PlannerResult::Planned(Expr::BinaryExpr(it)))
    }
}

const DISTINCTIONS: [Operator; 2] = [Operator::IsDistinctFrom, Operator::IsNotDistinctFrom];

/// Makes an operator of `IS [NOT] DISTINCT FROM`, which no hook is shown as it is parsed.
pub fn reparse(expr: &mut ast::Expr) {
    let (left, op, right) = match expr {
        ast::Expr::IsDistinctFrom(left, right) => (left, DISTINCTIONS[0], right),
        ast::Expr::IsNotDistinctFrom(left, right) => (left, DISTINCTIONS[1], right),
        _ => return,
    };
    let [left, right] =
        [left, right].map(|it| std::mem::replace(it, ast::Expr::value(ast::Value::Null).into()));
    *expr = ast::Expr::BinaryOp { left, op: BinaryOperator::Custom(op.to_string()), right };
}

/// Bytes that are joined to text, a number or a time are cast to text first, with their escapes.
/// So are UUIDs that are joined only to each other.
fn spell_beside_text(values: Vec<&mut Expr>, schema: &DFSchema) {
    let kind = |value: &Expr| value.get_type(schema).unwrap_or(DataType::Null);
    let is_other = |kind: DataType| !kind.is_binary() && !kind.is_null() && !kind.is_nested();
    let kinds = || values.iter().map(|it| kind(it));
    if kinds().any(is_other) || kinds().all(|it| it == BYTES) {
        for value in values.into_iter().filter(|it| kind(it).is_binary()) {
            *value = cast(std::mem::take(value), DataType::Utf8);
        }
    }
}

/// `||` of lists, or of text and bytes.
fn joined(mut raw: RawBinaryExpr, schema: &DFSchema) -> PlannerResult<RawBinaryExpr> {
    let kinds = [&raw.left, &raw.right].map(|it| it.get_type(schema).unwrap_or(DataType::Null));
    let is_list = |kind: &DataType| item_of(kind).is_some();
    if kinds.iter().any(is_list) && kinds.iter().all(|it| is_list(it) || it.is_null()) {
        return PlannerResult::Planned(lists::joined(raw.left, raw.right));
    }
    spell_beside_text(vec![&mut raw.left, &mut raw.right], schema);
    PlannerResult::Original(raw)
}

/// The planner finds no common type for quoted text and a time, bytes or a boolean.
fn with_texts_read(mut values: Vec<Expr>, schema: &DFSchema) -> Vec<Expr> {
    use DataType::{Binary, Boolean, Date32, Time32, Time64, Timestamp};
    let kinds = Vec::from_iter(values.iter().filter_map(|value| value.get_type(schema).ok()));
    let times = kinds.iter().filter_map(|kind| match kind {
        Timestamp(unit, zone) => Some(timestamp(TimeUnit::Microsecond.max(*unit), zone.is_some())),
        Time32(unit) | Time64(unit) => Some(Time64(TimeUnit::Microsecond.max(*unit))),
        _ => None,
    });
    let other = kinds.iter().find(|it| matches!(it, Binary | Boolean | Date32));
    if let Some(kind) = times.max().or(other.cloned()) {
        let is_text = |it: &&mut Expr| it.as_literal().is_some_and(|it| it.data_type().is_string());
        for text in values.iter_mut().filter(is_text) {
            *text = cast(std::mem::take(text), kind.clone());
        }
    }
    values
}

/// The planner tells aggregates apart by names that leave casts out, and so would refuse
/// `count(DISTINCT seen), count(DISTINCT seen::DATE)`.
fn name_casts(value: &mut Expr) -> Result<()> {
    let is_cast =
        |it: &Expr| matches!(it, Expr::Cast(_) | Expr::TryCast(_)) && it.any_column_refs();
    if value.exists(|it| Ok(is_cast(it)))? {
        *value = value.clone().alias(value.to_string());
    }
    Ok(())
}

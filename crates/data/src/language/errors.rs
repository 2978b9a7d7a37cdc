//! DataFusion's errors, in the terms of the SQL that the user wrote.

use std::sync::LazyLock;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DataFusionError, SchemaError};
use regex::{Captures, Regex};

/// What was wrong with a statement or an expression.
pub fn explain(error: &DataFusionError) -> String {
    tracing::debug!(%error, "DataFusion failed");
    let message = match error.find_root() {
        DataFusionError::ResourcesExhausted(_) => {
            return "this needs more memory than memory_limit leaves it, and cannot spill the rest \
                    to disk: raise the limit, or work on fewer rows at a time"
                .to_owned();
        }
        DataFusionError::SchemaError(error, _) => return about_columns(error),
        DataFusionError::SQL(error, _) => {
            return error.to_string().replace("sql parser error", "syntax error");
        }
        DataFusionError::NotImplemented(what) => {
            let what = in_sql_terms(what);
            let says_so = ["support", "implemented"].iter().any(|word| what.contains(word));
            return if says_so { what } else { format!("this is not supported: {what}") };
        }
        DataFusionError::Internal(_) | DataFusionError::ExecutionJoin(_) => {
            return "this SQL cannot be run as it is written: try it in another form".to_owned();
        }
        other => other.strip_backtrace(),
    };
    in_sql_terms(&message)
}

fn about_columns(error: &SchemaError) -> String {
    match error {
        SchemaError::FieldNotFound { field, valid_fields } => {
            // Those that begin with an underscore may be our own, and few users' do.
            let known = valid_fields.iter().filter(|column| !column.name.starts_with('_'));
            let names = known
                .map(|it| if field.relation.is_some() { it.flat_name() } else { it.name.clone() });
            let (wanted, names) = (field.flat_name(), Vec::from_iter(names));
            let hint = match names.iter().find(|name| name.eq_ignore_ascii_case(&wanted)) {
                Some(name) if *name != wanted => {
                    format!(": names are case-sensitive, and there is {name:?}")
                }
                _ if names.is_empty() => String::new(),
                _ => format!(" among {:.400}", names.join(", ")),
            };
            format!("there is no column {wanted:?}{hint}")
        }
        SchemaError::AmbiguousReference { field } => {
            format!("{:?} is ambiguous: say which table's column it is", field.flat_name())
        }
        SchemaError::DuplicateQualifiedField { qualifier, name } => {
            format!("{qualifier}.{name} is given twice: use AS to give one of them another name")
        }
        SchemaError::DuplicateUnqualifiedField { name } => {
            format!("the column {name:?} is given twice: use AS to give one of them another name")
        }
    }
}

/// Each pattern, and what takes its place.
const REWORDINGS: &[(&str, &str)] = &[
    (r"(?s).*Unsupported ast node[^:]*: ([A-Z]\w*).*", "this SQL is not supported: $1"),
    (
        r"(?s).*Physical plan does not support logical expression.*",
        "a subquery that reads the outer query in this way is not supported: write it as a join",
    ),
    (
        r"(?s).*Function ('\w+') failed to match any signature.*?DataType: ([^)]*\)?)\).*",
        "$1 cannot take $2",
    ),
    (
        r"(?s).*Projections require unique expression names but the expression (.*?) at pos.*",
        "two columns have the name of $1: use AS to give one of them another",
    ),
    (r"(?s).*While expanding wildcard, (column .*?), currently only.*", "$1"),
    (
        r"Cannot access field at argument \d+: type (.*) is not Struct.*",
        "$1 has no fields: is a name after a dot misspelt?",
    ),
    // Where in DataFusion it happened.
    (
        r"(?:Error during planning|Execution error|Arrow error|Cast error|Compute error|Parser error|Invalid argument error|External error|Schema error|This feature is not implemented|Internal error): ",
        "",
    ),
    (
        r"(?s)\.?\s*(?:This issue was likely caused|No function matches the given name).*?(?:issues|$)",
        "",
    ),
    (r"(?s)^Function '\w+' user-defined coercion failed with: ", ""),
    // A dump of the syntax tree or of a plan.
    (r"(?s):? (?:in logical plan: )?[A-Z]\w*(?: \{ \w+: |\([A-Z]\w* \{ ).*", ""),
    // Constants, as in `Int64(1)` and `Utf8("a")`.
    (r#"\b(?:U?Int\d+|Float\d+|Boolean)\(([^()]*)\)"#, "$1"),
    (r#"\bUtf8\("([^"]*)"\)"#, "'$1'"),
];

fn in_sql_terms(message: &str) -> String {
    static PATTERNS: LazyLock<Vec<(Regex, &str)>> = LazyLock::new(|| {
        REWORDINGS
            .iter()
            .filter_map(|(pattern, with)| Some((Regex::new(pattern).ok()?, *with)))
            .collect()
    });
    // Quoted text is matched too, so that it is left as it is.
    static TYPES: LazyLock<Option<Regex>> = LazyLock::new(|| {
        let plain = r"U?Int\d+|Float\d+|(?:Large)?(?:Utf8|Binary)(?:View)?|Boolean|Date32";
        let bracketed = r"(?:Decimal128|Timestamp|Time64|Duration|Interval|List)\([^()]*\)";
        Regex::new(&format!(r"'[^' ]*'|\b(?:{bracketed}|(?:{plain})\b)")).ok()
    });
    let mut message = message.to_owned();
    for (pattern, with) in PATTERNS.iter() {
        message = pattern.replace_all(&message, *with).into_owned();
    }
    let named = |found: &Captures<'_>| match found[0].parse::<DataType>() {
        Ok(kind) if !found[0].starts_with('\'') => type_name(&kind),
        _ => found[0].to_owned(),
    };
    TYPES.as_ref().map_or(message.clone(), |types| types.replace_all(&message, named).into_owned())
}

/// What SQL calls a type. Where DuckDB has the type, this is its name there.
pub fn type_name(kind: &DataType) -> String {
    let name = match kind {
        DataType::Null => "NULL",
        DataType::Boolean => "BOOLEAN",
        DataType::Int8 => "TINYINT",
        DataType::Int16 => "SMALLINT",
        DataType::Int32 => "INTEGER",
        DataType::Int64 => "BIGINT",
        DataType::UInt8 => "UTINYINT",
        DataType::UInt16 => "USMALLINT",
        DataType::UInt32 => "UINTEGER",
        DataType::UInt64 => "UBIGINT",
        DataType::Float16 | DataType::Float32 => "FLOAT",
        DataType::Float64 => "DOUBLE",
        DataType::Decimal128(precision, scale) => return format!("DECIMAL({precision},{scale})"),
        _ if kind.is_string() => "VARCHAR",
        _ if kind.is_binary() => "BLOB",
        DataType::Date32 | DataType::Date64 => "DATE",
        DataType::Time32(_) | DataType::Time64(_) => "TIME",
        DataType::Timestamp(_, Some(_)) => "TIMESTAMP WITH TIME ZONE",
        DataType::Timestamp(TimeUnit::Second, None) => "TIMESTAMP_S",
        DataType::Timestamp(TimeUnit::Millisecond, None) => "TIMESTAMP_MS",
        DataType::Timestamp(TimeUnit::Microsecond, None) => "TIMESTAMP",
        DataType::Timestamp(TimeUnit::Nanosecond, None) => "TIMESTAMP_NS",
        DataType::Duration(_) => "DURATION",
        DataType::Interval(_) => "INTERVAL",
        DataType::List(item) => return format!("{}[]", type_name(item.data_type())),
        DataType::FixedSizeList(item, length) => {
            return format!("{}[{length}]", type_name(item.data_type()));
        }
        DataType::Struct(fields) => {
            let fields =
                fields.iter().map(|it| format!("{} {}", it.name(), type_name(it.data_type())));
            return format!("STRUCT({})", Vec::from_iter(fields).join(", "));
        }
        DataType::Map(entries, _) if let DataType::Struct(pair) = entries.data_type() => {
            let pair = Vec::from_iter(pair.iter().map(|it| type_name(it.data_type())));
            return format!("MAP({})", pair.join(", "));
        }
        other => return other.to_string(),
    };
    name.to_owned()
}

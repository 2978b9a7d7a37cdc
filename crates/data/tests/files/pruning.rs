use std::sync::Arc;

use arrow::array::{BooleanArray, Float32Array, Int32Array, StringArray, TimestampSecondArray};
use ledgerline_data::{Predicate, Reader, Shape};
use ledgerline_format::{Error, Result, Time};
use proptest::prelude::*;

use crate::{Fixture, batch, json, schema};

fn predicate(shape: &Shape, sql: &str) -> Result<Predicate> {
    ledgerline_expr::sql(sql).condition(shape, Time(86_400_000_000))
}

const FLOATS: [f32; 7] = [f32::NAN, -f32::NAN, 0.0, -0.0, 0.1, -1.0, f32::INFINITY];
const TEXTS: [&str; 5] = ["", "a", "a%", "abababababababababab", "abababababababababac"];

fn condition() -> impl Strategy<Value = String> {
    let choice = |options: &'static [&'static str]| prop::sample::select(options);
    let pair = prop_oneof![
        (
            choice(&["n", "cast(n as bigint)", "cast(n as tinyint)", "n + 1", "cast(n as double)"]),
            prop::array::uniform2(choice(&["-1", "0", "1", "1.5", "null", "'1'", "3000000000"])),
        ),
        (
            choice(&["f", "cast(f as double)", "-f"]),
            prop::array::uniform2(choice(&[
                "0",
                "-0.0",
                "0.1",
                "-1",
                "'NaN'::float",
                "-'NaN'::float"
            ])),
        ),
        (
            choice(&["s", "upper(s)"]),
            prop::array::uniform2(choice(&[
                "''",
                "'a'",
                "'abababababababababab'",
                "'abababababababac'"
            ])),
        ),
        (
            choice(&["t", "cast(t as date)"]),
            prop::array::uniform2(choice(&[
                "'1970-01-01'",
                "timestamp '1970-01-01 00:00:00.5'",
                "now()"
            ])),
        ),
    ];
    let comparison = (pair, 0..13usize).prop_map(|((column, [a, b]), form)| match form {
        0..8 => {
            let operators =
                ["=", "!=", "<", "<=", ">", ">=", "is distinct from", "is not distinct from"];
            format!("{column} {} {a}", operators[form])
        }
        8 => format!("{a} < {column}"),
        9 => format!("{column} between {a} and {b}"),
        10 => format!("{column} in ({a}, {b}, {a}, {b})"),
        11 => format!("{column} not in ({a}, {b})"),
        _ => format!("{column} is null"),
    });
    let other = choice(&["b", "s like 'a%'", "s like 'a\\%'", "s not like 'ab_%'", "s ilike 'A%'"]);
    prop_oneof![5 => comparison, 1 => other.prop_map(String::from)].prop_recursive(
        3,
        6,
        2,
        |inner| {
            (inner.clone(), inner, 0..5).prop_map(|(a, b, form)| match form {
                0 => format!("({a}) and ({b})"),
                1 => format!("({a}) or ({b})"),
                2 => format!("not ({a})"),
                3 => format!("({a}) is false"),
                _ => format!("({a}) is not true"),
            })
        },
    )
}

proptest! {
    #[test]
    fn no_matching_row_is_ever_skipped(
        sql in condition(),
        rows in prop::collection::vec(prop::array::uniform5(prop::option::weighted(0.8, 0..35usize)), 1..8),
    ) {
        let column = |index: usize| rows.iter().map(move |row| row[index]);
        let rows = batch([
            ("n", Arc::new(Int32Array::from_iter(column(0).map(|v| Some(v? as i32 % 5 - 2))))),
            ("f", Arc::new(Float32Array::from_iter(column(1).map(|v| Some(FLOATS[v? % 7]))))),
            ("s", Arc::new(StringArray::from_iter(column(2).map(|v| Some(TEXTS[v? % 5]))))),
            ("t", Arc::new(TimestampSecondArray::from_iter(column(3).map(|v| Some(v? as i64 % 3 - 1))))),
            ("b", Arc::new(BooleanArray::from_iter(column(4).map(|v| Some(v? % 2 == 0))))),
        ]);
        let mut table = Fixture::new(&rows, &["bucket(3, n)", "day(t)"]);
        let predicate = predicate(&table.shape, &sql).unwrap();
        let matches = |row: &usize| predicate.holds_for(&rows.slice(*row, 1)).unwrap();
        let expected = (0..rows.num_rows()).filter(matches).count();
        let read = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
            table.write(&rows).await.unwrap();
            for live in table.files.iter().filter(|live| predicate.covers(&live.file.bounds)) {
                let reader = Reader::new(&table.shape, &[], Some(&predicate)).unwrap();
                let read = table.read(reader, std::slice::from_ref(live)).await.unwrap();
                assert_eq!(read.num_rows() as u64, live.file.rows, "{predicate}");
            }
            table.files.retain(|live| predicate.filter().may_match(&live.file.bounds));
            table.read(Reader::new(&table.shape, &[], Some(&predicate)).unwrap(), &table.files).await
        });
        prop_assert_eq!(read.unwrap().num_rows(), expected, "{}", predicate);
    }
}

#[tokio::test]
async fn ordinary_conditions_skip_files() {
    let columns =
        [("id", "Int32"), ("Kg", "Float32"), ("day", "Date32"), ("ts", "Timestamp(us, \"UTC\")")];
    let schema = schema(&[&columns[..], &[("s", "Utf8"), ("price", "Decimal128(9, 2)")]].concat());
    let row = |id| {
        let (day, ts) = ("2027-01-01", "2027-01-01T10:00:00Z");
        format!(r#"{{"id": {id}, "Kg": 5, "day": "{day}", "ts": "{ts}", "s": "m", "price": 2}}"#)
    };
    let rows = json(&schema, &[row(1), row(2)].concat());
    let mut table = Fixture::new(&rows, &["bucket(2, id)"]);
    table.write(&rows).await.unwrap();
    table.files[0].file.bounds.0.retain(|bounds| bounds.column != 1);
    for sql in [
        "id = 3",
        "Kg > 50",
        "Kg > 5.5",
        "day = '2027-01-02'",
        "ts >= '2027-01-01 11:00:00'",
        "ts < now()",
        "s like 'n%'",
        "s in ('a', 'b', 'c', 'd', 'z')",
        "price > 2",
        "s is null or not Kg = 5",
        "false",
    ] {
        let predicate = predicate(&table.shape, sql).unwrap();
        let may_match = |live: &_| predicate.filter().may_match(live);
        assert!(!table.files.iter().any(|f| may_match(&f.file.bounds)), "{}", predicate);
    }
}

#[test]
fn bad_conditions_are_refused() {
    let table = Fixture::new(&json(&schema(&[("n", "Int32")]), "{}"), &[]);
    let deep = format!("{}n = 1{}", "(".repeat(5000), ")".repeat(5000));
    for sql in [
        "",
        "n",
        "m = 1",
        "n = 1 oops",
        "n = 1; n = 2",
        "n = 1 n = 2",
        "n =",
        "n = 'x'",
        "sum(n) > 1",
        "n = $1",
        "n in (select 1)",
        "_row_id = 1",
        &deep,
    ] {
        let result = predicate(&table.shape, sql);
        assert!(matches!(result, Err(Error::InvalidInput(_))), "{sql}: {result:?}");
    }
}

#[tokio::test]
async fn very_long_conditions_work_and_give_small_filters() {
    let rows = batch([("n", Arc::new(Int32Array::from(vec![7, 14, 15, -7])))]);
    let mut table = Fixture::new(&rows, &["n"]);
    table.write(&rows).await.unwrap();
    let list = |form: fn(i32) -> String, glue| (0..3000).map(form).collect::<Vec<_>>().join(glue);
    for (sql, matches, files) in [
        (format!("n in ({})", list(|n| (n * 7).to_string(), ", ")), 2, 3),
        (list(|n| format!("n > {} and n < {}", n * 7 - 1, n * 7 + 1), " or "), 2, 4),
        (list(|n| format!("n <> {}", n * 7), " and "), 2, 4),
    ] {
        let predicate = predicate(&table.shape, &sql).unwrap();
        let mut kept = table.files.clone();
        kept.retain(|live| predicate.filter().may_match(&live.file.bounds));
        let reader = Reader::new(&table.shape, &[], Some(&predicate)).unwrap();
        assert_eq!(table.read(reader, &kept).await.unwrap().num_rows(), matches);
        assert!(kept.len() <= files, "{sql:.40}");
        assert!(format!("{:?}", predicate.filter()).matches("Between").count() <= 1024);
    }
    let deep = predicate(&table.shape, &format!("n = 1{}", " + 1".repeat(50_000)));
    assert!(matches!(deep, Err(Error::InvalidInput(_))));
}

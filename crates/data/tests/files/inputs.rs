use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema};
use ledgerline_data::{KeyCollector, Shape, TableOptions, define, evolve, key_hashes};
use ledgerline_format::{Error, Result};

use crate::{batch, json, schema};

fn column(kind: &str, value: &str) -> ArrayRef {
    json(&schema(&[("c", kind)]), &format!("{{\"c\": {value}}}")).column(0).clone()
}

fn shape(schema: &Schema, key: &[&str]) -> Shape {
    let key = key.iter().map(ToString::to_string).collect();
    Shape::new(Arc::new(define(schema, &TableOptions { key, ..TableOptions::default() }).unwrap()))
}

fn conform(given: ArrayRef, kind: &str) -> Result<ArrayRef> {
    Ok(shape(&schema(&[("c", kind)]), &[]).conform(&batch([("c", given)]))?.column(0).clone())
}

#[test]
fn casts_that_lose_nothing_are_made() {
    for (from, to, value) in [
        ("LargeUtf8", "Utf8", "\"a\""),
        ("Utf8View", "Utf8", "\"a\""),
        ("Int64", "Int8", "127"),
        ("Float64", "Int32", "3"),
        ("Float64", "Float32", "19.99"),
        ("Int64", "Decimal128(5, 2)", "3"),
        ("Timestamp(ns, \"+01:00\")", "Timestamp(us, \"UTC\")", "\"2027-01-01T00:00:00Z\""),
        ("Timestamp(ns)", "Date32", "\"2027-01-01\""),
        ("LargeList(Int64)", "List(Int16)", "[1, null]"),
        ("List(Float64)", "FixedSizeList(2 x Float32)", "[1, 2]"),
        ("Struct(\"b\": Int64)", "Struct(\"a\": Utf8, \"b\": Int8)", "{\"b\": 1}"),
    ] {
        assert_eq!(&conform(column(from, value), to).unwrap(), &column(to, value), "{from}");
    }
    let dictionary = cast(&column("Utf8", "\"a\""), &"Dictionary(Int8, Utf8)".parse().unwrap());
    assert_eq!(&conform(dictionary.unwrap(), "Utf8").unwrap(), &column("Utf8", "\"a\""));
    assert_eq!(&conform(Arc::new(NullArray::new(1)), "Int8").unwrap(), &column("Int8", "null"));
}

#[test]
fn casts_that_lose_or_guess_are_refused() {
    for (from, to, value) in [
        ("Int64", "Int8", "128"),
        ("Int64", "UInt64", "-1"),
        ("Int64", "Float64", "9007199254740993"),
        ("Float64", "Int32", "3.5"),
        ("Float64", "Float32", "0.123456789"),
        ("Float64", "Float32", "16777217"),
        ("Float64", "Float32", "1e-300"),
        ("Decimal128(5, 2)", "Decimal128(5, 1)", "1.25"),
        ("Utf8", "Int32", "\"3\""),
        ("Int64", "Timestamp(us)", "3"),
        ("Timestamp(ns)", "Timestamp(us)", "1"),
        ("Timestamp(us)", "Timestamp(us, \"UTC\")", "1"),
        ("List(Int8)", "FixedSizeList(2 x Int8)", "[1]"),
        ("Struct(\"b\": Int8)", "Struct(\"a\": Int8)", "{\"b\": 1}"),
        ("List(Int8)", "Int8", "[1]"),
        ("Int8", "List(Int8)", "1"),
    ] {
        let result = conform(column(from, value), to);
        assert!(matches!(result, Err(Error::InvalidInput(_))), "{from} to {to}: {result:?}");
    }
}

#[test]
fn columns_are_matched_by_name_and_checked() {
    let fields = [("id", true), ("needed", false), ("spare", true)];
    let fields = fields.map(|(name, nullable)| Field::new(name, DataType::Int8, nullable));
    let shape = shape(&Schema::new(fields.to_vec()), &["id"]);
    let [one, two, null] = ["1", "2", "null"].map(|value| column("Int8", value));
    let shaped = shape.conform(&batch([("needed", two.clone()), ("id", one.clone())])).unwrap();
    assert_eq!(shaped.columns(), [one.clone(), two, null.clone()]);

    let problem = |rows: RecordBatch| shape.conform(&rows).unwrap_err().to_string();
    let id = ("id", one.clone());
    assert!(problem(batch([id.clone()])).contains("\"needed\" is missing"));
    assert!(problem(batch([id.clone(), ("needed", null.clone())])).contains("cannot be null"));
    assert!(problem(batch([("id", null), ("needed", one.clone())])).contains("key \"id\""));
    assert!(problem(batch([id.clone(), ("typo", one)])).contains("no column \"typo\""));
    assert!(problem(batch([id.clone(), id])).contains("twice"));
}

#[test]
fn bad_definitions_are_refused() {
    let good = schema(&[("n", "Int32"), ("f", "Float64"), ("d", "Date32")]);
    for text in ["nope", "f", "day(n)", "hour(d)", "bucket(0, n)", "bucket(n)", "week(d)", ""] {
        let options = TableOptions { partition_by: vec![text.to_owned()], ..Default::default() };
        assert!(matches!(define(&good, &options), Err(Error::InvalidInput(_))), "{text}");
    }
    for columns in [
        &[][..],
        &[("a", "Int8"), ("a", "Int8")],
        &[("_row_id", "Int64")],
        &[("a", "Null")],
        &[("a", "Struct()")],
        &[("a", "Timestamp(s, \"Mars/Olympus\")")],
    ] {
        assert!(define(&schema(columns), &TableOptions::default()).is_err(), "{columns:?}");
    }
    let shape = shape(&good, &["n"]);
    let revised = |edit: fn(&mut _) -> _| evolve::revise(shape.definition(), edit);
    assert!(revised(|next| evolve::remove(next, "n")).is_err());
    assert!(revised(|next| evolve::rename(next, "n", "f")).is_err());
    assert!(revised(|next| evolve::widen(next, "n", &DataType::UInt64)).is_err());
    assert!(
        revised(|next| evolve::add(next, None, &Field::new("x", DataType::Int8, false))).is_err()
    );
}

#[test]
fn a_key_keeps_its_hash_when_widened_and_its_columns_apart() {
    let hashes = |kind: &str, lines: &str| {
        let schema = schema(&[("n", kind), ("a", "Utf8"), ("b", "Utf8")]);
        key_hashes(&shape(&schema, &["n", "a", "b"]), &json(&schema, lines)).unwrap()
    };
    let lines = r#"{"n": 200, "a": "xy", "b": ""} {"n": 200, "a": "x", "b": "y"}"#;
    let narrow = hashes("UInt8", lines);
    assert_eq!(narrow, hashes("Int64", lines));
    assert_ne!(narrow[0], narrow[1]);
}

#[test]
fn collected_keys_are_all_found_and_covered() {
    let schema = schema(&[("n", "Int64")]);
    let rows =
        |keys: &[i64]| batch([("n", Arc::new(arrow::array::Int64Array::from(keys.to_vec())))]);
    let keys: Vec<i64> = (0..3000).map(|n| (n * n * 7) % 1_000_003 * 2).chain([1 << 40]).collect();
    let shape = shape(&schema, &["n"]);
    let mut collector = KeyCollector::new(&shape).unwrap();
    keys.chunks(500).for_each(|chunk| collector.add(&shape, &rows(chunk)).unwrap());
    let collected = collector.finish().unwrap();

    let may_match =
        |key| collected.filter().may_match(&ledgerline_data::batch_bounds(&shape, &rows(&[key])));
    assert!(keys.iter().all(|key| may_match(*key)) && !may_match(1 << 30));
    assert_eq!(collected.find(&shape, &rows(&keys)).unwrap().count_set_bits(), keys.len());
    assert_eq!(collected.find(&shape, &rows(&[1, 3, -2])).unwrap().count_set_bits(), 0);
}

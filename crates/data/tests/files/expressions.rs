use ledgerline_data::Assignments;
use ledgerline_format::{Error, Time};

use crate::{Fixture, json, schema};

#[test]
fn numbers_mean_what_was_written() {
    let schema = schema(&[("p", "Decimal128(20, 2)"), ("f", "Float64"), ("n", "Int64")]);
    let row = |p: &str, f: &str| json(&schema, &format!(r#"{{"p": "{p}", "f": {f}, "n": 1}}"#));
    let before = row("12345678901234567.89", "0.30000000000000004");
    let shape = Fixture::new(&before, &[]).shape;
    let holds = |sql| {
        let predicate = ledgerline_expr::sql(sql).condition(&shape, Time(0)).unwrap();
        predicate.holds_for(&before).unwrap()
    };
    assert!(holds("p = 12345678901234567.89") && !holds("p in (12345678901234567.88, -0.1)"));
    assert!(holds("f = 0.30000000000000004") && !holds("f = 0.3"));
    assert!(holds("f between -1e-300 and 1E300") && holds("n < 1.5"));

    let update = |p: &str, f: &str| {
        let pairs =
            [("p", p), ("f", f)].map(|(name, sql)| (name.into(), ledgerline_expr::sql(sql)));
        Assignments::new(&shape, pairs.to_vec(), Time(0))?.apply(&before)
    };
    assert_eq!(
        update("p + 0.01", "n / 3.0"),
        Ok(row("12345678901234567.90", "0.3333333333333333"))
    );
    let (p, f) = ("-98765432109876543.21", "0.12345678901234568");
    assert_eq!(update(p, f), Ok(row(p, f)));
    assert!(matches!(update("p", "n + 9223372036854775807"), Err(Error::InvalidInput(_))));
}

#[test]
fn a_fraction_is_as_exact_as_what_it_meets() {
    let schema = schema(&[("p", "Decimal128(38, 18)"), ("g", "Float32"), ("n", "Int64")]);
    let row = |p: &str, g: &str| {
        json(&schema, &format!(r#"{{"p": "{p}", "g": {g}, "n": 9007199254740992}}"#))
    };
    let before = row("0.3", "0.1");
    let shape = Fixture::new(&before, &[]).shape;
    let holds = |sql| {
        let predicate = ledgerline_expr::sql(sql).condition(&shape, Time(0)).unwrap();
        predicate.holds_for(&before).unwrap()
    };
    assert!(holds("g = 0.1") && holds("g in (0.1, 7)") && !holds("g > 0.1"));
    assert!(!holds("n = 9007199254740993.0") && !holds("n in (9007199254740993, 0.5)"));
    let rounded = ledgerline_expr::sql("[g] = [0.1]").condition(&shape, Time(0));
    assert!(matches!(rounded, Err(Error::InvalidInput(why)) if why.contains("would be rounded")));
    assert!(holds("p = 0.1 + 0.2") && holds("sqrt(0.25) = 0.5"));

    let update = |p: &str, g: &str| {
        let pairs =
            [("p", p), ("g", g)].map(|(name, sql)| (name.into(), ledgerline_expr::sql(sql)));
        Assignments::new(&shape, pairs.to_vec(), Time(0))?.apply(&before)
    };
    let (p, g) = ("case when n > 0 then 1.1 else 0 end", "case when p > 0 then 1.0 end / 3");
    assert_eq!(update(p, g), Ok(row("1.1", "0.33333334")));
    assert!(matches!(update("p + 99999999999999999999.9", "g"), Err(Error::InvalidInput(_))));
}

//! Bounds and filters, against the rows that they describe. Pruning must never lose a row.

use std::ops::{Bound, RangeBounds};

use ledgerline_format::{Bounds, ColumnBounds, Filter, Value};
use proptest::prelude::*;

/// Columns 0 and 1.
type Row = [Option<i64>; 2];

fn row() -> impl Strategy<Value = Row> {
    prop::array::uniform2(prop::option::weighted(0.7, 0..4i64))
}

fn rows() -> impl Strategy<Value = Vec<Row>> {
    prop::collection::vec(row(), 1..4)
}

fn end() -> impl Strategy<Value = Bound<Value>> {
    let value = || prop_oneof![(0..4i64).prop_map(Value::Int), (0..4i128).prop_map(Value::Wide)];
    prop_oneof![
        Just(Bound::Unbounded),
        value().prop_map(Bound::Included),
        value().prop_map(Bound::Excluded)
    ]
}

fn leaf() -> impl Strategy<Value = Filter> {
    let between = (0..2, end(), end()).prop_map(|(id, low, high)| Filter::Between(id, low, high));
    prop_oneof![1 => (0..2).prop_map(Filter::Null), 3 => between]
}

fn filter() -> impl Strategy<Value = Filter> {
    leaf().prop_recursive(2, 6, 3, |inner| {
        let list = || prop::collection::vec(inner.clone(), 0..3);
        prop_oneof![list().prop_map(Filter::And), list().prop_map(Filter::Or)]
    })
}

fn meets(row: &Row, filter: &Filter) -> bool {
    match filter {
        Filter::And(all) => all.iter().all(|filter| meets(row, filter)),
        Filter::Or(any) => any.iter().any(|filter| meets(row, filter)),
        Filter::Null(column) => row[*column as usize].is_none(),
        Filter::Between(column, low, high) => row[*column as usize]
            .is_some_and(|value| (low.as_ref(), high.as_ref()).contains(&Value::Int(value))),
    }
}

fn bounds_of(rows: &[Row]) -> Bounds {
    let of_column = |column: i32| {
        let values = || rows.iter().filter_map(|row| row[column as usize]);
        let (min, max) = (values().min().map(Value::Int), values().max().map(Value::Int));
        let (nulls, values) = (values().count() < rows.len(), min.is_some());
        ColumnBounds { column, min, max, nulls, values, null_count: 0 }
    };
    Bounds(vec![of_column(0), of_column(1)].into())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_matching_row_is_never_pruned(rows in rows(), filter in filter(), known in 0..=2usize) {
        let mut bounds = bounds_of(&rows);
        bounds.0.truncate(known);
        prop_assert!(filter.may_match(&bounds) || !rows.iter().any(|row| meets(row, &filter)));
    }

    #[test]
    fn the_bounds_of_one_row_decide_exactly(row in row(), filter in filter()) {
        prop_assert_eq!(filter.may_match(&bounds_of(&[row])), meets(&row, &filter));
    }

    #[test]
    fn a_union_is_the_bounds_of_both_sets(a in rows(), b in rows()) {
        prop_assert_eq!(bounds_of(&a).union(&bounds_of(&b)), bounds_of(&[a, b].concat()));
    }

    #[test]
    fn filters_that_share_a_row_overlap(a in filter(), b in filter(), row in row()) {
        prop_assert!(a.may_overlap(&b) || !(meets(&row, &a) && meets(&row, &b)));
    }
}

#[test]
fn ranges_that_only_touch_do_not_overlap() {
    let below = Filter::Between(0, Bound::Unbounded, Bound::Excluded(Value::Int(5)));
    assert!(!below.may_overlap(&Filter::equals(0, Value::Int(5))));
    assert!(!below.may_overlap(&Filter::Null(0)));
    assert!(!Filter::ALL.may_overlap(&Filter::NONE));
}

#[test]
fn doubt_resolves_to_a_match() {
    let known = bounds_of(&[[Some(1), None]]);
    assert!(Filter::equals(0, Value::Bytes("another type".into())).may_match(&known));

    let mut open_ended = known.clone();
    open_ended.0[0].max = None;
    let far = Filter::equals(0, Value::Int(9));
    assert!(!far.may_match(&known));
    assert!(far.may_match(&known.union(&open_ended)));
    assert!(far.may_match(&known.union(&Bounds::default())));
}

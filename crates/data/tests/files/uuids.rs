//! When a table takes up the feature that keeps older releases from its UUIDs.

use arrow::datatypes::{DataType, Field, Schema};
use ledgerline_data::uuids::{BYTES, marked};
use ledgerline_data::{TableOptions, define, evolve};

#[test]
fn a_table_takes_up_the_uuid_feature_with_its_first_uuid_field_and_keeps_it() {
    let create = |field| define(&Schema::new(vec![field]), &TableOptions::default()).unwrap();
    let plain = create(Field::new("digest", BYTES, true));
    assert!(!plain.has_feature("uuid"));
    for kind in [BYTES, DataType::new_list(BYTES, true)] {
        let field = marked(&Field::new("id", kind, true));
        let added = evolve::revise(&plain, |next| evolve::add(next, None, &field)).unwrap();
        let dropped = evolve::revise(&added, |next| evolve::remove(next, "id")).unwrap();
        for table in [create(field), added, dropped] {
            assert_eq!(table.reader_features.iter().filter(|it| *it == "uuid").count(), 1);
        }
    }
}

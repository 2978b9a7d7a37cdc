//! Which stale files a definition accepts, held against a record of every definition before it.

use arrow::datatypes::{DataType, Field};
use itertools::Itertools;
use ledgerline_data::evolve;
use ledgerline_format::{Bounds, ColumnId, DataFile, Definition, Type};

use super::*;

const NAMES: [&str; 2] = ["x", "y"];

/// Every definition that one add, drop or rename leads to, among the members of `within`.
fn successors(definition: &Definition, within: Option<&str>) -> Vec<Definition> {
    let path = |name| within.iter().copied().chain([name]).join(".");
    let each = NAMES.into_iter().zip(NAMES.into_iter().rev()).flat_map(|(name, other)| {
        let field = Field::new(name, DataType::Int8, true);
        [
            evolve::revise(definition, |next| evolve::add(next, within, &field)),
            evolve::revise(definition, |next| evolve::remove(next, &path(name))),
            evolve::revise(definition, |next| evolve::rename(next, &path(name), other)),
        ]
    });
    each.flatten().collect()
}

fn id_of(definition: &Definition, name: &str) -> Option<ColumnId> {
    let Type::List(item) = &definition.fields[0].kind else { panic!() };
    let Type::Struct(members) = &item.kind else { panic!() };
    definition.fields.iter().chain(members).find(|field| field.name == name).map(|field| field.id)
}

fn check(history: &mut Vec<Definition>, within: Option<&str>) {
    let now = history.last().unwrap().clone();
    for then in history.iter() {
        let has_moved =
            |name| id_of(then, name).zip(id_of(&now, name)).is_some_and(|(a, b)| a != b);
        let (location, bounds) = (Location::Imported(String::new()), Bounds::default());
        let revision = then.revision;
        let file = DataFile {
            location,
            bytes: 1,
            rows: 1,
            revision,
            bounds,
            stored_ids: None,
            amends: false,
            seal: None,
            within: None,
        };
        assert_eq!(now.accepts(&file), !NAMES.into_iter().any(has_moved), "{revision}: {now:#?}");
    }
    for next in successors(&now, within).into_iter().filter(|next| next.revision <= 6) {
        history.push(next);
        check(history, within);
        history.pop();
    }
}

#[test]
fn a_stale_file_is_refused_exactly_if_one_of_its_names_now_means_another_field() {
    let columns = schema(&[("stops", "List(Struct(\"depot\": Utf8))")]);
    for within in [None, Some("stops.element")] {
        check(&mut vec![define(&columns, &TableOptions::default()).unwrap()], within);
    }
}

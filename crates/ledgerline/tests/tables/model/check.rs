//! Compares a table with its model.

use ledgerline::arrow::array::AsArray;
use ledgerline::arrow::datatypes::DataType;
use ledgerline::{Error, Table, TableView, Target};
use rand::rngs::StdRng;

use super::plain::{Plain, Values, values};

/// Its columns, all its rows, the rows that meet some condition, and the counts of both.
pub async fn view(view: &TableView, plain: &Plain, random: &mut StdRng) {
    let fields = view.schema().fields().iter();
    let columns = fields.map(|field| (field.name(), *field.data_type() == DataType::Int64));
    assert!(columns.eq(plain.columns.iter().map(|c| (&c.name, c.is_wide))), "{view:?}");
    for condition in [None, Some(plain.condition(random))] {
        let scan = view.scan(None, condition.as_ref().map(|c| c.sql().into())).unwrap();
        let batches = scan.collect().await.unwrap();
        let mut rows: Vec<_> = batches.iter().flat_map(|b| values(b, b.num_columns())).collect();
        rows.sort();
        let wanted =
            plain.rows.iter().filter(|row| condition.as_ref().is_none_or(|c| c.holds(row)));
        assert_eq!(rows, plain.show(wanted), "{view:?} where {condition:?}");
        assert_eq!(scan.count().await, Ok(rows.len() as u64), "{view:?} where {condition:?}");
    }
}

/// Every version, by number and by time, and the changes from each to the next.
pub async fn table(table: &Table, versions: &[Plain], random: &mut StdRng) {
    let history = table.history(usize::MAX).await.unwrap();
    assert!(history.iter().map(|entry| entry.version).eq((0..versions.len() as u64).rev()));
    for entry in history {
        let (version, plain) = (entry.version, &versions[entry.version as usize]);
        view(&table.view(Target::Version(version)).await.unwrap(), plain, random).await;
        assert_eq!(table.view(Target::AsOf(entry.timestamp)).await.unwrap().version(), version);
        if version > 0 {
            changes(table, version, &versions[version as usize - 1], plain).await;
        }
    }
}

async fn changes(table: &Table, version: u64, before: &Plain, after: &Plain) {
    let narrows = |column: &super::Column| {
        !column.is_wide && before.columns.iter().any(|c| c.place == column.place && c.is_wide)
    };
    let changes = table.changes(version - 1, Some(version)).await;
    if after.columns.iter().any(narrows) {
        return assert!(matches!(changes, Err(Error::InvalidInput(_))));
    }
    let (width, mut sides) = (after.columns.len(), [Vec::<Values>::new(), Vec::new()]);
    for batch in changes.unwrap().collect().await.unwrap() {
        for (row, kind) in
            values(&batch, width).into_iter().zip(batch.column(width).as_string::<i32>())
        {
            sides[usize::from(matches!(kind, Some("insert" | "update_postimage")))].push(row);
        }
    }
    sides.iter_mut().for_each(|side| side.sort());
    let expected = [after.show(before.without(after)), after.show(after.without(before))];
    assert_eq!(sides, expected, "the changes of version {version}");
}

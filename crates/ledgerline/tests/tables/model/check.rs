//! Compares a table with its model.

use ledgerline::arrow::array::AsArray;
use ledgerline::arrow::datatypes::DataType;
use ledgerline::{Error, Table, TableView, Target, Time};
use ledgerline_expr::sql;
use rand::rngs::StdRng;

use super::plain::{Plain, Row, Values, values};
use super::{NAMES, RETENTION, Run};

/// Its columns, all its rows, the rows that meet some condition, and the counts of both.
pub async fn view(view: &TableView, plain: &Plain, random: &mut StdRng) {
    let fields = view.schema().fields().iter();
    let columns = fields.map(|field| (field.name(), *field.data_type() == DataType::Int64));
    assert!(columns.eq(plain.columns.iter().map(|c| (&c.name, c.is_wide))), "{view:?}");
    for condition in [None, Some(plain.condition(random))] {
        let scan = view.scan(None, condition.as_ref().map(|c| sql(c.sql()))).unwrap();
        let batches = scan.collect().await.unwrap();
        let mut rows: Vec<_> = batches.iter().flat_map(|b| values(b, b.num_columns())).collect();
        rows.sort();
        let wanted =
            plain.rows.iter().filter(|row| condition.as_ref().is_none_or(|c| c.holds(row)));
        assert_eq!(rows, plain.show(wanted), "{view:?} where {condition:?}");
        assert_eq!(scan.count().await, Ok(rows.len() as u64), "{view:?} where {condition:?}");
    }
}

impl Run {
    /// Every version that must be retained, by number and by time, with the changes that led to it.
    /// Any other version is either right too, or expired.
    pub async fn check(&mut self, index: usize) {
        let table = self.world.lake().table(NAMES[index]).await.unwrap();
        table.verify().await.unwrap();
        let (versions, history) =
            (self.versions[index].clone(), table.history(usize::MAX).await.unwrap());
        assert_eq!(table.version().await, Ok(versions.len() as u64 - 1));
        for (version, plain) in versions.iter().enumerate() {
            match table.view(Target::Version(version as u64)).await {
                Ok(opened) => view(&opened, plain, &mut self.random).await,
                Err(Error::Expired(_)) if self.may_expire(index, version) => {
                    self.note("a version expired")
                }
                Err(error) => panic!("version {version}: {error}"),
            }
        }
        let is_recent = |time: &&Time| self.world.env.now().since(**time) < RETENTION;
        assert!(history.len() >= self.times[index].iter().filter(is_recent).count());
        for (entry, version) in history.iter().zip((0..versions.len()).rev()) {
            let then = table.view(Target::AsOf(entry.timestamp)).await.unwrap();
            assert_eq!([entry.version, then.version()], [version as u64; 2]);
        }
        for pair in history.windows(2) {
            let version = pair[0].version as usize;
            changes(&table, pair[0].version, &versions[version - 1], &versions[version]).await;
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
    // A restore can bring back a column. That changes the rows that stay and have a value in it.
    let is_back = |column: &super::Column| before.columns.iter().all(|it| it.place != column.place);
    let is_refilled = |row: &&Row| {
        before.rows.contains(row)
            && after.columns.iter().any(|column| is_back(column) && row.get(column.place).is_some())
    };
    let refilled = after.rows.iter().filter(is_refilled);
    let mut expected = [
        after.show(before.without(after).chain(refilled.clone())),
        after.show(after.without(before).chain(refilled)),
    ];
    for (at, _) in after.columns.iter().enumerate().filter(|(_, column)| is_back(column)) {
        expected[0].iter_mut().for_each(|row| row[at] = None);
    }
    sides.iter_mut().chain(&mut expected).for_each(|side| side.sort());
    assert_eq!(sides, expected, "the changes of version {version}");
}

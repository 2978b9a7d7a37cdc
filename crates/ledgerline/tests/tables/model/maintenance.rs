//! The steps that are not writes of rows.

use std::time::Duration;

use ledgerline::arrow::datatypes::{DataType, Field};
use ledgerline::{CompactOptions, Error, Result, Table, Target, VacuumOptions};
use ledgerline_format::{Filter, IdSet};
use rand::Rng;

use super::plain::Column;
use super::{NAMES, Run};

/// The ids of the rows in a version's files, and of those that it shows.
struct Rows {
    stored: IdSet,
    live: IdSet,
}

async fn rows_in(table: &Table, target: Target) -> Result<Rows> {
    let view = table.view(target).await?;
    let files = view.files(&Filter::ALL).await?;
    let (stored, marked) =
        (view.row_ids(&files).await?, view.log_view().dead_rows(&[0..=u64::MAX]).await?);
    let rows: u64 = files.iter().map(|live| live.file.rows).sum();
    assert_eq!(stored.len(), rows, "a row is in two files");
    assert!(marked.is_subset(&stored), "a dead row is in no file");
    Ok(Rows { live: &stored - &*view.plan_for(files).await?.dead, stored })
}

impl Run {
    pub async fn restore(&mut self, index: usize, table: &Table) {
        let mut version = self.random.random_range(0..self.versions[index].len());
        if let Some(pinned) = self.pinned.values().next().filter(|_| self.random.random()) {
            version = pinned[index];
        }
        let (before, then) = (
            rows_in(table, Target::Latest).await,
            rows_in(table, Target::Version(version as u64)).await,
        );
        match table.restore(version as u64).await {
            Ok(commit) => {
                let after = rows_in(table, Target::Latest).await.unwrap();
                assert_eq!(after.live, then.unwrap().live, "the rows have other ids");
                let back = after.stored - after.live - before.unwrap().stored;
                assert!(back.is_empty(), "deleted rows are in its files again: {back:?}");
                if table.history(1).await.unwrap()[0].bytes_added > 0 {
                    self.note("a restore copied a file");
                }
                self.saved(index, commit, self.versions[index][version].clone());
            }
            Err(Error::Expired(_)) if self.may_expire(index, version) => {}
            Err(error) => panic!("restoring {version}: {error}"),
        }
    }

    pub async fn alter(&mut self, index: usize, table: &Table) {
        let mut plain = self.now(index);
        let at = self.random.random_range(0..plain.columns.len());
        let Column { name, place, .. } = plain.columns[at].clone();
        let is_unused = |name: &&str| plain.columns.iter().all(|column| column.name != *name);
        let unused = ["a", "b", "c", "d"].into_iter().find(is_unused);
        let commit = match (self.random.random_range(0..4), unused) {
            (0, Some(new)) => {
                plain.columns.push(Column {
                    place: self.next_place,
                    name: new.into(),
                    is_wide: false,
                });
                self.next_place += 1;
                table.add_column(&Field::new(new, DataType::Int16, true)).await
            }
            (1, Some(new)) => {
                plain.columns[at].name = new.into();
                table.rename_column(&name, new).await
            }
            (2, _) if place >= 2 => {
                plain.columns.remove(at);
                table.drop_column(&name).await
            }
            _ => {
                plain.columns[at].is_wide = true;
                table.widen_column(&name, &DataType::Int64).await
            }
        };
        self.saved(index, commit.unwrap(), plain);
    }

    pub async fn upkeep(&mut self, index: usize, table: &Table) {
        let (lake, began) = (table.lake(), self.world.env.now());
        match self.random.random_range(0..10) {
            0..3 => {
                let column = self.now(index).column(&mut self.random);
                let sort_by = Vec::from_iter(self.random.random_ratio(1, 3).then_some(column.name));
                let options = CompactOptions { sort_by, ..CompactOptions::default() };
                let resolved = table.resolve().await.unwrap().into_iter().count() as u64;
                for _ in 0..resolved + table.compact(options).await.unwrap().commits {
                    self.versions[index].push(self.now(index));
                    self.times[index].push(began);
                }
            }
            3..8 => {
                let options =
                    VacuumOptions { full: self.random.random(), ..VacuumOptions::default() };
                lake.vacuum(options, |_, _| ()).await.unwrap();
            }
            _ => {
                let name = format!("pin{}", self.random.random_range(0..2));
                if self.pinned.remove(&name).is_some() {
                    return lake.unpin(&name).await.unwrap();
                }
                let snapshot = lake.snapshot(None, None).await.unwrap();
                let pin = snapshot.pin(&name, Duration::from_secs(3600)).await.unwrap();
                self.pinned.insert(name, NAMES.map(|table| pin.versions[table] as usize));
            }
        }
    }
}

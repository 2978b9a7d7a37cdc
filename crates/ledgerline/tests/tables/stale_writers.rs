//! Writers that stay open while another handle changes their table's definition.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline::arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch};
use ledgerline::arrow::compute::cast;
use ledgerline::arrow::datatypes::{DataType, Field, Float64Type, Int64Type, Schema};
use ledgerline::{Error, Isolation, Lake, Options, Reason, ScanOptions, Table, TableOptions};
use ledgerline_bucket::Env;
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_data::evolve;
use ledgerline_expr::sql;
use ledgerline_kit::{on_each_seed, simulate};
use tokio::time::sleep;

use crate::{World, latest, set};

const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// The table that a writer who knew each definition would leave. It has names, and no ids.
struct Model {
    env: Env,
    key: &'static str,
    /// The other columns, and whether each is `float64`.
    columns: BTreeMap<&'static str, bool>,
    /// Nulls are left out.
    rows: BTreeMap<i64, BTreeMap<&'static str, f64>>,
}

impl Model {
    fn pick<T>(&self, among: impl IntoIterator<Item = T>) -> Option<T> {
        among.into_iter().min_by_key(|_| self.env.random())
    }

    fn free_names(&self) -> Vec<&'static str> {
        NAMES.into_iter().filter(|it| *it != self.key && !self.columns.contains_key(it)).collect()
    }

    async fn alter(&mut self, table: &Table) {
        let column = self.pick(self.columns.keys().copied());
        let commit = match (self.env.random() % 8, column, self.pick(self.free_names())) {
            (0 | 1, _, Some(new)) => {
                self.columns.insert(new, false);
                table.add_column(&Field::new(new, DataType::Float32, true)).await
            }
            (2 | 3, Some(old), Some(new)) => {
                rename(&mut self.columns, old, new);
                self.rows.values_mut().for_each(|row| rename(row, old, new));
                table.rename_column(old, new).await
            }
            (4, _, Some(new)) => {
                table.rename_column(std::mem::replace(&mut self.key, new), new).await
            }
            (5, Some(old), _) => {
                self.columns.remove(old);
                self.rows.values_mut().for_each(|row| row.retain(|name, _| *name != old));
                table.drop_column(old).await
            }
            (6, Some(old), _) => {
                self.columns.insert(old, true);
                table.widen_column(old, &DataType::Float64).await
            }
            _ => {
                let setting = ("carry-files".into(), self.pick(["true".into(), "false".into()]));
                table.configure(None, None, None, [setting].into()).await
            }
        };
        commit.unwrap();
    }

    /// Deletes a key, by a frame that has another key under every other name.
    async fn delete(&mut self, writer: &Table, key: i64) {
        let column = |name| (name, keys(if name == self.key { key } else { (key + 1) % 4 }));
        writer.delete_keys(RecordBatch::try_from_iter(NAMES.map(column)).unwrap()).await.unwrap();
        self.rows.remove(&key);
    }

    async fn write(&mut self, writer: &Table, key: i64) {
        let values = [None, Some(None), Some(None), Some(Some(19.99)), Some(Some(0.5))];
        let value = |name: &&'static str| Some((*name, self.pick(values)??));
        let given = Vec::from_iter(self.columns.keys().filter_map(value));
        let floats =
            given.iter().map(|(name, it)| (*name, Arc::new(Float64Array::from(vec![*it])) as _));
        let batch = RecordBatch::try_from_iter(floats.chain([(self.key, keys(key))])).unwrap();
        let saved = match self.env.random() % 5 {
            0 if !self.rows.contains_key(&key) => writer.append(batch).await,
            1 if !self.rows.contains_key(&key) => {
                writer.commit([writer.stage(batch).await.unwrap()]).await
            }
            2 => writer.apply(batch, None).await,
            3 => {
                let transaction = writer.lake().transaction(Isolation::default());
                transaction.join(writer).unwrap().upsert(batch.clone()).await.unwrap();
                match transaction.commit().await {
                    Err(Error::Conflict { reason: Reason::Definition, .. }) => return,
                    commits => commits.map(|it| it["t"]),
                }
            }
            _ => writer.upsert(batch).await,
        };
        saved.unwrap();
        let row = self.rows.entry(key).or_default();
        for (name, value) in given {
            let stored = |it: f64| if self.columns[name] { it } else { f64::from(it as f32) };
            row.remove(name);
            row.extend(value.map(|it| (name, stored(it))));
        }
    }

    async fn check(&self, table: &Table, seed: u64) {
        let mut found = Vec::new();
        for batch in table.scan(ScanOptions::default()).await.unwrap().collect().await.unwrap() {
            for (at, key) in batch[self.key].as_primitive::<Int64Type>().values().iter().enumerate()
            {
                let value = |name: &&'static str| {
                    let wide = cast(&batch[*name], &DataType::Float64).unwrap();
                    Some((*name, wide.as_primitive::<Float64Type>().iter().nth(at)??))
                };
                found.push((*key, self.columns.keys().filter_map(value).collect()));
            }
        }
        found.sort_by_key(|(key, _): &(_, BTreeMap<_, _>)| *key);
        assert_eq!(found, Vec::from_iter(self.rows.clone()), "seed {seed}");
    }
}

fn keys(key: i64) -> ArrayRef {
    Arc::new(Int64Array::from(vec![key]))
}

fn rename<T>(map: &mut BTreeMap<&'static str, T>, old: &str, new: &'static str) {
    let value = map.remove(old);
    map.extend(value.map(|value| (new, value)));
}

#[test]
fn long_lived_writers_store_what_new_ones_would() {
    let run = async |seed| {
        let world = World::new(seed);
        let schema = Schema::new(vec![Field::new("a", DataType::Int64, true)]);
        let options = TableOptions { key: vec!["a".into()], ..TableOptions::default() };
        let table = world.lake().create_table("t", &schema, &options).await.unwrap();
        let mut writers = Vec::new();
        for _ in 0..4 {
            writers.push(world.lake().table("t").await.unwrap());
        }
        let mut model =
            Model { env: world.env.clone(), key: "a", columns: [].into(), rows: [].into() };
        for _ in 0..120 {
            let (writer, key) = (model.pick(&writers).unwrap(), model.pick(0..4).unwrap());
            match world.env.random() % 10 {
                0..4 => Box::pin(model.alter(&table)).await,
                4 => Box::pin(model.delete(writer, key)).await,
                _ => Box::pin(model.write(writer, key)).await,
            }
            model.check(&table, seed).await;
        }
    };
    on_each_seed(0..40, |seed| simulate(run(seed)));
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_a_swap_of_names_overtakes_starts_again() {
    for deletes in [true, false] {
        let world = World::new(1);
        let table = world.table("t", &[&[(1, 0), (2, 20)]]).await;
        table.add_column(&Field::new("checked", DataType::Int64, true)).await.unwrap();
        table.update(set("checked", "20 - kg"), None).await.unwrap();
        let slow = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
        slow.script(|verb, key| {
            (verb == Verb::Create && key.contains("/log/"))
                .then_some(Fault::Stall(Duration::from_secs(2)))
        });
        let lake =
            Lake::new(slow, world.env.clone(), Options { hedge: false, ..Options::default() });
        let slow = lake.table("t").await.unwrap();
        let statement = async {
            match deletes {
                true => slow.delete(sql("kg = 0")).await,
                false => slow.update(set("checked", "7"), Some(sql("kg = 0"))).await,
            }
        };
        let swap = async {
            sleep(Duration::from_secs(1)).await;
            let mut steps = [("kg", "x"), ("checked", "kg"), ("x", "checked")].into_iter();
            table
                .alter(|next| steps.try_for_each(|(old, new)| evolve::rename(next, old, new)))
                .await
        };
        let (saved, swapped) = futures::join!(statement, swap);
        assert!(saved.unwrap().version > swapped.unwrap().version);
        assert_eq!(latest(&table).await, if deletes { vec![(1, 0)] } else { vec![(1, 0), (2, 7)] });
    }
}

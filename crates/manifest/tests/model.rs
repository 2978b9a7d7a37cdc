//! Random histories give the same answers as a plain list of files and a plain set of rows.
#![allow(clippy::unwrap_used)]

#[allow(dead_code)]
mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use common::{History, Metered, PARTITION, TABLE, between};
use futures::future::BoxFuture;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::adoption::Adopted;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Attached, Bounds, Change, ColumnBounds, Commit, DataFile, FileName, Filter, IdSet, LiveFile,
    Location, Manifest, Place, Seal, TableId, Time, Totals, Value, Within,
};
use ledgerline_manifest::{Commits, Manifests, PieceSource, Shape, repack};
use proptest::prelude::*;
use proptest::sample::Index;

/// Row ids on both sides of the boundaries inside a Roaring set.
fn row() -> impl Strategy<Value = u64> {
    (prop::sample::select(vec![0, 65_500, (1 << 32) - 40, u64::MAX - 79]), 0..80u64)
        .prop_map(|(base, offset)| base + offset)
}

fn value() -> impl Strategy<Value = Value> {
    prop_oneof![
        6 => (0..8i64).prop_map(Value::Int),
        1 => any::<i64>().prop_map(Value::Int),
        1 => any::<i128>().prop_map(Value::Wide),
        1 => any::<u64>().prop_map(|bits| Value::Float(f64::from_bits(bits))),
        1 => "[ab]{0,3}".prop_map(|text| Value::Bytes(text.into())),
    ]
}

fn file() -> impl Strategy<Value = DataFile> {
    let location = prop_oneof![
        any::<(i64, u64, u32)>().prop_map(|(stamp, origin, number)| {
            Location::Own(FileName { stamp: Time(stamp), origin, number })
        }),
        (".{0,5}", any::<i64>())
            .prop_map(|(path, at)| Location::Foreign { path, modified: Time(at) }),
        ".{0,5}".prop_map(Location::Imported),
    ];
    let ends = (prop::option::weighted(0.9, value()), prop::option::weighted(0.9, value()));
    let other = prop::option::weighted(0.9, (ends, any::<(bool, bool)>()));
    let rest =
        any::<(u32, Option<(u64, u64)>, bool, Option<(u64, u64, u32, Option<(i64, u32)>)>)>();
    (location, 0..100u64, 1..9u64, 0..8i64, other, rest).prop_map(
        |(location, bytes, rows, partition, other, rest)| {
            let (revision, stored_ids, amends, place) = rest;
            let place = place.filter(|_| matches!(location, Location::Own(_)));
            let within = place.map(|(position, offset, checksum, pack)| {
                let name = |(at, number)| FileName { stamp: Time(at), origin: !offset, number };
                Within::Shared(Place { position, pack: pack.map(name), offset, checksum }).into()
            });
            let mut bounds = vec![between(PARTITION, Value::Int(partition), Value::Int(partition))];
            bounds.extend(other.map(|((min, max), (nulls, values))| ColumnBounds {
                column: 1,
                min,
                max,
                nulls,
                values,
                null_count: u32::from(nulls && values) * (bytes % 3) as u32,
            }));
            let is_sealed = matches!(location, Location::Imported(_)) && bytes % 4 > 0;
            let seal = is_sealed.then(|| Seal {
                checksums: revision.into(),
                modified: Time(partition),
                parts: revision.to_le_bytes().repeat(bytes as usize % 3).into(),
                adopted: (bytes % 4 > 1).then(|| {
                    let constant = (1, Some(Value::Int(partition)).filter(|_| bytes % 5 > 0));
                    Adopted { constants: vec![constant; bytes as usize % 2] }.into()
                }),
            });
            DataFile {
                location,
                bytes,
                rows,
                revision,
                bounds: Bounds(bounds.into()),
                stored_ids,
                amends,
                seal,
                within,
            }
        },
    )
}

fn filter() -> impl Strategy<Value = Filter> {
    let leaf = prop_oneof![
        (0..8i64).prop_map(|partition| Filter::equals(PARTITION, Value::Int(partition))),
        value().prop_map(|low| Filter::Between(1, Bound::Excluded(low), Bound::Unbounded)),
        Just(Filter::Null(1)),
    ];
    leaf.prop_recursive(1, 3, 2, |inner| {
        let parts = || prop::collection::vec(inner.clone(), 0..3);
        prop_oneof![parts().prop_map(Filter::And), parts().prop_map(Filter::Or)]
    })
}

#[derive(Clone, Debug)]
struct Step {
    add: Vec<DataFile>,
    /// Both pick among all the files that there ever were, live or not.
    remove: Vec<Index>,
    revive: Vec<Index>,
    kill: Vec<u64>,
    retire: Vec<u64>,
    checkpoint: bool,
    filter: Filter,
    ranges: Vec<(u64, u64)>,
}

fn step() -> impl Strategy<Value = Step> {
    use prop::collection::vec;
    let some = |most| prop_oneof![Just(Vec::new()), vec(any::<Index>(), 0..most)];
    let add = prop_oneof![4 => vec(file(), 0..4), 1 => vec(file(), 0..40)];
    let rows = (vec(row(), 0..30), vec(row(), 0..30), vec((row(), row()), 0..4));
    (add, some(40), some(6), rows, any::<bool>(), filter()).prop_map(
        |(add, remove, revive, (kill, retire, ranges), checkpoint, filter)| Step {
            add,
            remove,
            revive,
            kill,
            retire,
            checkpoint,
            filter,
            ranges,
        },
    )
}

#[derive(Default)]
struct Model {
    ever: Vec<LiveFile>,
    live: BTreeMap<u64, LiveFile>,
    dead: BTreeSet<u64>,
}

impl Model {
    fn take(&mut self, step: &Step, history: &mut History) -> Vec<Commit> {
        let pick = |picks: &[Index]| -> BTreeMap<_, _> {
            let picks = picks.iter().filter(|_| !self.ever.is_empty());
            picks.map(|pick| pick.get(&self.ever)).map(|live| (live.id, live.clone())).collect()
        };
        let (remove, revive) = (pick(&step.remove), pick(&step.revive));
        let commits = history.commit(Change {
            add: step.add.clone().into(),
            remove: remove.keys().collect(),
            revive: revive.values().cloned().collect(),
            kill: Some(Attached::Inline(step.kill.iter().collect())),
            retire: Some(Attached::Inline(step.retire.iter().collect())),
            ..Change::default()
        });
        self.live.retain(|id, _| !remove.contains_key(id));
        self.live.extend(revive);
        self.live.extend(commits[0].added().map(|live| (live.id, live)));
        self.ever.extend(commits[0].added());
        self.dead.retain(|row| !step.retire.contains(row));
        self.dead.extend(&step.kill);
        commits
    }

    fn files(&self, wanted: impl Fn(&LiveFile) -> bool) -> Vec<LiveFile> {
        self.live.values().filter(|live| wanted(live)).cloned().collect()
    }

    async fn compare(&self, manifests: &Manifests, base: &Manifest, tail: &[Commit], step: &Step) {
        for filter in [&step.filter, &Filter::ALL] {
            let found = manifests.files(TABLE, base, tail, filter).await.unwrap();
            assert_eq!(found, self.files(|live| filter.may_match(&live.file.bounds)));
        }
        let small = manifests.small_files(TABLE, base, tail, 10).await.unwrap();
        assert_eq!(small, self.files(|live| live.file.bytes < 10));
        let ids = IdSet::from_iter(&step.kill);
        let numbered = manifests.files_by_id(TABLE, base, tail, &ids).await.unwrap();
        assert_eq!(numbered, self.files(|live| ids.contains(live.id)));
        let ids = manifests.ids(TABLE, base, tail).await.unwrap();
        assert!(ids.iter().eq(self.live.keys().copied()));
        let totals = self.live.values().fold(Totals::default(), |all, live| all + live.into());
        assert_eq!(manifests.totals(TABLE, base, tail).await.unwrap(), totals);

        let ranges = Vec::from_iter(step.ranges.iter().map(|(low, high)| *low..=*high));
        for ranges in [ranges, vec![0..=u64::MAX]] {
            let dead = manifests.dead_rows(TABLE, base, tail, &ranges).await.unwrap();
            let expected = self.dead.iter().filter(|row| ranges.iter().any(|r| r.contains(row)));
            assert_eq!(Vec::from_iter(dead), Vec::from_iter(expected.copied()));
        }
    }
}

async fn replay(steps: Vec<Step>) {
    let (_, objects) = Metered::new();
    let writer = Manifests::with_shape(objects.clone(), Shape::TINY);
    let (mut history, mut model) = (History::default(), Model::default());
    let (mut base, mut tail) = (Manifest::default(), history.create());
    for step in &steps {
        tail.extend(model.take(step, &mut history));
        if step.checkpoint {
            base = writer.extend(TABLE, &base, &std::mem::take(&mut tail)).await.unwrap();
            writer.check(TABLE, &base).await.unwrap();
        }
        model.compare(&Manifests::new(objects.clone()), &base, &tail, step).await;
    }
}

/// Gives frames as a relay does.
#[derive(Debug)]
struct Repacking(Objects);

impl PieceSource for Repacking {
    fn get(&self, _: TableId, _: FileName) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async { None })
    }

    fn frames(
        &self,
        table: TableId,
        name: FileName,
        at: Vec<u64>,
    ) -> BoxFuture<'_, Option<Vec<Bytes>>> {
        Box::pin(async move {
            let key = layout::file(table.into(), Area::Checkpoints, name);
            let piece = self.0.get(&key, None, Hedging::Normal).await.unwrap().unwrap().bytes;
            Some(
                at.windows(2)
                    .map(|at| repack(piece.slice(at[0] as usize..at[1] as usize)))
                    .collect(),
            )
        })
    }
}

/// The same through a relay, with each step that is `true` cut down to an append.
async fn replay_repacked(steps: Vec<(Step, bool)>, batch: usize) {
    let (_, objects) = Metered::new();
    let manifests = || {
        let manifests = Manifests::with_shape(objects.clone(), Shape::TINY);
        manifests.read_through(Arc::new(Repacking(objects.clone())));
        manifests
    };
    let (mut history, mut model) = (History::default(), Model::default());
    let (mut base, mut tail) = (Manifest::default(), history.create());
    for (step, is_append) in &steps {
        if *is_append {
            let mut commit = history.commit(step.add.clone().into()).remove(0);
            commit.tables = step.kill.iter().take(2).copied().map(TableId).collect();
            model.live.extend(commit.added().map(|live| (live.id, live)));
            model.ever.extend(commit.added());
            tail.push(commit);
        } else {
            tail.extend(model.take(step, &mut history));
        }
        if step.checkpoint && !is_append {
            base = manifests().extend(TABLE, &base, &std::mem::take(&mut tail)).await.unwrap();
        }
        let batches = Vec::from_iter(tail.chunks(batch).map(Commits::batch));
        let (packed, reader) = (Commits::from_batches(&batches).unwrap(), manifests());
        model.compare(&reader, &base, &packed, step).await;
        assert_eq!(format!("{:?}", &*packed), format!("{tail:?}"));
        for count in [tail.len(), step.retire.len() % (tail.len() + 1)] {
            let (early, last) = (&tail[..count], tail[..count].last().map(|it| it.mark));
            let cut = packed.up_to(|mark| last.is_some_and(|last| mark.version <= last.version));
            assert_eq!((cut.count(), cut.last_mark()), (count, last));
            for (place, commit) in tail.iter().enumerate() {
                let found = cut.at(commit.mark.version).map(|it| it.mark);
                assert_eq!(found, (place < count).then_some(commit.mark));
            }
            for filter in [&step.filter, &Filter::ALL] {
                let found = reader.files_after(TABLE, &base, &cut, filter).await;
                assert_eq!(found, reader.files(TABLE, &base, early, filter).await);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn what_a_relay_has_repacked_reads_the_same(
        steps in prop::collection::vec((step(), prop::bool::weighted(0.6)), 1..30),
        batch in 1..6usize,
    ) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(replay_repacked(steps, batch));
    }

    #[test]
    fn answers_match_a_plain_model(steps in prop::collection::vec(step(), 1..30)) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        // Spawning also proves that every future may cross threads.
        runtime.block_on(runtime.spawn(replay(steps))).unwrap();
    }
}

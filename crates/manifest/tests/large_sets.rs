//! No object grows with the number of keys that one write has.
#![allow(clippy::unwrap_used)]

#[allow(dead_code)]
mod common;

use common::{History, Metered, TABLE};
use ledgerline_bucket::Bucket;
use ledgerline_format::codec::{decode, encode};
use ledgerline_format::{
    Attached, ByKey, Change, KEYS_PER_OBJECT, KeyHashes, KeySet, Manifest, Operation, WriteSet,
};
use ledgerline_manifest::{Manifests, attach_keys, detach_large_sets, fetch};

const KEYS: usize = KEYS_PER_OBJECT + KEYS_PER_OBJECT / 4;

/// Ascending, and too mixed to be packed.
fn hashes(count: usize) -> impl Iterator<Item = u128> {
    (0..count as u128).map(|n| n << 106 | n.wrapping_mul(u128::MAX / 7919).wrapping_pow(3) >> 22)
}

fn by_key(keys: KeyHashes) -> Change {
    Change { operation: Operation::Delete, by_key: Some(ByKey::new(keys, 0)), ..Change::default() }
}

#[tokio::test(start_paused = true)]
async fn a_huge_change_by_key_is_stored_and_listed_in_parts() {
    let ((bucket, objects), mut history) = (Metered::new(), History::default());
    let (many, few) = (KeyHashes::from_iter(hashes(KEYS)), KeyHashes::from_iter(hashes(3)));
    let change = detach_large_sets(&objects, TABLE, by_key(many.clone())).await.unwrap();
    assert_eq!(change.set_files().count(), 2);
    let as_read = as_logged(change);

    let commits = [history.create(), history.commit(as_read)].concat();
    let manifests = Manifests::new(objects.clone());
    let first = manifests.extend(TABLE, &Manifest::default(), &commits).await.unwrap();
    let second = manifests.extend(TABLE, &first, &history.commit(by_key(few))).await.unwrap();
    let changes = Manifests::new(objects).unresolved(TABLE, &second, &[]).await.unwrap();
    let counts = Vec::from_iter(changes.iter().map(|it| (it.version, it.keys.as_slice().len())));
    assert_eq!(counts, [(1, KEYS), (2, 3)]);
    assert!(changes[0].keys.as_slice() == many.as_slice());
    let longest = bucket.list("tables/", None).await.unwrap().into_iter().map(|it| it.bytes).max();
    assert!(longest.unwrap() < 17 * KEYS_PER_OBJECT as u64);
}

#[tokio::test(start_paused = true)]
async fn so_are_the_claims_of_a_huge_merge() {
    let (_, objects) = Metered::new();
    let claims = KeySet::from_iter(hashes(KEYS).map(|hash| (hash >> 64) as u64));
    let keys = attach_keys(&objects, TABLE, claims.clone()).await.unwrap();
    let keys = as_logged(Change { keys, ..Change::default() }).keys.unwrap();
    assert!(matches!(&keys, Attached::Files { names, .. } if names.len() == 2));
    assert!(*fetch(&objects, TABLE, &keys).await.unwrap() == claims);
}

/// A change as another process finds it, with none of its sets fetched.
fn as_logged(change: Change) -> Change {
    let WriteSet(mut changes) = decode(&encode(&WriteSet(vec![(0, change.into())]))).unwrap();
    Change::clone(&changes.remove(0).1)
}

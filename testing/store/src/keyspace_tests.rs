use std::panic::{AssertUnwindSafe, catch_unwind};

use super::*;
use crate::disk::Disk;

fn write(keyspace: &Keyspace, index: u64) {
    let set = |key: u8| ([key].into(), Some(index.to_be_bytes().repeat(100).into()));
    keyspace.write((0..20).map(set).collect(), index);
}

fn reclaim_all(keyspace: &Keyspace) {
    assert!(keyspace.reclaim(0.25, || Ok(u64::MAX)).unwrap());
    keyspace.release().unwrap();
}

/// The one batch that a snapshot shows.
fn index_in(snapshot: &Snapshot) -> u64 {
    let values: Vec<_> = snapshot.range(..).map(|pair| pair.unwrap().1).collect();
    assert!(values.len() == 20 && values.iter().all(|value| *value == values[0]));
    u64::from_be_bytes(values[0][..8].try_into().unwrap())
}

#[test]
fn a_crash_leaves_whole_batches_up_to_the_flushed_index() {
    let folder = tempfile::tempdir().unwrap();
    for _life in 0..10 {
        let keyspace = Disk::open(folder.path()).unwrap().create_keyspace(0, 0).unwrap();
        write(&keyspace, 1);
        std::thread::scope(|scope| {
            let flusher = scope.spawn(|| keyspace.flush().unwrap());
            (2..).take_while(|_| !flusher.is_finished()).for_each(|n| write(&keyspace, n));
        });
        let flushed = keyspace.flushed_index();
        drop(keyspace);
        let keyspace = Disk::open(folder.path()).unwrap().keyspace(0, 0).unwrap();
        assert_eq!(index_in(&keyspace.snapshot()), flushed);
    }
}

#[test]
fn no_flipped_bit_in_the_list_of_files_goes_unnoticed() {
    let folder = tempfile::tempdir().unwrap();
    let open = || {
        let (cache, files) = (Cache::with_capacity_bytes(0), DescriptorTable::new(9));
        Keyspace::open(folder.path(), cache.into(), files.into())
    };
    let keyspace = open().unwrap();
    write(&keyspace, 1);
    keyspace.flush().unwrap();
    let path = folder.path().join("v1");
    let mut list = fs::read(&path).unwrap();
    for at in 0..list.len() {
        list[at] ^= 1;
        fs::write(&path, &list).unwrap();
        assert!(open().is_err_and(|error| error.is_corruption()), "byte {at}");
        list[at] ^= 1;
    }
}

#[test]
fn a_keyspace_that_has_lost_its_list_of_files_keeps_the_files() {
    let folder = tempfile::tempdir().unwrap();
    let keyspace = Disk::open(folder.path()).unwrap().create_keyspace(0, 0).unwrap();
    write(&keyspace, 1);
    keyspace.flush().unwrap();
    let path = keyspace.folder().to_owned();
    drop(keyspace);
    fs::remove_file(path.join("current")).unwrap();
    let bytes = bytes_in(&path);
    for _start in 0..2 {
        let opened = Disk::open(folder.path()).unwrap().keyspace(0, 0);
        assert!(opened.is_err_and(|error| error.is_corruption()));
    }
    assert_eq!(bytes_in(&path), bytes);
}

#[test]
fn flushes_that_outrun_the_merges_leave_a_keyspace_that_opens() {
    let folder = tempfile::tempdir().unwrap();
    let keyspace = Disk::open(folder.path()).unwrap().create_keyspace(0, 0).unwrap();
    for index in 1..=260 {
        write(&keyspace, index);
        keyspace.flush().unwrap();
    }
    drop(keyspace);
    let keyspace = Disk::open(folder.path()).unwrap().keyspace(0, 0).unwrap();
    assert_eq!(index_in(&keyspace.snapshot()), 260);
}

#[test]
fn a_snapshot_outlasts_the_files_that_replace_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let keyspace = Disk::open(folder.path()).unwrap().create_keyspace(0, 0).unwrap();
    let mut snapshots = Vec::new();
    for index in 0..4 {
        write(&keyspace, index);
        snapshots.push(keyspace.snapshot());
        reclaim_all(&keyspace);
    }
    assert_eq!(snapshots.iter().map(index_in).collect::<Vec<_>>(), [0, 1, 2, 3]);
}

#[test]
fn rot_is_found_in_files_whose_values_are_all_cached() {
    let folder = tempfile::tempdir().unwrap();
    let keyspace = Disk::open(folder.path()).unwrap().create_keyspace(0, 0).unwrap();
    write(&keyspace, 1);
    keyspace.flush().unwrap();
    keyspace.check_files(|| ()).unwrap();
    // Half of the values die, so that the others are moved to a new file.
    keyspace.write((0..10).map(|key| ([key].into(), None)).collect(), 2);
    reclaim_all(&keyspace);
    keyspace.check_files(|| ()).unwrap();
    drop(keyspace);

    let keyspace = Disk::open(folder.path()).unwrap().keyspace(0, 0).unwrap();
    let read_all = || keyspace.snapshot().range(..).map(Result::unwrap).count();
    assert_eq!(read_all(), 10);
    for kind in ["blobs", "tables"] {
        keyspace.check_files(|| ()).unwrap();
        let files = fs::read_dir(keyspace.folder().join(kind)).unwrap();
        let path = files.map(|file| file.unwrap().path()).max().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[100] ^= 1;
        fs::write(&path, &bytes).unwrap();
        assert_eq!(read_all(), 10, "the cache hides it");
        assert!(keyspace.check_files(|| ()).is_err_and(|error| error.is_corruption()), "{kind}");
        bytes[100] ^= 1;
        fs::write(&path, &bytes).unwrap();
    }
}

#[test]
fn a_file_is_written_anew_only_if_all_its_values_are_right() {
    let (mut mended, mut refused) = (0, 0);
    for kind in ["blobs", "tables"] {
        for at in (0..).step_by(13) {
            let folder = tempfile::tempdir().unwrap();
            let open = || {
                let (cache, files) = (Cache::with_capacity_bytes(0), DescriptorTable::new(9));
                Arc::new(Keyspace::open(folder.path(), cache.into(), files.into()).unwrap())
            };
            let (keyspace, pair) = (open(), (Slice::from([1]), Slice::from([7; 512])));
            keyspace.write(vec![(pair.0.clone(), Some(pair.1.clone()))], 1);
            keyspace.flush().unwrap();
            let path = folder.path().join(kind).join("0");
            let mut bytes = fs::read(&path).unwrap();
            let Some(byte) = bytes.get_mut(at) else { break };
            *byte ^= 1;
            fs::write(&path, bytes).unwrap();
            // The engine panics on some garbled files.
            let mend = AssertUnwindSafe(|| keyspace.mend_files(|| (), || Ok(u64::MAX)));
            if !matches!(catch_unwind(mend), Ok(Ok(()))) {
                refused += 1;
                continue;
            }
            mended += 1;
            drop(keyspace);
            let found = Vec::from_iter(open().snapshot().range(..).map(Result::unwrap));
            assert!(found == [pair], "{kind} {at}");
        }
    }
    assert!(mended > 0 && refused > 0, "{mended} {refused}");
}

fn bytes_in(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata().unwrap() {
        it if it.is_dir() => bytes_in(&entry.path()),
        it => it.len(),
    };
    fs::read_dir(folder).unwrap().map(|entry| size(entry.unwrap())).sum()
}

/// 24 MiB in twelve files, on a disk with 4 MiB to spare.
fn frees_with_little_room(is_deleted: impl Fn(u8) -> bool) {
    let folder = tempfile::tempdir().unwrap();
    let open = || Disk::open(folder.path()).unwrap().create_keyspace(0, 0).unwrap();
    let (keyspace, value) = (open(), |key: u8| Slice::from(vec![key; 100 << 10]));
    for file in 0..12 {
        let keys = 20 * file..20 * (file + 1);
        keyspace.write(keys.map(|key| ([key].into(), Some(value(key)))).collect(), 1);
        keyspace.flush().unwrap();
    }
    let (deleted, kept): (Vec<u8>, Vec<u8>) = (0..240).partition(|key| is_deleted(*key));
    keyspace.write(deleted.iter().map(|key| ([*key].into(), None)).collect(), 2);
    let disk_bytes = bytes_in(folder.path()) + (4 << 20);
    let free = || Ok(disk_bytes.checked_sub(bytes_in(folder.path())).expect("the disk overflowed"));
    assert!(keyspace.reclaim(0.01, free).unwrap());
    keyspace.release().unwrap();
    assert!(bytes_in(folder.path()) < (kept.len() as u64 + 3) * (100 << 10));
    drop(keyspace);

    let keyspace = open();
    keyspace.check_files(|| ()).unwrap();
    let found: Vec<_> = keyspace.snapshot().range(..).map(Result::unwrap).collect();
    assert!(found == kept.iter().map(|key| ([*key].into(), value(*key))).collect::<Vec<_>>());
}

#[test]
fn deleted_values_are_freed_with_no_room_for_the_live_ones() {
    frees_with_little_room(|key| key < 100);
    frees_with_little_room(|key| key % 2 == 0);
    frees_with_little_room(|key| key % 10 == 0);
}

#[test]
fn puts_stop_while_there_is_room_to_free_values_that_lie_among_their_keys() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Disk::open(folder.path()).unwrap();
    let keyspace = disk.create_keyspace(0, 0).unwrap();
    let key = |number: u32| Slice::from(number.to_be_bytes());
    let value = || Slice::from(Vec::from_iter((0..25).flat_map(|_| rand::random::<[u8; 16]>())));
    let (disk_bytes, reserve, mut count) = (20_u64 << 20, 3 << 20, 0);
    let free = || Ok(disk_bytes.checked_sub(bytes_in(folder.path())).expect("the disk overflowed"));
    while free().unwrap() > reserve + disk.spoken_for_bytes() {
        keyspace.write((count..count + 1000).map(|it| (key(it), Some(value()))).collect(), 1);
        keyspace.flush().unwrap();
        count += 1000;
    }
    assert!(count >= 20_000);
    let before = bytes_in(folder.path());
    keyspace.write((0..count / 5 * 2).map(|it| (key(it), None)).collect(), 2);
    assert!(keyspace.reclaim(0.01, free).unwrap(), "nothing was freed");
    keyspace.release().unwrap();
    assert!(bytes_in(folder.path()) < before / 3 * 2);
}

/// Expected to fail: see `journal/bugs/H19-deletes-on-a-full-disk.md`.
#[test]
#[should_panic(expected = "nothing was freed")]
fn values_that_lie_among_their_keys_are_freed_with_no_room_for_the_live_ones() {
    let folder = tempfile::tempdir().unwrap();
    let keyspace = Disk::open(folder.path()).unwrap().create_keyspace(0, 0).unwrap();
    let key = |number: u32| Slice::from(number.to_be_bytes());
    let value = || Slice::from(Vec::from_iter((0..25).flat_map(|_| rand::random::<[u8; 16]>())));
    keyspace.write((0..20_000).map(|it| (key(it), Some(value()))).collect(), 1);
    keyspace.flush().unwrap();
    keyspace.write((0..8000).map(|it| (key(it), None)).collect(), 2);
    let disk_bytes = bytes_in(folder.path()) + (3 << 20);
    let free = || Ok(disk_bytes.saturating_sub(bytes_in(folder.path())));
    assert!(keyspace.reclaim(0.01, free).unwrap(), "nothing was freed");
}

use std::cell::RefCell;

use super::*;

thread_local! {
    /// The inodes of the folders that this thread has synced.
    pub static SYNCED: RefCell<Vec<u64>> = RefCell::default();
}

fn disk() -> (tempfile::TempDir, Arc<Disk>) {
    let scratch = tempfile::tempdir().unwrap();
    let Folder(disk) = Folder::new(scratch.path().join("lake"));
    (scratch, disk)
}

fn assert_synced_the_way_to(path: &Path) {
    let synced = SYNCED.take();
    for folder in path.ancestors().skip(1).take(4) {
        assert!(synced.contains(&fs::metadata(folder).unwrap().ino()), "{folder:?} is not synced");
    }
}

#[test]
fn a_write_syncs_every_folder_above_it_even_when_they_are_made_again() {
    let (_scratch, disk) = disk();
    let path = disk.path("a/b/c").unwrap();
    disk.create(&path, b"1").unwrap();
    assert_synced_the_way_to(&path);
    disk.delete(&["a/b/c".to_owned()]).unwrap();
    assert!(!disk.root.join("a").exists(), "empty folders stay");
    SYNCED.take();
    disk.replace(&path, b"2").unwrap();
    assert_synced_the_way_to(&path);
    assert_eq!(fs::read_dir(disk.root.join(DRAFTS)).unwrap().count(), 0);
}

#[test]
fn a_reader_syncs_what_a_dead_writer_only_linked() {
    let (_scratch, disk) = disk();
    let path = disk.path("a/b/c").unwrap();
    let draft = disk.draft(b"1").unwrap();
    in_folder(&path, || fs::hard_link(&draft.0, &path)).unwrap();
    assert_eq!(disk.read(&path, None).unwrap().unwrap().bytes, "1");
    assert_synced_the_way_to(&path);

    drop(draft);
    disk.read(&path, None).unwrap();
    assert!(SYNCED.take().is_empty(), "a settled object needs no sync");
}

#[test]
fn only_old_drafts_are_swept() {
    let (_scratch, disk) = disk();
    let (old, young) = (disk.draft(b"1").unwrap(), disk.draft(b"2").unwrap());
    File::open(&old.0).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    disk.delete(&[]).unwrap();
    assert!(!old.0.exists() && young.0.exists());
}

#[test]
fn keys_cannot_leave_the_folder() {
    let (_scratch, disk) = disk();
    for key in ["../x", "/etc/passwd", "a//b", "a/./b", "", ".drafts/x"] {
        assert!(disk.path(key).is_err(), "{key}");
    }
}

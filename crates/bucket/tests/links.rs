//! No symbolic link in a folder leads a request out of it.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use ledgerline_bucket::{Bucket, Failure, Folder};

/// A lake, and beside it a folder with two old files: `victim` and `b/victim`.
struct Scene {
    _scratch: tempfile::TempDir,
    lake: PathBuf,
    outside: PathBuf,
}

impl Scene {
    fn new() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let (lake, outside) = (scratch.path().join("lake"), scratch.path().join("outside"));
        for folder in [lake.clone(), outside.join("b")] {
            fs::create_dir_all(folder).unwrap();
        }
        for victim in ["victim", "b/victim"].map(|name| outside.join(name)) {
            fs::write(&victim, "payroll").unwrap();
            File::open(victim).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        Self { _scratch: scratch, lake, outside }
    }

    /// Tries every operation in a folder, as a new process, and gives the failures.
    async fn attack(&self, folder: &str) -> Vec<Failure> {
        let (bucket, key) = (Folder::new(&self.lake), |name| format!("{folder}{name}"));
        let read = bucket.get(&key("victim"), None).await;
        assert!(!matches!(&read, Ok(Some(object)) if object.bytes == "payroll"));
        let listed = bucket.list(folder, None).await;
        assert!(listed.iter().flatten().all(|object| object.bytes != 7));
        let writes = [
            bucket.create(&key("new/object"), "x".into()).await.map(drop),
            bucket.put(&key("victim"), "x".into()).await,
            bucket.delete(&[key("victim"), key("new/object")]).await,
        ];
        writes
            .into_iter()
            .chain([read.map(drop), listed.map(drop)])
            .filter_map(Result::err)
            .collect()
    }

    fn assert_unharmed(&self) {
        for (folder, entries) in [(self.outside.clone(), 2), (self.outside.join("b"), 1)] {
            assert_eq!(fs::read_to_string(folder.join("victim")).unwrap(), "payroll");
            assert_eq!(fs::read_dir(folder).unwrap().count(), entries);
        }
    }
}

#[tokio::test]
async fn no_link_leads_out_of_a_folder() {
    for (link, target, folder, refusals) in [
        ("a", "", "a/", 5),
        ("a", "", "a/b/", 5),
        (".drafts", "", "", 2),
        ("victim", "victim", "", 1),
        ("victim", "absent", "", 1),
    ] {
        let scene = Scene::new();
        symlink(scene.outside.join(target), scene.lake.join(link)).unwrap();
        let failures = scene.attack(folder).await;
        scene.assert_unharmed();
        let is_clear = |it: &Failure| matches!(it, Failure::Rejected(why) if why.contains("link"));
        assert!(
            failures.len() == refusals && failures.iter().all(is_clear),
            "{link}: {failures:?}"
        );
    }
}

#[tokio::test]
async fn the_root_itself_may_be_a_link() {
    let scene = Scene::new();
    let alias = scene.lake.with_file_name("alias");
    symlink(&scene.lake, &alias).unwrap();
    Folder::new(alias).put("a/b", "x".into()).await.unwrap();
    assert!(scene.lake.join("a/b").exists());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn nor_does_one_that_comes_and_goes_during_a_request() {
    use rustix::fs::{CWD, RenameFlags, renameat_with};

    let (scene, is_over) = (Scene::new(), Arc::new(AtomicBool::new(false)));
    let pairs = ["a", ".drafts"].map(|name| {
        let (folder, link) = (scene.lake.join(name), scene.lake.join(format!("{name}-link")));
        fs::create_dir_all(folder.join("keep")).unwrap();
        symlink(&scene.outside, &link).unwrap();
        (folder, link)
    });
    let stop = is_over.clone();
    let swapper = std::thread::spawn(move || {
        for (folder, link) in pairs.iter().cycle().take_while(|_| !stop.load(Relaxed)) {
            renameat_with(CWD, folder, CWD, link, RenameFlags::EXCHANGE).unwrap();
        }
    });
    for _ in 0..300 {
        scene.attack("a/b/").await;
        scene.assert_unharmed();
    }
    is_over.store(true, Relaxed);
    swapper.join().unwrap();
}

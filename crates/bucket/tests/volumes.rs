//! A folder that is unmounted, emptied or replaced gives errors, and is not written to.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::path::Path;
use std::process::Command;

use ledgerline_bucket::{Bucket, Failure, Folder};
use ledgerline_format::{Floor, LogId, TableId, codec, layout};

const KEY: &str = "tables/1/log/1";

async fn assert_away(bucket: &Folder, case: &str) {
    for result in [
        bucket.get(KEY, None).await.map(drop),
        bucket.get("tables/1/log/2", None).await.map(drop),
        bucket.create("tables/1/log/2", "x".into()).await.map(drop),
        bucket.put("lake/hint", "x".into()).await,
        bucket.delete(&[KEY.to_owned()]).await,
        bucket.list("tables/", None).await.map(drop),
    ] {
        assert!(matches!(result, Err(Failure::Away(_))), "{case}: {result:?}");
    }
}

fn shell(folder: &Path, line: &str) -> Vec<u8> {
    let output = Command::new("sh").args(["-ec", line]).current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{line}");
    output.stdout
}

#[tokio::test]
async fn a_handle_that_has_seen_a_lake_takes_nothing_else_for_it() {
    for case in [
        "mv mnt volume; mkdir mnt",
        "mv mnt volume; mkdir -p mnt/root",
        "mv mnt volume; cp -a volume mnt",
        "mv mnt volume; cp -al volume mnt",
        "rm -r mnt/root/*",
        "rm -r mnt/root/tables",
        "cd mnt/root; mv tables ..; mkdir tables",
        "find mnt -type f -delete",
        "cp -a mnt/root copy; mv mnt/root/* mnt; cp -a copy/* mnt/root",
    ] {
        let scratch = tempfile::tempdir().unwrap();
        let [writer, reader] = [(); 2].map(|()| Folder::new(scratch.path().join("mnt/root")));
        writer.create(KEY, "1".into()).await.unwrap();
        reader.get(KEY, None).await.unwrap().unwrap();
        shell(scratch.path(), case);
        let before = shell(scratch.path(), "find . | sort");
        assert_away(&writer, case).await;
        assert_away(&reader, case).await;
        assert_eq!(before, shell(scratch.path(), "find . | sort"), "{case}");
        if case.starts_with("mv") {
            shell(scratch.path(), "rm -r mnt; mv volume mnt");
            assert!(writer.get(KEY, None).await.unwrap().is_some(), "{case}");
        }
    }
}

#[tokio::test]
async fn a_handle_that_began_a_lake_in_a_mount_point_does_not_go_on_in_the_volume() {
    let scratch = tempfile::tempdir().unwrap();
    let [early, idle] = [(); 2].map(|()| Folder::new(scratch.path().join("mnt")));
    Folder::new(scratch.path().join("volume")).create(KEY, "1".into()).await.unwrap();
    assert!(idle.get(KEY, None).await.unwrap().is_none());
    early.create(KEY, "2".into()).await.unwrap();
    shell(scratch.path(), "mv mnt hidden; mv volume mnt");
    assert_away(&early, "early").await;
    assert_eq!(idle.get(KEY, None).await.unwrap().unwrap().bytes, "1");
}

#[tokio::test]
async fn a_link_that_leads_nowhere_is_no_new_lake() {
    let scratch = tempfile::tempdir().unwrap();
    shell(scratch.path(), "ln -s mnt/data data");
    let made = Folder::new(scratch.path().join("data/root")).create(KEY, "1".into()).await;
    assert!(matches!(made, Err(Failure::Away(_))), "{made:?}");
    assert!(!scratch.path().join("mnt").exists());
}

#[tokio::test]
async fn a_lake_whose_objects_were_all_deleted_goes_on() {
    let scratch = tempfile::tempdir().unwrap();
    let bucket = Folder::new(scratch.path());
    bucket.create(KEY, "1".into()).await.unwrap();
    bucket.delete(&[KEY.to_owned()]).await.unwrap();
    assert_eq!(bucket.list("", None).await.unwrap(), []);
}

#[tokio::test]
async fn a_log_that_was_taken_away_is_not_continued_unless_cleanup_did_that() {
    let log = LogId::Table(TableId(1));
    for case in ["rm -r tables/*", "rm -r tables/*/log", "rm tables/*/log/2/*"] {
        let scratch = tempfile::tempdir().unwrap();
        let bucket = Folder::new(scratch.path());
        let claim =
            async |position| bucket.create(&layout::segment(log, position), "x".into()).await;
        claim(1).await.unwrap();
        claim(2).await.unwrap();
        shell(scratch.path(), case);
        assert!(matches!(claim(3).await, Err(Failure::Away(_))), "{case}");
        bucket.create(&layout::floor(log, 0), codec::encode(&Floor::Gone)).await.unwrap();
        claim(3).await.unwrap();
    }
}

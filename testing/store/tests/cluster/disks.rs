//! Disks that are old, empty, rotten or full.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use fs_extra::dir::{CopyOptions, copy};
use tokio::time::timeout;

use crate::harness::{
    Cluster, Objects, assert_not_forgotten, copy_folder, create, eventually, files_under, get,
    noise,
};

/// Nodes 1 and 2 alone acknowledge some writes. Node 2 forgets them, and meets node 3, which never
/// had them. The two are a majority, and must not pass for one.
async fn forget_writes(keep_old_copy: bool) {
    let mut cluster = Cluster::up("--shards 2").await;
    let (early, late) = (Objects(0..20, 100), Objects(20..40, 100));
    early.write(&cluster.client(1)).await;
    let backup = cluster.dir.path().join("backup");
    fs::create_dir(&backup).unwrap();
    cluster.kill(&[2]).await;
    if keep_old_copy {
        copy(cluster.folder(2), &backup, &CopyOptions::new().content_only(true)).unwrap();
    }
    cluster.run("up").await;
    cluster.kill(&[3]).await;
    late.write(&cluster.client(1)).await;

    cluster.kill(&[1, 2]).await;
    fs::remove_dir_all(cluster.folder(2)).unwrap();
    fs::rename(backup, cluster.folder(2)).unwrap();
    cluster.start(2, |_| {}).await;
    cluster.start(3, |_| {}).await;
    let answer = timeout(Duration::from_secs(3), get(&cluster.client(3), &Objects::key(20))).await;
    assert!(!matches!(answer, Ok(Ok(_))), "answered without the only node that knows: {answer:?}");

    cluster.run("up").await;
    cluster.kill(&[1]).await;
    Objects(0..40, 100).verify(&cluster.client(2)).await;
}

#[tokio::test]
async fn an_old_disk_cannot_undo_writes() {
    forget_writes(true).await;
}

#[tokio::test]
async fn an_empty_disk_cannot_undo_writes() {
    forget_writes(false).await;
}

#[tokio::test]
async fn a_follower_that_forgets_is_refilled_by_a_leader_that_never_noticed() {
    let cluster = Cluster::up("--shards 1").await;
    let objects = Objects(0..50, 1000);
    eventually("node 1 to lead", async || cluster.replicas(1).await[0]["leader"] == 1).await;
    objects.write(&cluster.client(1)).await;
    for node in [2, 3, 1] {
        cluster.kill(&[node]).await;
        fs::remove_dir_all(cluster.folder(node)).unwrap();
        cluster.run("up").await;
    }
    objects.verify(&cluster.client(1)).await;
}

#[tokio::test]
async fn a_replica_made_from_a_copy_can_lead_at_once() {
    let cluster = Cluster::up("--shards 1").await;
    let objects = Objects(0..50, 1000);
    objects.write(&cluster.client(1)).await;
    let is_trimmed = async |node| {
        let replica = &cluster.replicas(node).await[0];
        replica["first_index"].as_u64() > replica["last_index"].as_u64()
    };
    cluster.kill(&[1]).await;
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    eventually("the new leader's log to be trimmed", async || {
        let leader = cluster.replicas(2).await[0]["leader"].as_u64().filter(|leader| *leader != 1);
        leader.is_some() && is_trimmed(2).await && is_trimmed(3).await
    })
    .await;
    cluster.run("up").await;
    eventually("node 1 to lead", async || cluster.replicas(1).await[0]["leader"] == 1).await;
    assert!(cluster.log(1).contains("installed a copy"));
    objects.verify(&cluster.client(1)).await;
}

fn value_files(folder: &Path) -> Vec<PathBuf> {
    let mut files = files_under(&folder.join("data"));
    files.retain(|file| ["blobs", "entries"].iter().any(|it| file.parent().unwrap().ends_with(it)));
    files
}

fn size(files: &[PathBuf]) -> u64 {
    files.iter().filter_map(|file| fs::metadata(file).ok()).map(|file| file.len()).sum()
}

fn flip_a_bit(file: &Path, share: f64) {
    use std::os::unix::fs::FileExt;
    let file = fs::File::options().read(true).write(true).open(file).unwrap();
    let (at, mut byte) = ((file.metadata().unwrap().len() as f64 * share) as u64, [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

/// Flips a bit in the middle of the largest file, and in any other copy of those bytes: a put that
/// was sent again to a new leader leaves a second file, and only one of the two is ever read.
fn rot_an_object(files: &[PathBuf]) {
    use std::os::unix::fs::FileExt;
    let files = Vec::from_iter(files.iter().filter_map(|path| {
        Some((fs::File::options().write(true).open(path).ok()?, fs::read(path).ok()?))
    }));
    let (_, largest) = files.iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let middle = &largest[largest.len() / 2..][..128];
    for (file, bytes) in &files {
        if let Some(at) = bytes.windows(middle.len()).position(|window| window == middle) {
            file.write_all_at(&[middle[0] ^ 1], at as u64).unwrap();
        }
    }
}

#[tokio::test]
async fn rot_is_never_served_and_is_repaired() {
    rot(Objects(0..40, 500_000)).await;
}

#[tokio::test]
async fn rot_among_small_objects_is_never_served_and_is_repaired() {
    rot(Objects(0..200, 100_000)).await;
}

async fn rot(objects: Objects) {
    let cluster = Cluster::up("--shards 1 --scrub-every 2s").await;
    objects.write(&cluster.client(1)).await;
    let flushed = |node| size(&value_files(&cluster.folder(node))) > 16_000_000;
    // The leader first, so that a read finds it. Then a follower, where only the scrubber can.
    for node in [1, 3] {
        eventually("a flush", async || flushed(node)).await;
        let total = (objects.0.len() * objects.1) as u64;
        eventually("every object", async || cluster.gauge(node, "object_bytes").await == total)
            .await;
        rot_an_object(&value_files(&cluster.folder(node)));
        objects.verify(&cluster.client(2)).await;
        eventually("the repair", async || cluster.log(node).contains("installed a copy")).await;
    }
    cluster.kill(&[2]).await;
    objects.verify(&cluster.client(1)).await;
}

async fn is_copied_afresh_after(damage: impl Fn(&Path)) {
    let cluster = Cluster::up("--shards 2").await;
    let objects = Objects(0..40, 1000);
    objects.write(&cluster.client(1)).await;
    cluster.kill(&[1]).await;
    damage(&cluster.folder(1));
    cluster.run("up").await;
    assert!(cluster.folder(1).join("damaged").exists());
    cluster.kill(&[2]).await;
    objects.verify(&cluster.client(1)).await;
}

#[tokio::test]
async fn a_folder_that_cannot_be_opened_is_copied_afresh() {
    is_copied_afresh_after(garble_objects).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_folder_with_a_bad_sector_is_copied_afresh() {
    is_copied_afresh_after(|folder| {
        let mut files = files_under(&folder.join("data/objects")).into_iter();
        make_unreadable(&files.find(|file| file.ends_with("current")).unwrap());
    })
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_unreadable_folder_with_no_room_for_a_copy_waits_for_the_fault_to_pass() {
    waits_for_the_fault_to_pass(false).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_reserve_is_no_room_for_a_copy() {
    waits_for_the_fault_to_pass(true).await;
}

#[cfg(target_os = "linux")]
async fn waits_for_the_fault_to_pass(is_room_reserved: bool) {
    let mut cluster = Cluster::up("--shards 1").await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    cluster.kill(&[1]).await;
    let (folder, aside) = (cluster.folder(1), cluster.dir.path().join("aside"));
    let room = rustix::fs::statvfs(&folder).map(|it| it.f_blocks * it.f_frsize).unwrap();
    if !is_room_reserved {
        fs::File::create(folder.join("data/sparse")).unwrap().set_len(room).unwrap();
    }
    let mut files = files_under(&folder.join("data/objects")).into_iter();
    let file = files.find(|file| file.ends_with("current")).unwrap();
    fs::hard_link(&file, &aside).unwrap();
    make_unreadable(&file);
    let reserve = is_room_reserved.then(|| format!("--reserve-mib={}", u32::MAX));
    cluster.spawn(1, |words| words.extend(reserve));
    eventually("a second try", async || {
        assert!(!folder.join("damaged").exists());
        cluster.log(1).matches("trying again").count() > 1
    })
    .await;
    fs::rename(aside, file).unwrap();
    let health = format!("{}/health", cluster.endpoint(1));
    eventually("health", async || reqwest::get(&health).await.is_ok_and(|it| it.status() == 200))
        .await;
    assert!(!folder.join("damaged").exists());
}

/// A read near the file's start then fails as one of a bad sector does.
#[cfg(target_os = "linux")]
fn make_unreadable(file: &Path) {
    let link = file.with_extension("link");
    std::os::unix::fs::symlink("/proc/self/mem", &link).unwrap();
    fs::rename(link, file).unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn bad_sectors_on_the_leader_leave_every_object_readable() {
    let cluster = Cluster::up("--shards 1").await;
    let objects = Objects(0..8, 200_000);
    objects.write(&cluster.client(1)).await;
    eventually("node 1 to lead and rest", async || {
        let replica = &cluster.replicas(1).await[0];
        replica["leader"] == 1 && replica["first_index"].as_u64() > replica["last_index"].as_u64()
    })
    .await;
    value_files(&cluster.folder(1)).iter().for_each(|file| make_unreadable(file));
    eventually("the repair", async || {
        objects.verify(&cluster.client(2)).await;
        cluster.log(1).contains("installed a copy")
    })
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn passing_read_errors_on_full_disks_cost_no_replica_and_stop_no_delete() {
    let mut cluster = Cluster::up("--shards 1 --scrub-every 1s").await;
    let (client, aside) = (cluster.client(3), cluster.dir.path().join("aside"));
    Objects(0..8, 200_000).write(&client).await;
    for node in 1..=3 {
        eventually("a flush", async || {
            let is_whole = cluster.gauge(node, "object_bytes").await == 1_600_000;
            let replica = &cluster.replicas(node).await[0];
            is_whole && replica["first_index"].as_u64() > replica["last_index"].as_u64()
        })
        .await;
    }
    cluster.kill(&[1, 2, 3]).await;
    for node in 1..=3 {
        let edit = |words: &mut Vec<String>| {
            words.push(format!("--reserve-mib={}", u32::MAX));
        };
        cluster.start(node, edit).await;
    }
    cluster.run("up").await;
    let kept = &noise(7, 200_000)[..64];
    let mut files = [1, 2].map(|node| value_files(&cluster.folder(node))).concat();
    files.retain(|file| fs::read(file).is_ok_and(|it| it.windows(64).any(|it| it == kept)));
    for (number, file) in files.iter().enumerate() {
        fs::hard_link(file, aside.with_extension(number.to_string())).unwrap();
        make_unreadable(file);
    }
    for node in [1, 2] {
        eventually("the fault", async || cluster.log(node).contains("cannot be read")).await;
    }
    Objects(0..2, 0).delete(&client).await;
    for (number, file) in files.iter().enumerate() {
        fs::rename(aside.with_extension(number.to_string()), file).unwrap();
    }
    for node in [1, 2] {
        eventually("health", async || cluster.replicas(node).await[0]["serving"] == true).await;
    }
    cluster.kill(&[3]).await;
    Objects(2..8, 200_000).verify(&cluster.client(1)).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_map_on_a_bad_sector_is_learned_again() {
    let cluster = Cluster::up("--shards 1").await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    cluster.kill(&[1]).await;
    make_unreadable(&cluster.folder(1).join("map.json"));
    cluster.run("up").await;
    assert_eq!(get(&cluster.client(1), "key").await.unwrap().unwrap(), "saved");
}

fn garble_objects(folder: &Path) {
    for file in files_under(&folder.join("data/objects/keyspaces")) {
        fs::write(file, noise(0, 100)).unwrap();
    }
}

#[tokio::test]
async fn one_damaged_disk_does_not_stop_a_cluster_that_lost_power() {
    let cluster = Cluster::up("--shards 2").await;
    let objects = Objects(0..40, 1000);
    objects.write(&cluster.client(1)).await;
    cluster.kill(&[1, 2, 3]).await;
    garble_objects(&cluster.folder(3));
    cluster.run("up").await;
    cluster.kill(&[1]).await;
    objects.verify(&cluster.client(3)).await;
}

#[tokio::test]
async fn a_later_node_that_has_lost_its_map_too_is_copied_afresh() {
    let mut cluster = Cluster::up("--nodes 2 --shards 1").await;
    let objects = Objects(0..40, 1000);
    objects.write(&cluster.client(1)).await;
    cluster.info = cluster.run("add").await;
    eventually("three replicas", async || cluster.has_voters(&[1, 2, 3]).await).await;
    cluster.kill(&[3]).await;
    garble_objects(&cluster.folder(3));
    fs::remove_file(cluster.folder(3).join("map.json")).unwrap();
    cluster.run("up").await;
    objects.verify(&cluster.client(3)).await;
}

#[tokio::test]
async fn a_damaged_folder_is_kept_while_another_is_empty() {
    let mut cluster = Cluster::up("--shards 1").await;
    cluster.kill(&[3]).await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    cluster.kill(&[1, 2]).await;
    garble_objects(&cluster.folder(1));
    fs::remove_dir_all(cluster.folder(2)).unwrap();
    cluster.start(2, |_| {}).await;
    cluster.start(3, |_| {}).await;
    cluster.spawn(1, |_| {});
    eventually("a second try", async || cluster.log(1).matches("is damaged").count() > 1).await;
    assert!(!cluster.folder(1).join("damaged").exists());
}

/// Nodes 1 and 2 alone save a key. Node 2 comes back from an old disk, and node 1 is damaged.
async fn damage_the_last_copy(damage: impl Fn(&Path)) {
    let mut cluster = Cluster::up("--shards 1").await;
    create(&cluster.client(1), "early", "saved").await.unwrap();
    let backup = cluster.dir.path().join("backup");
    cluster.kill(&[2]).await;
    copy_folder(&cluster.folder(2), &backup);
    cluster.run("up").await;
    cluster.kill(&[3]).await;
    create(&cluster.client(1), "late", noise(1, 1000)).await.unwrap();
    let is_flushed = async || {
        let replica = &cluster.replicas(1).await[0];
        replica["first_index"].as_u64() > replica["last_index"].as_u64()
    };
    eventually("a flush", is_flushed).await;
    assert_is_kept(&mut cluster, &backup, damage).await;
}

async fn assert_is_kept(cluster: &mut Cluster, backup: &Path, damage: impl Fn(&Path)) {
    cluster.kill(&[1, 2]).await;
    fs::remove_dir_all(cluster.folder(2)).unwrap();
    copy_folder(backup, &cluster.folder(2));
    damage(&cluster.folder(1));
    cluster.start(2, |_| {}).await;
    cluster.start(3, |_| {}).await;
    cluster.spawn(1, |_| {});
    let aside = cluster.folder(1).join("damaged");
    let has_decided =
        async || aside.exists() || cluster.log(1).matches("folder is damaged").count() > 1;
    eventually("a verdict", has_decided).await;
    assert!(!aside.exists());
    assert_not_forgotten(&cluster.client(3), "late").await;
}

#[tokio::test]
async fn a_folder_is_kept_while_its_log_shows_that_the_others_have_forgotten() {
    damage_the_last_copy(garble_objects).await;
}

#[tokio::test]
async fn a_folder_is_kept_while_its_objects_show_that_the_others_have_forgotten() {
    damage_the_last_copy(|it| flip_a_bit(&it.join("data/log/0000000000000001.raftlog"), 0.0)).await;
}

/// The log of an idle shard shows that its last write was committed, with no later batch to say so.
#[tokio::test]
async fn a_folder_is_kept_for_a_last_write_that_was_never_flushed() {
    let mut cluster = Cluster::up("--shards 1").await;
    let backup = cluster.dir.path().join("backup");
    cluster.kill(&[2]).await;
    copy_folder(&cluster.folder(2), &backup);
    cluster.run("up").await;
    let trimmed_to = async |cluster: &Cluster| {
        let replica = &cluster.replicas(1).await[0];
        let first = replica["first_index"].as_u64();
        first.filter(|_| replica["leader"] == 1 && first > replica["last_index"].as_u64())
    };
    eventually("node 1 to lead and rest", async || trimmed_to(&cluster).await.is_some()).await;
    cluster.kill(&[3]).await;
    let batches = || {
        let note = fs::read(cluster.folder(1).join("data/synced")).unwrap();
        u64::from_le_bytes(note[..8].try_into().unwrap())
    };
    let before = batches();
    create(&cluster.client(1), "late", "saved").await.unwrap();
    eventually("a batch after that of the write", async || batches() > before + 1).await;
    // One of the two may have been on its way already.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(trimmed_to(&cluster).await, None, "only trimming the log saved the commit index");
    assert_is_kept(&mut cluster, &backup, garble_objects).await;
}

/// An edit of a node's command that puts its folder on a file system of this size.
fn small_disk(cluster: &Cluster, mib: u32) -> Option<impl FnOnce(&mut Vec<String>) + use<>> {
    let mount = format!(r#"mount -t tmpfs -o size={mib}m none "$0" && exec "$@""#);
    let small = cluster.dir.path().join("small");
    fs::create_dir(&small).unwrap();
    let prefix = ["unshare", "-rm", "sh", "-c", &mount, small.to_str().unwrap()].map(str::to_owned);
    let trial = std::process::Command::new(&prefix[0]).args(&prefix[1..]).arg("true").status();
    if !trial.is_ok_and(|status| status.success()) {
        eprintln!("SKIPPED: no file system can be mounted here");
        return None;
    }
    Some(move |words: &mut Vec<String>| {
        let dir = words.iter().position(|word| word == "--dir").unwrap() + 1;
        words[dir].clone_from(&prefix[5]);
        words.splice(..0, prefix);
    })
}

#[tokio::test]
async fn a_replica_is_not_sent_to_a_disk_that_it_would_fill() {
    let mut cluster = Cluster::up("--shards 1 --dead-after 5s").await;
    let Some(on_the_small_disk) = small_disk(&cluster, 16) else { return };
    Objects(0..16, 1 << 20).write(&cluster.client(1)).await;
    cluster.info = cluster.run("add").await;
    cluster.kill(&[4]).await;
    cluster.start(4, on_the_small_disk).await;
    cluster.kill(&[3]).await;
    let has_declined = |node| {
        let log = cluster.log(node);
        log.lines().any(|line| line.contains("cannot take a replica") && line.contains("room"))
    };
    let has_tried = || cluster.log(4).contains("crossed the reserve");
    eventually("a verdict", async || has_tried() || has_declined(1) || has_declined(2)).await;
    assert!(!has_tried());
}

/// A lone node's disk is filled to its last byte by another program, and then objects are deleted.
async fn delete_beside_a_filler(kept: Objects, doomed: Objects) {
    let mut cluster = Cluster::up("--nodes 1 --shards 1").await;
    let Some(on_the_small_disk) = small_disk(&cluster, 96) else { return };
    let small = cluster.dir.path().join("small");
    cluster.kill(&[1]).await;
    let found = format!(r#""$0" store found --dir {} && exec "$0" "$@""#, small.display());
    let edit = |words: &mut Vec<String>| {
        words.splice(..0, ["sh".into(), "-c".into(), found]);
        on_the_small_disk(words);
    };
    cluster.start(1, edit).await;
    let pid = &cluster.status(1).await["pid"];
    let (client, disk) =
        (cluster.client(1), PathBuf::from(format!("/proc/{pid}/root{}", small.display())));
    kept.write(&client).await;
    doomed.write(&client).await;
    eventually("a flush", async || {
        let replica = &cluster.replicas(1).await[0];
        replica["first_index"].as_u64() > replica["last_index"].as_u64()
    })
    .await;
    let mut filler = fs::File::create(disk.join("filler")).unwrap();
    std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
    eventually("a full disk", async || cluster.gauge(1, "disk_full").await == 1).await;

    let used = || size(&files_under(&disk.join("data/objects")));
    let goal = used() - (doomed.0.len() * doomed.1) as u64 / 10 * 9;
    doomed.delete(&client).await;
    eventually("the space", async || used() < goal).await;
    kept.verify(&client).await;
    assert_eq!(cluster.log(1).matches("waiting for room").count(), 0);
}

#[tokio::test]
async fn deletes_free_small_objects_on_a_disk_that_another_program_filled() {
    delete_beside_a_filler(Objects(0..4000, 400), Objects(4000..7000, 400)).await;
}

#[tokio::test]
async fn deletes_free_large_objects_on_a_disk_that_another_program_filled() {
    delete_beside_a_filler(Objects(0..10, 500_000), Objects(10..30, 500_000)).await;
}

/// With no other copy to go by, a node must not pass off what is left of its log as the whole.
async fn damage_only_log(damage: impl Fn(&Path)) {
    let mut cluster = Cluster::up("--nodes 1 --shards 1").await;
    Objects(0..20, 1000).write(&cluster.client(1)).await;
    let data = cluster.folder(1).join("data");
    let is_trimmed = async || cluster.replicas(1).await[0]["first_index"].as_u64() > Some(2);
    eventually("a flush", is_trimmed).await;
    cluster.kill(&[1]).await;
    damage(&data);
    let values = value_files(&cluster.folder(1));
    cluster.spawn(1, |_| {});
    let starts = |log: &str| log.matches("serving").count();
    eventually("a verdict", async || {
        starts(&cluster.log(1)) > 1 || cluster.log(1).contains("is damaged")
    })
    .await;
    assert_eq!(starts(&cluster.log(1)), 1);
    assert!(!values.is_empty() && values.iter().all(|file| file.exists()));
}

#[tokio::test]
async fn a_flipped_bit_in_the_only_log_erases_nothing() {
    damage_only_log(|data| flip_a_bit(&data.join("log/0000000000000001.raftlog"), 0.0)).await;
}

#[tokio::test]
async fn objects_whose_log_is_gone_are_not_erased() {
    damage_only_log(|data| {
        fs::remove_dir_all(data.join("log")).unwrap();
        fs::remove_file(data.join("synced")).ok();
    })
    .await;
}

#[tokio::test]
async fn deleted_objects_give_back_their_space() {
    give_back_space(Objects(10..25, 3_000_000)).await;
}

#[tokio::test]
async fn deleted_small_objects_give_back_their_space() {
    give_back_space(Objects(10..460, 100_000)).await;
}

#[tokio::test]
async fn large_entries_are_replayed_and_sent_to_a_follower_from_their_files() {
    let cluster = Cluster::up("--shards 1").await;
    let objects = Objects(0..8, 2_500_000);
    cluster.kill(&[3]).await;
    objects.write(&cluster.client(1)).await;
    cluster.kill(&[1, 2]).await;
    cluster.run("up").await;
    objects.verify(&cluster.client(3)).await;
    cluster.kill(&[1]).await;
    objects.verify(&cluster.client(3)).await;
    for log in [1, 2, 3].map(|node| cluster.log(node)) {
        assert!(!log.contains("is damaged") && !log.contains("cannot be read"), "{log}");
    }
}

async fn give_back_space(doomed: Objects) {
    let cluster = Cluster::up("--nodes 1 --shards 1").await;
    let (client, kept) = (cluster.client(1), Objects(0..10, 1000));
    kept.write(&client).await;
    doomed.write(&client).await;
    let used = || size(&value_files(&cluster.folder(1)));
    eventually("a flush", async || used() > 20_000_000).await;
    doomed.delete(&client).await;
    eventually("the space", async || used() < 1_000_000).await;
    kept.verify(&client).await;
}

#[tokio::test]
async fn on_a_full_disk_empty_objects_give_back_their_space_too() {
    let mut cluster = Cluster::up("--nodes 1 --shards 1").await;
    let (client, objects) = (cluster.client(1), Objects(0..1000, 0));
    objects.write(&client).await;
    cluster.kill(&[1]).await;
    cluster.start(1, |words| words.push(format!("--reserve-mib={}", u32::MAX))).await;
    let used = || size(&files_under(&cluster.folder(1).join("data/objects")));
    eventually("a flush", async || used() > 50_000).await;
    assert_eq!(cluster.ask("POST", "more?uploads=", &[], "").await, 507);
    objects.delete(&client).await;
    eventually("the space", async || used() < 25_000).await;
}

#[tokio::test]
async fn a_full_disk_refuses_puts_but_not_gets_or_deletes() {
    let mut cluster = Cluster::up("--shards 3").await;
    let client = cluster.client(1);
    Objects(0..20, 1000).write(&client).await;
    cluster.kill(&[3]).await;
    cluster.start(3, |words| words.push(format!("--reserve-mib={}", u32::MAX))).await;
    let refused = async || {
        create(&client, "more", "").await.is_err_and(|error| error.to_string().contains("507"))
    };
    eventually("a refusal", refused).await;
    Objects(0..10, 1000).delete(&client).await;
    Objects(10..20, 1000).verify(&client).await;
    cluster.run("restart --node 3").await;
    Objects(0..10, 1000).write(&client).await;
}

use super::*;
use crate::codec::encode;
use crate::disk::Disk;
use crate::entry_files::{LEAST_BYTES, Name};
use crate::map::Members;

const DAY: Millis = 24 * 3600 * 1000;

struct Shard {
    machine: Machine,
    time: Millis,
    disk: (Disk, tempfile::TempDir),
}

impl Shard {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::open(folder.path()).unwrap();
        let keyspace = disk.create_keyspace(0, 0).unwrap();
        let machine = Machine::found(keyspace, Members::default()).unwrap();
        Self { machine, time: 1000, disk: (disk, folder) }
    }

    fn send(&mut self, number: u64, settled_below: u64, command: Command) -> Outcome {
        let ticket = Ticket { session: 1, number, settled_below };
        let index = self.machine.applied().index + 1;
        let entry = Bytes::from(encode(&Proposal { ticket, time: self.time, command }));
        if entry.len() >= LEAST_BYTES {
            let name = Name { index, term: 1 };
            self.machine.view().keyspace().entry_files.write(name, &entry, true, true).unwrap();
        }
        self.machine.apply(index, 1, &entry).unwrap()
    }

    /// The entry files that are left after a sweep.
    fn sweep(&self, trimmed: u64) -> Vec<std::path::PathBuf> {
        self.machine.view().keyspace().sweep_entry_files(trimmed).unwrap();
        let files =
            std::fs::read_dir(self.disk.1.path().join("data/objects/keyspaces/0-0/entries"));
        files.unwrap().map(|file| file.unwrap().path()).collect()
    }

    fn run(&mut self, command: Command) -> Outcome {
        let number = self.machine.applied().index;
        self.send(number, number, command)
    }

    fn has(&self, key: &str) -> bool {
        let query = Query::Object { key: key.into(), span: Some(Span::ALL) };
        self.machine.view().answer(&query).unwrap() != Answer::Missing
    }

    /// Everything stored but the applied index and the session.
    fn pairs(&self) -> usize {
        self.machine.view().pages().map(|page| page.unwrap().len()).sum::<usize>() - 2
    }
}

fn body(id: u64, staged: u64) -> Body {
    let blob = Blob { id: Id(0, id), size: staged * CHUNK_BYTES + 1 };
    Body { blob, last: Chunk::new("x".into()), etag: id.to_string() }
}

fn put(key: &str, body: Body) -> Command {
    Command::Put {
        key: key.into(),
        if_absent: true,
        attributes: Attributes::default(),
        body,
        spacing_ms: 0,
    }
}

fn stage(id: u64) -> Command {
    Command::Stage {
        blob: Id(0, id),
        number: 0,
        chunk: Chunk::new(vec![0; CHUNK_BYTES as usize].into()),
    }
}

fn delete(key: &str, linger_ms: Millis) -> Command {
    Command::Delete { key: key.into(), linger_ms }
}

#[test]
fn a_resent_command_takes_effect_once() {
    let mut shard = Shard::new();
    assert_eq!(shard.send(1, 1, put("k", body(1, 0))), Outcome::Done);
    assert_eq!(shard.send(1, 1, put("k", body(1, 0))), Outcome::Done, "it lost to itself");
    shard.send(2, 1, delete("k", 0));
    assert_eq!(shard.send(1, 1, put("k", body(1, 0))), Outcome::Done);
    shard.send(3, 3, Command::Sweep);
    assert_eq!(shard.send(1, 1, put("k", body(1, 0))), Outcome::Expired);
    assert!(!shard.has("k"));
}

#[test]
fn a_repeat_acts_as_its_put_or_leaves_it_the_ticket() {
    let mut shard = Shard::new();
    let repeat = |id, if_absent, spacing_ms| {
        let (key, attributes) = ("k".into(), Attributes::default());
        Command::Repeat { key, if_absent, attributes, blob: body(id, 0).blob, spacing_ms }
    };
    assert_eq!(shard.send(1, 1, repeat(1, true, 0)), Outcome::NeedsBody);
    assert_eq!(shard.send(1, 1, put("k", body(1, 0))), Outcome::Done);
    assert_eq!(shard.send(1, 1, repeat(1, true, 0)), Outcome::Done, "it lost to itself");
    assert_eq!(shard.run(repeat(2, false, 0)), Outcome::NeedsBody);
    assert_eq!(shard.run(repeat(1, false, 1000)), Outcome::TooSoon);
    shard.time = 2000;
    assert_eq!(shard.run(repeat(1, false, 1000)), Outcome::Done);
    assert_eq!(shard.run(repeat(1, true, 0)), Outcome::Exists { modified: 2000 });
    assert!(shard.has("k"));
    shard.run(delete("k", 5000));
    assert_eq!(shard.run(repeat(1, false, 0)), Outcome::NeedsBody);
    assert!(!shard.has("k"));
}

#[test]
fn a_refused_put_leaves_no_chunks_and_a_late_discard_harms_nothing() {
    let mut shard = Shard::new();
    shard.run(stage(1));
    assert_eq!(shard.run(put("k", body(1, 1))), Outcome::Done);
    shard.run(Command::Discard { blob: Id(0, 1) });
    shard.run(stage(2));
    assert_eq!(shard.run(put("k", body(2, 1))), Outcome::Exists { modified: 1000 });
    assert!(shard.has("k"));
    shard.run(delete("k", 0));
    assert_eq!(shard.pairs(), 0);
}

#[test]
fn an_entry_file_stays_while_the_log_the_disk_or_a_reader_needs_it() {
    let mut shard = Shard::new();
    let flush = |shard: &Shard| shard.machine.view().keyspace().flush().unwrap();
    for (id, holder) in (1..).zip(["log", "disk", "view", "copy"]) {
        shard.run(stage(id));
        shard.run(put("k", body(id, 1)));
        flush(&shard);
        assert_eq!(shard.sweep(u64::MAX).len(), 1);
        let view = (holder == "view").then(|| shard.machine.view());
        let pages = (holder == "copy").then(|| shard.machine.view().pages());
        shard.run(delete("k", 0));
        if holder != "disk" {
            flush(&shard);
        }
        assert_eq!(shard.sweep(if holder == "log" { 1 } else { u64::MAX }).len(), 1, "{holder}");
        drop((view, pages));
        flush(&shard);
        assert!(shard.sweep(u64::MAX).is_empty(), "{holder}");
    }
}

#[test]
fn a_range_of_an_entry_file_is_right_or_refused() {
    let mut shard = Shard::new();
    let bytes: Bytes = (0..200_000).map(|at| (at % 251) as u8).collect();
    let (blob, last) = (Blob { id: Id(0, 1), size: 200_000 }, Chunk::new(bytes.clone()));
    shard.run(put("k", Body { blob, last, etag: String::new() }));
    let read = |start: usize, end: usize| {
        let span = Some(Span::From { start: start as u64, end: end as u64 });
        let answer = shard.machine.view().answer(&Query::Object { key: "k".into(), span });
        answer.map(|it| assert!(matches!(it, Answer::Object(_, got) if got == bytes[start..end])))
    };
    for (start, end) in
        [(0, 200_000), (0, 1), (32_767, 32_769), (65_536, 98_304), (199_999, 200_000)]
    {
        read(start, end).unwrap();
    }
    let file = shard.sweep(0).remove(0);
    let mut stored = std::fs::read(&file).unwrap();
    stored[100_000] ^= 1;
    std::fs::write(&file, &stored[..190_000]).unwrap();
    read(0, 1000).unwrap();
    assert!(read(99_000, 101_000).unwrap_err().is_corruption());
    assert!(read(199_999, 200_000).unwrap_err().is_corruption());
    std::fs::remove_file(file).unwrap();
    assert!(read(0, 1000).unwrap_err().is_corruption());
}

#[test]
fn a_sweep_takes_leftovers_and_spares_objects() {
    let mut shard = Shard::new();
    let (key, upload) = (String::from("upload"), Id(0, 9));
    shard.run(Command::BeginUpload { key: key.clone(), upload, attributes: Attributes::default() });
    shard.run(Command::PutPart { key, upload, number: 1, body: body(1, 0) });
    shard.run(stage(2));
    for (id, key) in [(3, "gone"), (4, "back")] {
        shard.run(put(key, body(id, 0)));
        shard.run(delete(key, 5000));
    }
    shard.run(put("back", body(5, 0)));
    assert!(!shard.machine.view().needs_sweep(shard.time));

    shard.time += DAY;
    assert!(shard.machine.view().needs_sweep(shard.time));
    shard.run(Command::Sweep);
    assert_eq!(shard.run(put("swept", body(2, 1))), Outcome::Expired);
    assert!(shard.has("back"));
    assert_eq!(shard.pairs(), 2);
}

#[test]
fn an_upload_completes_only_from_its_own_whole_parts() {
    let mut shard = Shard::new();
    let (key, upload) = (String::from("k"), Id(0, 9));
    shard.run(Command::BeginUpload { key: key.clone(), upload, attributes: Attributes::default() });
    for number in [1, 2] {
        shard.run(Command::PutPart {
            key: key.clone(),
            upload,
            number,
            body: body(number.into(), 0),
        });
    }
    let mut complete = |key: &str, parts: &[(u16, &str)]| {
        let parts = parts.iter().map(|(number, etag)| (*number, etag.to_string())).collect();
        shard.run(Command::CompleteUpload {
            spacing_ms: 0,
            key: key.into(),
            upload,
            if_absent: true,
            parts,
            etag: "e".into(),
        })
    };
    assert_eq!(complete("other", &[(1, "1")]), Outcome::NoSuchUpload);
    assert_eq!(complete("k", &[(1, "2")]), Outcome::InvalidPart);
    assert_eq!(complete("k", &[(1, "1"), (2, "2")]), Outcome::PartTooSmall);
    assert_eq!(complete("k", &[(2, "2")]), Outcome::Done);
    assert_eq!(shard.pairs(), 2);
}

#[test]
fn an_upload_that_is_completed_again_succeeds_while_its_object_lasts() {
    let mut shard = Shard::new();
    let (key, upload) = (String::from("k"), Id(0, 9));
    shard.run(Command::BeginUpload { key: key.clone(), upload, attributes: Attributes::default() });
    shard.run(Command::PutPart { key, upload, number: 1, body: body(1, 0) });
    let complete = |upload, etag: &str| {
        let (key, parts) = ("k".into(), vec![(1, "1".into())]);
        Command::CompleteUpload {
            key,
            upload,
            if_absent: true,
            parts,
            etag: etag.into(),
            spacing_ms: 0,
        }
    };
    assert_eq!(shard.run(complete(upload, "e")), Outcome::Done);
    assert_eq!(shard.run(complete(upload, "e")), Outcome::Done);
    assert_eq!(shard.run(complete(upload, "of other parts")), Outcome::NoSuchUpload);
    assert_eq!(shard.run(complete(Id(0, 8), "e")), Outcome::NoSuchUpload);
    shard.run(delete("k", 5000));
    assert_eq!(shard.run(complete(upload, "e")), Outcome::NoSuchUpload);
    assert!(!shard.has("k"));
}

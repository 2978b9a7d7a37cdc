use std::path::PathBuf;

use super::*;

fn write(logs: &Logs, value: u8, sync: bool) {
    let mut batch = LogBatch::default();
    batch.put(0, b"key".to_vec(), vec![value]).unwrap();
    logs.write(&mut batch, sync).unwrap();
}

fn file_in(data: &Path) -> PathBuf {
    data.join("log/0000000000000001.raftlog")
}

#[test]
fn no_flipped_bit_or_cut_loses_a_synced_batch_in_silence() {
    let data = tempfile::tempdir().unwrap();
    let logs = Logs::open(data.path()).unwrap();
    (1..=3).for_each(|value| write(&logs, value, true));
    drop(logs);
    let whole = fs::read(file_in(data.path())).unwrap();
    for at in (0..whole.len()).step_by(13) {
        let mut flipped = whole.clone();
        flipped[at] ^= 4;
        for damaged in [&flipped[..], &whole[..at.max(100)]] {
            fs::write(file_in(data.path()), damaged).unwrap();
            match Logs::open(data.path()) {
                Ok(logs) => assert_eq!(logs.get(0, b"key"), Some(vec![3]), "byte {at}"),
                Err(error) => assert!(error.is_corruption(), "byte {at}: {error}"),
            }
            assert_eq!(fs::read(file_in(data.path())).unwrap(), damaged, "byte {at}");
        }
    }
}

#[test]
fn a_log_that_is_damaged_along_with_its_note_does_not_pass_for_torn() {
    let data = tempfile::tempdir().unwrap();
    let logs = Logs::open(data.path()).unwrap();
    (1..=3).for_each(|value| write(&logs, value, true));
    drop(logs);
    let whole = fs::read(file_in(data.path())).unwrap();
    let open_with = |log: &[u8], note: &[u8]| {
        fs::write(file_in(data.path()), log).unwrap();
        fs::write(data.path().join("synced"), note).unwrap();
        Logs::open(data.path()).map(|logs| logs.get(0, b"key"))
    };
    for note in [&[][..], &[7; 16]] {
        for at in (0..whole.len()).step_by(13) {
            let mut flipped = whole.clone();
            flipped[at] ^= 4;
            match open_with(&flipped, note) {
                Ok(value) => assert_eq!(value, Some(vec![3]), "byte {at}"),
                Err(error) => assert!(error.is_corruption(), "byte {at}: {error}"),
            }
        }
        let as_after_a_kill = [&whole[..], &[0; 5000]].concat();
        assert_eq!(open_with(&as_after_a_kill, note).unwrap(), Some(vec![3]));
    }
}

#[test]
fn the_very_first_batch_may_be_torn() {
    let data = tempfile::tempdir().unwrap();
    write(&Logs::open(data.path()).unwrap(), 1, false);
    let whole = fs::read(file_in(data.path())).unwrap();
    fs::write(file_in(data.path()), &whole[..whole.len() - 5]).unwrap();
    assert!(Logs::open(data.path()).unwrap().is_new());
}

#[test]
fn a_batch_that_was_never_synced_may_be_torn() {
    let data = tempfile::tempdir().unwrap();
    let logs = Logs::open(data.path()).unwrap();
    write(&logs, 1, true);
    write(&logs, 2, false);
    drop(logs);
    let whole = fs::read(file_in(data.path())).unwrap();
    fs::write(file_in(data.path()), &whole[..whole.len() - 5]).unwrap();
    assert_eq!(Logs::open(data.path()).unwrap().get(0, b"key"), Some(vec![1]));
}

/// The engine moves what is old and still needed to files of another kind.
#[test]
fn damage_to_what_the_engine_has_rewritten_is_noticed() {
    let data = tempfile::tempdir().unwrap();
    let logs = Logs::open(data.path()).unwrap();
    write(&logs, 1, true);
    for _ in 0..50 {
        let mut batch = LogBatch::default();
        batch.put(1, b"busy".to_vec(), vec![1; 1 << 20]).unwrap();
        logs.write(&mut batch, false).unwrap();
    }
    logs.purge_expired_files().unwrap();
    let mut batch = LogBatch::default();
    batch.delete(1, b"busy".to_vec());
    logs.write(&mut batch, true).unwrap();
    drop(logs);
    assert!(!file_in(data.path()).exists());
    let rewritten = data.path().join("log/0000000000000001.rewrite");
    let whole = fs::read(&rewritten).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() - 10] ^= 4;
    for damaged in [&flipped[..], &whole[..whole.len() - 5]] {
        fs::write(&rewritten, damaged).unwrap();
        assert!(Logs::open(data.path()).is_err_and(|error| error.is_corruption()));
        assert_eq!(fs::read(&rewritten).unwrap(), damaged);
    }
    fs::write(&rewritten, whole).unwrap();
    assert_eq!(Logs::open(data.path()).unwrap().get(0, b"key"), Some(vec![1]));
}

/// To the engine, a read that fails and one that gives wrong bytes are alike.
#[test]
fn a_log_that_reads_badly_just_after_its_trial_is_not_cut() {
    let data = tempfile::tempdir().unwrap();
    let logs = Logs::open(data.path()).unwrap();
    (1..=3).for_each(|value| write(&logs, value, true));
    drop(logs);
    let trial = Files::trial();
    drop(open_engine(data.path(), trial.clone()).unwrap());
    let mut misread = fs::read(file_in(data.path())).unwrap();
    misread[60] ^= 4;
    fs::write(file_in(data.path()), &misread).unwrap();
    let opened = open_engine(data.path(), trial.in_earnest());
    assert!(opened.is_err_and(|error| !error.is_corruption()));
    assert_eq!(fs::read(file_in(data.path())).unwrap(), misread);
}

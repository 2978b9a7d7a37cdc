//! What an author and a note add to a small commit: bytes, and the time to encode and decode it.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use ledgerline_format::note::{Author, Note};
use ledgerline_format::{Bounds, Change, DataFile, FileName, Location, Time, codec};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Changes(Vec<Change>);

codec::kinds!(b'?' => Changes);

const ROUNDS: u32 = 300;

fn change(number: u64, has_author: bool, has_note: bool) -> Change {
    let origin = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let name = FileName { stamp: Time((origin >> 14).cast_signed()), origin, number: 1 };
    let file = DataFile {
        location: Location::Own(name),
        bytes: 5000,
        rows: 100,
        revision: 0,
        bounds: Bounds::default(),
        stored_ids: None,
        amends: false,
        seal: None,
        within: None,
    };
    let by = Author::new("ingest", &format!("loader-{:08x}", origin >> 32)).filter(|_| has_author);
    let labels = [("job".to_owned(), "eu-nightly".to_owned())].into();
    Change { by, note: has_note.then(|| Arc::new(Note::of_labels(labels))), ..vec![file].into() }
}

/// The best of several tries, for each commit.
fn nanoseconds(commits: u64, work: impl Fn()) -> u128 {
    let once = |_| {
        let start = Instant::now();
        (0..ROUNDS).for_each(|_| work());
        (start.elapsed() / ROUNDS).as_nanos() / u128::from(commits)
    };
    (0..15).map(once).min().unwrap_or_default()
}

fn main() {
    for commits in [1, 100] {
        for (name, by, note) in
            [("neither", false, false), ("author", true, false), ("and a label", true, true)]
        {
            let changes = Changes((1..=commits).map(|it| change(it, by, note)).collect());
            let frame = codec::encode(&changes);
            let encode = nanoseconds(commits, || drop(black_box(codec::encode(&changes))));
            let decode = nanoseconds(commits, || drop(black_box(codec::decode::<Changes>(&frame))));
            let bytes = frame.len() as u64 / commits;
            println!("{commits} in a frame, {name}: {bytes} bytes, {encode} + {decode} ns");
        }
    }
}

//! The planner over a long stream of files, with sizes for files.

use ledgerline_format::{Bounds, DataFile, FileName, IdSet, Location};

use super::Effort;
use super::plan::{Rules, bytes};
use crate::{LiveFile, Time};

const SMALL: u64 = 32 << 10;

/// It holds one row for each byte.
fn file(first_row: u64, bytes: u64, stamp: Time) -> LiveFile {
    let location = Location::Own(FileName { stamp, origin: 0, number: 0 });
    let (rows, bounds) = (bytes, Bounds::default());
    let file = DataFile {
        location,
        bytes,
        rows,
        revision: 0,
        bounds,
        stored_ids: None,
        amends: false,
        seal: None,
        within: None,
    };
    LiveFile { id: first_row, first_row, file }
}

/// Does one round of merges, and gives the bytes that it wrote.
fn merge(rules: Rules, files: &mut Vec<LiveFile>) -> u64 {
    let mut written = 0;
    for group in rules.merges(files, &IdSet::new()) {
        let adjoins = |pair: &[LiveFile]| pair[0].first_row + pair[0].file.rows == pair[1].id;
        assert!(group.windows(2).all(adjoins), "load order is kept");
        let start = files.partition_point(|live| live.id < group[0].id);
        written += bytes(&group);
        files.splice(start..start + group.len(), [file(group[0].id, bytes(&group), rules.now)]);
    }
    written
}

/// Plans after each of 20,000 appends, a second apart. Gives how many times a byte was rewritten,
/// and the most small files that there ever were.
fn stream(effort: Effort) -> (f64, usize) {
    let (mut files, mut written, mut most) = (Vec::new(), 0, 0);
    for number in 0..20_000 {
        let now = Time(number * 1_000_000);
        let rules = Rules { effort, target_bytes: 128 << 20, now };
        files.push(file(number.unsigned_abs() * SMALL, SMALL, now));
        written += merge(rules, &mut files);
        most = most.max(files.iter().filter(|live| live.file.bytes < rules.enough_bytes()).count());
    }
    (written as f64 / (20_000 * SMALL) as f64, most)
}

#[test]
fn a_stream_costs_few_rewrites_and_leaves_few_small_files() {
    let [background, normal, full] = [Effort::Background, Effort::Normal, Effort::Full].map(stream);
    println!("rewrites and small files: {background:?}, {normal:?}, {full:?}");
    assert!(background.0 < 4.5 && background.1 < 60);
    assert!(normal.0 < 20.0 && normal.1 < 12);
    assert!(full.0 > 500.0, "without tiers, the cost follows the target and not its logarithm");
}

#[test]
fn a_fast_stream_is_rewritten_twice_and_is_tidied_once_it_stops() {
    for each_second in [40, 150, 1000] {
        let (mut files, mut appended, mut written) = (Vec::new(), 0, 0);
        for second in 0..400 {
            let now = Time(second * 1_000_000);
            let rules = Rules { effort: Effort::Background, target_bytes: 128 << 20, now };
            for _ in 0..if second < 300 { each_second } else { 0 } {
                files.push(file(appended, SMALL, now));
                appended += SMALL;
            }
            written += merge(rules, &mut files);
        }
        let small = files.iter().filter(|live| live.file.bytes < 64 << 20).count();
        let rewrites = written as f64 / appended as f64;
        assert!(rewrites < 2.1 && small < 12, "{each_second}: {rewrites}, {small}");
    }
}

#[test]
fn no_group_spans_what_another_compactor_has() {
    let files = Vec::from_iter((0..5).map(|id| file(id, SMALL, Time(0))));
    let rules = Rules { effort: Effort::Normal, target_bytes: 128 << 20, now: Time(0) };
    assert_eq!(rules.merges(&files, &[2].into()), [&files[..2], &files[3..]]);
}

//! A line a second on how the run is going, from the ends of the record files.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use crate::record::{Ended, Outcome, Record};
use crate::report::waits::Waits;
use crate::rows::Tag;

#[derive(Debug, Default)]
pub struct Progress {
    /// Each file, and the part of a line that was last read from it.
    files: BTreeMap<String, (BufReader<File>, String)>,
    /// When each commit that is not yet saved was to be called.
    scheduled: BTreeMap<Tag, f64>,
    saved: usize,
}

impl Progress {
    /// Follows a process's file, once it exists.
    pub fn follow(&mut self, folder: &Path, process: &str) {
        if !self.files.contains_key(process)
            && let Ok(file) = File::open(folder.join(format!("{process}.jsonl")))
        {
            self.files.insert(process.to_owned(), (BufReader::new(file), String::new()));
        }
    }

    pub fn show(&mut self, now: f64) {
        let mut waits = Vec::new();
        for (file, line) in self.files.values_mut() {
            while file.read_line(line).is_ok() && line.ends_with('\n') {
                match serde_json::from_str(&std::mem::take(line)) {
                    Ok(Record::Began(began)) => {
                        self.scheduled.insert(began.tag, began.scheduled);
                    }
                    Ok(Record::Ended(Ended { tag, at, outcome: Outcome::Saved(_), .. })) => {
                        waits.extend(self.scheduled.remove(&tag).map(|time| at - time));
                    }
                    Ok(Record::Struck(struck)) => {
                        let (blow, process) = (struck.fault.blow.name(), struck.process);
                        eprintln!(
                            "{:>5.1} s  *** {}: {process}",
                            struck.at,
                            blow.replace('_', " ")
                        );
                    }
                    _ => {}
                }
            }
        }
        let waits = Waits::of_seconds(waits);
        let (new, p50, p99) = (waits.count(), waits.quantile(0.5), waits.quantile(0.99));
        self.saved += new;
        let waits = if new > 0 {
            format!("   p50 {p50:>4.0} ms   p99 {p99:>4.0} ms")
        } else {
            String::new()
        };
        eprintln!("{now:>5.0} s  {:>7} commits saved  {new:>+6}{waits}", self.saved);
    }
}

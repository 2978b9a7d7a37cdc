//! What the processes of a run write down. Checks and figures come from nothing else.
//!
//! Each process has a file of JSON lines. Times are seconds from the start of the run.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ledgerline_format::Scope;
use serde::{Deserialize, Serialize};

use crate::meter::{Asked, Requests};
use crate::phases::Phases;
use crate::rows::{Digest, Lot, Tag};
use crate::stage::{Counters, Counts};
use crate::workload::Fault;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Began(Began),
    Ended(Ended),
    Read(Read),
    Subscribed {
        subscriber: usize,
        table: usize,
        after: u64,
        process: String,
    },
    /// By this subscriber.
    Received(usize, Received),
    Chore(Chore),
    Gauge(Gauge),
    Usage(Usage),
    /// By this process, or the machine of this driver.
    Used(String, Used),
    /// All the requests of this process, by their kind.
    Asked(String, BTreeMap<String, Asked>),
    Struck(Struck),
    /// Versions of the hottest table with their tags, as the log had them before they expired.
    Logged(Vec<(u64, Option<Tag>)>),
    /// Those of them that resolved only some shards.
    Sharded(Vec<(u64, Scope)>),
    /// How many rows of its own files a saved statement killed.
    Undone {
        tag: Tag,
        rows: u64,
    },
    /// The running total of a process's requests.
    Spent {
        process: String,
        at: f64,
        requests: Requests,
    },
    /// The running total of a store node's own counters.
    Served {
        at: f64,
        node: usize,
        counts: Counts,
    },
    /// The process wrote down all that it did.
    Finished {
        process: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Append,
    MultiTable,
    /// Upserts and deletes by key.
    Change,
    Merge,
    /// A merge or a delete that stands alone.
    Statement,
    NewProcess,
    /// One of the new processes that all start at one instant.
    Herd,
}

/// Written before anything of a commit is sent. A stream writes all of its own before the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Began {
    pub tag: Tag,
    pub kind: Kind,
    pub process: String,
    pub scheduled: f64,
    /// Whether its writer has to open one of the tables first.
    pub is_first: bool,
    pub lots: Vec<Lot>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ended {
    pub tag: Tag,
    /// Where its commit wait begins: its scheduled time, plus the time that the call took to upload.
    pub due: f64,
    /// How long the harness took to make the call, once it was scheduled and its writer was free.
    pub lag: f64,
    pub at: f64,
    /// The version that a merge read.
    pub basis: Option<u64>,
    pub outcome: Outcome,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phases: Option<Phases>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Its version in each of its tables.
    Saved(Vec<u64>),
    /// It lost to the commit with this version.
    Conflict(u64),
    /// It was told that nothing was saved.
    Refused(String),
    Unknown,
}

impl Outcome {
    pub fn refusal(&self) -> Option<&str> {
        if let Self::Refused(message) = self { Some(message) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sought {
    Latest,
    /// The latest, of two tables at one cut.
    Snapshot,
    /// Every row of the latest.
    Scan,
    /// How many rows the latest has, the sum of one of its columns, and the row of one key.
    Count,
    Column,
    Key,
    Pinned,
    /// As of the end of this tick of the history.
    Old(u64),
}

impl Sought {
    /// Whether it is answered, and not only planned.
    pub fn is_query(self) -> bool {
        matches!(self, Self::Scan | Self::Count | Self::Column | Self::Key)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Warmth {
    Warm,
    /// The reader has never read this table.
    First,
    NewProcess,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub sought: Sought,
    pub warmth: Warmth,
    pub due: f64,
    pub began: f64,
    /// When it had its list of files, or a scan its last row.
    pub at: f64,
    pub seen: Result<Vec<Seen>, Failure>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phases: Option<Phases>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    pub table: usize,
    pub version: u64,
    pub rows: u64,
    /// In a plan, `rows` still counts those that changes by key took away from this version on,
    /// unless a resolve of their shard has marked them.
    pub unresolved_from: Option<u64>,
    /// Of the keys by which the plan would leave those rows out.
    pub unresolved_keys: Option<Digest>,
    /// Of the rows themselves, if it read them.
    pub digest: Option<Digest>,
    /// The sum of that column, if it read it.
    pub grams: Option<i64>,
    /// In place of `rows`: the key that it looked up, and the tag of each row, unless that was garbled.
    pub key: Option<(u64, Vec<Option<Tag>>)>,
    /// What a query got from the bucket.
    pub bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub message: String,
    /// False for an error that an outage or an overload explains.
    pub is_wrong: bool,
}

/// Some changes that a subscriber was given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Received {
    /// When it had the last of their rows.
    pub at: f64,
    pub through: u64,
    /// Each version that had rows, with the digest of their values.
    pub commits: Vec<(u64, Digest)>,
}

#[derive(Clone, Debug)]
pub struct Subscriber {
    pub table: usize,
    pub after: u64,
    pub process: String,
    pub received: Vec<Received>,
}

/// One call of compaction or cleanup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chore {
    pub is_compaction: bool,
    pub table: usize,
    pub began: f64,
    pub at: f64,
    /// Files rewritten or deleted.
    pub files: u64,
    pub versions_expired: u64,
    pub commits: u64,
    /// Commits that lost their files to another compaction.
    pub conflicts: u64,
    pub failure: Option<Failure>,
}

/// Named readings taken at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gauge {
    pub at: f64,
    pub values: BTreeMap<String, f64>,
}

/// What one group of processes on one machine is using.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub at: f64,
    pub machine: usize,
    pub group: String,
    pub cores: f64,
    pub megabytes: f64,
}

/// The kernel's running totals for one process or machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Used {
    pub at: f64,
    pub machine: usize,
    pub group: String,
    pub counters: Counters,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Struck {
    pub fault: Fault,
    pub at: f64,
    pub process: String,
}

/// A process's file. Nothing is buffered, so a killed process loses no line.
#[derive(Debug)]
pub struct Recorder(File);

impl Recorder {
    pub fn create(folder: &Path, process: &str) -> Result<Self> {
        let path = folder.join(format!("{process}.jsonl"));
        let file = File::options().create_new(true).append(true).open(&path);
        Ok(Self(file.with_context(|| format!("cannot create {}", path.display()))?))
    }

    /// Ends the process if it cannot write: a run with a missing record proves nothing.
    pub fn write(&self, record: &Record) {
        let line = serde_json::to_string(record).map_err(std::io::Error::from);
        if let Err(error) = line.and_then(|line| (&self.0).write_all((line + "\n").as_bytes())) {
            eprintln!("cannot keep the record: {error}");
            std::process::exit(2);
        }
    }
}

/// A commit, and its end if it had one.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub began: Began,
    pub ended: Option<Ended>,
}

impl Attempt {
    pub fn saved(&self) -> Option<(&Ended, &[u64])> {
        match &self.ended {
            Some(ended @ Ended { outcome: Outcome::Saved(versions), .. }) => {
                Some((ended, versions))
            }
            _ => None,
        }
    }
}

/// All the records of a run, sorted by kind.
#[derive(Clone, Debug, Default)]
pub struct Records {
    pub attempts: BTreeMap<Tag, Attempt>,
    pub reads: Vec<Read>,
    pub subscribers: BTreeMap<usize, Subscriber>,
    pub chores: Vec<Chore>,
    pub gauges: Vec<Gauge>,
    pub usage: Vec<Usage>,
    pub used: BTreeMap<String, Vec<Used>>,
    pub asked: BTreeMap<String, BTreeMap<String, Asked>>,
    pub struck: Vec<Struck>,
    pub logged: BTreeMap<u64, Option<Tag>>,
    pub sharded: BTreeMap<u64, Scope>,
    /// Each process's requests over time.
    pub spent: BTreeMap<String, Vec<(f64, Requests)>>,
    /// Each node's counts over time.
    pub served: BTreeMap<usize, Vec<(f64, Counts)>>,
    /// The processes that started, and whether each finished.
    pub processes: BTreeMap<String, bool>,
}

impl Records {
    pub fn read(folders: &[PathBuf]) -> Result<Self> {
        let mut records = Self::default();
        for path in files_named(folders, ".jsonl")? {
            let process = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
            anyhow::ensure!(
                records.processes.insert(process, false).is_none(),
                "{} is there twice: give the folders of one run",
                path.display()
            );
            let text = std::fs::read_to_string(&path)?;
            for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
                let record = serde_json::from_str(line);
                records.add(record.with_context(|| format!("in {}", path.display()))?);
            }
        }
        records.struck.sort_by(|a, b| a.at.total_cmp(&b.at));
        Ok(records)
    }

    pub fn add(&mut self, record: Record) {
        match record {
            Record::Began(began) => {
                self.attempts.insert(began.tag, Attempt { began, ended: None });
            }
            Record::Ended(ended) => {
                self.attempts.entry(ended.tag).and_modify(|attempt| attempt.ended = Some(ended));
            }
            Record::Undone { tag, rows } => {
                let lots =
                    self.attempts.get_mut(&tag).into_iter().flat_map(|it| &mut it.began.lots);
                lots.for_each(|lot| lot.undone = rows);
            }
            Record::Read(read) => self.reads.push(read),
            Record::Subscribed { subscriber, table, after, process } => {
                self.subscribers
                    .insert(subscriber, Subscriber { table, after, process, received: Vec::new() });
            }
            Record::Received(subscriber, received) => {
                self.subscribers.entry(subscriber).and_modify(|it| it.received.push(received));
            }
            Record::Chore(chore) => self.chores.push(chore),
            Record::Gauge(gauge) => self.gauges.push(gauge),
            Record::Usage(usage) => self.usage.push(usage),
            Record::Used(process, used) => self.used.entry(process).or_default().push(used),
            Record::Asked(process, asked) => drop(self.asked.insert(process, asked)),
            Record::Struck(struck) => self.struck.push(struck),
            Record::Logged(commits) => self.logged.extend(commits),
            Record::Sharded(resolves) => self.sharded.extend(resolves),
            Record::Spent { process, at, requests } => {
                self.spent.entry(process).or_default().push((at, requests))
            }
            Record::Served { node, at, counts } => {
                self.served.entry(node).or_default().push((at, counts))
            }
            Record::Finished { process } => drop(self.processes.insert(process, true)),
        }
    }
}

/// The files under these folders whose names end so.
pub fn files_named(folders: &[PathBuf], ending: &str) -> Result<Vec<PathBuf>> {
    let (mut folders, mut files) = (folders.to_vec(), Vec::new());
    while let Some(folder) = folders.pop() {
        let entries = std::fs::read_dir(&folder);
        for entry in entries.with_context(|| format!("cannot read {}", folder.display()))? {
            let path = entry?.path();
            if path.is_dir() {
                folders.push(path);
            } else if path.to_string_lossy().ends_with(ending) {
                files.push(path);
            }
        }
    }
    Ok(files)
}

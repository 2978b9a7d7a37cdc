//! Holds what the lake says against what writers and readers wrote down. No I/O.

use std::collections::{BTreeMap, HashMap};

use ledgerline_format::Scope;

use super::lookups::Writes;
use super::replay::Replayed;
use super::unresolved::{ByShard, Span, unmarked};
use crate::past::{PINNED_TICK, Past, TICKS};
use crate::record::{Attempt, Outcome, Read, Records, Seen, Sought};
use crate::rows::{Digest, Lot, Tag, Tally};

/// What a new process found in one table.
#[derive(Clone, Debug, Default)]
pub struct Found {
    /// The log no longer has the commits up to this version.
    pub expired: u64,
    /// Each later commit of the run, with the tag of its rows. Upkeep has none.
    pub commits: Vec<(u64, Option<Tag>)>,
    /// The real rows of the last of them.
    pub tally: Tally,
    /// In place of a tally, if the table is changed by key.
    pub replayed: Option<Replayed>,
    /// The keys that each of its plans should have carried.
    pub unresolved: BTreeMap<Span, Digest>,
    /// Its resolves of only some shards, by their versions.
    pub sharded: BTreeMap<u64, Scope>,
    /// The writes of the keys that were looked up.
    pub looked_up: Writes,
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// Any one of these voids the run.
    pub wrongs: Vec<String>,
    pub commits: u64,
    pub rows: u64,
    pub reads: u64,
    /// Merges that lost to a commit that really wrote some of their keys.
    pub real_conflicts: u64,
}

/// One table, as the writers' records say that it must be.
#[derive(Default)]
struct Model<'a> {
    /// The last version of the ticks.
    base: u64,
    versions: HashMap<Tag, u64>,
    lots: BTreeMap<u64, &'a Lot>,
    /// The live rows of each version from `base` on.
    rows: Vec<u64>,
    /// Their digests, if the table is changed by key.
    digests: Vec<Digest>,
    /// The same of the sums of their column `grams`.
    grams: Vec<i64>,
    looked_up: Writes,
    /// How many rows each version after `base` took away by key.
    superseded: Vec<ByShard>,
    sharded: BTreeMap<u64, Scope>,
    unresolved: BTreeMap<Span, Digest>,
    /// By time: each acknowledgement, with the highest version acknowledged so far.
    acknowledged: Vec<(f64, u64)>,
}

struct Audit<'a> {
    past: &'a Past,
    records: &'a Records,
    tables: Vec<Model<'a>>,
    verdict: Verdict,
}

/// `skew` is how far apart the clocks of two recording processes may be, in seconds.
pub fn audit(past: &Past, records: &Records, found: &[Found], skew: f64) -> Verdict {
    let mut audit = Audit { past, records, tables: Vec::new(), verdict: Verdict::default() };
    found.iter().enumerate().for_each(|(table, found)| audit.replay(table, found));
    records.attempts.values().for_each(|attempt| audit.attempt(attempt));
    for Model { acknowledged, .. } in &mut audit.tables {
        acknowledged.sort_by(|a, b| a.0.total_cmp(&b.0));
        (1..acknowledged.len()).for_each(|i| {
            acknowledged[i].1 = acknowledged[i].1.max(acknowledged[i - 1].1);
        });
    }
    records.reads.iter().for_each(|read| audit.read(read, skew));
    audit.verdict.wrongs.extend(super::subscribers::wrongs(records, |table| {
        let Model { versions, lots, .. } = &audit.tables[table];
        let write =
            |(tag, version): (&Tag, &u64)| Some((*version, *tag, Lot::clone(lots.get(version)?)));
        versions.iter().filter_map(write).collect()
    }));
    audit.processes();
    audit.verdict
}

/// Each version of the run with its tag. An expired one is as the observer saw it in the log, or
/// failing that as it was acknowledged, and only the rows that it left behind can confirm it.
fn history(past: &Past, records: &Records, table: usize, found: &Found) -> Vec<(u64, Option<Tag>)> {
    let expired = past.version(table, TICKS) + 1..=found.expired;
    if expired.is_empty() {
        return found.commits.clone();
    }
    let mut tags = HashMap::<_, _>::from_iter(past.loaded(table).map(|_| (*expired.start(), 0)));
    for attempt in records.attempts.values() {
        let told = attempt.saved().map_or(&[][..], |(_, told)| told);
        let here = attempt.began.lots.iter().zip(told).filter(|(lot, _)| lot.table == table);
        tags.extend(here.map(|(_, version)| (*version, attempt.began.tag)));
    }
    let tag = |version| match records.logged.get(&version) {
        Some(logged) if table == 0 => *logged,
        _ => tags.get(&version).copied(),
    };
    expired.map(|version| (version, tag(version))).chain(found.commits.iter().copied()).collect()
}

fn sent(records: &Records, table: usize, tag: Tag) -> Option<&Lot> {
    records.attempts.get(&tag)?.began.lots.iter().find(|lot| lot.table == table)
}

/// What each version of the run wrote, by its writer's own record.
pub fn writes(
    past: &Past,
    records: &Records,
    table: usize,
    found: &Found,
) -> Vec<Option<(Tag, Lot)>> {
    let lot = |tag| if tag == 0 { past.loaded(table) } else { sent(records, table, tag).cloned() };
    let tags = history(past, records, table, found).into_iter().map(|(_, tag)| tag);
    tags.map(|tag| tag.zip(tag.and_then(lot))).collect()
}

impl<'a> Audit<'a> {
    fn wrong(&mut self, what: String) {
        self.verdict.wrongs.push(what);
    }

    /// Applies what the writers say they wrote in the log's order, and compares the rows.
    fn replay(&mut self, table: usize, found: &Found) {
        let (base, loaded) = (self.past.version(table, TICKS), self.past.loaded(table));
        let mut rows = self.past.rows(base);
        let mut model = Model { base, rows: vec![rows], ..Model::default() };
        model.unresolved.clone_from(&found.unresolved);
        model.sharded.clone_from(&found.sharded);
        model.looked_up.clone_from(&found.looked_up);
        let mut blocks = HashMap::new();
        let commits = history(self.past, self.records, table, found);
        for ((version, tag), due) in commits.into_iter().zip(base + 1..) {
            if version != due {
                self.wrong(format!("t{table} has version {version} where {due} belongs"));
            }
            if let Some(tag) = tag {
                let sent = sent(self.records, table, tag);
                model.lots.extend(sent.map(|lot| (version, lot)));
                if model.versions.insert(tag, version).is_some() {
                    self.wrong(format!("t{table} has commit {tag} twice"));
                }
                let Some(lot) = sent.or(loaded.as_ref().filter(|_| tag == 0)) else {
                    self.wrong(format!("nobody sent version {version} of t{table}"));
                    continue;
                };
                for block in lot.blocks.clone() {
                    rows += lot.rows;
                    rows -= blocks.insert(block, (tag, lot.rows)).map_or(0, |(_, rows)| rows);
                }
            }
            model.rows.push(rows);
        }
        if loaded.is_some() && model.versions.get(&0) != Some(&(base + 1)) {
            self.wrong(format!("t{table} has lost the rows that it was loaded with"));
        }
        match &found.replayed {
            Some(replayed) => self.adopt(table, replayed, &mut model),
            None => self.compare_rows(table, &blocks, &found.tally),
        }
        self.tables.push(model);
    }

    /// Takes the rows of a table that is changed by key from its replay.
    fn adopt(&mut self, table: usize, replayed: &Replayed, model: &mut Model) {
        let sums = replayed.steps.iter().scan(Digest::default(), |sum, step| {
            *sum = *sum + *step;
            Some(*sum)
        });
        model.digests = [Digest::default()].into_iter().chain(sums).collect();
        let grams = [0].iter().chain(&replayed.grams).scan(0, |sum, step| {
            *sum += step;
            Some(*sum)
        });
        model.grams = grams.collect();
        model.rows = model.digests.iter().map(|digest| digest.rows).collect();
        model.superseded.clone_from(&replayed.superseded);
        self.verdict.rows += model.rows.last().unwrap_or(&0);
        replayed.wrongs().for_each(|wrong| self.wrong(format!("t{table} has {wrong}")));
    }

    fn compare_rows(&mut self, table: usize, blocks: &HashMap<u64, (Tag, u64)>, tally: &Tally) {
        for (&block, &(tag, rows)) in blocks {
            let got = tally.blocks.get(&(block, tag)).copied().unwrap_or_default();
            if got != Digest::of(block, rows) {
                let got = got.rows;
                self.wrong(format!("t{table} has {got} rows, not the {rows} that {tag} wrote"));
            }
            self.verdict.rows += rows;
        }
        for (block, tag) in tally.blocks.keys() {
            if blocks.get(block).is_none_or(|(writer, _)| writer != tag) {
                self.wrong(format!("t{table} has rows of {tag} in block {block}, and should not"));
            }
        }
        if tally.garbled > 0 {
            self.wrong(format!("t{table} has {} rows with wrong values", tally.garbled));
        }
    }

    fn versions(&self, Attempt { began, .. }: &Attempt) -> Vec<Option<u64>> {
        let version = |lot: &Lot| self.tables.get(lot.table)?.versions.get(&began.tag).copied();
        began.lots.iter().map(version).collect()
    }

    fn attempt(&mut self, attempt: &Attempt) {
        let (tag, lots, found) = (attempt.began.tag, &attempt.began.lots, self.versions(attempt));
        let landed = found.iter().flatten().count();
        if landed != 0 && landed != lots.len() {
            self.wrong(format!("transaction {tag} is in only some of its tables: {found:?}"));
        }
        let Some(ended) = &attempt.ended else { return };
        match &ended.outcome {
            Outcome::Saved(told) if told.iter().copied().map(Some).eq(found.iter().copied()) => {
                self.verdict.commits += 1;
                for (lot, version) in lots.iter().zip(told) {
                    self.tables[lot.table].acknowledged.push((ended.at, *version));
                    let missed = ended.basis.map_or(0..0, |basis| basis + 1..*version);
                    if let Some(rival) = missed.into_iter().find(|v| self.overlaps(lot, *v)) {
                        self.wrong(format!("merge {tag} was saved over a conflict with {rival}"));
                    }
                }
            }
            Outcome::Saved(told) => {
                self.wrong(format!("commit {tag} was saved as {told:?}, but is at {found:?}"));
            }
            Outcome::Conflict(_) | Outcome::Refused(_) if landed > 0 => {
                self.wrong(format!("commit {tag} was refused, but is at {found:?}"));
            }
            Outcome::Conflict(rival) => {
                let is_real = ended.basis.is_some_and(|basis| basis < *rival)
                    && lots.iter().any(|lot| self.overlaps(lot, *rival));
                self.verdict.real_conflicts += u64::from(is_real);
            }
            Outcome::Refused(_) | Outcome::Unknown => {}
        }
    }

    fn overlaps(&self, lot: &Lot, version: u64) -> bool {
        self.tables[lot.table].lots.get(&version).is_some_and(|theirs| theirs.overlaps(lot))
    }

    fn read(&mut self, read: &Read, skew: f64) {
        let seen = match &read.seen {
            Ok(seen) => seen,
            Err(failure) if failure.is_wrong => {
                return self.wrong(format!("a read failed: {}", failure.message));
            }
            Err(_) => return,
        };
        self.verdict.reads += 1;
        for &Seen {
            table,
            version,
            rows,
            unresolved_from,
            unresolved_keys,
            digest,
            grams,
            ref key,
            ..
        } in seen
        {
            let model = &self.tables[table];
            let earlier = model.acknowledged.partition_point(|(at, _)| *at < read.began - skew);
            let newest = model.acknowledged[..earlier].last().map_or(model.base, |(_, v)| *v);
            let is_right = match read.sought {
                Sought::Latest | Sought::Snapshot | Sought::Scan => version >= newest,
                Sought::Count | Sought::Column | Sought::Key => version >= newest,
                Sought::Pinned => version == self.past.version(table, PINNED_TICK + 1),
                Sought::Old(tick) => version == self.past.version(table, tick + 1),
            };
            let due = match version.checked_sub(model.base) {
                Some(since) => model.rows.get(since as usize).copied(),
                None => Some(self.past.rows(version)),
            };
            let taken =
                |version: u64| model.superseded.get(version.checked_sub(model.base + 1)? as usize);
            let left =
                unresolved_from.map(|first| unmarked((first, version), &model.sharded, taken));
            let due = due.map(|rows| rows + left.unwrap_or(0));
            let since = version.checked_sub(model.base);
            let due_digest = since.and_then(|since| model.digests.get(since as usize)).copied();
            let due_keys = unresolved_from.and_then(|it| model.unresolved.get(&(it, version)));
            let due_grams = since.and_then(|since| model.grams.get(since as usize)).copied();
            let is_its_row = |(number, tags): &(u64, Vec<_>)| {
                tags.iter().copied().eq(model.looked_up.tag_at(*number, version).map(Some))
            };
            let has_wrong_row = key.as_ref().is_some_and(|key| !is_its_row(key));
            if unresolved_keys.as_ref() != due_keys {
                self.wrong(format!("a plan of version {version} of t{table} had the wrong keys"));
            }
            if digest.is_some() && digest != due_digest {
                self.wrong(format!("a scan of version {version} of t{table} gave the wrong rows"));
            }
            if grams.is_some() && grams != due_grams {
                self.wrong(format!("a column of version {version} of t{table} had the wrong sum"));
            }
            if has_wrong_row {
                self.wrong(format!("a lookup in version {version} of t{table} gave {key:?}"));
            }
            if !is_right {
                let (sought, at) = (read.sought, read.began);
                self.wrong(format!("at {at:.3} s, {sought:?} of t{table} was version {version}"));
            }
            if key.is_none() && due != Some(rows) {
                self.wrong(format!("version {version} of t{table} had {rows} rows, not {due:?}"));
            }
        }
        if let [one, other] = seen.as_slice() {
            self.cut(one, other);
        }
    }

    fn cut(&mut self, one: &Seen, other: &Seen) {
        let (many, few) = if one.table < other.table { (one, other) } else { (other, one) };
        let is_torn = |(tag, version): &(&Tag, &u64)| {
            let twin = self.tables[many.table].versions.get(tag).filter(|_| **tag != 0);
            twin.is_some_and(|twin| (*twin <= many.version) != (**version <= few.version))
        };
        if let Some((tag, _)) = self.tables[few.table].versions.iter().find(is_torn) {
            self.wrong(format!("the snapshot of {one:?} and {other:?} has half of {tag}"));
        }
    }

    /// A process that crashed leaves the run with less load than it claims.
    fn processes(&mut self) {
        let Records { processes, struck, chores, .. } = self.records;
        for (process, _) in processes.iter().filter(|(_, finished)| !**finished) {
            if !struck.iter().any(|struck| struck.process == *process) {
                self.wrong(format!("the process {process} did not finish"));
            }
        }
        for failure in chores.iter().filter_map(|chore| chore.failure.as_ref()) {
            if failure.is_wrong {
                self.wrong(format!("upkeep failed: {}", failure.message));
            }
        }
    }
}

#[cfg(test)]
#[path = "audit_tests.rs"]
mod tests;

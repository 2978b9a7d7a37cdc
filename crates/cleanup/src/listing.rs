//! Listing only the names of interest. A listing may lag, so it only ever nominates objects.

use std::collections::BTreeSet;
use std::ops::Range;

use ledgerline_bucket::{Listed, Objects, is_plain_key};
use ledgerline_format::layout::{self, Area, SHARDS};
use ledgerline_format::{LogId, Position, Result, TableId, Time};

/// A walk through a folder.
pub struct Listing {
    folder: String,
    /// For a folder split into shards: the names wanted in each.
    names: Option<Range<String>>,
    after: Option<String>,
    end: Option<String>,
    is_done: bool,
}

impl Listing {
    /// Everything under a folder of a log's home, or under the home itself.
    pub fn all(log: LogId, folder: &str) -> Self {
        let folder = format!("{}/{folder}", layout::home(log));
        Self { folder, names: None, after: None, end: None, is_done: false }
    }

    /// Only the keys that sort before `end`.
    pub fn before(self, end: String) -> Self {
        Self { end: Some(end), ..self }
    }

    /// The files of an area that began within `stamps`.
    pub fn stamped(log: LogId, area: Area, stamps: Range<Time>) -> Self {
        let name = |stamp: Time| format!("{:016x}", stamp.0.max(0));
        Self::of_area(log, area, name(stamps.start)..name(stamps.end))
    }

    /// The hexadecimal names in an area that sort after those of all files from before the year 2112.
    pub fn past_the_stamps(log: LogId, area: Area) -> Self {
        Self::of_area(log, area, "001".to_owned().."g".to_owned())
    }

    fn of_area(log: LogId, area: Area, names: Range<String>) -> Self {
        let first_shard = layout::shard(log, area, 0);
        Self::sharded(first_shard.strip_suffix("0/").unwrap_or(&first_shard).to_owned(), names)
    }

    /// The segments up to and including a position.
    pub fn segments(log: LogId, through: Position) -> Self {
        Self::positions(log, "log/", through)
    }

    /// The same for any folder whose objects are named as segments are.
    pub fn positions(log: LogId, folder: &str, through: Position) -> Self {
        let end = format!("{:020}", through.saturating_add(1));
        Self::sharded(Self::all(log, folder).folder, String::new()..end)
    }

    /// The segments after a position, and perhaps that one.
    pub fn segments_after(log: LogId, position: Position) -> Self {
        // ':' is the character after the digits.
        Self::sharded(Self::all(log, "log/").folder, format!("{position:020}")..":".to_owned())
    }

    fn sharded(folder: String, names: Range<String>) -> Self {
        let after = Some(format!("{folder}0/{}", names.start));
        Self { folder, is_done: names.is_empty(), names: Some(names), after, end: None }
    }

    /// All the objects that are left.
    pub async fn rest(mut self, objects: &Objects) -> Result<Vec<Listed>> {
        let mut all = Vec::new();
        while let Some(page) = self.next(objects).await? {
            all.extend(page);
        }
        Ok(all)
    }

    /// All the keys that are left.
    pub async fn keys(self, objects: &Objects) -> Result<BTreeSet<String>> {
        Ok(self.rest(objects).await?.into_iter().map(|it| it.key).collect())
    }

    /// The next page, which may be empty. None at the end.
    ///
    /// One page often spans all the shards of a small folder. In a large one, each page is followed
    /// by a leap over the names that are not wanted.
    pub async fn next(&mut self, objects: &Objects) -> Result<Option<Vec<Listed>>> {
        if self.is_done {
            return Ok(None);
        }
        let mut page = objects.list(&self.folder, self.after.as_deref()).await?;
        let Some(last) = page.last() else { return Ok(None) };
        let mut after = last.key.clone();
        if let Some(names) = &self.names {
            if let Some((shard, name)) = self.split(&last.key) {
                let shard = shard + u64::from(name >= names.end.as_str());
                self.is_done = shard >= SHARDS;
                after = after.max(format!("{}{shard:x}/{}", self.folder, names.start));
            }
            // '0' is the character after the slash. Readers' copies lie beyond the last shard.
            self.is_done |= last.key >= format!("{}{:x}0", self.folder, SHARDS - 1);
            let is_wanted = |name: &str| (names.start.as_str()..names.end.as_str()).contains(&name);
            page.retain(|found| self.split(&found.key).is_some_and(|(_, name)| is_wanted(name)));
        }
        if let Some(end) = &self.end {
            self.is_done |= after >= *end;
            page.retain(|found| found.key < *end);
        }
        // Such a key is another program's, and could not be deleted.
        page.retain(|found| is_plain_key(&found.key));
        self.after = Some(after);
        Ok(Some(page))
    }

    fn split<'k>(&self, key: &'k str) -> Option<(u64, &'k str)> {
        let (shard, name) = key.strip_prefix(&self.folder)?.split_once('/')?;
        Some(((0..SHARDS).find(|number| format!("{number:x}") == shard)?, name))
    }
}

/// A walk through the tables that have a folder, whether or not the lake knows them.
#[derive(Default)]
pub struct Folders {
    after: Option<String>,
    is_done: bool,
}

impl Folders {
    /// The next few. None at the end.
    pub async fn next(&mut self, objects: &Objects) -> Result<Option<BTreeSet<TableId>>> {
        if self.is_done {
            return Ok(None);
        } else if let Some(names) = objects.folders_at_once("tables/").await? {
            self.is_done = true;
            let table = |name: &String| layout::table_of(&format!("tables/{name}/"));
            return Ok(Some(names.iter().filter_map(table).collect()));
        }
        let page = objects.list("tables/", self.after.as_deref()).await?;
        let Some(last) = page.last() else { return Ok(None) };
        // '0' is the character after the slash, so this leaps the rest of the folder.
        let leap = layout::table_of(&last.key).map(|table| format!("tables/{table}0"));
        self.after = Some(leap.unwrap_or_else(|| last.key.clone()));
        Ok(Some(page.iter().filter_map(|found| layout::table_of(&found.key)).collect()))
    }
}

//! Whether readers were told the truth.

use std::collections::BTreeMap;

use ledgerline_format::{Error, TableId, Version};
use ledgerline_log::Target;

use super::{Evidence, Finding, require};
use crate::history::{Read, Reply, Seen};
use crate::rows::{ACCOUNTS, EVERY_KEY};

impl Read {
    pub(super) fn seen(&self) -> impl Iterator<Item = (TableId, &Seen)> + Clone {
        self.tables.iter().filter_map(|(table, seen)| Some((*table, seen.as_ref().ok()?)))
    }
}

impl Evidence<'_> {
    /// The newest version of a table that anyone had been given when a read began.
    pub(super) fn known_before(&self, read: &Read, table: TableId) -> Version {
        let acknowledged = self.replies().flat_map(|(_, reply)| match reply {
            Reply::Saved { at, marks, .. } if *at < read.began => marks.as_slice(),
            _ => &[],
        });
        let earlier = self.history.reads.iter().filter(|other| other.ended < read.began);
        let seen = earlier.flat_map(Read::seen).map(|(table, seen)| (table, seen.mark));
        let marks = acknowledged.copied().chain(seen).filter(|(other, _)| *other == table);
        marks.map(|(_, mark)| mark.version).max().unwrap_or(0)
    }

    /// The oldest version that a read may return, if there is any.
    pub(super) fn oldest_fit(&self, read: &Read, table: TableId) -> Option<Version> {
        match read.target {
            Target::Latest => Some(self.known_before(read, table)),
            Target::Version(version) => Some(version),
            Target::AsOf(time) => {
                Some(self.truth.as_of(table, time)?.min(self.known_before(read, table)))
            }
        }
    }
}

pub fn exact(Evidence { truth, history, .. }: &Evidence) -> Finding {
    let names_at = |position| {
        let mut real = BTreeMap::new();
        for (_, naming) in truth.namings.iter().filter(|(at, _)| *at <= position) {
            naming.from.iter().for_each(|from| _ = real.remove(from));
            real.extend(naming.to.clone().map(|to| (to, naming.table)));
        }
        real
    };
    for &(position, name, table) in &history.cut_names {
        let real = names_at(position).get(name).copied();
        require!(table == real, "a cut at {position} took {name} for {table:x?} and not {real:x?}");
    }
    for read @ Read { began, target, keys, .. } in &history.reads {
        for (table, Seen { mark, rows, padding }) in read.seen() {
            let commit = truth.commit(table, mark.version).filter(|commit| commit.mark == *mark);
            let commit =
                commit.ok_or_else(|| format!("read {began} made up {mark:?} of {table}"))?;
            let is_asked_for = match *target {
                Target::Latest => true,
                Target::Version(version) => mark.version == version,
                Target::AsOf(time) => mark.time <= time,
            };
            require!(is_asked_for, "read {began} of {target:?} got {mark:?} of {table}");
            let real = commit.rows.iter().filter(|row| keys.contains(&row.key));
            let tags = |rows: &mut dyn Iterator<Item = &crate::rows::Row>| {
                Vec::from_iter(rows.map(|row| row.tag))
            };
            require!(
                real.clone().eq(rows),
                "read {began} of version {} of {table} got rows {:?} and not {:?}",
                mark.version,
                tags(&mut rows.iter()),
                tags(&mut real.clone()),
            );
            let files = commit.files.iter().map(|(id, name)| (*id, &**name));
            let real = files.filter(|(_, name)| *keys == EVERY_KEY && !name.starts_with("tables/"));
            let is_whole = real.eq(padding.iter().map(|(id, name)| (*id, name.as_str())));
            require!(is_whole, "read {began} of {mark:?} of {table} got the wrong padding");
        }
        if let Some((position, names)) = &read.lake {
            let real = names_at(*position);
            require!(*names == real, "read {began} got the names {names:?} and not {real:?}");
        }
    }
    Ok(())
}

pub fn fresh(evidence: &Evidence) -> Finding {
    for read @ Read { began, .. } in &evidence.history.reads {
        for &(table, ref seen) in &read.tables {
            let Some(oldest) = evidence.oldest_fit(read, table) else { continue };
            match seen {
                Ok(Seen { mark, .. }) => require!(
                    mark.version >= oldest,
                    "read {began} got version {} of {table}, when {oldest} was known",
                    mark.version
                ),
                Err(error @ Error::NotFound(_)) => require!(
                    evidence.truth.dropped(table).is_some()
                        || evidence.truth.has_drop_from(table, oldest)
                        || oldest > evidence.known_before(read, table),
                    "read {began} of {table} was told {error:?}, when version {oldest} was known"
                ),
                Err(_) => {}
            }
        }
    }
    Ok(())
}

pub fn fresh_names(Evidence { truth, history, .. }: &Evidence) -> Finding {
    for lookup in &history.lookups {
        let mut meanings = vec![None];
        for (position, naming) in &truth.namings {
            let is_it = |name: &Option<String>| name.as_deref() == Some(lookup.name);
            if is_it(&naming.from) || is_it(&naming.to) {
                meanings.retain(|_| *position > lookup.known);
                meanings.push(is_it(&naming.to).then_some(naming.table));
            }
        }
        require!(meanings.contains(&lookup.table), "{lookup:x?} is none of {meanings:x?}");
    }
    Ok(())
}

pub fn all_or_none(Evidence { truth, history, plan, .. }: &Evidence) -> Finding {
    for read @ Read { began, .. } in &history.reads {
        let mut included = BTreeMap::new();
        for (table, seen) in read.seen() {
            // A create with rows is two versions, and the empty one can be asked for by its number.
            let empty = usize::from(read.target == Target::Version(0));
            for commit in truth.commits_of(table).iter().skip(empty) {
                let is_in = commit.mark.version <= seen.mark.version;
                let agrees = *included.entry(commit.request).or_insert(is_in) == is_in;
                require!(agrees, "read {began} has half of write {:?}", commit.write);
            }
        }
        // The accounts say the same with no help from the logs.
        let banks = read.seen().filter(|(table, _)| history.banks.contains(table));
        if plan.keeps_balance() && banks.clone().count() == history.banks.len() {
            let rows = banks.flat_map(|(_, seen)| &seen.rows);
            let total: i64 = rows.filter(|row| ACCOUNTS.contains(&row.key)).map(|r| r.value).sum();
            require!(total == 0, "in read {began} the accounts add up to {total}");
        }
    }
    Ok(())
}

//! P8: whether a read of the past was changed by a later rename or drop.

use std::collections::BTreeMap;

use ledgerline_format::{Error, LogId, Naming, Ruling, TableId, Time, layout};
use ledgerline_log::Target;

use super::verdicts::verdicts_in;
use super::{Evidence, Finding, require};
use crate::history::{NamedRead, Read};
use crate::world::Past;

type Names = BTreeMap<String, TableId>;

/// A change of names, the time that it was given, and when it reached the store.
struct Dated<'a> {
    naming: &'a Naming,
    time: Time,
    written: Time,
}

fn namings<'a>(Evidence { truth, .. }: &'a Evidence, past: &Past) -> Vec<Dated<'a>> {
    let dated = truth.lake.iter().flat_map(verdicts_in).filter_map(|verdict| {
        let Ruling::Commit { time, naming, .. } = &verdict.ruling else { return None };
        let written = past.lives[&layout::segment(LogId::Lake, verdict.position)].written;
        Some(Dated { naming: naming.as_deref()?, time: *time, written })
    });
    dated.collect()
}

/// What the names may stand for in a read. For a time before which nothing was under way, that is
/// one thing only.
fn meanings(read: &NamedRead, namings: &[Dated]) -> Vec<Names> {
    let (mut names, mut meanings) = (Names::new(), Vec::new());
    for Dated { naming, written, .. } in namings.iter().filter(|it| it.time <= read.target.time()) {
        meanings.extend((written >= read.during.start()).then(|| names.clone()));
        naming.from.iter().for_each(|from| _ = names.remove(from));
        names.extend(naming.to.clone().map(|to| (to, naming.table)));
    }
    meanings.push(names);
    for names in &mut meanings {
        names.retain(|name, _| read.names.as_ref().is_none_or(|asked| asked.contains(name)));
    }
    meanings
}

/// A name stands for the table that had it at the time of the read.
pub fn names(evidence: &Evidence, past: &Past) -> Finding {
    let namings = namings(evidence, past);
    for read @ NamedRead { number, during, target, .. } in &evidence.history.named_reads {
        let meanings = meanings(read, &namings);
        let may_be_purged = |table: &TableId| evidence.may_purge(*table, *during.end());
        let may_have_expired = |table: &TableId| {
            let version = evidence.truth.as_of(*table, target.time().min(*during.start()));
            let first = version.filter(|_| *target != Target::Latest).unwrap_or(0);
            evidence.may_expire(*table, first).is_some_and(|due| due <= *during.end())
        };
        let mut tables = meanings.iter().flat_map(Names::values);
        let is_right = match &read.found {
            Ok(found) => meanings.contains(found),
            Err(Error::NotFound(_)) => {
                let asked = read.names.as_ref().map_or(0, Vec::len);
                meanings.iter().any(|names| names.len() < asked) || tables.any(may_be_purged)
            }
            Err(Error::Expired(_)) if *target != Target::Latest => tables.any(may_have_expired),
            Err(Error::Expired(why)) if why.contains("was dropped") => tables.any(may_be_purged),
            Err(_) => true,
        };
        require!(is_right, "read {number} found {:x?}, and not one of {meanings:x?}", read.found);
    }
    Ok(())
}

/// A version from before a drop can be read until the table's retention is over.
pub fn dropped_tables(evidence: &Evidence) -> Finding {
    for read @ Read { began, target, .. } in &evidence.history.reads {
        for (table, seen) in &read.tables {
            let Err(error @ Error::NotFound(_)) = seen else { continue };
            let version = match *target {
                Target::Latest => None,
                Target::Version(version) => Some(version),
                Target::AsOf(time) => evidence.truth.as_of(*table, time),
            };
            // The drop is a version too, so one with a successor is from before it.
            let version = version.filter(|it| !evidence.truth.is_drop(*table, *it));
            let is_known = |version: &u64| *version < evidence.known_before(read, *table);
            require!(
                !version.is_some_and(|it| is_known(&it))
                    || evidence.may_purge(*table, read.ended_at),
                "read {began} of {target:?} of {table} was told {error:?}"
            );
        }
    }
    Ok(())
}

/// No commit that lands later is dated up to a time that a reader found closed (R14).
pub fn closed_times(Evidence { truth, history, .. }: &Evidence) -> Finding {
    for &(table, time, version) in &history.closed {
        let last = truth.as_of(table, time);
        require!(
            last == Some(version),
            "{table} was at {version} at {time:?}, and later at {last:?}"
        );
    }
    Ok(())
}

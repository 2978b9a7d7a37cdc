//! Once every old version has expired and cleanup has run, only live files' values are left.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ledgerline_bucket::Bucket;
use ledgerline_format::codec::{DecodeError, Framed};
use ledgerline_format::layout::Area;
use ledgerline_format::{
    Action, Hint, KeyHashes, Manifest, Post, Record, Run, Segment, Stretch, TableId, WriteSet,
    codec, layout,
};
use ledgerline_manifest::CommitColumns;
use serde::{Deserialize, Serialize};

use super::{Checker, Evidence, Finding, require};
use crate::plan::Work;
use crate::world::{Past, World};

/// Looks at every object of the lake log and of these tables.
pub async fn erased(world: &World, tables: &[TableId]) {
    let homes = tables.iter().map(|table| layout::home((*table).into()));
    let homes = Vec::from_iter(homes.chain(["lake".to_owned()]));
    let mut keys = Vec::from_iter(world.store.past().lives.keys().cloned());
    keys.retain(|key| homes.iter().any(|home| key.starts_with(home)));
    for key in keys {
        if let Ok(Some(object)) = world.store.get(&key, None).await
            && let Some(what) = remains(&object.bytes).or(key.contains("/packs/").then_some("rows"))
        {
            return world.violate(Checker::Erased, format!("{key} still holds {what}"));
        }
    }
}

/// A set that no commit names is gone from every table, whatever the date in its name.
pub fn abandoned(Evidence { truth, history, .. }: &Evidence, past: &Past) -> Finding {
    let named = BTreeSet::from_iter(truth.commits().flat_map(|(table, commit)| {
        commit.change.set_files().map(move |set| layout::file(table.into(), Area::Sets, set))
    }));
    for (table, key, began) in &history.uploads {
        let is_set = layout::file_name((*table).into(), Area::Sets, key).is_some();
        let is_left = past.lives.get(key).is_some_and(|life| life.deleted.is_none());
        require!(
            !(is_set && is_left && *began < history.last_cleanup) || named.contains(key),
            "{key} was never committed, and is still there"
        );
    }
    Ok(())
}

/// No copy of a shared file outlasts the versions that have it, however late it was made.
pub fn copies(Evidence { truth, history, plan, .. }: &Evidence, past: &Past) -> Finding {
    // Not every pin is in the history.
    for table in truth.tables.values().filter(|_| !plan.work.contains(&Work::Pin)) {
        let earlier = table.commits.iter().filter(|it| it.mark.time < history.last_cleanup).count();
        let kept = table.commits.iter().skip(earlier.saturating_sub(1));
        let kept = BTreeSet::from_iter(kept.flat_map(|it| it.files.values()).map(|key| &**key));
        for key in table.places.keys().filter(|key| !kept.contains(key.as_str())) {
            let is_left = past.lives.get(key).is_some_and(|life| life.is_there);
            require!(!is_left, "{key} is in no version, and is still there");
        }
    }
    Ok(())
}

/// The parts of a root, a summary or a pin's snapshot that hold values.
#[derive(Serialize, Deserialize)]
struct Summary<const KIND: u8> {
    manifest: Manifest,
    stretch: Option<Stretch>,
    commits: Option<CommitColumns>,
}

impl<const KIND: u8> Framed for Summary<KIND> {
    const KIND: u8 = KIND;
    const VERSIONS: RangeInclusive<u8> = 1..=codec::VERSION;
}

impl<const KIND: u8> Summary<KIND> {
    fn remains(bytes: &[u8]) -> Option<&'static str> {
        const UNREADABLE: Option<&str> = Some("what this checker cannot read");
        let Self { manifest, stretch, commits } = match codec::decode(bytes) {
            Ok(summary) => summary,
            Err(DecodeError::NotFramed | DecodeError::Checksum | DecodeError::WrongKind) => {
                return None;
            }
            Err(_) => return UNREADABLE,
        };
        let Some(commits) = commits.map_or(Some(Vec::new()), CommitColumns::into_commits) else {
            return UNREADABLE;
        };
        first([
            (manifest.runs.iter().any(Run::has_removals), "a removed file"),
            (stretch.is_some_and(|it| it.appended.is_some()), "the bounds of old appends"),
            (!commits.is_empty(), "old commits"),
            // A pin in force keeps what was unresolved at its version.
            (KIND != b'P' && !manifest.unresolved.is_empty(), "resolved keys"),
        ])
    }
}

fn remains(bytes: &[u8]) -> Option<&'static str> {
    let is_change =
        |record: &Record| matches!(record, Record::Accepted { action: Action::Change(_), .. });
    let whole = first([
        (
            codec::decode(bytes).is_ok_and(|it: Segment| it.records.iter().any(is_change)),
            "a change",
        ),
        (codec::decode(bytes).is_ok_and(|it: Post| !it.requests.is_empty()), "a request"),
        (codec::decode::<WriteSet>(bytes).is_ok(), "a write set"),
        (codec::decode::<KeyHashes>(bytes).is_ok(), "a list of keys"),
    ]);
    let roots = || Summary::<b'R'>::remains(bytes).or_else(|| Summary::<b'P'>::remains(bytes));
    whole.or_else(roots).or_else(|| Summary::<b'J'>::remains(bytes.get(Hint::BYTES..)?))
}

fn first(findings: [(bool, &'static str); 4]) -> Option<&'static str> {
    findings.into_iter().find_map(|(is_so, what)| is_so.then_some(what))
}

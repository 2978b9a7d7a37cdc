//! A statement that stands alone does what it would have done to the version just before its own.
//! One whose source has changed goes by an earlier version, and leaves alone the keys that were
//! changed by key after that.

use std::collections::BTreeSet;

use super::{Evidence, Finding, require};

pub fn at_their_own_versions(Evidence { truth, .. }: &Evidence) -> Finding {
    for (id, table) in &truth.tables {
        for [before, commit] in table.commits.array_windows() {
            let Some(intent) = &commit.intent else { continue };
            let Some(statement) = &intent.statement else { continue };
            let (version, read) =
                (commit.mark.version, statement.snapshot.unwrap_or(before.mark.version));
            let rows = &table.commits[read as usize].rows;
            let later =
                table.commits[read as usize + 1..version as usize].iter().flat_map(|it| &it.intent);
            let yielded =
                BTreeSet::from_iter(later.filter(|it| it.is_by_key).flat_map(|it| &it.keys));
            let due = rows.iter().filter(|row| statement.takes(row) && !yielded.contains(&row.key));
            let mut writes = statement.writes(rows);
            writes.retain(|(key, _)| !yielded.contains(key));
            let mut written =
                Vec::from_iter(intent.inserted.iter().map(|row| (row.key, row.value)));
            written.sort_unstable();
            require!(
                BTreeSet::from_iter(&intent.removed) == due.collect() && written == writes,
                "version {version} of {id} is not what its statement does to {rows:?}: {intent:?}"
            );
            let is_new = |key: &i64| intent.removed.iter().all(|row| row.key != *key);
            let is_doubled =
                |key: &i64| is_new(key) && before.rows.iter().any(|row| row.key == *key);
            require!(
                intent.removed.iter().all(|row| before.rows.contains(row))
                    && !written.iter().any(|(key, _)| is_doubled(key)),
                "version {version} of {id} takes a row that has gone, or doubles a key: {intent:?}"
            );
        }
    }
    Ok(())
}

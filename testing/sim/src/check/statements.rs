//! A statement that stands alone does what it would have done to the version just before its own.

use std::collections::BTreeSet;

use super::{Evidence, Finding, require};

pub fn at_their_own_versions(Evidence { truth, .. }: &Evidence) -> Finding {
    for (id, table) in &truth.tables {
        for [before, commit] in table.commits.array_windows() {
            let Some(intent) = &commit.intent else { continue };
            let Some(statement) = &intent.statement else { continue };
            let due = BTreeSet::from_iter(before.rows.iter().filter(|row| statement.takes(row)));
            let mut written =
                Vec::from_iter(intent.inserted.iter().map(|row| (row.key, row.value)));
            written.sort_unstable();
            require!(
                BTreeSet::from_iter(&intent.removed) == due
                    && written == statement.writes(&before.rows),
                "version {} of {id} is not what its statement does to {:?}: {intent:?}",
                commit.mark.version,
                before.rows
            );
        }
    }
    Ok(())
}

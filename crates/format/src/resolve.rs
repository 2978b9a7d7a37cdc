//! What a resolve tells of the versions before it.
//!
//! It dates each row that it kills by the change that superseded it. So a reader of any version that
//! it resolves gets that version's superseded rows by id, and need not tell them by their keys.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Change, IdSet, Mark, Operation, Set, Time, Version};

/// For each row in a resolve's `kill`, by ascending id, the first change by key that superseded it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SupersededAt {
    /// The earliest of those versions.
    first: Version,
    /// How much later each row's is, little-endian. All take the same number of bytes, which may be none.
    offsets: Bytes,
}

impl Set for SupersededAt {}

impl SupersededAt {
    /// Of rows that were superseded at these versions.
    pub fn new(versions: impl Iterator<Item = Version> + Clone) -> Self {
        let first = versions.clone().min().unwrap_or_default();
        let span = versions.clone().max().unwrap_or_default() - first;
        let width = (Version::BITS - span.leading_zeros()).div_ceil(8) as usize;
        let offsets = versions.flat_map(|it| (it - first).to_le_bytes().into_iter().take(width));
        Self { first, offsets: offsets.collect() }
    }

    /// Its length.
    pub fn bytes(&self) -> usize {
        self.offsets.len()
    }

    /// Those of its resolve's rows that were superseded by `version`. None if it does not fit them.
    pub fn up_to(&self, version: Version, kill: &IdSet) -> Option<IdSet> {
        let (bytes, rows) = (self.offsets.len() as u64, kill.len());
        let width = bytes.checked_div(rows).unwrap_or_default();
        (width * rows == bytes && width <= 8).then_some(())?;
        let Some(latest) = version.checked_sub(self.first) else { return Some(IdSet::new()) };
        if width == 0 {
            return Some(kill.clone());
        }
        let offset = |bytes: &[u8]| bytes.iter().rfold(0, |high, low| high << 8 | u64::from(*low));
        let rows = kill.iter().zip(self.offsets.chunks(width as usize).map(offset));
        Some(rows.filter(|(_, offset)| *offset <= latest).map(|(id, _)| id).collect())
    }
}

/// How far a table's resolvers are behind. Readers go by it to decide whether to wait for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    /// No change up to this version is unresolved.
    pub resolved: Version,
    /// The last change by key, which is later.
    pub last: Version,
    /// Since when some change has been unresolved, and `resolved` has stood still.
    pub since: Time,
}

impl Lag {
    /// What a commit makes of it. None if that leaves nothing unresolved.
    pub(crate) fn after(lag: Option<Self>, change: &Change, mark: Mark) -> Option<Self> {
        let Mark { version, time: since, .. } = mark;
        match (lag, change.resolves) {
            _ if change.starts_over() => None,
            (Some(lag), _) if change.by_key.is_some() => Some(Self { last: version, ..lag }),
            (None, _) if change.by_key.is_some() => {
                Some(Self { resolved: version.saturating_sub(1), last: version, since })
            }
            (Some(lag), Some(resolved)) if resolved > lag.resolved => {
                (resolved < lag.last).then_some(Self { resolved, since, ..lag })
            }
            _ => lag,
        }
    }
}

/// What a commit means to a reader who looks to later resolves for an earlier version's superseded rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindsight {
    /// It takes none of them out of a resolver's sight.
    Nothing,
    /// It marks some, and leaves none unmarked that were superseded up to this version.
    Resolves(Version),
    /// It may take some away unmarked, as a restore and a repair do. No later resolve can be trusted.
    Lost,
}

impl Change {
    /// What it means to such a reader.
    pub fn hindsight(&self) -> Hindsight {
        match self.operation {
            Operation::Resolve => Hindsight::Resolves(self.resolves.unwrap_or_default()),
            Operation::Compact => Hindsight::Nothing,
            _ if self.starts_over() => Hindsight::Lost,
            _ if self.remove.is_empty() => Hindsight::Nothing,
            _ => Hindsight::Lost,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_rows_of_any_version_are_picked_out(
            rows in prop::collection::btree_map(any::<u64>(), any::<u64>(), 0..40),
            (narrow, asked) in (0..64_u32, any::<u64>()),
        ) {
            let (kill, asked) = (IdSet::from_iter(rows.keys()), asked >> narrow);
            let dates = SupersededAt::new(rows.values().map(|version| version >> narrow));
            let due = rows.iter().filter(|(_, version)| *version >> narrow <= asked);
            prop_assert_eq!(dates.up_to(asked, &kill), Some(due.map(|(id, _)| id).collect()));
        }
    }

    #[test]
    fn dates_of_another_number_of_rows_are_refused() {
        let dates = SupersededAt::new([5, 6, 7].into_iter());
        for rows in [0, 2, 4] {
            assert_eq!(dates.up_to(9, &IdSet::from_iter(0..rows)), None);
        }
    }
}

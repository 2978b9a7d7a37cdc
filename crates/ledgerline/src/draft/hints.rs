//! What a commit tells later writes that must stay ahead of it: what it was given, and what it looked for.
//!
//! Without either they are only refused, so neither is recorded if it would be long.

use std::collections::BTreeMap;

use itertools::Itertools;
use ledgerline_format::conflict::ahead::Omitted;
use ledgerline_format::{ColumnId, Filter, LeftOut, codec};

use super::Draft;
use super::keyed::Written;
use super::partial::Given;
use crate::{Definition, Operation};

const MOST_SEARCHED_BYTES: usize = 512;
/// If its keys leave out different fields, a change takes a byte for each.
const MOST_MIXED_KEYS: usize = 16 << 10;

impl Draft {
    /// See [`Change::searched`](ledgerline_format::Change::searched).
    pub(super) fn searched(&self) -> Option<Filter> {
        use Operation::{Delete, Merge, Update};
        let searched = Filter::Or(self.conditions.searched.clone());
        let is_short =
            !searched.nests_too_deep() && codec::body_bytes(&searched) <= MOST_SEARCHED_BYTES;
        let may_have_any =
            self.has_read() && matches!(self.effect.operation?, Delete | Update | Merge);
        (may_have_any && is_short).then_some(searched)
    }

    /// See [`Change::omitted`](ledgerline_format::Change::omitted).
    pub(super) fn omitted(&self) -> Option<Omitted> {
        let mut chunks = Vec::new();
        for write in &self.partial.given {
            let Given::ByKey(write) = write else { return None };
            chunks.extend(&write.chunks);
        }
        let given_by = chunks.iter().filter_map(|it| it.omissions.newest_definition());
        let filled_by = self.partial.copied.as_ref().map(|it| &it.definition);
        let definition = filled_by.or(given_by.max_by_key(|it| it.revision))?;
        self.conditions.since.is_none().then(|| omitted_by(&chunks, definition))?
    }
}

fn omitted_by(chunks: &[&Written], definition: &Definition) -> Option<Omitted> {
    let kinds_of = |chunk: &&Written| {
        let kept = chunk.omissions.kept_in(definition).into_iter();
        let mut kinds =
            Vec::from_iter(kept.map(|fields| LeftOut { fields, from: definition.next_column }));
        // Its keys are deleted, or are to have nulls for what they were not given.
        kinds.extend(kinds.is_empty().then(|| LeftOut { fields: [].into(), from: ColumnId::MAX }));
        kinds
    };
    let kinds = Vec::from_iter(chunks.iter().map(kinds_of));
    let all = Vec::from_iter(kinds.iter().flatten().sorted().dedup());
    // A struct may be made null between two rows of a key, and so may all the fields by a delete.
    let is_column = |id: &ColumnId| definition.fields.iter().any(|field| field.id == *id);
    let is_flat = all.iter().flat_map(|it| &it.fields).all(is_column);
    let can_be_followed = |chunk: &Written| is_flat && chunk.deletes_none();
    if all.len() == 1 && chunks.iter().rev().skip(1).all(|it| can_be_followed(it)) {
        return Some(Omitted { kinds: vec![all[0].clone()], kind_of: Default::default() });
    }
    let keys: usize = chunks.iter().map(|it| it.keys.hashes().len()).sum();
    if keys > MOST_MIXED_KEYS || all.iter().all(|it| it.fields.is_empty()) {
        return None;
    }
    let mut by_key = BTreeMap::<u128, (LeftOut, bool)>::new();
    for (chunk, kinds) in chunks.iter().zip(&kinds) {
        let is_known = can_be_followed(chunk);
        for key in chunk.keys.hashes() {
            let kind = &kinds[chunk.omissions.kind_of(*key)];
            let kept = match by_key.get(key) {
                None => kind.clone(),
                Some((earlier, true)) => earlier.intersection(kind),
                Some((_, false)) => return None,
            };
            by_key.insert(*key, (kept, is_known));
        }
    }
    let kinds = Vec::from_iter(by_key.values().map(|(kind, _)| kind).sorted().dedup().cloned());
    let index = |(kind, _): &(LeftOut, bool)| u8::try_from(kinds.binary_search(kind).ok()?).ok();
    let kind_of = by_key.values().map(index).collect::<Option<Vec<_>>>()?.into();
    Some(Omitted { kinds, kind_of })
}

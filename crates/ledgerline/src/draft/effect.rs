//! What a draft does to its table.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use ledgerline_data::Keys;
use ledgerline_format::{Attached, Bounds, ByKey, Change, DataFile, FileName, IdSet, Location};

use super::rows::MOST_BOUNDS;
use crate::grown::Grown;
use crate::view::Overlay;
use crate::{Definition, LiveFile, Note, Offsets, Operation, Result, Token, invalid, writers};

#[derive(Clone, Debug)]
pub(super) struct Effect {
    /// None until something is written.
    pub operation: Option<Operation>,
    /// The files that it adds and removes, and the rows that it kills.
    pub overlay: Arc<Overlay>,
    /// The rows of the removed files that were live, and those that were dead.
    pub removed_live: IdSet,
    pub removed_dead: IdSet,
    /// Together these cover the rows that it takes away by id.
    pub taken: Vec<Bounds>,
    /// The keys whose old rows it takes away unseen, each with the revision that it went by.
    pub unread: Vec<(Arc<Keys>, u32)>,
    /// The keys of the rows that it appends without claiming them. None if they are many, or not all known.
    pub appended: Option<Vec<u64>>,
    /// Its own files that it has written again without their dead rows.
    pub spent: Vec<FileName>,
    /// The names of its staged changes by key, and of their files.
    pub staged: BTreeSet<FileName>,
    /// Present once a write has needed more or wider columns.
    pub grown: Option<Grown>,
    pub offsets: Option<Offsets>,
    pub token: Option<Token>,
    pub note: Option<Arc<Note>>,
}

impl Default for Effect {
    fn default() -> Self {
        Self {
            operation: None,
            overlay: Arc::default(),
            removed_live: IdSet::new(),
            removed_dead: IdSet::new(),
            taken: Vec::new(),
            unread: Vec::new(),
            appended: Some(Vec::new()),
            spent: Vec::new(),
            staged: BTreeSet::new(),
            grown: None,
            offsets: None,
            token: None,
            note: None,
        }
    }
}

impl Effect {
    /// A change with this effect and no condition. None if nothing is written.
    pub fn change(&self) -> Result<Option<Change>> {
        let Some(operation) = self.operation else { return Ok(None) };
        self.token.iter().try_for_each(|token| writers::check_name(&token.name))?;
        let spent = Vec::from_iter(self.spent.iter().copied().map(Location::Own));
        if !self.overlay.added.iter().map(|live| &live.file.location).chain(&spent).all_unique() {
            return Err(invalid("the same staged rows are given twice"));
        }
        let (by_key, taken) = self.by_key().unzip();
        Ok(Some(Change {
            operation,
            add: self.overlay.added.iter().map(|live| live.file.clone()).collect(),
            remove: IdSet::clone(&self.overlay.removed),
            kill: packed(&self.overlay.killed),
            retire: packed(&self.removed_dead),
            by_key,
            taken: taken.unwrap_or_else(|| self.taken.clone()),
            spent: self.all_spent(),
            definition: self.new_definition(),
            offsets: self.offsets.clone().map(Arc::new),
            token: self.token.clone(),
            note: self.note.clone(),
            ..Change::default()
        }))
    }

    /// The keys whose old rows it has not looked for, and their bounds.
    fn by_key(&self) -> Option<(ByKey, Vec<Bounds>)> {
        let writes = self.unread.iter().filter(|(keys, _)| !keys.hashes().is_empty());
        let revision = writes.clone().map(|(_, revision)| *revision).min()?;
        let hashes = writes.clone().flat_map(|(keys, _)| keys.hashes()).copied().collect();
        let bounds = Vec::from_iter(writes.map(|(keys, _)| keys.bounds().clone()));
        Some((ByKey::new(hashes, revision), Bounds::at_most(MOST_BOUNDS, &bounds)))
    }

    /// The definition that its commit saves for the sake of its rows.
    pub fn new_definition(&self) -> Option<Arc<Definition>> {
        self.grown.as_ref().filter(|it| it.is_new()).map(|it| it.definition.clone())
    }

    /// Notes that one of its files is used up, and will not be committed.
    pub fn spend(&mut self, live: &LiveFile) {
        if let Location::Own(name) = live.file.location {
            self.spent.push(name);
        }
    }

    /// Notes the names of a staged write whose files it may write again.
    pub fn note_staged(&mut self, files: &[DataFile], name: Option<FileName>) -> Result<()> {
        let are_new =
            names_of(files.to_vec()).into_iter().chain(name).all(|it| self.staged.insert(it));
        if are_new { Ok(()) } else { Err(invalid("the same staged rows are given twice")) }
    }

    /// The files that its commit uses up without adding them, so that none can be committed later.
    fn all_spent(&self) -> Vec<FileName> {
        let mut spent = self.spent.clone();
        if !self.staged.is_empty() {
            let mut known = names_of(self.overlay.added.iter().map(|it| it.file.clone()).collect());
            known.extend(&self.spent);
            spent.extend(self.staged.difference(&known));
        }
        spent
    }

    /// A compaction has moved rows that an overwrite takes away. Their ids still find them.
    pub fn keep_files(&mut self) {
        let overlay = Arc::make_mut(&mut self.overlay);
        overlay.removed.clear();
        overlay.killed |= std::mem::take(&mut self.removed_live);
        self.removed_dead.clear();
    }

    /// The rows that it takes away by id, its own among them.
    pub fn rows_taken(&self) -> IdSet {
        &self.overlay.killed | &self.removed_live
    }
}

fn names_of(files: Vec<DataFile>) -> BTreeSet<FileName> {
    Change::from(files).new_names().collect()
}

fn packed(ids: &IdSet) -> Option<Attached<IdSet>> {
    let mut ids = ids.clone();
    ids.optimize();
    (!ids.is_empty()).then_some(Attached::Inline(ids))
}

//! Decides in what form each file is shown: as it is, by a copy, or within a bundle.

use futures::try_join;
use itertools::Itertools;
use ledgerline::{LiveFile, TableView};
use ledgerline_format::IdSet;

use crate::failure::Result;
use crate::mirror::Mirror;
use crate::mirror::appends::Appends;
use crate::mirror::bundles::{self, Bundles};
use crate::mirror::copies::{self, Copies, FileCopy};
use crate::mirror::uploads::Uploads;

const FILES_PER_BATCH: usize = 32 << 10;
/// An engine that rewrites a file changes all its rows, so it is shown fewer than this one by one.
const FEWEST_TO_REWRITE_TOGETHER: usize = 5;

#[derive(Default)]
pub struct Forms {
    /// A bundle is here too, as the copy of its first file.
    pub copies: Copies,
    pub bundles: Bundles,
}

pub struct Finder<'a> {
    pub view: &'a TableView,
    pub day: u64,
    /// Where bundles go.
    pub folder: &'a str,
    pub uploads: &'a Uploads,
    /// Whether engines may rewrite what it shows.
    pub is_rewritten: bool,
}

impl Finder<'_> {
    /// Those of the live files and of the appended. `known` is a mirror whose forms still do, with
    /// its files.
    pub async fn find(
        &self,
        known: Option<(&Mirror, &IdSet)>,
        live: &IdSet,
        appends: &mut Appends,
    ) -> Result<Forms> {
        let (mut forms, mut unseen) = (Forms::default(), live.clone());
        if let Some((old, was_live)) = known {
            unseen -= was_live;
            forms.copies.extend(old.copies.clone().into_iter().filter(|it| live.contains(it.0)));
            for (id, bundle) in &old.bundles {
                if old.day == self.day && bundle.files.is_subset(live) {
                    forms.bundles.insert(*id, bundle.clone());
                } else {
                    forms.copies.remove(id);
                    unseen |= &bundle.files & live;
                }
            }
            // They are looked for again each day, in case the cache was emptied.
            if old.day != self.day {
                unseen.extend(std::mem::take(&mut forms.copies).into_keys());
            }
        }
        let batches =
            unseen.iter().chunks(FILES_PER_BATCH).into_iter().map(IdSet::from_iter).collect_vec();
        for ids in batches {
            forms.extend(self.of(self.view.log_view().files_by_id(&ids).await?, appends).await?);
        }
        // A file that has left the table is no reason to refuse the whole load.
        let gone = appends.known().iter().filter(|it| !live.contains(it.id)).cloned().collect();
        match self.of(gone, appends).await {
            Ok(more) => forms.extend(more),
            Err(_) => appends.files = None,
        }
        appends.show(&forms.bundles);
        Ok(forms)
    }

    /// The files are in the order of their ids.
    async fn of(&self, files: Vec<LiveFile>, appends: &Appends) -> Result<Forms> {
        let (carried, mut alone): (Vec<_>, _) = files.into_iter().partition(bundles::can_hold);
        let mut groups = Vec::from_iter((!carried.is_empty()).then_some(carried));
        if self.is_rewritten {
            let all = self.groups(groups.concat(), appends).into_iter();
            let few: Vec<_>;
            (groups, few) = all.partition(|group| group.len() >= FEWEST_TO_REWRITE_TOGETHER);
            alone.extend(few.concat());
            alone.sort_by_key(|live| live.id);
        }
        let (bundles, mut copies) = try_join!(
            bundles::make(self.view, self.folder, groups, self.uploads),
            copies::of_files(self.view, &alone)
        )?;
        for (id, bundle) in &bundles {
            copies
                .insert(*id, FileCopy { key: bundle.key.clone(), bytes: bundle.shown.file.bytes });
        }
        Ok(Forms { copies, bundles })
    }

    /// A snapshot of appends shows only its own rows. And Spark overwrites a partition only if no
    /// file has rows of another too.
    fn groups(&self, files: Vec<LiveFile>, appends: &Appends) -> Vec<Vec<LiveFile>> {
        let (definition, runs) = (self.view.definition(), appends.run_of_each());
        let place = |live: &LiveFile| {
            let columns = definition.partition_by.iter().map(|it| it.id);
            let values = columns.map(|column| live.file.bounds.get(column)).collect_vec();
            (runs.get(&live.id), format!("{values:?}"))
        };
        let groups = files.into_iter().into_group_map_by(place).into_values();
        groups.sorted_by_key(|group| group[0].id).collect()
    }
}

impl Forms {
    fn extend(&mut self, more: Self) {
        self.copies.extend(more.copies);
        self.bundles.extend(more.bundles);
    }
}

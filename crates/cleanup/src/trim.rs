//! The metadata that a checkpoint makes needless. The same for a table's log and the lake's.
//!
//! All but the inbox is listed from the beginning. That costs only what is about to go, as little
//! else is so old, and it finishes the work of any cleaner that died.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_bucket::Listed;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Checkpoint, Error, FileName, Floor, LogId, Position, Post, Reference, Referrer, Result, Root,
    Segment, State, Time, codec,
};
use ledgerline_log::{Head, View};

use crate::expired::queued;
use crate::listing::Listing;
use crate::sweep::{Fate, Kind, Sweep};

const SLOTS_AT_ONCE: usize = 8000;
/// No writer waits this long for its post to be taken.
const ABANDONED: Duration = Duration::from_secs(600);

/// The checkpoint that a log is trimmed up to.
pub struct Retained {
    pub checkpoint: Checkpoint,
    pub root: Root,
}

impl Sweep<'_> {
    pub async fn retained(&self, checkpoint: Option<Checkpoint>) -> Result<Option<Retained>> {
        let Some(checkpoint) = checkpoint else { return Ok(None) };
        let root = self.log.root(checkpoint).await?;
        let root = root.ok_or_else(|| Error::missing(&self.log.root_key(checkpoint)))?;
        Ok(Some(Retained { checkpoint, root }))
    }

    /// Deletes the inbox slots taken between the present floor and the retained checkpoint.
    pub async fn delete_taken_slots(&mut self, head: &Head, retained: &Retained) -> Result<()> {
        let (floor, state) = (head.floors.checkpoint(), &retained.root.state);
        if state.cursors.is_empty() || floor == Some(retained.checkpoint) {
            return Ok(());
        }
        let earlier =
            self.retained(floor).await?.map_or_else(State::default, |floor| floor.root.state);
        let (log, mut doomed) = (self.log.id(), Vec::new());
        for (&lane, &next) in &state.cursors {
            for slot in earlier.next_slot(lane)..next {
                doomed.push((layout::inbox_slot(log, lane, slot), 0));
                if doomed.len() >= SLOTS_AT_ONCE {
                    self.delete(Kind::Metadata, std::mem::take(&mut doomed)).await?;
                }
            }
        }
        self.delete(Kind::Metadata, doomed).await
    }

    /// Raises the floor to a checkpoint that this cleaner's fence named, and deletes what is under it.
    ///
    /// The `sets` of the commits under it go no sooner, as the log may yet lose that checkpoint's record.
    pub async fn trim(
        &mut self,
        head: &Head,
        retained: &Retained,
        pins: &[View],
        sets: &[FileName],
    ) -> Result<()> {
        let (log, Retained { checkpoint, root }) = (self.log.id(), retained);
        self.raise_floor(head.floors, Floor::At(*checkpoint)).await?;
        if !self.options.dry_run {
            // It tells of the floor, and erases the summary, which would keep its commits for ever.
            self.log.write_bare_hint(head).await?;
            if head.state.shares_objects() {
                self.objects.delete(&[layout::second_hint(log)]).await?;
            }
        }
        let key = |name: &FileName| (layout::file(log, Area::Sets, *name), 0);
        self.delete(Kind::Metadata, sets.iter().map(key).collect()).await?;
        let fate = |found: &Listed| match segment_at(log, &found.key) {
            Some(position) => trimmed(position, head.state.keeps(position)),
            None => Fate::Stays,
        };
        self.sweep_listed(Kind::Metadata, Listing::segments(log, checkpoint.position), fate)
            .await?;
        // The run that the floor lies in may go on above it.
        let last_over = if root.state.run == 0 { checkpoint.position } else { root.state.run - 1 };
        let receipts = Listing::positions(log, layout::RECEIPTS, last_over);
        let is_receipt =
            |key: &str, _| number(key, 0).is_some_and(|at| layout::receipt(log, at) == key);
        self.delete_listed(Kind::Metadata, receipts, is_receipt).await?;

        self.delete_packs(&root.state).await?;

        // No later segment can name a set from before a state's fence. An idle table gets no later
        // checkpoint, so only its head's fence passes the sets that a cleaner left when it died.
        let is_idle = head.state.table.mark == checkpoint.mark;
        let fenced = if is_idle { &head.state } else { &root.state };
        let waiting = queued(&root.state).chain(queued(fenced)).map(Referrer::Change);
        // Whatever later checkpoints and pins use, they either made later or got from this one.
        let pins = pins
            .iter()
            .filter_map(|it| Some(Referrer::Pin(it.base.pin.as_ref()?, &it.base.manifest)));
        let referrers = waiting.chain(pins).chain([Referrer::Checkpoint(*checkpoint, root)]);
        let (mut described, mut sets) = (BTreeSet::new(), BTreeSet::new());
        for reference in referrers.flat_map(Referrer::references) {
            match reference {
                Reference::Piece(name) | Reference::WriteSet(name) | Reference::Snapshot(name) => {
                    described.insert(name);
                }
                Reference::Set(set) => sets.extend(set.files()),
                // It goes when its versions expire.
                Reference::Data(_) => {}
            }
        }
        self.delete_older(Area::Checkpoints, checkpoint.root.stamp, &described).await?;
        self.delete_older(Area::Sets, fenced.fence.stamp, &sets).await
    }

    /// Finds the posts that the log does not lead to.
    pub async fn sweep_inbox(&mut self, head: &Head, retained: Option<&Retained>) -> Result<()> {
        // A date in the future came from a wrong node, and would keep erased values until that time.
        let recent = self.now() - ABANDONED..self.objects.now_or_later() + ABANDONED;
        let log = self.log.id();
        let fate = |found: &Listed| {
            let lane = number(&found.key, 1).and_then(|lane| lane.try_into().ok());
            let is_post = |&(lane, slot): &_| layout::inbox_slot(log, lane, slot) == found.key;
            let Some((lane, slot)) = lane.zip(number(&found.key, 0)).filter(is_post) else {
                return Fate::Stays;
            };
            if retained.is_some_and(|retained| slot < retained.root.state.next_slot(lane)) {
                // A writer with an old cursor filled it again.
                Fate::Goes
            } else if slot >= head.state.next_slot(lane) && !recent.contains(&found.modified) {
                // Nobody took it. A gap in its lane would hide later posts from a leader.
                Fate::Blanked(codec::encode(&Post::default()))
            } else {
                Fate::Stays
            }
        };
        self.sweep_listed(Kind::Metadata, Listing::all(log, "inbox/"), fate).await
    }

    pub async fn delete_older(
        &mut self,
        area: Area,
        than: Time,
        used: &BTreeSet<FileName>,
    ) -> Result<()> {
        let log = self.log.id();
        let is_unused =
            |key: &str, _| layout::file_name(log, area, key).is_some_and(|n| !used.contains(&n));
        let listing = Listing::stamped(log, area, Time::default()..than);
        self.delete_listed(Kind::Metadata, listing, is_unused).await
    }
}

/// The fate of a segment under the floor. A kept position only has to be occupied, so it gets a
/// segment with no records and no parent, which readers treat like any paused writer's stray.
pub fn trimmed(position: Position, is_kept: bool) -> Fate {
    match is_kept {
        true => Fate::Blanked(codec::encode(&Segment { position, ..Segment::default() })),
        false => Fate::Goes,
    }
}

/// The position of the segment with this key.
pub fn segment_at(log: LogId, key: &str) -> Option<Position> {
    number(key, 0).filter(|position| layout::segment(log, *position) == key)
}

/// The number that is a part of a key, counting parts from its end.
pub fn number(key: &str, part: usize) -> Option<u64> {
    key.rsplit('/').nth(part)?.parse().ok()
}

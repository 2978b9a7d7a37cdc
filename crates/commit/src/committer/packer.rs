//! Which enclosed files go up in packs, and which wait for a segment to carry them (R17).
//!
//! A log takes one segment at a time, so each byte that a segment carries delays every commit behind
//! it. Packs go up side by side, but their commits wait for two puts in a row. So segments carry all
//! that they can do quickly, a burst too, and a steady flood is packed. This decides only speed.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_bucket::Hedging;
use ledgerline_format::{Change, Request, Segment};

use super::rate::Rate;
use crate::machine::Number;

/// A log is flooded while this many packs' worth come in a second.
const FLOOD: f64 = 46.0;
/// Otherwise a segment carries this many packs' worth before any is written.
const BURST: u64 = 6;
/// A flooded log's segment carries no more than this part of a pack, so that its copies stay cheap.
const REMNANT: u64 = 8;
/// With so many packs on their way the link is the limit, and copies would only share it.
const CROWDED: usize = 12;

#[derive(Debug)]
pub(super) struct Packer {
    pack_bytes: u64,
    /// The requests whose files are in no pack and in no segment under way, with those files' length.
    loose: BTreeMap<Number, u64>,
    loose_bytes: u64,
    /// Those that the segment under way carries.
    carried: Vec<(Number, u64)>,
    /// The bytes that come.
    load: Rate<500>,
    packs_under_way: usize,
}

impl Packer {
    pub fn new(pack_bytes: u64) -> Self {
        let (loose, carried) = Default::default();
        Self {
            pack_bytes,
            loose,
            loose_bytes: 0,
            carried,
            load: Rate::default(),
            packs_under_way: 0,
        }
    }

    pub fn enter(&mut self, number: Number, request: &Request) {
        let bytes = request.change().map_or(0, Change::enclosed_bytes);
        self.load.add(bytes as f64);
        self.loosen(number, bytes);
    }

    fn loosen(&mut self, number: Number, bytes: u64) {
        if bytes > 0 {
            self.loose.insert(number, bytes);
            self.loose_bytes += bytes;
        }
    }

    /// Stops counting a request's files, and gives their length if it did.
    pub fn remove(&mut self, number: Number) -> Option<u64> {
        self.loose.remove(&number).inspect(|bytes| self.loose_bytes -= bytes)
    }

    /// A segment with records for these requests is about to be put.
    pub fn claiming(&mut self, requests: &[Number]) {
        self.carried = requests.iter().filter_map(|it| Some((*it, self.remove(*it)?))).collect();
    }

    /// Each copy of a segment that carries more than a burst is a burden on the store.
    pub fn hedging(&self, segment: &Segment, wanted: Hedging) -> Hedging {
        let bytes = segment.object.as_ref().map_or(0, Bytes::len) as u64;
        match wanted {
            Hedging::Copies(copies) if bytes / BURST > self.pack_bytes => {
                Hedging::Copies(copies.min(2))
            }
            wanted => wanted,
        }
    }

    /// That segment was not saved.
    pub fn missed(&mut self, is_waiting: impl Fn(&Number) -> bool) {
        for (number, bytes) in std::mem::take(&mut self.carried) {
            self.loosen(number, if is_waiting(&number) { bytes } else { 0 });
        }
    }

    /// The requests of a pack that is due, oldest first. It leaves the oldest to the next segment.
    pub fn next_pack(&mut self, is_claim_due: bool) -> Option<Vec<Number>> {
        let is_flooded = self.load.get() > FLOOD * self.pack_bytes as f64;
        let least = match (is_flooded, is_claim_due) {
            (false, _) => self.pack_bytes.saturating_mul(BURST),
            (true, false) => self.pack_bytes,
            (true, true) => self.pack_bytes.div_ceil(REMNANT),
        };
        if self.loose_bytes < least.max(1) {
            return None;
        }
        let (mut numbers, mut bytes) = (Vec::new(), 0);
        while bytes < self.pack_bytes.max(1)
            && let Some((number, more)) = self.loose.pop_last()
        {
            numbers.push(number);
            bytes += more;
        }
        self.loose_bytes -= bytes;
        numbers.reverse();
        Some(numbers)
    }

    /// How to send a pack that is about to be put.
    pub fn begin_pack(&mut self) -> Hedging {
        self.packs_under_way += 1;
        if self.packs_under_way > CROWDED { Hedging::Normal } else { Hedging::Copies(2) }
    }

    pub fn end_pack(&mut self) {
        self.packs_under_way -= 1;
    }
}

/// A pack of these requests' files, and where in it the files of each begin.
pub(super) fn pack<'a>(
    requests: impl Iterator<Item = (Number, &'a Request)>,
) -> (Bytes, Vec<(Number, u64)>) {
    let (mut files, mut offsets, mut length) = (Vec::<&[u8]>::new(), Vec::new(), 0);
    for (number, change) in requests.filter_map(|(number, it)| Some((number, it.change()?))) {
        offsets.push((number, length));
        files.extend(change.enclosed().map(|content| &content[..]));
        length += change.enclosed_bytes();
    }
    (files.concat().into(), offsets)
}

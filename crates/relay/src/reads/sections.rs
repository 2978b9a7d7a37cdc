//! Reports that are too long for one reply. Both ends are here.
//!
//! The relay leaves the oldest sections out and keeps them, and the caller asks that relay for each.
//! The caller then holds them, so its next report of the table brings only what is new.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_commit::Delivery;
use ledgerline_format::{Content, Error, Result, TableId};
use ledgerline_log::{Report, Section};
use parking_lot::Mutex;

use super::cache::Kept;
use super::{Found, Query, Read, Turn};
use crate::rights::Door;
use crate::{Call, Member, Relays, Reply};

/// No reply holds more of a report, since the caller's other replies wait behind it.
pub(super) const LONGEST_REPORT: usize = 4 << 20;
const LEFT_OUT_BYTES: usize = 256 << 20;
/// A caller holds reports of at least this length, and so many bytes of them.
const WORTH_HOLDING: usize = 1 << 20;
const HELD_BYTES: usize = 32 << 20;
const SECTIONS_AT_ONCE: usize = 4;

/// The sections that a relay has left out of its replies.
#[derive(Debug)]
pub(super) struct LeftOut(Mutex<Kept<(TableId, Section), Content>>);

impl LeftOut {
    pub fn new() -> Self {
        Self(Mutex::new(Kept::new(LEFT_OUT_BYTES)))
    }

    /// As much of a report as one reply holds.
    pub fn fit(&self, table: TableId, mut report: Report) -> Report {
        for (section, content) in report.shorten(LONGEST_REPORT) {
            let bytes = content.0.len();
            self.0.lock().put((table, section), content, bytes);
        }
        report
    }

    pub fn get(&self, table: TableId, section: Section) -> Result<Content> {
        let gone = || Error::Unavailable("the section is no longer kept".to_owned());
        self.0.lock().get(&(table, section)).ok_or_else(gone)
    }
}

/// A caller's last long report of each table.
#[derive(Debug)]
pub(super) struct Held(Mutex<Kept<TableId, Report>>);

impl Held {
    pub fn new() -> Self {
        Self(Mutex::new(Kept::new(HELD_BYTES)))
    }

    pub fn get(&self, table: TableId) -> Option<Report> {
        self.0.lock().get(&table)
    }

    pub fn keep(&self, table: TableId, report: &Report) {
        if report.bytes() >= WORTH_HOLDING {
            self.0.lock().put(table, report.clone(), report.bytes());
        }
    }
}

/// Fills in what `relay` has left out of its answer to `query`, but for the sections that the caller holds.
pub(super) async fn fetch_rest(
    relays: &Arc<Relays>,
    relay: &Member,
    door: Door,
    query: &Query,
    found: &mut Found,
) -> Option<()> {
    let (table, held, report) = match (query, found) {
        (Query::Head { table, held, .. }, Found::Head(report)) => (*table, &held[..], report),
        (Query::Past { table, .. }, Found::Past(report)) => (*table, &[][..], report),
        _ => return Some(()),
    };
    let fetch = async |(section, content): &mut (Section, Content)| {
        let voucher = relays.sign(relay, table.into(), door).await.ok_or(())?;
        let (query, nonces) = (Query::Section { table, section: *section }, relays.nonces());
        let call = Call::Read(Read { query, nonces, voucher, turn: Turn::Only, proof: None });
        let reply = relays.call(relay, &call, &Delivery::default()).await;
        let Some(Reply::Found(Found::Section(fetched))) = reply else { return Err(()) };
        *content = fetched;
        Ok(())
    };
    let wanted = Vec::from_iter(report.gaps().filter(|gap| !held.contains(&gap.0)).map(fetch));
    stream::iter(wanted).buffer_unordered(SECTIONS_AT_ONCE).try_collect().await.ok()
}

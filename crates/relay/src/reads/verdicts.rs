//! The verdicts on the parts of a head that a relay reports.
//!
//! A busy table always has parts with no verdict yet, and only a look at the lake log shows that.
//! The relay that writes that log looks with one get, where any other must read all that it has
//! gained. So the others ask it: first how far the log has got, which all their readers share, and
//! then for the verdicts up to there, which takes it no request. If it is slow they look themselves.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_commit::Delivery;
use ledgerline_format::{Answer, Bookmark, LogId, Position, Result, TableId, Undecided, Verdict};
use ledgerline_log::{Head, Log};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Reads;
use super::looks::{Caller, LOOKS_AT_ONCE};
use crate::admission::Priority;
use crate::sharing::{Sharing, Until};
use crate::{Call, Relays, Reply};

/// The least time between two questions of how far the lake log has got.
const GAP: Duration = Duration::from_millis(10);
/// A relay looks for itself too once the lake log's has taken as long as so many gets.
const PATIENCE_IN_GETS: u32 = 5;
const LONGEST_CALL: Duration = Duration::from_secs(1);

/// One relay's question to the lake log's.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    parts: Vec<Undecided>,
    /// Their table, if any of them floats (R26).
    #[serde(default)]
    table: Option<TableId>,
    /// Any head from this position on will do. By default it must hold all that came before the call.
    at_least: Option<Position>,
}

/// The answer: the verdicts that those parts had at a position.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Rulings {
    position: Position,
    /// None if one of them may have been forgotten.
    verdicts: Option<Vec<Verdict>>,
}

/// How far the lake log had got, after a call began.
#[derive(Clone)]
pub(super) enum LakesEnd {
    Seen(Arc<Head>),
    Told(Position),
}

/// The questions under way, which readers share.
#[derive(Debug)]
pub(super) struct Inquiries {
    ends: Sharing<(), Option<Position>>,
    /// By the head whose parts they are on, and the position that they must reach.
    verdicts: Sharing<(LogId, Bookmark, Position), Option<Vec<Verdict>>>,
}

impl Inquiries {
    pub fn new() -> Self {
        Self { ends: Sharing::new(LOOKS_AT_ONCE), verdicts: Sharing::new(1) }
    }
}

impl Reads {
    /// Answers another relay.
    pub async fn rule(&self, Inquiry { parts, table, at_least }: Inquiry) -> Result<Rulings> {
        let lake = self.lake_from(at_least, Caller::Reader).await?;
        let later = |part| lake.state.catalog.later(table?, part).map(Answer::Decided);
        let answers =
            parts.into_iter().filter_map(|it| lake.state.catalog.answer(it).or_else(|| later(it)));
        let verdict =
            |answer| if let Answer::Decided(verdict) = answer { Some(verdict) } else { None };
        Ok(Rulings { position: lake.state.position, verdicts: answers.map(verdict).collect() })
    }

    /// A head of the lake log that has reached a position, or else a fresh one.
    pub(super) async fn lake_from(
        &self,
        at_least: Option<Position>,
        caller: Caller,
    ) -> Result<Arc<Head>> {
        let head = match self.lake_at(at_least) {
            Some(head) => head,
            None => self.looks.fresh(&self.logs.lake(), caller).await?,
        };
        head.state.check_writable().map(|()| head)
    }

    /// The head of the lake log that is in hand, if it has reached a position.
    pub(super) fn lake_at(&self, at_least: Option<Position>) -> Option<Arc<Head>> {
        self.logs.lake().cached().filter(|it| at_least.is_some_and(|at| it.state.position >= at))
    }

    /// Finds out how far the lake log has got. Once polled, it goes on by itself.
    pub(super) fn find_lakes_end(&self) -> BoxFuture<'_, Result<LakesEnd>> {
        Box::pin(async move {
            let relays = self.relays.clone();
            let ask =
                async move { Ok(inquire(&relays, Inquiry::default()).await.map(|it| it.position)) };
            let told = async {
                self.relays.owner(LogId::Lake).await?;
                self.inquiries
                    .ends
                    .run((), Until::ItBegins(GAP), ask)
                    .await
                    .ok()?
                    .0
                    .map(LakesEnd::Told)
            };
            let own = async { self.lake_from(None, Caller::Reader).await.map(LakesEnd::Seen) };
            self.told_or(told, own).await
        })
    }

    /// The verdicts that the parts of `head` had by that end, and the head that they are for.
    pub(super) async fn verdicts_by(
        &self,
        end: LakesEnd,
        log: &Log,
        head: Arc<Head>,
    ) -> Result<(Arc<Head>, Vec<Verdict>)> {
        let position = match end {
            LakesEnd::Seen(lake) => return self.logs.verdicts_for(log, head, &lake).await,
            LakesEnd::Told(position) => position,
        };
        let (at_least, relays) = (Some(position), self.relays.clone());
        let table = log.id().table().filter(|_| head.state.queue.floating() > 0);
        let inquiry = Inquiry { parts: head.state.undecided().collect(), table, at_least };
        let ask = async move { Ok(inquire(&relays, inquiry).await.and_then(|it| it.verdicts)) };
        let asked =
            self.inquiries.verdicts.run((log.id(), head.end(), position), Until::ItEnds, ask);
        let told = async { Some((head.clone(), asked.await.ok()?.0?)) };
        let own = async {
            let lake = self.lake_from(at_least, Caller::Reader).await?;
            self.logs.verdicts_for(log, head.clone(), &lake).await
        };
        self.told_or(told, own).await
    }

    /// What it is told, or else what it finds by itself, which it begins if the telling is slow.
    pub(super) async fn told_or<T>(
        &self,
        told: impl Future<Output = Option<T>>,
        own: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (mut told, own) = (Box::pin(told), Box::pin(own));
        match timeout(self.logs.objects().usual_read() * PATIENCE_IN_GETS, &mut told).await {
            Ok(Some(told)) => Ok(told),
            Ok(None) => own.await,
            Err(_) => tokio::select! {
                biased;
                Some(told) = told => Ok(told),
                own = own => own,
            },
        }
    }
}

/// Asks the lake log's relay, unless that is this one or has no room.
async fn inquire(relays: &Arc<Relays>, inquiry: Inquiry) -> Option<Rulings> {
    let owner = relays.owner(LogId::Lake).await?;
    if relays.contact(&owner).full_until(Priority::Read).is_some() {
        return None;
    }
    let (call, delivery) = (Call::Inquire(inquiry), Delivery::default());
    match timeout(LONGEST_CALL, relays.call_with_rights(&owner, &call, &delivery)).await {
        Ok(Ok(Some(Reply::Rulings(rulings)))) => Some(rulings),
        _ => None,
    }
}

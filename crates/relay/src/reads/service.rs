//! The relay's end. It shares its committers' heads, and nothing that they could have to wait for.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Error, Result, TableId, Version, codec, layout};
use ledgerline_log::{LONGEST_HOLD, Logs, Query, Report, Rounds};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::broadcast::Broadcasts;
use super::client::{Heard, busy};
use super::load::{Bandwidth, Pulse};
use super::passes::Secrets;
use super::{Asker, Echo, Notice, ReadCall, ReadClient};
use crate::throttle::Throttle;
use crate::{Member, Network, Relays};

/// The bucket gets no more than this from a relay's readers, however many they are, and as many
/// again from those who read the past.
const REQUESTS_AT_ONCE: usize = 256;
const REPLAYS_AT_ONCE: usize = 48;
const CALLS_AT_ONCE: usize = 16_384;
/// For each thread.
const READS_A_ROUND: usize = 4;
/// A read that has waited this long to begin is told to come back. Its caller would soon begin to ping.
const LONGEST_QUEUE: Duration = Duration::from_millis(150);
/// Well before a caller would take the relay for dead.
const LONGEST_ANSWER: Duration = Duration::from_secs(20);
const LARGEST_CALL: u64 = 4 << 10;
const LARGEST_REPORT: usize = 32 << 20;
const BULKY: usize = 256 << 10;
const CACHE_BYTES: u64 = 64 << 20;
/// A report is made anew after this long, since cleanup may retire the checkpoint that it names.
const CACHE_SECONDS: u64 = 60;

/// Answers readers.
#[derive(Debug)]
pub struct ReadService {
    logs: Logs,
    /// For replays, which would otherwise keep the probes of all other readers waiting.
    past: Logs,
    replays: Semaphore,
    secrets: Secrets,
    echoes: Rounds<Echo>,
    relays: Arc<Relays>,
    peers: ReadClient,
    calls: Semaphore,
    throttle: Throttle,
    bandwidth: Bandwidth,
    pulse: Pulse,
    /// Timeless reports, by their query and the period in which they were made.
    reports: Cache<(Query, u64), Bytes, Length>,
    broadcasts: Broadcasts,
    began: Instant,
}

#[derive(Clone)]
struct Length;

impl Weighter<(Query, u64), Bytes> for Length {
    fn weight(&self, _: &(Query, u64), report: &Bytes) -> u64 {
        report.len() as u64 + 256
    }
}

impl ReadService {
    /// Half of a gigabit network.
    pub const USUAL_MB_PER_SECOND: u64 = 60;

    /// For the relay `me`, which commits through `logs`. Reads use only `objects` and `network`.
    pub fn new(logs: &Logs, objects: Objects, network: Arc<dyn Network>, me: Member) -> Self {
        let pulse = Pulse::new(objects.clone());
        let past = logs.beside(objects.clone().at_most(REQUESTS_AT_ONCE));
        let objects = objects.at_most(REQUESTS_AT_ONCE);
        let logs = logs.beside(objects.clone());
        // Its own opinion of its peers, so that a slow read never moves a commit.
        let relays = Relays::new(objects.clone(), network, Some(me));
        Self {
            secrets: Secrets::new(logs.clone()),
            logs,
            past,
            replays: Semaphore::new(REPLAYS_AT_ONCE),
            echoes: Rounds::default(),
            peers: ReadClient::new(objects.clone(), relays.clone()),
            relays,
            calls: Semaphore::new(CALLS_AT_ONCE),
            bandwidth: Bandwidth::new(Self::USUAL_MB_PER_SECOND << 20),
            pulse,
            throttle: Throttle::new(objects, READS_A_ROUND),
            reports: Cache::with_weighter(1024, CACHE_BYTES, Length),
            broadcasts: Broadcasts::default(),
            began: Instant::now(),
        }
    }

    /// The same, but it sends readers this much at most.
    pub fn sending(self, mb_per_second: u64) -> Self {
        Self { bandwidth: Bandwidth::new(mb_per_second.saturating_mul(1 << 20)), ..self }
    }

    /// What it thinks of the other relays.
    pub(crate) fn relays(&self) -> &Relays {
        &self.relays
    }

    /// Makes ready for the first reader.
    pub async fn prepare(&self) -> Result<()> {
        self.secrets.prepare().await
    }

    /// Answers a call from anyone.
    pub async fn serve(&self, call: &[u8]) -> Bytes {
        let reply = match self.calls.try_acquire() {
            Ok(_place) => timeout(LONGEST_ANSWER, Box::pin(self.answer(call))).await.ok(),
            Err(_) => None,
        };
        let reply = reply.filter(|reply| !matches!(reply, Err(Error::Unavailable(_))));
        self.pulse.note(reply.is_none());
        match reply {
            Some(Ok(reply)) => reply,
            Some(Err(error)) => codec::encode(&Notice::Failed(error.to_string())),
            None => Self::busy(),
        }
    }

    /// The reply that has a reader wait and call again.
    pub fn busy() -> Bytes {
        codec::encode(&Notice::Busy)
    }

    async fn answer(&self, call: &[u8]) -> Result<Bytes> {
        let unreadable = |error| Error::InvalidInput(format!("the call is unreadable: {error}"));
        let (call, _) = codec::decode_within(call, LARGEST_CALL).map_err(unreadable)?;
        let ReadCall::Ask { query, pass, asker } = call else {
            return Ok(codec::encode(&Notice::Echoed(self.echo().await?)));
        };
        if query.begins_a_read() && !asker.is_writer {
            if self.bandwidth.backlog() > LONGEST_QUEUE {
                return Err(busy());
            }
            timeout(LONGEST_QUEUE, self.throttle.pass()).await.map_err(|_| busy())?;
        }
        match self.secrets.admits(&pass, query.log()).await {
            Ok(true) => {}
            Err(error @ Error::Unavailable(_)) => return Err(error),
            // Whoever has shown no pass is not told what else is wrong.
            Ok(false) | Err(_) => return Ok(codec::encode(&Notice::Refused)),
        }
        if let Query::News { table, after, wait } = query {
            let news = timeout(wait.min(LONGEST_HOLD), self.news(table, after, asker)).await;
            return news.unwrap_or_else(|_| Ok(codec::encode(&Report::no_news())));
        }
        if !query.is_timeless() {
            self.bandwidth.book(0);
            return self.report(&query, asker).await;
        }
        let key = (query, self.began.elapsed().as_secs() / CACHE_SECONDS);
        let report = self.reports.get_or_insert_async(&key, self.report(&key.0, asker)).await?;
        // A subscriber's reports may be long too, but if their length counted they could shut readers out.
        if report.len() > BULKY && matches!(key.0, Query::File { .. }) {
            self.bandwidth.send_bulk(report.len()).await;
        } else if let wait = self.bandwidth.book(report.len())
            && !wait.is_zero()
            && !asker.is_writer
        {
            sleep(wait).await;
        }
        Ok(report)
    }

    /// Waits until there is some. Each caller has its own time, so a report of none is not shared.
    async fn news(&self, table: TableId, after: Version, asker: Asker) -> Result<Bytes> {
        let (query, none) = (Query::News { table, after, wait: LONGEST_HOLD }, Report::no_news());
        let report = async {
            loop {
                let report = Box::pin(self.report(&query, asker)).await?;
                if report != codec::encode(&none) {
                    return Ok(report);
                }
            }
        };
        self.broadcasts.join((table, after, asker.is_relay), report).await
    }

    /// From the log's own relay, which has its segments without reading them, or else from here.
    async fn report(&self, query: &Query, asker: Asker) -> Result<Bytes> {
        while !asker.is_relay
            && let Some(owner) = self.relays.owner(query.log()).await
        {
            match self.peers.ask_at(&owner, query, Asker { is_relay: true, ..asker }).await? {
                Heard::Report(report) => return Ok(report),
                Heard::Nothing => break,
                Heard::Silence => tokio::task::yield_now().await,
            }
        }
        let report = if self.logs.may_replay(query) {
            let _turn = timeout(LONGEST_QUEUE, self.replays.acquire()).await.map_err(|_| busy())?;
            codec::encode(&self.past.answer(query).await?)
        } else {
            codec::encode(&self.logs.answer(query).await?)
        };
        if report.len() > LARGEST_REPORT {
            return Err(Error::InvalidInput("the report is too large".to_owned()));
        }
        Ok(report)
    }

    async fn echo(&self) -> Result<Echo> {
        let objects = self.logs.objects().clone();
        let write = async move {
            let echo = Echo { place: objects.env().random(), value: objects.env().random() };
            let value = Bytes::copy_from_slice(&echo.value.to_le_bytes());
            objects.put(&layout::echo(echo.place), value, Hedging::Prompt).await.map(|()| echo)
        };
        self.echoes.join(write).await
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_bucket::testing::Profile;
    use ledgerline_format::{LogId, TableId};
    use ledgerline_scenarios::World;

    use super::super::passes::ReadPass;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pass_opens_only_what_its_secret_lies_beside() {
        let world = World::new(Profile::S3, 1);
        let (relay, owner) = (world.start_relay("r").await, world.process(Default::default()));
        let (mine, other) = (owner.create("mine").await, owner.create("other").await);
        let ask = async |query, scope, secret: &Bytes| {
            let (pass, asker) = (ReadPass { scope, secret: secret.clone() }, Asker::default());
            let call = codec::encode(&ReadCall::Ask { query, pass, asker });
            codec::decode::<Notice>(&relay.reads().serve(&call).await).ok()
        };
        let head = |table| Query::Head { table, since: None };
        let file = |key| Query::File { key, range: None };
        let (scope, none) = (Some(LogId::from(mine)), Bytes::new());
        let secret_of = async |scope| {
            let key = layout::passes(scope) + "read";
            owner.logs.objects().get(&key, None, Hedging::Normal).await.unwrap().map(|it| it.bytes)
        };
        assert!(matches!(ask(head(mine), scope, &none).await, Some(Notice::Refused)));
        let secret = secret_of(scope).await.unwrap();
        assert!(ask(head(mine), scope, &secret).await.is_none());

        let climbing = format!("tables/{mine}/../{other}/hint");
        for (query, scope) in [
            (head(other), scope),
            (head(other), Some(other.into())),
            (head(mine), None),
            (Query::Names, scope),
            (file(layout::segment(other.into(), 1)), scope),
            (file(climbing), scope),
            (file("passes/read".to_owned()), scope),
            (head(TableId(7)), Some(TableId(7).into())),
        ] {
            assert!(ask(query.clone(), scope, &secret).await.is_some(), "{query:?}");
        }
        assert_eq!(secret_of(Some(TableId(7).into())).await, None);
    }
}

//! The reader's end: which relay to ask, whether to believe it, and what to do when it is busy.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Error, LogId, Result, TableId, codec, layout};
use ledgerline_log::{Proxy, Query, Report};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::load::has_pulse;
use super::passes::Wallet;
use super::{Asker, Echo, Notice, ReadCall};
use crate::{Member, Relays};

/// The pauses between calls to a busy relay, in milliseconds. After the last, the read is refused.
const PAUSES: [u64; 3] = [400, 1200, 3600];
/// A process that has had no reply in this time tries for a bare connection, and gives that so long.
const FIRST_REPLY: Duration = Duration::from_millis(100);
const CONNECTION: Duration = Duration::from_millis(250);
/// Another relay may just have replaced a secret, or written over an echo.
const TRIES: usize = 3;

/// Whether a relay uses this process's bucket. None if it did not answer.
type Proof = Shared<BoxFuture<'static, Result<Option<bool>>>>;

/// Asks relays on behalf of a process's readers.
#[derive(Debug)]
pub(crate) struct ReadClient {
    objects: Objects,
    relays: Arc<Relays>,
    wallet: Arc<Wallet>,
    /// Its queries go to the relay of this made-up table, which spreads readers evenly.
    seat: OnceCell<LogId>,
    proofs: Mutex<BTreeMap<Member, Proof>>,
    /// Whether any relay has ever replied.
    has_way: Arc<AtomicBool>,
    /// Whether it has looked for a way to one, and found none.
    has_given_up: AtomicBool,
}

/// What came of asking one relay.
pub(super) enum Heard {
    /// Encoded.
    Report(Bytes),
    /// This relay cannot help with this query, and no other would.
    Nothing,
    /// It is now suspect.
    Silence,
}

#[async_trait]
impl Proxy for ReadClient {
    async fn ask(&self, query: &Query) -> Result<Option<Report>> {
        let begin = async || {
            // The pass is fetched together with the roster, which saves a new process a round.
            let wallet = self.wallet.clone();
            tokio::spawn(async move { wallet.pass(None).await });
            TableId(self.objects.env().random()).into()
        };
        let (seat, mut pauses) = (*self.seat.get_or_init(begin).await, PAUSES.into_iter());
        let asker = Asker { is_writer: self.relays.is_in_use(), is_relay: false };
        loop {
            let error = match Box::pin(self.ask_any(seat, query, asker)).await {
                Ok(report) => return Ok(report),
                Err(error) => error,
            };
            let pause = pauses.next().ok_or(error)?;
            self.objects.pause(Duration::from_millis(pause)).await;
        }
    }
}

impl ReadClient {
    pub fn new(objects: Objects, relays: Arc<Relays>) -> Self {
        let wallet = Arc::new(Wallet::new(objects.clone()));
        Self {
            objects,
            relays,
            wallet,
            seat: OnceCell::new(),
            proofs: Mutex::default(),
            has_way: Arc::default(),
            has_given_up: AtomicBool::default(),
        }
    }

    /// Asks one relay after another, until one is not silent. Fails only with `Unavailable`.
    async fn ask_any(&self, seat: LogId, query: &Query, asker: Asker) -> Result<Option<Report>> {
        while let Some(relay) = self.relays.owner(seat).await {
            let heard = tokio::select! {
                biased;
                () = self.find_no_way_to(&relay) => break,
                heard = self.ask_at(&relay, query, asker) => heard?,
            };
            match heard {
                Heard::Report(report) => {
                    if let Query::Head { table, .. } | Query::Open { table } = query {
                        self.relays.note_open((*table).into());
                    }
                    return Ok(codec::decode(&report).ok());
                }
                Heard::Nothing => return Ok(None),
                Heard::Silence => tokio::task::yield_now().await,
            }
        }
        // Those that are listed may be silent only because readers have filled their network. But a
        // writer must go on, and a process that is opening a table may be one.
        let may_write = matches!(query, Query::TableNamed(_) | Query::Open { .. });
        let may_wait = !asker.is_writer && !may_write && self.relays.lists_any();
        if may_wait && has_pulse(&self.objects).await == Ok(true) { Err(busy()) } else { Ok(None) }
    }

    /// Ends if this process seems to be walled off from the relays, as many a reader is. It then
    /// reads the bucket at once, until the proof that it goes on asking for shows a way after all.
    async fn find_no_way_to(&self, relay: &Member) {
        let has_way = || self.has_way.load(Relaxed);
        if !has_way() && self.has_given_up.load(Relaxed) {
            return drop(self.proof_of(relay));
        }
        if !has_way() {
            sleep(FIRST_REPLY).await;
        }
        if has_way()
            || timeout(CONNECTION, self.relays.network.knock(relay)).await.is_ok()
            || has_way()
        {
            return pending().await;
        }
        self.has_given_up.store(true, Relaxed);
    }

    /// Fails only with `Unavailable`.
    pub(super) async fn ask_at(
        &self,
        relay: &Member,
        query: &Query,
        asker: Asker,
    ) -> Result<Heard> {
        let proof = self.proof_of(relay);
        if let Some(Ok(Some(false))) = proof.peek() {
            return Ok(Heard::Nothing);
        }
        let heard = self.show_pass(relay, query, asker).await?;
        // The table's own log has to confirm a guess at its name, so that may come from anyone.
        if !matches!(heard, Heard::Report(_)) || matches!(query, Query::TableNamed(_)) {
            return Ok(heard);
        }
        match proof.await {
            Ok(Some(true)) => Ok(heard),
            Ok(None) => Ok(Heard::Silence),
            Err(error @ Error::Unavailable(_)) => Err(error),
            Ok(Some(false)) | Err(_) => Ok(Heard::Nothing),
        }
    }

    async fn show_pass(&self, relay: &Member, query: &Query, asker: Asker) -> Result<Heard> {
        for _ in 0..TRIES {
            let Some(pass) = self.wallet.pass_for(query.log()).await? else { break };
            let call = ReadCall::Ask { query: query.clone(), pass: pass.clone(), asker };
            let Some(reply) = self.relays.read(relay, codec::encode(&call)).await else {
                return Ok(Heard::Silence);
            };
            self.has_way.store(true, Relaxed);
            match codec::decode(&reply) {
                Err(_) => return Ok(Heard::Report(reply)),
                Ok(Notice::Busy) => return Err(busy()),
                Ok(Notice::Refused) => self.wallet.discard(&pass),
                Ok(notice) => {
                    tracing::debug!(?query, ?notice, "a relay could not answer");
                    break;
                }
            }
        }
        Ok(Heard::Nothing)
    }

    /// Begins the proof, unless it is under way or has ended one way or the other.
    fn proof_of(&self, relay: &Member) -> Proof {
        let mut proofs = self.proofs.lock();
        proofs.retain(|_, proof| proof.peek().is_none_or(|it| matches!(it, Ok(Some(_)))));
        let begin = || {
            let has_way = self.has_way.clone();
            let proof = prove(self.objects.clone(), self.relays.clone(), relay.clone())
                .inspect(move |proof| _ = has_way.fetch_or(*proof != Ok(None), Relaxed));
            let proof = proof.boxed().shared();
            tokio::spawn(proof.clone());
            proof
        };
        proofs.entry(relay.clone()).or_insert_with(begin).clone()
    }
}

/// Has a relay write an echo, and looks for it.
async fn prove(objects: Objects, relays: Arc<Relays>, relay: Member) -> Result<Option<bool>> {
    for _ in 0..TRIES {
        let Some(reply) = relays.read(&relay, codec::encode(&ReadCall::Echo)).await else {
            return Ok(None);
        };
        let Echo { place, value } = match codec::decode(&reply) {
            Ok(Notice::Echoed(echo)) => echo,
            Ok(Notice::Busy) => return Err(busy()),
            _ => return Err(Error::Denied("the relay could not write an echo".to_owned())),
        };
        let found = objects.get(&layout::echo(place), None, Hedging::Normal).await?;
        if found.is_some_and(|it| it.bytes[..] == value.to_le_bytes()) {
            return Ok(Some(true));
        }
    }
    tracing::warn!(relay = relay.address, "a listed relay serves another lake, and is not asked");
    Ok(Some(false))
}

pub(super) fn busy() -> Error {
    Error::Unavailable("the relays have more reads than they can serve; try again".to_owned())
}

//! Being a relay.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use ledgerline_commit::{Delivery, Options, Route, Writer};
use ledgerline_format::{Answer, Error, LogId, Request, Result, Time, Transaction, Write, codec};
use ledgerline_log::Logs;

use super::admission::{Admission, Demand, Entry};
use super::calls::REFUSAL;
use super::closer::Closer;
use super::intake::Intake;
use super::lookout::Traffic;
use super::membership::Membership;
use super::own_writes::Stalls;
use super::reads::Reads;
use super::rights::{CallerKey, Rights};
use super::staging::Staged;
use super::standing::Standing;
use super::{Call, Member, Network, Place, Relays, Reply};
use crate::{Router, Via};

/// The most bytes in a reader's call, packed or not.
pub(crate) const LARGEST_READERS_CALL: usize = 24 << 10;

/// If most puts take longer than this, they are waiting in line for the link or the store.
const QUEUED_PUT: Duration = Duration::from_secs(3);

const LONGEST_PROBE: Duration = Duration::from_secs(5);

/// A relay, without its sockets.
#[derive(Debug)]
pub struct Relay {
    writer: Writer,
    router: Arc<Router>,
    pub(crate) relays: Arc<Relays>,
    pub(crate) me: Member,
    pub(crate) membership: Membership,
    pub(crate) standing: Standing,
    pub(crate) traffic: Traffic,
    pub(crate) stalls: Stalls,
    pub(crate) rights: Arc<Rights>,
    pub(crate) admission: Admission,
    intake: Intake,
    closer: Closer,
    pub(crate) staged: Staged,
    pub(crate) reads: Arc<Reads>,
}

fn refusal(error: Error) -> Reply {
    match error {
        Error::NotFound(_) => Reply::Gone,
        Error::Unavailable(_) => Reply::Busy,
        error => Reply::Failed(error.to_string()),
    }
}

fn encoded_refusal(error: Error) -> Bytes {
    codec::encode(&refusal(error))
}

fn not_for_all() -> Reply {
    Reply::Failed("a reader may only have a time closed, read, or prove a right".to_owned())
}

/// A call that has been taken in.
pub(crate) struct Admitted(Box<Call>, Place, Entry);

impl Relay {
    /// A relay that is listed as `me`. It serves once [`Self::run`] has reached the bucket.
    pub fn new(logs: Logs, options: Options, network: Arc<dyn Network>, me: Member) -> Self {
        let relays = Relays::new(logs.objects().clone(), network, Some(me.clone()));
        let router = Router::with_relays(logs.objects().clone(), Via::Auto, Some(relays.clone()));
        let writer = Writer::new(logs, router.clone(), Options { is_server: true, ..options });
        let rights = Arc::new(Rights::new(writer.objects(), &me));
        Self {
            admission: Admission::new(writer.objects().clone()),
            reads: Reads::new(writer.logs().clone(), relays.clone(), rights.clone()),
            stalls: Stalls::new(),
            rights,
            writer,
            router,
            relays,
            me,
            membership: Membership::new(),
            standing: Standing::default(),
            traffic: Traffic::new(),
            intake: Intake::new(),
            closer: Closer::default(),
            staged: Staged::default(),
        }
    }

    /// The handle through which it commits.
    pub fn writer(&self) -> &Writer {
        &self.writer
    }

    /// Its route to other relays, and to the inboxes of writers who cannot call it.
    pub fn router(&self) -> &Arc<Router> {
        &self.router
    }

    /// About how long a new commit would wait for its turn.
    pub fn queue(&self) -> Duration {
        let puts = self.writer.objects().congestion().filter(|time| *time > QUEUED_PUT);
        let behind = self.writer.backlog_of_transactions().max(puts.unwrap_or_default());
        self.admission.queue().max(behind)
    }

    /// Answers a writer's call on a network that does not tell who sent it, and so checks no grant.
    pub async fn serve(&self, call: &[u8]) -> Bytes {
        match self.admit(None, call).await {
            Ok(admitted) => self.work_on(admitted).await,
            Err(refusal) => codec::encode(&refusal),
        }
    }

    /// The first half of [`Self::serve`], which asks nothing of the threads that commit. The error is
    /// the reply, if the call is refused or needs no work.
    pub(crate) async fn admit(&self, caller: CallerKey, packed: &[u8]) -> Result<Admitted, Reply> {
        self.membership.note_reached();
        let (call, place) = self.intake.admit(packed).await.map_err(refusal)?;
        if !self.rights.grants.allow(caller, &call.needed_logs()) {
            return Err(Reply::Unproven);
        }
        self.answer_from_memory(caller, &call).map_or(Ok(()), Err)?;
        let entry = self.enter(call.demand(packed.len()), packed).ok_or_else(|| self.full())?;
        Ok(Admitted(Box::new(call), place, entry))
    }

    /// The same for a reader's call, which is never urgent.
    pub(crate) fn admit_reader(
        &self,
        caller: CallerKey,
        packed: &[u8],
    ) -> Result<(Box<Call>, Entry), Box<Reply>> {
        let call = codec::decode_within::<Call>(packed, LARGEST_READERS_CALL as u64).ok();
        let (call, _) = call.filter(|(call, _)| call.is_open_to_all()).ok_or_else(not_for_all)?;
        self.answer_from_memory(caller, &call).map_or(Ok(()), Err)?;
        let entry = self.enter(call.demand(packed.len()), packed).ok_or_else(|| self.full())?;
        Ok((Box::new(call), entry))
    }

    fn enter(&self, demand: Demand, call: &[u8]) -> Option<Entry> {
        self.admission.enter(demand, call.len(), codec::checksum(call).unwrap_or(0))
    }

    fn full(&self) -> Reply {
        Reply::Full(REFUSAL + self.writer.objects().env().jitter(REFUSAL / 2))
    }

    /// Keeps its budget of bytes in step with what its link and its processors can take.
    pub(crate) async fn regulate(&self) -> Infallible {
        let probe = || self.relays.reaches_bucket(LONGEST_PROBE);
        // Callers who left would only add to the load.
        let fall_behind = || {
            if self.may_serve() {
                self.fall_behind()
            }
        };
        futures::join!(self.admission.regulate(probe, fall_behind), self.admission.keep_time()).0
    }

    /// To hand such a call to another thread would cost more than its answer does.
    fn answer_from_memory(&self, caller: CallerKey, call: &Call) -> Option<Reply> {
        match call {
            Call::Ping => self.is_ready().then_some(Reply::Ready),
            Call::Ask { .. } => (!self.admission.is_crowded()).then_some(Reply::Ready),
            Call::Prove(proof) => self.grant_from_memory(caller, proof),
            Call::Debut(nonces) => Some(self.note_debut(nonces)),
            Call::Read(read) => self.reads.guess_from_memory(read),
            _ => None,
        }
    }

    /// The second half.
    pub(crate) async fn work_on(&self, Admitted(call, place, mut entry): Admitted) -> Bytes {
        if !entry.take_turn().await {
            return codec::encode(&Reply::NoTurn);
        }
        let logs = call.needed_logs();
        // Thousands of commits wait at once, so whatever they do not need is boxed.
        let reply = match *call {
            Call::Ask { checksum, .. } => {
                self.admission.hold(entry, checksum);
                return codec::encode(&Reply::Turn);
            }
            Call::Submit { log, request, forwarded, may_leave, .. } => {
                let reply = tokio::select! {
                    biased;
                    stall = self.stalls.of_any(&logs), if may_leave => Ok(Reply::Stalled(stall)),
                    reply = self.submit(log, request, forwarded, place) => reply,
                };
                reply.map(|it| codec::encode(&it))
            }
            _ => Box::pin(self.answer(*call, place)).await,
        };
        entry.end(reply.unwrap_or_else(encoded_refusal))
    }

    /// The same for a call that needs no grant: a reader's, or a writer's proof.
    pub async fn serve_reader(&self, call: &[u8]) -> Bytes {
        match self.admit_reader(None, call) {
            Ok(admitted) => self.work_for_reader(admitted, None).await,
            Err(reply) => codec::encode(&*reply),
        }
    }

    pub(crate) async fn work_for_reader(
        &self,
        (call, mut entry): (Box<Call>, Entry),
        caller: CallerKey,
    ) -> Bytes {
        if !entry.take_turn().await {
            return codec::encode(&self.full());
        }
        entry.end(self.answer_anyone(caller, *call).await.unwrap_or_else(encoded_refusal))
    }

    async fn answer_anyone(&self, caller: CallerKey, call: Call) -> Result<Bytes> {
        Ok(codec::encode(&match call {
            Call::Close(log, time) => Box::pin(self.close(log, time)).await,
            Call::Read(mut read) => {
                return match read.proof.take() {
                    Some(proof) => Box::pin(self.open_to_write(caller, read, *proof)).await,
                    None => self.reads.answer(read).await,
                };
            }
            Call::Prove(proof) => Box::pin(self.grant(caller, proof)).await?,
            Call::Debut(nonces) => self.note_debut(&nonces),
            _ => not_for_all(),
        }))
    }

    async fn close(&self, log: LogId, time: Time) -> Reply {
        self.closer.close(&self.writer, &self.reads, log, time).await
    }

    /// The reply that has a writer wait and call again.
    pub fn busy() -> Bytes {
        codec::encode(&Reply::Busy)
    }

    async fn answer(&self, call: Call, place: Place) -> Result<Bytes> {
        let reply = match call {
            Call::Ping if self.is_healthy().await => Reply::Ready,
            Call::Ping => {
                return Err(Error::Unavailable("the relay cannot reach the bucket".to_owned()));
            }
            Call::News(known) => Reply::News(self.news(&known).await),
            Call::Busiest => Reply::Logs(self.traffic.busiest_and_grown()),
            Call::Joined => {
                self.relays.reread_roster();
                Reply::Logs(self.traffic.rates())
            }
            Call::Ask { .. } => Reply::Ready,
            Call::Close(..) | Call::Read(_) | Call::Prove(_) | Call::Debut(_) => {
                return self.answer_anyone(None, call).await;
            }
            Call::Stage(table, files) => match self.staged.hold(table, files) {
                true => {
                    self.prepare_for_part(table.into()).await;
                    Reply::Ready
                }
                false => Reply::Busy,
            },
            Call::Outwait(txn) => {
                self.writer.outwait_attempt(txn).await;
                Reply::Ready
            }
            Call::Inquire(inquiry) => Reply::Rulings(self.reads.rule(inquiry).await?),
            Call::Submit { log, request, forwarded, .. } => {
                self.submit(log, request, forwarded, place).await?
            }
        };
        Ok(codec::encode(&reply))
    }

    async fn submit(
        &self,
        log: LogId,
        mut request: Request,
        forwarded: bool,
        place: Place,
    ) -> Result<Reply> {
        let writer = &self.writer;
        self.traffic.note(log, &request);
        self.staged.fill(log, &mut request);
        if let Request::Coordinate(Transaction { id, .. }) | Request::Write(Write { id, .. }) =
            &request
        {
            writer.objects().hear_of(id.stamp);
        }
        writer.objects().prepare_to_write().await?;
        let is_mine = forwarded || self.relays.owner(log).await.is_none();
        // Or its committer would open the log a second time, and wait for no turn.
        if is_mine && !writer.logs().has_read(log) {
            Box::pin(self.reads.open(log)).await;
        }
        let delivery = &Delivery::default();
        let answer = match request {
            Request::Coordinate(txn) => {
                Box::pin(self.coordinate(txn, place, forwarded, delivery)).await
            }
            _ if is_mine => self.router.inbox().submit(writer, log, request, delivery).await,
            _ => writer.submit(log, request, delivery).await,
        };
        match answer {
            // Such a log takes no withdrawal, so its writer could not find out that nothing was saved.
            Err(Error::Corrupt { key, problem }) if !delivery.cancel() => {
                Ok(Reply::Corrupt { key, problem })
            }
            answer => answer.map(Reply::Answer),
        }
    }

    /// Makes the looks that a quiet log needs before a claim. Once its part has been sent, every
    /// transaction behind that would wait for them. A failure is met again later.
    async fn prepare_for_part(&self, log: LogId) {
        if !self.relays.is_owner(log) {
            return;
        }
        if !self.writer.logs().has_read(log) {
            self.reads.open(log).await;
        }
        let log = self.writer.logs().log(log);
        if let Some(head) = log.cached() {
            let _ = log.recheck_for_claim(log.needed(&head)).await;
        }
    }

    /// Proves the rights that other relays will want for a transaction's parts. Otherwise one part
    /// would hold up its table while the next waited for that. A failure is met again later.
    async fn prove_parts(&self, txn: &Transaction) {
        let prove = async |log: LogId| {
            let owner = self.relays.owner(log).await?;
            self.relays.prove_all(&owner, &[log]).await.ok()
        };
        join_all(txn.writes.iter().map(|(table, ..)| prove((*table).into()))).await;
    }

    /// The lake log's relay coordinates all transactions. That puts their parts in the same order in
    /// every table, and leaves a frozen writer holding nothing up.
    async fn coordinate(
        &self,
        txn: Transaction,
        place: Place,
        forwarded: bool,
        delivery: &Delivery,
    ) -> Result<Answer> {
        // A writer may have given up on that relay too soon.
        if !forwarded
            && self.relays.owner(LogId::Lake).await.is_some()
            && let Answer::Coordinated(ending) =
                self.writer.submit(LogId::Lake, Request::Coordinate(txn.clone()), delivery).await?
            && (ending.is_some() || txn.is_hollow())
        {
            return Ok(Answer::Coordinated(ending));
        }
        Box::pin(join(self.writer.recheck_logs(&txn), self.prove_parts(&txn))).await.0?;
        // From here on, a part may be placed.
        let _ = delivery.send();
        let work = self.writer.take_turn_to_coordinate(txn).await;
        // A task of its own, so that a writer who hangs up leaves no part undecided.
        let ending = self.writer.spawn(async move {
            let _place = place;
            work.await
        });
        let stopped = |_| Error::Unavailable("the relay is stopping".to_owned());
        Ok(Answer::Coordinated(ending.await.map_err(stopped)??))
    }
}

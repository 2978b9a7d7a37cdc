//! One run: found the tables, work through a storm, show progress in the calm, read everything.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use ledgerline_bucket::Bucket;
use ledgerline_commit::Writer;
use ledgerline_format::{Error, Result, layout};
use ledgerline_log::Target;
use ledgerline_relay::{Relay, Router, Via};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, timeout};

use crate::actors::{Client, collect_stats};
use crate::check::{Checker, erased};
use crate::plan::{millis, seconds};
use crate::rows::EVERY_KEY;
use crate::world::{Process, Role, World, nemesis};

/// How long after the last fault has ended each process may take to finish its work. What it was
/// doing then may first have to run into a timeout of up to a minute.
const PROGRESS: Duration = seconds(120);
/// How many of a table's last versions the audit reads, beside one in each four before them.
const AUDITED: u64 = 4;
/// Longer than any table's retention, and than the lake log's.
const ERASURE_PAUSE: Duration = seconds(900);

/// What a client does all its life.
#[derive(Clone, Copy)]
enum Job {
    Write { callers: u64 },
    Merge,
    Compact,
    Resolve,
    Straggle,
    Redo,
    Restore,
    Define,
    Grant,
    Pad,
    Rename,
    Undrop,
    Read,
    Crowd,
    Subscribe,
    Clean,
}

pub async fn play(world: &Arc<World>) {
    let founder = Process::start(world, Role::Writer(Via::Direct));
    let found = async {
        let client = Client::new(&founder);
        client.found_banks().await?;
        if world.plan.subscribers > 0 { client.name_subscriber().await } else { Ok(()) }
    };
    if let Err(error) = found.await {
        return world.violate(Checker::Progress, format!("with no fault at all: {error}"));
    }
    founder.stop();

    nemesis::unleash(world);
    let plan = &world.plan;
    // Now and then two relays believe that they have the same address.
    let address = |at| if world.dice.chance(0.1) { 0 } else { at };
    let addresses = Vec::from_iter((0..plan.relays).map(address));
    let relays = Vec::from_iter(addresses.iter().map(|&at| {
        let is_shared = addresses.iter().filter(|other| **other == at).count() > 1;
        spawn_local(keep_relay(world.clone(), at, is_shared))
    }));
    let clients = (plan.writers.iter())
        .map(|&(via, callers)| (Role::Writer(via), Job::Write { callers }))
        .chain(plan.mergers.iter().map(|&via| (Role::Writer(via), Job::Merge)))
        .chain(plan.compactors.iter().map(|&via| (Role::Writer(via), Job::Compact)))
        .chain(plan.resolvers.iter().map(|&via| (Role::Writer(via), Job::Resolve)))
        .chain(plan.stragglers.iter().map(|&via| (Role::Writer(via), Job::Straggle)))
        .chain(plan.redoers.iter().map(|&via| (Role::Writer(via), Job::Redo)))
        .chain(plan.restorer.map(|via| (Role::Writer(via), Job::Restore)))
        .chain(plan.definers.iter().map(|&via| (Role::Writer(via), Job::Define)))
        .chain(plan.granters.iter().map(|&via| (Role::Writer(via), Job::Grant)))
        .chain(plan.padder.map(|via| (Role::Writer(via), Job::Pad)))
        .chain(plan.renamer.map(|via| (Role::Writer(via), Job::Rename)))
        .chain(plan.undroppers.iter().map(|&via| (Role::Writer(via), Job::Undrop)))
        .chain((0..plan.readers).map(|_| (Role::Reader, Job::Read)))
        .chain((0..plan.crowds).map(|_| (Role::Reader, Job::Crowd)))
        .chain((0..plan.subscribers).map(|_| (Role::Writer(Via::Auto), Job::Subscribe)))
        .chain((0..plan.cleaners).map(|_| (Role::Cleaner, Job::Clean)));
    let clients = clients.map(|(role, job)| spawn_local(keep(world.clone(), role, job)));
    let mut clients: Vec<_> = clients.collect();
    nemesis::rage(world).await;

    let limit = nemesis::aftermath(world) + PROGRESS;
    if timeout(limit, join_all(&mut clients)).await.is_err() {
        let stuck = world.living().into_iter().filter(|p| !matches!(p.role, Role::Relay(_)));
        let stuck = Vec::from_iter(stuck);
        world.violate(Checker::Progress, format!("{stuck:?} not done {limit:?} after the storm"));
    }
    if plan.crowds > 0 {
        let copier = Client::new(&Process::start(world, Role::Writer(Via::Auto)));
        if timeout(limit, insist(&copier, || Box::pin(copier.meet_a_copy()))).await.is_err() {
            world.violate(Checker::Progress, "a copy of the lake was never read".to_owned());
        }
    }
    clients.iter().chain(&relays).for_each(JoinHandle::abort);
    world.living().iter().for_each(|process| process.stop());
    // Whatever is still on its way to the bucket gets there before the audit.
    sleep(nemesis::aftermath(world)).await;
    match timeout(PROGRESS, audit(world)).await {
        Ok(Ok(())) => {}
        Ok(Err(error)) => world.violate(Checker::Progress, format!("the audit failed: {error}")),
        Err(_) => world.violate(Checker::Progress, "the audit never ended".to_owned()),
    }
    if timeout(ERASURE_PAUSE * 4, erase(world)).await.is_err() {
        world.violate(Checker::Progress, "the last cleanup never ended".to_owned());
    }
    // These come last, because each leaves a table that no cleaner of this release may clean.
    let laggard = Client::new(&Process::start(world, Role::Writer(Via::Direct)));
    match timeout(PROGRESS, laggard.meet_a_later_release()).await {
        Ok(Ok(())) => laggard.process.stop(),
        failure => world.violate(Checker::Progress, format!("a later release gave {failure:?}")),
    }
    let loser = Client::new(&Process::start(world, Role::Writer(Via::Direct)));
    match timeout(PROGRESS, loser.meet_a_lost_segment()).await {
        Ok(Ok(())) => loser.process.stop(),
        failure => world.violate(Checker::Progress, format!("a lost segment gave {failure:?}")),
    }
    if plan.crowds > 0 {
        rival_a_relay(world).await;
    }
    if plan.loses_more {
        lose_more(world).await;
    }
}

async fn rival_a_relay(world: &Arc<World>) {
    let relay = spawn_local(keep_relay(world.clone(), 0, false));
    sleep(seconds(10)).await;
    let reader = Client::new(&Process::start(world, Role::Writer(Via::Auto)));
    let limit = PROGRESS * 4 + (world.plan.settings.retention + world.plan.settings.grace) * 2;
    match timeout(limit, Box::pin(reader.meet_a_relays_rival())).await {
        Ok(Ok(())) => {}
        failure => world.violate(Checker::Progress, format!("a relay's rival gave {failure:?}")),
    }
    relay.abort();
    world.living().iter().for_each(|process| process.stop());
}

async fn lose_more(world: &Arc<World>) {
    let loser = Client::new(&Process::start(world, Role::Writer(Via::Direct)));
    let losses = async {
        Box::pin(loser.meet_a_lost_old_version()).await?;
        Box::pin(loser.meet_a_summary_of_a_lost_segment()).await?;
        Box::pin(loser.meet_a_lost_verdict()).await
    };
    match timeout(PROGRESS * 4, losses).await {
        Ok(Ok(())) => {}
        failure => world.violate(Checker::Progress, format!("more losses gave {failure:?}")),
    }
}

/// Lets every old version expire, cleans up, and looks at what is left.
async fn erase(world: &Arc<World>) {
    let cleaner = Client::new(&Process::start(world, Role::Cleaner));
    let options = ledgerline_cleanup::Options { dry_run: false, full: true, trust_clock: false };
    for table in cleaner.banks().into_iter().filter(|_| world.plan.is_keyed) {
        let resolver = Client::new(&Process::start(world, Role::Writer(Via::Direct)));
        insist(&resolver, || resolver.resolve_keys(table)).await;
        resolver.process.stop();
    }
    let mut hints = Vec::new();
    for key in cleaner.banks().into_iter().map(|table| layout::hint(table.into())) {
        let hint = world.store.get(&key, None).await.ok().flatten();
        hints.extend(hint.map(|hint| (key, hint.bytes)));
    }
    world.history().last_cleanup = world.now();
    // The lake log is checkpointed by one run, and trimmed by a later one.
    for _ in 0..2 {
        // A cleaner whose clock is slow is late by as much, and no more.
        sleep(ERASURE_PAUSE + world.plan.hazards.skew).await;
        let vacuum = || ledgerline_cleanup::vacuum_lake(&cleaner.writer, options, |_, _| {});
        insist(&cleaner, || vacuum().map_ok(drop)).await;
    }
    erased(world, &cleaner.banks()).await;
    // A paused committer's summary may land after the last checkpoint. A routine run must erase it.
    for (key, hint) in hints {
        let _ = world.store.put(&key, hint).await;
    }
    let vacuum = || ledgerline_cleanup::vacuum_lake(&cleaner.writer, Default::default(), |_, _| {});
    insist(&cleaner, || vacuum().map_ok(drop)).await;
    cleaner.process.stop();
    erased(world, &cleaner.banks()).await;
}

/// Collects a process's counts however it ends.
struct Meter(Arc<World>, Writer, Arc<Router>);

impl Drop for Meter {
    fn drop(&mut self) {
        collect_stats(&self.0, &self.1, &self.2);
    }
}

/// Counts what a relay has passed on, however it ends.
struct Passed(Arc<World>, Arc<Relay>);

impl Drop for Passed {
    fn drop(&mut self) {
        let [heads, commits] = self.1.passed_on();
        self.0.add("relay: passed on a head", heads);
        self.0.add("relay: passed on commits", commits);
    }
}

/// Restarts a client until one lives to see the calm, and does its work there.
async fn keep(world: Arc<World>, role: Role, job: Job) {
    loop {
        let process = Process::start(&world, role);
        let client = Client::new(&process);
        let _meter = Meter(world.clone(), client.writer.clone(), client.router.clone());
        tokio::select! {
            biased;
            () = process.crashed.cancelled() => {}
            () = live(&client, job) => return process.stop(),
        }
        sleep(world.dice.span(seconds(2))).await;
    }
}

async fn live(client: &Client, job: Job) {
    match job {
        Job::Merge => client.keep_merging().await,
        Job::Compact => client.keep_compacting().await,
        Job::Resolve => client.keep_resolving().await,
        Job::Redo => client.keep_redoing().await,
        Job::Straggle => client.keep_straggling().await,
        Job::Restore => client.keep_restoring().await,
        Job::Define => client.keep_defining().await,
        Job::Grant => client.keep_granting().await,
        Job::Pad => client.keep_padding().await,
        Job::Rename => client.keep_renaming().await,
        Job::Undrop => client.keep_undropping().await,
        Job::Read => {
            futures::join!(client.read(), client.read_together());
            insist(client, || client.read_cut(client.banks(), Target::Latest)).await;
        }
        Job::Crowd => Box::pin(client.read_in_crowds()).await,
        Job::Subscribe => {
            Box::pin(client.keep_subscribing()).await;
            insist(client, || Box::pin(client.follow_by_name())).await;
        }
        Job::Clean => {
            client.clean().await;
            insist(client, || client.clean_lake(ledgerline_cleanup::Options::default())).await;
        }
        Job::Write { callers } => {
            join_all((0..callers).map(|_| client.write())).await;
            insist(client, || client.write_everywhere()).await;
        }
    }
}

async fn insist<F: Future<Output = Result<()>>>(client: &Client, work: impl Fn() -> F) {
    while client.excuse(work().await).is_none() {
        sleep(seconds(1)).await;
    }
}

async fn keep_relay(world: Arc<World>, address: u64, is_shared: bool) {
    loop {
        let process = Process::start(&world, Role::Relay(address));
        let relay = process.open_relay(address);
        let _meter = Meter(world.clone(), relay.writer().clone(), relay.router().clone());
        let _passed = Passed(world.clone(), relay.clone());
        tokio::select! {
            biased;
            () = process.crashed.cancelled() => {}
            error = relay.run() => {
                // Only a relay that shares its address may make way for the other.
                let makes_way = is_shared && matches!(error, Error::AlreadyExists(_));
                if process.has_served.load(Relaxed) && !makes_way {
                    world.violate(Checker::Progress, format!("a relay was ended by {error}"));
                }
                process.stop();
            }
        }
        sleep(millis(50) + world.dice.span(seconds(3))).await;
    }
}

/// With nothing but the bucket left, settles every unknown outcome and reads every table.
async fn audit(world: &Arc<World>) -> Result<()> {
    let resolver = Client::new(&Process::start(world, Role::Writer(Via::Direct)));
    // There may be a thousand, so they are not asked after one by one.
    let unknown = std::mem::take(&mut world.history().unknown);
    join_all(unknown.iter().map(|write| insist(&resolver, || resolver.resolve_write(*write))))
        .await;
    world.history().known.extend(unknown);
    let (known, records) = {
        let history = world.history();
        (history.known.clone(), history.unknown_records.clone())
    };
    join_all(known.iter().map(|write| insist(&resolver, || resolver.resolve_write(*write)))).await;
    join_all(records.iter().map(|id| insist(&resolver, || resolver.resolve_record(*id)))).await;
    if world.plan.subscribers > 0 {
        insist(&resolver, || resolver.unsubscribe()).await;
    }
    // The auditor may not write, and must find the versions of such parts all the same (R21).
    for log in resolver.banks().into_iter().map(|table| resolver.logs.log(table)) {
        if log.refresh().await?.state.open_parts().next().is_some() {
            world.count("open part: left at the end");
        }
    }
    resolver.process.stop();

    let auditor = Client::new(&Process::start(world, Role::Reader));
    let (banks, scratch) = (auditor.banks(), world.history().scratch.clone());
    let pinned = Vec::from_iter(world.history().pins.iter().flat_map(|pin| pin.versions.clone()));
    for (table, version) in pinned {
        auditor.excuse(auditor.read_table(table, Target::Version(version), EVERY_KEY).await);
    }
    auditor.read_cut(banks.clone(), Target::Latest).await?;
    for table in scratch {
        auditor.excuse(auditor.read_table(table, Target::Latest, EVERY_KEY).await);
    }
    let verifier = Client::new(&Process::start(world, Role::Verifier));
    for table in banks {
        verifier.verify(table).await?;
        let head = auditor.logs.settled(&auditor.logs.log(table)).await?;
        let (oldest, newest) = (head.state.fence.oldest, head.state.table.mark.version);
        match auditor.list_history(table, oldest + 1..=newest).await {
            Ok(()) | Err(Error::Expired(_)) => {}
            Err(error) => return Err(error),
        }
        let is_audited =
            |version: &u64| version + AUDITED > newest || (version - oldest).is_multiple_of(4);
        let reads = (oldest..=newest).filter(is_audited).map(Target::Version);
        let reads = reads.map(|target| auditor.read_table(table, target, EVERY_KEY));
        join_all(reads).await.into_iter().collect::<Result<()>>()?;
    }
    verifier.process.stop();
    auditor.process.stop();
    Ok(())
}

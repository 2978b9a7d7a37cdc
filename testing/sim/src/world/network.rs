//! Calls to relays, which may be lost, held up or delivered twice.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::OptionFuture;
use ledgerline_relay::{Member, Network, Unreachable};
use tokio::time::{Instant, sleep};

use super::{Process, Role};
use crate::plan::millis;

/// How exposed a call is to faults, beside a write. Most calls are pings.
const EXPOSURE: f64 = 0.1;

#[async_trait]
impl Network for Process {
    async fn call(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.send(to, Call { bytes: call, is_writers: true }).await
    }

    async fn call_as_reader(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let sent = Instant::now();
        let reply = self.send(to, Call { bytes: call, is_writers: false }).await?;
        self.world.count("relay: answered a reader");
        self.world.add("relay: answered a reader late", (sent.elapsed() > millis(500)).into());
        Ok(reply)
    }
}

#[derive(Clone)]
struct Call {
    bytes: Bytes,
    is_writers: bool,
}

impl Process {
    async fn send(&self, to: &Member, call: Call) -> Result<Bytes, Unreachable> {
        let (world, rate) = (&self.world, self.world.plan.hazards.bad_calls);
        let broken =
            |may_have_arrived| Unreachable { reason: "simulated".into(), may_have_arrived };
        if !self.runs(EXPOSURE).await {
            return pending().await;
        }
        sleep(millis(1)).await;
        let mut listeners = world.living();
        listeners.retain(|other| to.address.parse().is_ok_and(|at| other.role == Role::Relay(at)));
        let Some(relay) = world.dice.pick(&listeners) else { return Err(broken(false)) };
        if is_severed(self, &relay) {
            return pending().await;
        }
        if relay.public_key() != to.public_key {
            return Err(broken(true));
        }
        if world.strikes(rate) {
            world.count("fault: call delivered late");
            let (relay, call, delay) = (relay.clone(), call.clone(), world.fault_span());
            tokio::spawn(async move {
                sleep(delay).await;
                serve(relay, call).await
            });
            if world.dice.chance(0.5) {
                return Err(broken(true));
            }
        }
        world.repeat("fault: call repeated", |world| {
            let call = call.clone();
            async move {
                let mut relays = world.living();
                relays.retain(|process| matches!(process.role, Role::Relay(_)));
                OptionFuture::from(world.dice.pick(&relays).map(|relay| serve(relay, call))).await;
            }
        });
        // A server may or may not notice that its caller has hung up.
        let serving = serve(relay.clone(), call);
        let reply = match world.dice.chance(0.5) && world.is_stormy() {
            true => tokio::spawn(serving).await.ok().flatten(),
            false => serving.await,
        };
        sleep(millis(1)).await;
        if is_severed(&relay, self) || !self.runs(EXPOSURE).await {
            return pending().await;
        }
        reply.filter(|_| !world.strikes(rate)).ok_or_else(|| broken(true))
    }
}

fn is_severed(from: &Process, to: &Process) -> bool {
    let mute = from.troubles.lock().mute;
    mute.max(to.troubles.lock().deaf) > Instant::now()
}

async fn serve(process: Arc<Process>, call: Call) -> Option<Bytes> {
    let relay = process.relay.get()?.upgrade()?;
    process.has_served.fetch_or(relay.is_ready(), Relaxed);
    let serving = async {
        process.stall(EXPOSURE).await;
        process.runs(EXPOSURE).await.then_some(())?;
        let reply = match call.is_writers {
            true => relay.serve(&call.bytes).await,
            false => relay.serve_reader(&call.bytes).await,
        };
        process.runs(EXPOSURE).await.then_some(reply)
    };
    process.crashed.run_until_cancelled(serving).await?
}

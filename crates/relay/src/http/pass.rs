//! Proof that a caller may write to a log, or to the whole lake, with no secret to hand out.
//!
//! A writer makes up a key pair and writes an empty object named by the public key, in the folder of
//! what it means to write to. The relay admits whoever [seals](super::seal) a call with a pair whose
//! object exists and is recent. A reader can list the public keys but not use them, and a writer whose
//! credentials are revoked is shut out when its pass runs out.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Error, Result, Time, codec, layout};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::seal::{Identity, PublicKey};
use crate::{Call, PASS_LIFETIME, Scope};

/// Keeps strangers from turning the relay's bucket budget against it.
const CHECKS_AT_ONCE: usize = 256;

fn folder(scope: Scope) -> String {
    layout::passes(scope) + "write/"
}

fn key(scope: Scope, holder: PublicKey) -> String {
    let name = hex::encode(holder);
    format!("{}{}/{name}", folder(scope), &name[..1])
}

type Written = Shared<BoxFuture<'static, Result<()>>>;

/// A key pair, and the passes that have been written for it.
pub struct Holder {
    objects: Objects,
    pub identity: Identity,
    pub made: Instant,
    passes: Mutex<HashMap<Scope, Written>>,
}

impl Holder {
    /// Begins to write a pass for the whole lake.
    pub fn new(objects: &Objects) -> Arc<Self> {
        let (objects, identity, made) = (objects.clone(), Identity::generate(), Instant::now());
        let holder = Self { objects, identity, made, passes: Mutex::default() };
        drop(holder.pass(None, false));
        Arc::new(holder)
    }

    /// Sees that it has the passes for an encoded call, and returns the scope of one of them.
    /// Fails with `Denied` if the bucket refuses it any.
    pub async fn cover(&self, call: &[u8]) -> Result<Scope> {
        match self.pass(None, false).await {
            Err(Error::Denied(_)) => {}
            whole => return whole.map(|()| None),
        }
        let call = codec::decode::<Call>(call).ok();
        let logs = call.as_ref().map(Call::logs).unwrap_or_default();
        // Any other call has another way, and may be for a table that this process only reads.
        let insists = matches!(call, Some(Call::Submit { .. }));
        try_join_all(logs.iter().map(|log| self.pass(Some(*log), insists))).await?;
        let aimless = || Error::InvalidInput("the call is for no log".to_owned());
        logs.first().copied().map(Some).ok_or_else(aimless)
    }

    fn pass(&self, scope: Scope, insists: bool) -> Written {
        let mut passes = self.passes.lock();
        // Being refused the whole lake only makes it write more passes, so that is believed at once,
        // and remembered. Whatever else has failed is tried again.
        let stands = |pass: &&Written| match pass.peek() {
            Some(Err(error)) => scope.is_none() && matches!(error, Error::Denied(_)),
            _ => true,
        };
        if let Some(pass) = passes.get(&scope).filter(stands) {
            return pass.clone();
        }
        let objects = self.objects.clone();
        let objects = if insists { objects } else { objects.tentative() };
        let key = key(scope, self.identity.public_key());
        let pass = async move { objects.put(&key, Bytes::new(), Hedging::Copies(2)).await };
        let pass = pass.boxed().shared();
        tokio::spawn(pass.clone());
        passes.insert(scope, pass.clone());
        pass
    }
}

/// Checks passes.
pub struct Gate {
    objects: Objects,
    /// When each pass that has been checked runs out.
    admitted: Mutex<HashMap<(Scope, PublicKey), Time>>,
    checking: Semaphore,
}

impl Gate {
    pub fn new(objects: Objects) -> Self {
        Self { objects, admitted: Mutex::default(), checking: Semaphore::new(CHECKS_AT_ONCE) }
    }

    pub async fn admits(&self, scope: Scope, holder: PublicKey) -> Result<bool> {
        if let Some(expires) = self.admitted.lock().get(&(scope, holder)) {
            return Ok(self.objects.now() < *expires);
        }
        let _turn = self.checking.acquire().await;
        let Some(pass) = self.objects.get(&key(scope, holder), None, Hedging::Prompt).await? else {
            return Ok(false);
        };
        let expires = pass.modified + PASS_LIFETIME;
        self.admitted.lock().insert((scope, holder), expires);
        Ok(self.objects.now() < expires)
    }

    /// Forgets and deletes the passes that have run out.
    pub async fn tidy(&self) -> Result<()> {
        let (now, mut scopes) = (self.objects.now(), BTreeSet::from([None]));
        self.admitted.lock().retain(|(scope, _), expires| {
            scopes.insert(*scope);
            now < *expires
        });
        for scope in scopes {
            let mut page = self.objects.list(&folder(scope), None).await?;
            while let Some(last) = page.last().map(|last| last.key.clone()) {
                let old = page.into_iter().filter(|pass| pass.modified + PASS_LIFETIME < now);
                self.objects.delete(&old.map(|pass| pass.key).collect::<Vec<_>>()).await?;
                page = self.objects.list(&folder(scope), Some(&last)).await?;
            }
        }
        Ok(())
    }
}

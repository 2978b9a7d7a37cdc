//! Proof that a caller may read a log, or the whole lake: a secret that lies in the same folder.
//!
//! Relays write the secrets, and replace each after an hour. So a reader whose credentials are revoked
//! is shut out within that time.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Error, LogId, Result, Time, layout};
use ledgerline_log::{Logs, Rounds};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::sync::OnceCell;

use crate::{PASS_LIFETIME, Scope};

const SECRET_BYTES: usize = 32;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ReadPass {
    pub scope: Scope,
    /// Empty if the reader found none. Showing that has a relay write one.
    pub secret: Bytes,
}

fn key(scope: Scope) -> String {
    layout::passes(scope) + "read"
}

/// The passes that a reader holds.
#[derive(Debug)]
pub(super) struct Wallet {
    objects: Objects,
    /// None if the bucket has refused it the pass for the whole lake, which it does not ask for again.
    held: Mutex<BTreeMap<Scope, Arc<OnceCell<Option<ReadPass>>>>>,
}

impl Wallet {
    pub fn new(objects: Objects) -> Self {
        let objects = objects.tentative();
        Self { objects, held: Mutex::default() }
    }

    /// A pass for this log, unless the bucket refuses it.
    pub async fn pass_for(&self, log: LogId) -> Result<Option<ReadPass>> {
        match self.pass(None).await? {
            None => self.pass(Some(log)).await,
            whole => Ok(whole),
        }
    }

    pub async fn pass(&self, scope: Scope) -> Result<Option<ReadPass>> {
        let held = self.held.lock().entry(scope).or_default().clone();
        let fetch = async || match self.objects.get(&key(scope), None, Hedging::Normal).await {
            Ok(found) => {
                Ok(Some(ReadPass { scope, secret: found.map(|it| it.bytes).unwrap_or_default() }))
            }
            Err(Error::Denied(_)) if scope.is_none() => Ok(None),
            Err(error) => Err(error),
        };
        match held.get_or_try_init(fetch).await {
            Err(Error::Denied(_)) => Ok(None),
            pass => pass.cloned(),
        }
    }

    /// Drops a pass that a relay has refused.
    pub fn discard(&self, pass: &ReadPass) {
        self.held.lock().retain(|_, held| held.get().and_then(Option::as_ref) != Some(pass));
    }
}

/// Checks read passes, and writes their secrets.
#[derive(Debug)]
pub(super) struct Secrets {
    logs: Logs,
    scopes: Mutex<BTreeMap<Scope, Arc<Known>>>,
}

#[derive(Debug, Default)]
struct Known {
    /// The secret last seen, and when it runs out.
    secret: Mutex<Option<(ReadPass, Time)>>,
    lookups: Rounds<()>,
}

impl Secrets {
    pub fn new(logs: Logs) -> Self {
        Self { logs, scopes: Mutex::default() }
    }

    /// Whether this pass is good for this log. If not, one that is can be had from the bucket.
    pub async fn admits(&self, pass: &ReadPass, log: LogId) -> Result<bool> {
        if pass.scope.is_some_and(|only| only != log) {
            return Ok(false);
        }
        let is_good =
            || self.in_force(pass.scope).is_some_and(|it| it.secret.ct_eq(&pass.secret).into());
        if is_good() {
            return Ok(true);
        }
        self.look_up(pass.scope).await?;
        Ok(is_good())
    }

    /// Sees that the whole lake has a secret, so that no reader has to ask twice.
    pub async fn prepare(&self) -> Result<()> {
        if self.in_force(None).is_some() { Ok(()) } else { self.look_up(None).await }
    }

    fn in_force(&self, scope: Scope) -> Option<ReadPass> {
        let (pass, until) = self.scopes.lock().get(&scope)?.secret.lock().clone()?;
        (self.logs.objects().now() < until).then_some(pass)
    }

    async fn look_up(&self, scope: Scope) -> Result<()> {
        let known = self.scopes.lock().entry(scope).or_default().clone();
        let (logs, seen) = (self.logs.clone(), known.clone());
        let looked = known.lookups.join(async move {
            let secret = read_or_renew(&logs, scope).await?;
            *seen.secret.lock() = secret;
            Ok(())
        });
        let looked = looked.await;
        // Anyone may name a table that does not exist.
        if known.secret.lock().is_none() {
            self.scopes.lock().remove(&scope);
        }
        looked
    }
}

/// The secret that is in force. If there is none it writes one, which counts once it has been read
/// back: another relay may be doing the same.
async fn read_or_renew(logs: &Logs, scope: Scope) -> Result<Option<(ReadPass, Time)>> {
    let (objects, key) = (logs.objects(), key(scope));
    objects.prepare_to_stamp().await?;
    let read = async || {
        let found = objects.get(&key, None, Hedging::Prompt).await?;
        let found = found.filter(|it| it.bytes.len() == SECRET_BYTES);
        let pass =
            found.map(|it| (ReadPass { scope, secret: it.bytes }, it.modified + PASS_LIFETIME));
        Ok::<_, Error>(pass.filter(|(_, until)| objects.now() < *until))
    };
    if let Some(secret) = read().await? {
        return Ok(Some(secret));
    }
    if let Some(log @ LogId::Table(_)) = scope
        && !logs.latest(&logs.log(log)).await?.state.table.exists()
    {
        return Ok(None);
    }
    let secret = (0..SECRET_BYTES / 8).flat_map(|_| objects.env().random().to_le_bytes());
    objects.put(&key, secret.collect(), Hedging::Normal).await?;
    read().await
}

/// Shows no secret.
impl std::fmt::Debug for ReadPass {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("ReadPass").field("scope", &self.scope).finish_non_exhaustive()
    }
}

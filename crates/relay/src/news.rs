//! How writers are told which relays answer.
//!
//! Writers are too many to ping a relay many times a second, and each would find out only by waiting
//! on a call of its own. Relays are few, so [they do the pinging](crate::lookout). A writer keeps a
//! call open to two of them, which is answered when a peer comes or goes. It then leaves a silent relay
//! before it has lost any time there, and the relay that it turns to knows not to pass its requests back.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{Member, Network, Relays};

/// A writer asks so many relays for news of the others. One of them may be the one that fails.
const INFORMANTS: usize = 2;
/// How often it replaces those that have stopped telling.
const CHOOSE_EVERY: Duration = Duration::from_secs(1);
/// It stops asking once it has made no commit for about this long.
const LISTEN_FOR: Duration = Duration::from_secs(60);
/// A relay that lives answers a ping sooner than this, unless it is far away.
const LISTEN_AFTER: Duration = Duration::from_millis(30);

/// The relays that one of them takes to be well, by their [ids](Member::id).
///
/// A relay tells only what it has found itself, so no rumour can circle.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct News(pub(super) BTreeSet<u64>);

/// The relays that a writer asks for news.
#[derive(Debug, Default)]
pub(super) struct Informants {
    calls: BTreeMap<Member, AbortOnDropHandle<()>>,
    chosen: Option<Instant>,
}

impl Relays {
    /// Makes sure that a writer will be told when a relay fails, or a new one starts.
    pub(super) fn keep_informed(self: &Arc<Self>) {
        let informants = &mut *self.informants.lock();
        if self.is_one() || informants.chosen.is_some_and(|at| at.elapsed() < CHOOSE_EVERY) {
            return;
        }
        informants.chosen = Some(Instant::now());
        let mut others = self.listed();
        informants.calls.retain(|relay, call| others.contains(relay) && !call.is_finished());
        others.retain(|relay| !informants.calls.contains_key(relay) && !self.is_suspect(relay));
        while informants.calls.len() < INFORMANTS && !others.is_empty() {
            let relay = others.swap_remove(self.objects.env().random() as usize % others.len());
            let call = listen(Arc::downgrade(self), self.network.clone(), relay.clone());
            informants.calls.insert(relay, AbortOnDropHandle::new(tokio::spawn(call)));
        }
    }

    /// Whether another relay would tell this process if `relay` failed.
    pub(super) fn would_be_told_of(&self, relay: &Member) -> bool {
        let calls = &self.informants.lock().calls;
        calls
            .iter()
            .any(|(other, call)| other != relay && !call.is_finished() && !self.is_suspect(other))
    }

    /// Pings a relay. If the answer is slow, listens to another meanwhile.
    /// A reader may make one call in a minute, which is too few to keep informed for.
    pub(super) async fn ping_and_listen(self: &Arc<Self>, relay: &Member) {
        let listen = async {
            sleep(LISTEN_AFTER).await;
            let mut others = self.listed();
            others.retain(|other| other != relay && !self.is_suspect(other));
            let choice = (self.objects.env().random() as usize).checked_rem(others.len());
            let (informant, mut last) = (&others[choice?], self.well());
            while !self.would_be_told_of(relay) {
                let news = self.network.news(informant, &last).await?;
                self.hear(informant, &last, &news);
                last = news;
            }
            None::<Infallible>
        };
        tokio::select! {
            biased;
            health = self.network.health(relay) => {
                health.inspect(|health| self.contact(relay).note_ping(*health));
            }
            Some(never) = listen => match never {},
        }
    }

    /// Follows a change in what a relay thinks of its peers.
    ///
    /// That is no proof, as two relays may only be cut off from each other. So one is trusted again
    /// if it answers a ping, and a suspect is not believed, which could leave no relay at all.
    fn hear(self: &Arc<Self>, informant: &Member, last: &News, news: &News) {
        let listed = self.listed();
        for relay in listed.iter().filter(|_| !self.is_suspect(informant)) {
            let was_well = last.0.contains(&relay.id());
            if news.0.contains(&relay.id()) != was_well {
                self.set_suspect(relay, was_well);
            }
        }
        if news.0.iter().any(|id| listed.iter().all(|relay| relay.id() != *id)) {
            self.reread_roster();
        }
    }
}

/// Takes in the news that `informant` has, for as long as this process goes on committing.
async fn listen(relays: Weak<Relays>, network: Arc<dyn Network>, informant: Member) {
    let Some(mut last) = relays.upgrade().map(|relays| relays.well()) else { return };
    while let Some(news) = network.news(&informant, &last).await
        && let Some(relays) = relays.upgrade()
        && relays.informants.lock().chosen.is_some_and(|at| at.elapsed() < LISTEN_FOR)
    {
        relays.hear(&informant, &last, &news);
        last = news;
    }
}

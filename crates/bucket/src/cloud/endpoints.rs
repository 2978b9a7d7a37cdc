//! Spreads requests over a store's endpoints, and steers them away from any that is in trouble.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::ops::Deref;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::Failure;

/// How long an endpoint is avoided after a failure or a refusal. If all are, they take turns.
const PENALTY: Duration = Duration::from_secs(1);
/// An endpoint that owes answers and has given none for this long is avoided until it does.
const SILENCE: Duration = Duration::from_millis(400);
/// One whose quick requests take this long on average, and [`SLOWER`] times another's, is slow.
const SLOW: Duration = Duration::from_millis(100);
const SLOWER: u32 = 3;
/// How long a slow one is avoided. Then its next answers show whether it still is.
const SLOW_PENALTY: Duration = Duration::from_secs(5);

/// How many requests at once go to one endpoint before the next is used.
const SHARE: usize = 4;
/// With so many under way, and one for every other endpoint, a handle has connections to all anyway.
const BUSY: usize = 16;
/// How many of an endpoint's latest failures are remembered by key.
const FAILURES_KEPT: usize = 64;

/// Interchangeable ways to reach one store.
pub struct Endpoints<T> {
    clients: Vec<T>,
    home: usize,
    /// What comes before a key in the path of its request.
    prefix: String,
    health: Mutex<Vec<Health>>,
}

/// The hash of a key. A relay has a thousand requests under way, and one lock for them all.
type Key = u64;

#[derive(Clone, Default)]
struct Health {
    /// How many requests are under way, for each key and in all.
    owed: HashMap<Key, usize>,
    all_owed: usize,
    /// Since when it has owed an answer and given none.
    quiet_since: Option<Instant>,
    failed: Option<Instant>,
    /// The mean time of its last few quick requests, and when that was found to be slow.
    pace: Duration,
    was_slow: Option<Instant>,
    /// The keys whose requests it failed and no endpoint has answered since, and whether it refused.
    failures: VecDeque<(Key, bool)>,
}

impl Health {
    fn owes(&self, key: Key) -> bool {
        self.owed.contains_key(&key)
    }

    fn has_had(&self, key: Key) -> bool {
        self.owes(key) || self.failures.iter().any(|(failed, _)| *failed == key)
    }

    fn has_refused(&self, key: Key) -> bool {
        self.failures.iter().any(|(failed, refused)| *refused && *failed == key)
    }
}

impl<T> Endpoints<T> {
    /// `clients` must not be empty. `start` keeps many processes from all beginning with the first.
    pub fn new(clients: Vec<T>, start: u64) -> Self {
        let (health, prefix) = (Mutex::new(vec![Health::default(); clients.len()]), String::new());
        Self { home: start as usize % clients.len(), prefix, health, clients }
    }

    /// For keys that follow `prefix`, which begins with the bucket's name.
    pub fn under(self, prefix: &str) -> Self {
        Self { prefix: prefix.to_owned(), ..self }
    }

    pub fn all(&self) -> &[T] {
        &self.clients
    }

    /// The first of the best endpoints, so that a quiet process keeps one connection and not one to
    /// each. A busy one spreads out by key, and a copy of a request goes where its twin is not.
    pub fn choose(&self, key: &str) -> Visit<'_, T> {
        self.choose_by(key, SHARE)
    }

    /// For a transfer that keeps an endpoint busy by itself.
    pub fn choose_idlest(&self, key: &str) -> Visit<'_, T> {
        self.choose_by(key, 1)
    }

    fn choose_by(&self, key: &str, share: usize) -> Visit<'_, T> {
        let count = self.clients.len();
        if count == 1 {
            return Visit { endpoints: self, index: 0, key: 0, began: None };
        }
        let key = xxh3_64([&self.prefix, key].concat().as_bytes());
        let (now, mut all) = (Instant::now(), self.health.lock());
        // Repeated refusals are believed, so every other endpoint is asked first, however slow.
        let is_any_left = !all.iter().all(|health| health.has_had(key));
        let trouble = |index: &usize| {
            let health = &all[*index];
            (
                is_any_left && health.has_refused(key),
                health.quiet_since.is_some_and(|since| now - since > SILENCE),
                health.failed.filter(|failed| now - *failed < PENALTY),
                health.was_slow.is_some_and(|was_slow| now - was_slow < SLOW_PENALTY),
                health.owes(key),
            )
        };
        let (owner, owed) = (owner(key, count), all.iter().map(|it| it.all_owed).sum::<usize>());
        let is_owners = share == SHARE
            && owed >= BUSY.max(count / 2)
            && all[owner].all_owed < BUSY + 2 * owed / count
            && trouble(&owner) == Default::default();
        let in_turn = (0..count).map(|step| (self.home + step) % count);
        let best = || in_turn.min_by_key(|index| (trouble(index), all[*index].all_owed / share));
        let index = if is_owners { owner } else { best().unwrap_or_default() };
        *all[index].owed.entry(key).or_default() += 1;
        all[index].all_owed += 1;
        all[index].quiet_since.get_or_insert(now);
        Visit { endpoints: self, index, key, began: Some(now) }
    }
}

/// The endpoint that need not pass on a request for this key, if they are the founders of our own store
/// in their order (internals/store.md). On any other store it is as good as the rest.
fn owner(key: Key, count: usize) -> usize {
    let (shard, copies) = ((key % (3 * count as u64)) as usize, count.min(3));
    let mut holders = [0, 1, 2].map(|step| (shard + step) % count);
    holders[..copies].sort_unstable();
    holders[if count > 3 { shard / count } else { shard % copies }]
}

/// One request's use of an endpoint.
pub struct Visit<'a, T> {
    endpoints: &'a Endpoints<T>,
    index: usize,
    key: Key,
    /// None if there is no other endpoint.
    began: Option<Instant>,
}

impl<T> Visit<'_, T> {
    /// Notes that a get of few bytes has been answered. Its time tells how well the endpoint is.
    pub fn time(&self) {
        let Some(began) = self.began else { return };
        let (now, mut all) = (Instant::now(), self.endpoints.health.lock());
        let others = all.iter().enumerate().filter(|(index, _)| *index != self.index);
        let slow = others.map(|(_, other)| SLOW.max(other.pace * SLOWER));
        let pace = (all[self.index].pace * 3 + (now - began)) / 4;
        if now - began > SLOW && slow.min().is_some_and(|slow| pace > slow) {
            all[self.index].was_slow = Some(now);
        }
        all[self.index].pace = pace;
    }

    /// Notes how the request ended.
    pub fn finish<R>(&self, result: Result<R, Failure>) -> Result<R, Failure> {
        let (now, mut all) = (Instant::now(), self.endpoints.health.lock());
        let health = &mut all[self.index];
        health.quiet_since = Some(now);
        if let Err(failure) = &result {
            health.failed = Some(now);
            health.failures.truncate(FAILURES_KEPT - 1);
            health.failures.push_front((self.key, matches!(failure, Failure::Rejected(_))));
        } else {
            all.iter_mut().for_each(|health| health.failures.retain(|(key, _)| *key != self.key));
        }
        result
    }
}

impl<T> Deref for Visit<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.endpoints.clients[self.index]
    }
}

impl<T> Drop for Visit<'_, T> {
    fn drop(&mut self) {
        let health = &mut self.endpoints.health.lock()[self.index];
        if let Entry::Occupied(mut copies) = health.owed.entry(self.key) {
            health.all_owed -= 1;
            *copies.get_mut() -= 1;
            if *copies.get() == 0 {
                copies.remove();
            }
        }
        if health.owed.is_empty() {
            health.quiet_since = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn next_four(endpoints: &Endpoints<char>, key: &str) -> String {
        (0..4).map(|_| *endpoints.choose(key)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn requests_spread_out_only_when_many_are_under_way() {
        let endpoints = Endpoints::new(vec!['a', 'b', 'c'], 1);
        assert_eq!(next_four(&endpoints, "y"), "bbbb");
        let visits: Vec<_> = (0..14).map(|key| endpoints.choose(&key.to_string())).collect();
        assert_eq!(visits.iter().map(|visit| **visit).collect::<String>(), "bbbbccccaaaabb");
        drop(visits);
        let large = ["x", "y", "z"].map(|key| endpoints.choose_idlest(key));
        assert_eq!(large.iter().map(|visit| **visit).collect::<String>(), "bca");
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_handle_sends_a_key_to_its_owner_and_a_copy_elsewhere() {
        let endpoints = Endpoints::new(Vec::from_iter(1..=5), 0).under("corvid/");
        let _busy = Vec::from_iter((0..BUSY).map(|key| endpoints.choose(&format!("busy/{key}"))));
        // The store's own test of its leaders has the same numbers.
        let keys = ["a", "b", "c", "d", "e", "f", "g", "h"];
        let firsts = keys.map(|key| endpoints.choose(key));
        assert_eq!(firsts.each_ref().map(|visit| **visit), [5, 3, 3, 4, 3, 5, 5, 2]);
        assert!(keys.iter().zip(&firsts).all(|(key, first)| *endpoints.choose(key) != **first));
    }

    #[tokio::test(start_paused = true)]
    async fn a_failing_endpoint_is_skipped_for_a_while() {
        let endpoints = Endpoints::new(vec!['a', 'b', 'c'], 0);
        let _ = endpoints.choose("x").finish::<()>(Err(Failure::Transient(String::new())));
        assert_eq!(next_four(&endpoints, "y"), "bbbb");
        advance(PENALTY).await;
        assert_eq!(next_four(&endpoints, "y"), "aaaa");
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_endpoint_gets_few_requests_and_no_copies_unless_all_are_slow() {
        let endpoints = Endpoints::new(vec!['a', 'b', 'c'], 0);
        let visit = async |count: usize, [of_a, of_others]: [u64; 2]| {
            let mut visited = String::new();
            for _ in 0..count {
                let visit = endpoints.choose("x");
                advance(Duration::from_millis(if *visit == 'a' { of_a } else { of_others })).await;
                visit.time();
                visited.push(*visit);
            }
            visited
        };
        assert_eq!(visit(4, [200, 20]).await, "aaab");
        let twins = [(); 3].map(|()| endpoints.choose("y"));
        assert!(twins.iter().all(|twin| **twin != 'a'));
        drop(twins);
        assert_eq!(visit(1000, [200, 20]).await.matches('a').count(), 3);
        assert!(visit(500, [20, 20]).await.ends_with("aaaa"));
        assert!(visit(100, [200, 200]).await.ends_with(&"a".repeat(50)));
    }

    #[tokio::test(start_paused = true)]
    async fn endpoints_that_all_refuse_take_turns() {
        let (endpoints, mut tried) = (Endpoints::new(vec!['a', 'b', 'c'], 0), String::new());
        for _ in 0..6 {
            let visit = endpoints.choose("x");
            tried.push(*visit);
            let _ = visit.finish::<()>(Err(Failure::Rejected(String::new())));
            advance(PENALTY / 10).await;
        }
        assert_eq!(tried, "abcabc");
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_request_goes_to_a_slow_endpoint_before_it_goes_back() {
        let endpoints = Endpoints::new(vec!['a', 'b'], 0);
        let _ = endpoints.choose("x").finish::<()>(Err(Failure::Rejected(String::new())));
        let slow = endpoints.choose("y");
        advance(PENALTY * 2).await;
        let second = endpoints.choose("x");
        assert_eq!([*slow, *second], ['b', 'b']);
        assert_eq!(next_four(&endpoints, "x"), "aaaa");
        drop(second);
        endpoints.choose("x").finish(Ok(())).unwrap();
        assert_eq!(next_four(&endpoints, "x"), "aaaa");
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_endpoint_gets_no_copy_and_then_nothing_until_it_answers() {
        let endpoints = Endpoints::new(vec!['a', 'b', 'c'], 0);
        let stuck = endpoints.choose("x");
        assert_eq!(next_four(&endpoints, "x"), "bbbb");
        assert_eq!(next_four(&endpoints, "y"), "aaaa");
        advance(SILENCE * 2).await;
        assert_eq!(next_four(&endpoints, "y"), "bbbb");
        stuck.finish(Ok(())).unwrap();
        assert_eq!(next_four(&endpoints, "y"), "aaaa");
    }
}

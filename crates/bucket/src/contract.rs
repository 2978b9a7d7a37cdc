//! What [`Bucket`] promises, as clauses that are tried on a real one.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_format::Error;
use tokio::time::{Instant, sleep};

use crate::{Bucket, Claim, Creation, Env, Failure, Hedging, Object, Objects, Policy};

const BETWEEN_TRIES: Duration = Duration::from_millis(250);
/// So many keys are each read after four changes. A store whose gets are stale once in a hundred times
/// then passes once in 400,000.
const LIVES: usize = 320;
const AT_ONCE: usize = 64;

/// One promise, and what came of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clause {
    /// What the bucket should do.
    pub promise: &'static str,
    /// What it did instead, if it did.
    pub outcome: Result<(), String>,
}

/// Tries each clause on an empty bucket, and leaves its objects there. A request that fails is sent
/// again, and a listing may lag, for as long as `patience`.
///
/// Fails if the bucket cannot be written to at all.
pub async fn check(
    bucket: Arc<dyn Bucket>,
    patience: Duration,
) -> ledgerline_format::Result<Vec<Clause>> {
    let trial = Trial { objects: Objects::new(bucket, Env::system(), Policy::default()), patience };
    let prepared = match trial.objects.prepare_to_write().await {
        Ok(()) => trial.objects.test_racing_writes().await,
        failed => failed,
    };
    let promise = "It is safe to commit to";
    match prepared {
        Err(Error::Unsupported(why)) => return Ok(vec![Clause { promise, outcome: Err(why) }]),
        other => other?,
    }
    let outcomes = [
        (promise, Ok(())),
        ("A get shows the last put or delete", trial.writes_are_read_back().await),
        ("Racing puts of one key have one winner", trial.races_have_one_winner().await),
        ("No get shows half of a put", trial.objects_are_never_torn().await),
        ("A range is cut to fit its object", trial.ranges_are_cut_to_fit().await),
        ("Listings are in order, and resume", trial.listings_are_sorted_and_resume().await),
        ("A listing of several pages is whole", trial.long_listings_are_whole().await),
    ];
    let clause =
        |(promise, outcome): (_, Outcome)| Clause { promise, outcome: outcome.map_err(|it| it.0) };
    Ok(outcomes.into_iter().map(clause).collect())
}

struct Breach(String);
type Outcome<T = ()> = Result<T, Breach>;

impl<E: std::error::Error> From<E> for Breach {
    fn from(error: E) -> Self {
        Self(error.to_string())
    }
}

fn expect<T: PartialEq + Debug>(what: &str, found: T, expected: T) -> Outcome {
    let breach = || Breach(format!("{what} gave {found:?}, and not {expected:?}"));
    (found == expected).then_some(()).ok_or_else(breach)
}

struct Trial {
    objects: Objects,
    patience: Duration,
}

impl Trial {
    /// The first result that is not in vain, or else the last.
    async fn patiently<T>(&self, request: impl AsyncFn() -> T, is_vain: impl Fn(&T) -> bool) -> T {
        let deadline = Instant::now() + self.patience;
        loop {
            let result = request().await;
            if !is_vain(&result) || Instant::now() >= deadline {
                return result;
            }
            sleep(BETWEEN_TRIES).await;
        }
    }

    async fn send<T>(
        &self,
        request: impl AsyncFn(&dyn Bucket) -> Result<T, Failure>,
    ) -> Outcome<T> {
        Ok(self.patiently(async || request(&**self.objects.bucket()).await, may_pass).await?)
    }

    async fn get(&self, key: &str) -> Outcome<Option<Object>> {
        self.send(async |bucket| bucket.get(key, None).await).await
    }

    async fn read(&self, key: &str) -> Outcome<Option<Bytes>> {
        Ok(self.get(key).await?.map(|object| object.bytes))
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Outcome {
        self.send(async |bucket| bucket.put(key, bytes.clone()).await).await
    }

    async fn keys(&self, prefix: &str, after: Option<&str>) -> Outcome<Vec<String>> {
        let (mut keys, mut after) = (Vec::new(), after.map(str::to_owned));
        loop {
            let page =
                self.send(async |bucket| bucket.list(prefix, after.as_deref()).await).await?;
            let Some(last) = page.last() else { return Ok(keys) };
            after = Some(last.key.clone());
            keys.extend(page.into_iter().map(|object| object.key));
        }
    }

    async fn lists(
        &self,
        prefix: &str,
        after: Option<&str>,
        expected: &[impl AsRef<str>],
    ) -> Outcome {
        let what = format!("{prefix} after {after:?}");
        self.comes_to_list(&what, async || self.keys(prefix, after).await, expected).await
    }

    async fn comes_to_list(
        &self,
        what: &str,
        list: impl AsyncFn() -> Outcome<Vec<String>>,
        expected: &[impl AsRef<str>],
    ) -> Outcome {
        let expected = Vec::from_iter(expected.iter().map(AsRef::as_ref));
        let lags = |found: &Outcome<Vec<String>>| found.as_ref().is_ok_and(|it| *it != expected);
        let found = self.patiently(list, lags).await?;
        let at = found.iter().zip(&expected).take_while(|(found, key)| found == *key).count();
        let what = format!("key {at} of a listing of {what}");
        expect(&what, found.get(at).map(String::as_str), expected.get(at).copied())
    }

    async fn writes_are_read_back(&self) -> Outcome {
        for first in (0..LIVES).step_by(AT_ONCE) {
            try_join_all((first..first + AT_ONCE).map(|number| self.lives_once(number))).await?;
        }
        self.send(async |bucket| bucket.delete(&[]).await).await
    }

    /// A write that seemed to fail may land at any time, so its key tells nothing, and another is tried.
    async fn lives_once(&self, number: usize) -> Outcome {
        let name = ["a", "day=2027-01-01/ü +%20&.parquet"][number % 2];
        let life = async || {
            let folder = format!("basics/{number}-{:016x}", Env::system().random());
            let life = Life { trial: self, key: format!("{folder}/{name}"), doubt: false.into() };
            (life.run(&folder, number < 2).await, life.doubt.into_inner())
        };
        self.patiently(life, |(_, doubt)| *doubt).await.0
    }

    async fn ranges_are_cut_to_fit(&self) -> Outcome {
        self.put("ranges/a", "0123456789".into()).await?;
        for (range, text) in [(2..5, "234"), (8..99, "89"), (3..3, ""), (10..12, ""), (50..60, "")]
        {
            for (key, expected) in [("ranges/a", Some(text.into())), ("ranges/b", None)] {
                let found = self.send(async |it| it.get(key, Some(range.clone())).await).await?;
                expect(&format!("bytes {range:?} of {key}"), found.map(|it| it.bytes), expected)?;
            }
        }
        Ok(())
    }

    async fn listings_are_sorted_and_resume(&self) -> Outcome {
        let mut sorted = ["list/a-1", "list/a/1", "list/a/2/x", "list/a0", "list/b"];
        for key in ["list-not/a", "listing"].iter().chain(sorted.iter().rev()) {
            self.put(key, "abc".into()).await?;
        }
        let lags = |found: &Outcome<Vec<_>>| found.as_ref().is_ok_and(|it| it.len() < sorted.len());
        let found = self.patiently(async || self.keys("list/", None).await, lags).await?;
        // A store that has real folders lists each before `a-1`. That limits only imports.
        let has_folders =
            self.objects.bucket().way().is_none() && found.get(2).is_some_and(|it| it == sorted[0]);
        sorted[..3].rotate_left(has_folders.into());
        self.lists("list/", None, &sorted).await?;
        self.lists("list/", Some("a"), &sorted).await?;
        let between = ("list/a/15", 2 - usize::from(has_folders));
        for (after, next) in sorted.into_iter().zip(1..).chain([between]) {
            // The client passes over whatever does not sort after that key.
            let rest = Vec::from_iter(sorted[next..].iter().filter(|it| **it > after));
            self.lists("list/", Some(after), &rest).await?;
        }
        self.lists("nothing/", None, &sorted[..0]).await?;
        let at_the_root = self.keys("", None).await?.into_iter().find(|key| key == "listing");
        expect("a listing of everything", at_the_root.as_deref(), Some("listing"))?;
        let page = self.send(async |bucket| bucket.list("list/", None).await).await?;
        expect("a listed object's length", page.first().map(|it| it.bytes), Some(3))
    }

    async fn long_listings_are_whole(&self) -> Outcome {
        let all = Vec::from_iter((0..1100).map(|number| format!("long/{number:04}")));
        for some in all.chunks(32) {
            try_join_all(some.iter().map(|key| self.objects.put(key, Bytes::new(), Hedging::Idle)))
                .await?;
        }
        self.lists("long/", None, &all).await?;
        self.objects.delete(&all[1..]).await?;
        // A put that seemed to fail may land after its key's delete.
        let list = async || {
            let found = self.keys("long/", None).await?;
            let late = Vec::from_iter(found.iter().filter(|key| **key != all[0]).cloned());
            self.objects.delete(&late).await?;
            Ok(found)
        };
        self.comes_to_list("long/ after deletes", list, &all[..1]).await
    }

    async fn races_have_one_winner(&self) -> Outcome {
        for round in 0..20 {
            let key = format!("races/{round}");
            let bodies = Vec::from_iter((0..16).map(|racer| Bytes::from(format!("racer {racer}"))));
            let claims =
                bodies.iter().map(|it| self.objects.claim(&key, it.clone(), Hedging::Idle));
            let (claims, stored) = (try_join_all(claims).await?, self.read(&key).await?);
            for (body, claim) in bodies.into_iter().zip(claims) {
                let winner = match claim {
                    Claim::Won => body,
                    Claim::Lost(winner) => winner,
                };
                expect("a get of what racers had put", &stored, &Some(winner))?;
            }
        }
        Ok(())
    }

    async fn objects_are_never_torn(&self) -> Outcome {
        const LENGTH: usize = 200_000;
        let write = async {
            for fill in 0..20 {
                self.put("torn/a", vec![fill; LENGTH].into()).await?;
            }
            Ok(())
        };
        let watch = async {
            for _ in 0..60 {
                if let Some(bytes) = self.read("torn/a").await? {
                    let alike = bytes.iter().filter(|byte| **byte == bytes[0]).count();
                    expect(
                        "the bytes of one put, and all bytes,",
                        [alike, bytes.len()],
                        [LENGTH; 2],
                    )?;
                }
            }
            Ok(())
        };
        futures::try_join!(write, watch).map(drop)
    }
}

/// One key, which is created, overwritten and deleted, and read after each step.
struct Life<'a> {
    trial: &'a Trial,
    key: String,
    /// Whether it ended with a write that may have been saved.
    doubt: AtomicBool,
}

impl Life<'_> {
    async fn run(&self, folder: &str, is_listed: bool) -> Outcome {
        let (trial, key) = (self.trial, self.key.as_str());
        expect("a get of a new key", trial.read(key).await?, None)?;
        expect("a put if absent", self.create("first").await?, Creation::Created)?;
        expect("a get after it", trial.read(key).await?, Some("first".into()))?;
        expect("a second one", self.create("second").await?, Creation::Contested)?;
        let (object, now) = (trial.get(key).await?, Env::system().now());
        let skew = object.as_ref().map(|it| now.since(it.modified).max(it.modified.since(now)));
        expect("a get after them", object.map(|it| it.bytes), Some("first".into()))?;
        let minutes = skew.unwrap_or_default().as_secs() / 300 * 5;
        expect("its date, in minutes from this machine's clock,", minutes, 0)?;
        if is_listed {
            trial.lists(&format!("{folder}/"), None, &[key]).await?;
            expect("a get of a folder", trial.read(folder).await?, None)?;
        }

        self.write(async |bucket| bucket.put(key, Bytes::new()).await).await?;
        expect("a get after an overwrite", trial.read(key).await?, Some(Bytes::new()))?;
        let keys = [key.to_owned(), format!("{folder}/never")];
        self.write(async |bucket| bucket.delete(&keys).await).await?;
        expect("a get after a delete", trial.read(key).await?, None)?;
        expect("a put if absent after it", self.create("third").await?, Creation::Created)?;
        expect("a get after that", trial.read(key).await?, Some("third".into()))?;
        self.write(async |bucket| bucket.delete(&keys[..1]).await).await
    }

    async fn create(&self, text: &'static str) -> Outcome<Creation> {
        let creation = self.write(async |it| it.create(&self.key, text.into()).await).await?;
        self.doubt.store(creation == Creation::Overlapped, Relaxed);
        Ok(creation)
    }

    /// It sends a write again only if the store has turned it away.
    async fn write<T>(
        &self,
        request: impl AsyncFn(&dyn Bucket) -> Result<T, Failure>,
    ) -> Outcome<T> {
        let is_in_doubt = |result: &Result<T, _>| matches!(result, Err(Failure::Transient(_)));
        let send = async || request(&**self.trial.objects.bucket()).await;
        let result = self.trial.patiently(send, |it| may_pass(it) && !is_in_doubt(it)).await;
        self.doubt.store(is_in_doubt(&result), Relaxed);
        Ok(result?)
    }
}

fn may_pass<T>(result: &Result<T, Failure>) -> bool {
    matches!(result, Err(Failure::Transient(_) | Failure::Throttled(_) | Failure::TooOften(_)))
}

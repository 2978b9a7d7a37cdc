//! What [`Bucket`] promises, as clauses that are tried on a real one.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_format::Error;
use tokio::time::{Instant, sleep};

use crate::{Bucket, Claim, Creation, Env, Failure, Hedging, Object, Objects, Policy};

const BETWEEN_TRIES: Duration = Duration::from_millis(250);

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

    async fn delete(&self, keys: &[&str]) -> Outcome {
        let keys = Vec::from_iter(keys.iter().map(|key| (*key).to_owned()));
        self.send(async |bucket| bucket.delete(&keys).await).await
    }

    /// A try that seemed to fail may have landed, and then contests the next.
    async fn create(&self, key: &str, text: &'static str) -> Outcome<Creation> {
        let create = async |bucket: &dyn Bucket| bucket.create(key, text.into()).await;
        let first = create(&**self.objects.bucket()).await;
        if !may_pass(&first) || self.patience.is_zero() {
            return Ok(first?);
        }
        let again = self.send(create).await?;
        Ok(if self.read(key).await? == Some(text.into()) { Creation::Created } else { again })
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
        let expected = Vec::from_iter(expected.iter().map(AsRef::as_ref));
        let lags = |found: &Outcome<Vec<String>>| found.as_ref().is_ok_and(|it| *it != expected);
        let found = self.patiently(async || self.keys(prefix, after).await, lags).await?;
        let at = found.iter().zip(&expected).take_while(|(found, key)| found == *key).count();
        let what = format!("key {at} of a listing of {prefix} after {after:?}");
        expect(&what, found.get(at).map(String::as_str), expected.get(at).copied())
    }

    async fn writes_are_read_back(&self) -> Outcome {
        for key in ["basics/a", "basics/day=2027-01-01/ü +%20&.parquet"] {
            expect("a get of a new key", self.read(key).await?, None)?;
            expect("a put if absent", self.create(key, "first").await?, Creation::Created)?;
            expect("a second one", self.create(key, "second").await?, Creation::Contested)?;
            let (object, now) = (self.get(key).await?, Env::system().now());
            let skew = object.as_ref().map(|it| now.since(it.modified).max(it.modified.since(now)));
            expect("a get after them", object.map(|it| it.bytes), Some("first".into()))?;
            let minutes = skew.unwrap_or_default().as_secs() / 300 * 5;
            expect("its date, in minutes from this machine's clock,", minutes, 0)?;
            self.lists("basics/", None, &[key]).await?;
            expect("a get of a folder", self.read("basics").await?, None)?;

            self.put(key, Bytes::new()).await?;
            expect("a get after an overwrite", self.read(key).await?, Some(Bytes::new()))?;
            self.delete(&[key, "basics/never"]).await?;
            expect("a get after a delete", self.read(key).await?, None)?;
            expect(
                "a put if absent after it",
                self.create(key, "third").await?,
                Creation::Created,
            )?;
            self.delete(&[key]).await?;
        }
        self.delete(&[]).await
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
        let sorted = ["list/a-1", "list/a/1", "list/a/2/x", "list/a0", "list/b"];
        for key in ["list-not/a", "listing"].iter().chain(sorted.iter().rev()) {
            self.put(key, "abc".into()).await?;
        }
        self.lists("list/", None, &sorted).await?;
        self.lists("list/", Some("a"), &sorted).await?;
        self.lists("list/", Some("list/a/15"), &sorted[2..]).await?;
        for (index, after) in sorted.iter().enumerate() {
            self.lists("list/", Some(after), &sorted[index + 1..]).await?;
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
        self.lists("long/", None, &all[..1]).await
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

fn may_pass<T>(result: &Result<T, Failure>) -> bool {
    matches!(result, Err(Failure::Transient(_) | Failure::Throttled(_) | Failure::TooOften(_)))
}

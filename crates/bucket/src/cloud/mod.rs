//! S3, Google Cloud Storage and Azure, through `object_store` with its own retries turned off.

mod amazon;
mod azure_cli;
mod azure_login;
mod batches;
mod bodies;
mod checksums;
mod clients;
mod connection;
mod credentials;
mod destination;
mod dial;
mod endpoints;
mod general;
mod google;
mod heard;
mod listing;
mod minio;
mod network;
mod pool;
mod proof;
mod raw_keys;
mod s3;
mod settings;
mod signatures;
mod sts;
mod transport;
mod triage;
mod vouchers;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_format::Time;
use object_store::list::PaginatedListStore;
use object_store::path::Path;
use object_store::{
    Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload,
};
use url::Url;

use crate::{
    Bucket, Creation, Env, Errand, Failure, LentKeys, ListStep, Listed, Loan, Object, Redemption,
    Surroundings, Undeleted, Way, is_plain_key,
};
use checksums::Checksums;
use clients::{Clients, Recipe};
use destination::Destination;
use endpoints::Endpoints;
use heard::Heard;
use listing::Order;
use pool::Pool;
use triage::{AnObject, Deletion, deletion, failure, is_missing, is_past_the_end, turned_away};
use vouchers::{Notary, Scrutiny};

/// One request carries about 80 MB a second, so anything larger than two parts goes in parts.
const PART_BYTES: usize = 8 << 20;
/// A get of up to this size takes no longer than one of nothing.
const QUICK_BYTES: usize = 64 << 10;
const MOST_PARTS: usize = 10_000;
const PARTS_AT_ONCE: usize = 16;

const NO_OBJECT: &str = "the reply is a page, and no object of the store";

/// `url` names the bucket. `root` is the lake's prefix, which is empty or ends in a slash.
pub fn open(
    url: &Url,
    root: String,
    options: &[(String, String)],
    then: &Surroundings,
) -> ledgerline_format::Result<Arc<dyn Bucket>> {
    let (mut options, heard, pool) = (options.to_vec(), Heard::default(), Pool::new());
    let trusts_minio = settings::take_switch(&mut options, "trust_minio")?;
    let trusts_read_vouchers = settings::take_switch(&mut options, vouchers::TRUST_READS)?;
    let then = &mut then.clone();
    let Clients { first, recipe } = clients::build(url, &mut options, then, &heard, &pool)?;
    let prefix = format!("{}/{root}", url.host_str().unwrap_or_default());
    Ok(Arc::new(Cloud {
        root,
        destination: destination::of(url, &options, then)?,
        endpoints: Endpoints::new(first, Env::system().random()).under(&prefix),
        in_its_region: OnceLock::new(),
        recipe,
        pool,
        heard,
        trusts_minio,
        trusts_read_vouchers,
        scrutiny: Scrutiny::default(),
        order: Order::of(url, &options, then)?,
    }))
}

/// A provider's client.
trait Store: ObjectStore + PaginatedListStore {}

impl<T: ObjectStore + PaginatedListStore> Store for T {}

/// The way to one endpoint.
struct Client {
    store: Box<dyn Store>,
    /// Takes the gets and puts, if it can.
    s3: Option<s3::S3>,
    checksums: Checksums,
    /// As it was given, if it was.
    endpoint: Option<String>,
    /// None if it cannot sign.
    notary: Option<Notary>,
}

impl Client {
    /// Also gives the length of the whole object.
    async fn get(&self, path: &Path, range: Option<Range<u64>>) -> Result<(Object, u64), Error> {
        match &self.s3 {
            Some(s3) => s3.get(path, range).await,
            None => Box::pin(fetch(&*self.store, path, range)).await,
        }
    }

    async fn put(&self, path: &Path, bytes: Bytes, mode: PutMode) -> Result<(), Error> {
        let (bytes, mode) = (&bytes, &mode);
        let written = self.checksums.write(|summing| async move {
            let store: &dyn Store = match (summing, &self.s3) {
                (Some(store), _) => store,
                (None, Some(s3)) => {
                    return s3.put(path, bytes.clone(), *mode == PutMode::Create).await;
                }
                (None, None) => &*self.store,
            };
            store.put_opts(path, bytes.clone().into(), mode.clone().into()).await.map(drop)
        });
        written.await
    }

    async fn put_in_parts(&self, path: &Path, bytes: Bytes) -> Result<(), Error> {
        let written = self.checksums.write(|summing| {
            write_in_parts(summing.map_or(&*self.store, |store| store), path, bytes.clone())
        });
        written.await
    }
}

struct Cloud {
    /// Empty, or ends in a slash.
    root: String,
    destination: Destination,
    endpoints: Endpoints<Client>,
    /// These take over once S3 has said that the bucket is in another region.
    in_its_region: OnceLock<Option<Endpoints<Client>>>,
    recipe: Option<Arc<Recipe>>,
    pool: Arc<Pool>,
    heard: Heard,
    trusts_minio: bool,
    trusts_read_vouchers: bool,
    scrutiny: Scrutiny,
    order: OnceLock<Order>,
}

impl Cloud {
    /// The request that was refused is sent again, as any is for a while, and so gets there too.
    fn endpoints(&self) -> &Endpoints<Client> {
        let moved = self.heard.region().zip(self.recipe.as_ref()).and_then(|(region, recipe)| {
            let build =
                || Some(Endpoints::new(recipe.clients(region).ok()?, Env::system().random()));
            self.in_its_region.get_or_init(build).as_ref()
        });
        moved.unwrap_or(&self.endpoints)
    }

    fn path(&self, key: &str) -> Result<Path, Failure> {
        if !is_plain_key(key) {
            return Err(Failure::Rejected(format!("{key:?} is not a plain path: rename it")));
        }
        Path::parse([&self.root, key].concat())
            .map_err(|error| Failure::Rejected(error.to_string()))
    }
}

#[async_trait]
impl Bucket for Cloud {
    fn destination(&self) -> BTreeSet<u64> {
        self.destination.hashes.clone()
    }

    fn lists_at_once(&self) -> bool {
        self.destination.is_a_cloud
    }

    fn has_global_name(&self) -> bool {
        self.destination.is_a_cloud || self.heard.store().is_some()
    }

    fn lists_in_order(&self) -> bool {
        !self.is_unsorted()
    }

    async fn folders_at_once(&self, prefix: &str) -> Result<Option<Vec<String>>, Failure> {
        self.folders(prefix).await
    }

    fn dates_replies(&self) -> bool {
        true
    }

    fn date(&self) -> Option<Time> {
        self.heard.date()
    }

    fn check_safe_to_write(&self) -> ledgerline_format::Result<()> {
        if !self.trusts_minio && self.heard.is_minio() { Err(minio::refusal()) } else { Ok(()) }
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        let bytes = range.as_ref().map_or(0, |range| range.end.saturating_sub(range.start));
        let (path, _turn) = (self.path(key)?, self.pool.turn(bytes).await);
        let store = self.endpoints().choose(key);
        let found = match read(&store, &path, range).await {
            Err(error) if is_missing(&error) => Ok(None),
            found => found.map(Some),
        };
        if found.as_ref().is_ok_and(|it| it.as_ref().map_or(0, |it| it.bytes.len()) <= QUICK_BYTES)
        {
            store.time();
        }
        store.finish(found.map_err(failure))
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        let (path, _turn) = (self.path(key)?, self.pool.turn(bytes.len() as u64).await);
        let store = self.endpoints().choose(key);
        let creation = match store.put(&path, bytes, PutMode::Create).await {
            Ok(()) => Ok(Creation::Created),
            Err(error) => turned_away(&error).ok_or_else(|| failure(error)),
        };
        store.finish(creation)
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        let (path, _turn) = (self.path(key)?, self.pool.turn(bytes.len() as u64).await);
        if bytes.len() > 2 * PART_BYTES {
            let store = self.endpoints().choose_idlest(key);
            let written = Box::pin(store.put_in_parts(&path, bytes)).await;
            return store.finish(written.map_err(failure));
        }
        let store = self.endpoints().choose(key);
        store.finish(store.put(&path, bytes, PutMode::Overwrite).await.map_err(failure))
    }

    fn way(&self) -> Option<Way> {
        self.way_in()
    }

    async fn borrow_keys(&self, loan: &Loan) -> Result<LentKeys, Failure> {
        self.assume_role(loan).await
    }

    async fn credential(&self) -> Option<[u8; 32]> {
        self.digest_credential().await
    }

    async fn sign(&self, errand: &Errand) -> Option<String> {
        self.sign_voucher(errand).await
    }

    async fn redeem(&self, errand: &Errand, voucher: &str) -> Result<Redemption, Failure> {
        self.send_voucher(errand, voucher).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.delete_each(keys).await.map_err(|undeleted| undeleted.why)
    }

    async fn delete_each(&self, keys: &[String]) -> Result<(), Undeleted> {
        let Some(first) = keys.first() else { return Ok(()) };
        let paths = keys.iter().map(|key| self.path(key)).collect::<Result<Vec<_>, _>>();
        let paths = paths.map_err(|why| Undeleted { keys: keys.to_vec(), why })?;
        let _turn = self.pool.turn(0).await;
        let store = self.endpoints().choose(first);
        let mut results = store.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        let (mut gone, mut failures) = (BTreeSet::new(), Vec::new());
        while let Some(result) = results.next().await {
            match result.map(String::from) {
                // Only a part of a batch is `NotFound`, and `proof` has read what it says.
                Ok(path) | Err(Error::NotFound { path, .. }) => drop(gone.insert(path)),
                Err(error) => match deletion(&error) {
                    Some(Deletion::Needless) => {}
                    Some(Deletion::Failed(why)) => failures.push(why),
                    None => {
                        failures.push(failure(error));
                        break;
                    }
                },
            }
        }
        let worst = failures.into_iter().max_by_key(|it| matches!(it, Failure::Rejected(_)));
        let left = keys.iter().filter(|key| !gone.contains(&format!("{}{key}", self.root)));
        let deleted = store.finish(worst.map_or(Ok(()), Err));
        deleted.map_err(|why| Undeleted { keys: left.cloned().collect(), why })
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        let mut token = None;
        loop {
            match self.list_step(prefix, after, token).await? {
                ListStep::Page(page) => return Ok(page),
                ListStep::Further(next) => token = Some(next),
            }
        }
    }

    async fn list_step(
        &self,
        prefix: &str,
        after: Option<&str>,
        page_token: Option<String>,
    ) -> Result<ListStep, Failure> {
        self.list_in_order(prefix, after, page_token).await
    }
}

/// Shows no credentials.
impl std::fmt::Debug for Cloud {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Cloud").field("root", &self.root).finish_non_exhaustive()
    }
}

async fn read(store: &Client, path: &Path, range: Option<Range<u64>>) -> Result<Object, Error> {
    let Some(range) = range else { return Ok(store.get(path, None).await?.0) };
    // HTTP has no empty range, and no answer but an error to one that starts past the end.
    if !range.is_empty() {
        match store.get(path, Some(range.clone())).await {
            Err(error) if is_past_the_end(&error) => {}
            found => return found.map(|(object, _)| object),
        }
    }
    // Not a HEAD, whose 404 has no body and so may be anybody's.
    let (object, length) = match store.get(path, Some(0..1)).await {
        Err(error) if is_past_the_end(&error) => store.get(path, None).await?,
        found => found?,
    };
    if range.start < range.end.min(length) {
        return Err(unproven("a range that the object has was said to be past its end"));
    }
    Ok(Object { bytes: Bytes::new(), ..object })
}

async fn fetch(
    store: &dyn Store,
    path: &Path,
    range: Option<Range<u64>>,
) -> Result<(Object, u64), Error> {
    let found = store.get_opts(path, GetOptions::new().with_range(range)).await?;
    if found.extensions.get::<AnObject>().is_none() {
        return Err(unproven(NO_OBJECT));
    }
    let (modified, length, sent) = (time(&found.meta), found.meta.size, found.range.clone());
    let bytes = found.bytes().await?;
    if bytes.len() as u64 != sent.end - sent.start {
        return Err(unproven("the reply was cut short"));
    }
    Ok((Object { bytes, modified }, length))
}

fn unproven(why: &'static str) -> Error {
    Error::Generic { store: "bucket", source: why.into() }
}

async fn write_in_parts(store: &dyn Store, path: &Path, bytes: Bytes) -> Result<(), Error> {
    let mut upload = store.put_multipart(path).await?;
    let parts: Vec<_> = bytes
        .chunks(PART_BYTES.max(bytes.len().div_ceil(MOST_PARTS)))
        .map(|part| upload.put_part(PutPayload::from_bytes(bytes.slice_ref(part))))
        .collect();
    if let Err(error) = stream::iter(parts).buffered(PARTS_AT_ONCE).try_collect::<()>().await {
        let _ = upload.abort().await;
        return Err(error);
    }
    upload.complete().await.map(drop)
}

fn time(object: &ObjectMeta) -> Time {
    Time(object.last_modified.timestamp_micros())
}

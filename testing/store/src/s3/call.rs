//! One S3 request's passage through the simulated cloud.

use std::sync::Arc;

use hyper::StatusCode;
use hyper::header::{HeaderMap, HeaderName, HeaderValue};
use s3s::{S3Error, S3ErrorCode, S3Response, S3Result, s3_error};
use tokio::time::{Instant, sleep_until};

use super::contest::wall_clock;
use crate::cloud::{Count, Fate, Kind, Profile, Verb};
use crate::map::ShardId;
use crate::node::Node;
use crate::router::Failure;
use crate::shard::{self, Answer, Command, Millis, Outcome, Query};

/// Marks a response that must not be sent: the server closes the connection instead.
pub const HANG_UP: HeaderName = HeaderName::from_static("x-hang-up");

/// Counts itself when dropped. The store's own work overlaps the injected latency, so a client
/// sees the profile's distribution and not the sum of the two.
pub struct Call {
    pub node: Arc<Node>,
    /// The bucket, a slash and the key.
    pub key: String,
    pub shard: ShardId,
    pub fate: Fate,
    arrived: Millis,
    /// When the delays count from. Transfers move it on.
    start: Instant,
    count: Count,
}

impl Call {
    /// For a request about so many keys, of which this is the first.
    pub fn new(node: &Arc<Node>, verb: Verb, bucket: &str, key: &str, keys: usize) -> Self {
        let count = Count { verb, kind: Kind::of(key), status: 0, requests: 1, bytes: 0 };
        let key = format!("{bucket}/{key}");
        let (mut fate, profile) = {
            let cloud = &node.map().cloud;
            (cloud.draw(verb, &key), cloud.profile)
        };
        let prefix = key.rsplit_once('/').map_or("", |(prefix, _)| prefix);
        fate.refused |= match profile {
            Profile::None => false,
            Profile::S3Harsh => !node.throttle.admits(verb, bucket, keys as u32),
            _ => !node.throttle.admits(verb, prefix, 1),
        };
        let shard = node.routes.founding.shard_of(&key);
        Self {
            node: node.clone(),
            key,
            shard,
            fate,
            arrived: shard::now(),
            start: Instant::now(),
            count,
        }
    }

    pub fn carried(&mut self, bytes: u64) {
        self.count.bytes += bytes;
    }

    pub fn transfer(&mut self, bytes: u64) {
        self.start += self.fate.transfer(bytes);
    }

    /// When the request takes effect.
    pub fn due(&self) -> Instant {
        let since_1970 = (wall_clock() + self.start.saturating_duration_since(Instant::now()))
            .saturating_sub(self.start.elapsed());
        let late = self.fate.lands_after.map(|late| self.fate.total + late);
        self.start + self.fate.before_on_a_tick(since_1970) + late.unwrap_or_default()
    }

    /// Waits for that moment.
    pub async fn arrive(&self) -> S3Result<()> {
        if self.fate.refused {
            return Err(slow_down());
        }
        wait_until(self.due()).await;
        Ok(())
    }

    pub async fn read(&self, query: Query) -> S3Result<Answer> {
        self.arrive().await?;
        self.node.read(self.shard, query).await.map_err(unavailable)
    }

    pub async fn write(&self, command: Command, conditional: bool) -> S3Result<()> {
        let (node, shard, due) = (self.node.clone(), self.shard, self.due());
        let writing = async move {
            wait_until(due).await;
            Ok((node.write(shard, command).await.map_err(unknown)?, ()))
        };
        self.perform(writing, conditional).await
    }

    /// Runs a write, unless it is fated to fail. As in a cloud, it goes ahead even if its client hangs up.
    pub async fn perform<T: Send + 'static>(
        &self,
        writing: impl Future<Output = S3Result<(Outcome, T)>> + Send + 'static,
        conditional: bool,
    ) -> S3Result<T> {
        if self.fate.refused {
            return Err(slow_down());
        }
        if conditional && self.fate.conflicts {
            return Err(conflict());
        }
        let writing = tokio::spawn(writing);
        if self.fate.lands_after.is_some() {
            return Err(with_status(
                StatusCode::GATEWAY_TIMEOUT,
                "GatewayTimeout",
                "The request timed out.",
            ));
        }
        match writing.await.map_err(S3Error::internal_error)?? {
            (Outcome::Exists { modified }, _)
                if self.fate.conflicts_on_overlap && modified >= self.arrived =>
            {
                Err(conflict())
            }
            (outcome, result) => check(outcome).map(|()| result),
        }
    }

    pub async fn finish<T>(mut self, result: S3Result<T>) -> S3Result<S3Response<T>> {
        self.end(result.as_ref().map_or_else(S3Error::status_code, |_| Some(StatusCode::OK))).await;
        if self.fate.loses_reply {
            let mut error = s3_error!(InternalError);
            error.set_headers(HeaderMap::from_iter([(HANG_UP, HeaderValue::from(1))]));
            return Err(error);
        }
        result.map(S3Response::new)
    }

    /// Waits until the reply is due, and notes its status.
    pub async fn end(&mut self, status: Option<StatusCode>) {
        wait_until(self.start + self.fate.total).await;
        self.count.status = match status {
            _ if self.fate.loses_reply => 0,
            Some(status) if status.is_success() => 200,
            status => status.map_or(500, u16::from),
        };
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.node.counters.add(self.count);
    }
}

/// A timer rounds up to a millisecond, so one that is already due is skipped.
pub async fn wait_until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
}

pub fn check(outcome: Outcome) -> S3Result<()> {
    match outcome {
        Outcome::Done => Ok(()),
        Outcome::Exists { .. } => Err(s3_error!(PreconditionFailed, "The key already exists.")),
        Outcome::TooSoon => Err(with_status(
            StatusCode::TOO_MANY_REQUESTS,
            "SlowDown",
            "A key takes one write a second.",
        )),
        Outcome::NoSuchUpload => Err(s3_error!(NoSuchUpload)),
        Outcome::InvalidPart => Err(s3_error!(InvalidPart)),
        Outcome::PartTooSmall => Err(s3_error!(EntityTooSmall)),
        Outcome::Expired => Err(s3_error!(RequestTimeout)),
        Outcome::NeedsBody => Err(s3_error!(InternalError)),
    }
}

pub fn unavailable(failure: Failure) -> S3Error {
    s3_error!(ServiceUnavailable, "{failure}")
}

/// Never 503, which clients may take to mean that nothing was written.
pub fn unknown(failure: Failure) -> S3Error {
    match failure {
        Failure::NoMajority => s3_error!(InternalError, "{failure}"),
        Failure::DiskFull => with_status(
            StatusCode::INSUFFICIENT_STORAGE,
            "InsufficientStorage",
            &failure.to_string(),
        ),
    }
}

fn slow_down() -> S3Error {
    s3_error!(SlowDown, "Please reduce your request rate.")
}

fn conflict() -> S3Error {
    with_status(
        StatusCode::CONFLICT,
        "ConditionalRequestConflict",
        "Another write to this key is under way.",
    )
}

fn with_status(status: StatusCode, code: &str, message: &str) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message.to_owned());
    error.set_status_code(status);
    error
}

//! One S3 request's passage through the simulated cloud.

use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use hyper::header::{HeaderMap, HeaderName, HeaderValue};
use s3s::{S3Error, S3ErrorCode, S3Response, S3Result, s3_error};
use tokio::time::{Instant, sleep, sleep_until};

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
    pub fn new(node: &Arc<Node>, verb: Verb, bucket: &str, key: &str) -> Self {
        let count = Count { verb, kind: Kind::of(key), status: 0, requests: 1, bytes: 0 };
        let key = format!("{bucket}/{key}");
        let (mut fate, profile) = {
            let cloud = &node.map().cloud;
            (cloud.draw(verb, &key), cloud.profile)
        };
        fate.refused |= profile != Profile::None && !node.throttle.admits(verb, &key);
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
        self.start += Duration::from_secs_f64(bytes as f64 * self.fate.seconds_per_byte);
    }

    /// Waits for the moment at which the request may take effect.
    pub async fn arrive(&self) -> S3Result<()> {
        wait_until(self.start + self.fate.before).await;
        if self.fate.refused {
            Err(s3_error!(SlowDown, "Please reduce your request rate."))
        } else {
            Ok(())
        }
    }

    pub async fn read(&self, query: Query) -> S3Result<Answer> {
        self.arrive().await?;
        self.node.read(self.shard, query).await.map_err(unavailable)
    }

    /// As in a cloud, the write goes ahead even if its client hangs up.
    pub async fn write(&self, command: Command, conditional: bool) -> S3Result<()> {
        if self.fate.refused {
            return self.arrive().await;
        }
        if conditional && self.fate.conflicts {
            return Err(conflict());
        }
        let (node, shard, fate) = (self.node.clone(), self.shard, self.fate);
        let due = self.start + fate.before;
        let writing = tokio::spawn(async move {
            wait_until(due).await;
            if let Some(late) = fate.lands_after {
                sleep(fate.total + late).await;
            }
            node.write(shard, command).await
        });
        if fate.lands_after.is_some() {
            return Err(with_status(
                StatusCode::GATEWAY_TIMEOUT,
                "GatewayTimeout",
                "The request timed out.",
            ));
        }
        match writing.await.map_err(S3Error::internal_error)?.map_err(unknown)? {
            Outcome::Exists { modified }
                if fate.conflicts_on_overlap && modified >= self.arrived =>
            {
                Err(conflict())
            }
            outcome => check(outcome),
        }
    }

    pub async fn finish<T>(mut self, result: S3Result<T>) -> S3Result<S3Response<T>> {
        wait_until(self.start + self.fate.total).await;
        if self.fate.loses_reply {
            let mut error = s3_error!(InternalError);
            error.set_headers(HeaderMap::from_iter([(HANG_UP, HeaderValue::from(1))]));
            return Err(error);
        }
        let status = result.as_ref().map_or_else(S3Error::status_code, |_| Some(StatusCode::OK));
        self.count.status = status.map_or(500, u16::from);
        result.map(S3Response::new)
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
        Outcome::NoSuchUpload => Err(s3_error!(NoSuchUpload)),
        Outcome::InvalidPart => Err(s3_error!(InvalidPart)),
        Outcome::PartTooSmall => Err(s3_error!(EntityTooSmall)),
        Outcome::Expired => Err(s3_error!(RequestTimeout)),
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

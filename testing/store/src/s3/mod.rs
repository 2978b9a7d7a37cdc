//! The S3 protocol. s3s parses and authenticates; whatever `offered` leaves out gets 501.

mod access;
mod body;
mod call;
mod contest;
mod list;
mod objects;
mod offered;
mod plain;
mod policy;
mod shed;
mod sts;
mod uploads;

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use hyper::{Request, Response};
use s3s::dto::*;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3, S3Request, S3Response, S3Result};

use self::access::Access;
use self::call::{Call, HANG_UP};
pub use self::contest::{Contests, Entrant};
use crate::cloud::Verb;
use crate::keys::Keys;
use crate::node::Node;
use crate::server::Caller;
use crate::shard::Millis;

type Reply<T> = S3Result<S3Response<T>>;

pub struct Service {
    node: Arc<Node>,
    access: Access,
    general: S3Service,
}

impl Service {
    pub fn new(node: Arc<Node>, buckets: Vec<String>, keys: &Keys) -> Self {
        let front = Front { node: node.clone(), buckets: buckets.clone() };
        let mut builder = S3ServiceBuilder::new(front);
        let access = Access { keys: keys.clone(), buckets };
        builder.set_auth(access.clone());
        builder.set_route(access.clone());
        builder.set_access(access.clone());
        Self { node, access, general: builder.build() }
    }

    /// Gives none if the connection is to close instead.
    pub async fn answer(
        &self,
        mut request: Request<s3s::Body>,
        caller: &Arc<Caller>,
    ) -> Option<Response<s3s::Body>> {
        if let Some(refusal) = shed::turn_away(&self.node, &request) {
            return Some(refusal);
        }
        if let Some(reply) = plain::get(&self.node, &self.access, caller, &mut request).await {
            return reply.ok();
        }
        request.extensions_mut().insert(caller.clone());
        let reply = Box::pin(self.general.call(request)).await.ok();
        reply.filter(|reply| !reply.headers().contains_key(HANG_UP))
    }
}

struct Front {
    node: Arc<Node>,
    buckets: Vec<String>,
}

impl Front {
    fn call(&self, verb: Verb, bucket: &str, key: &str) -> Call {
        Call::new(&self.node, verb, bucket, key, 1)
    }
}

#[async_trait]
impl S3 for Front {
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let mut call = self.call(Verb::Put, &request.input.bucket, &request.input.key);
        let result = objects::put(&mut call, request).await;
        call.finish(result).await
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let begun = request.extensions.get::<plain::Begun>().and_then(|it| it.0.lock().take());
        let mut call = begun
            .unwrap_or_else(|| self.call(Verb::Get, &request.input.bucket, &request.input.key));
        let result = objects::get(&mut call, request.input).await;
        call.finish(result).await
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let call = self.call(Verb::Head, &request.input.bucket, &request.input.key);
        let result = objects::head(&call, request.input).await;
        call.finish(result).await
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let call = self.call(Verb::Delete, &request.input.bucket, &request.input.key);
        let result = objects::delete(&call).await;
        call.finish(result).await
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let objects = &request.input.delete.objects;
        let first = objects.first().map_or("", |object| &object.key);
        let call = Call::new(&self.node, Verb::Delete, &request.input.bucket, first, objects.len());
        let result = objects::delete_many(&call, request).await;
        call.finish(result).await
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let input = request.input;
        let call =
            self.call(Verb::List, &input.bucket, input.prefix.as_deref().unwrap_or_default());
        let result = list::page(&call, input).await;
        call.finish(result).await
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let call = self.call(Verb::Put, &request.input.bucket, &request.input.key);
        let result = uploads::begin(&call, request.input).await;
        call.finish(result).await
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        let mut call = self.call(Verb::Put, &request.input.bucket, &request.input.key);
        let result = uploads::put_part(&mut call, request).await;
        call.finish(result).await
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let call = self.call(Verb::Put, &request.input.bucket, &request.input.key);
        let result = uploads::complete(&call, request.input).await;
        call.finish(result).await
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let call = self.call(Verb::Delete, &request.input.bucket, &request.input.key);
        let result = uploads::abort(&call, request.input).await;
        call.finish(result).await
    }

    async fn list_buckets(&self, _: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        let bucket = |name: &String| Bucket {
            name: Some(name.clone()),
            creation_date: Some(timestamp(0)),
            ..Bucket::default()
        };
        let buckets = Some(self.buckets.iter().map(bucket).collect());
        Ok(S3Response::new(ListBucketsOutput { buckets, ..Default::default() }))
    }

    /// The access check has already refused any bucket that does not exist.
    async fn create_bucket(&self, _: S3Request<CreateBucketInput>) -> Reply<CreateBucketOutput> {
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn head_bucket(&self, _: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn get_bucket_location(
        &self,
        _: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        Ok(S3Response::new(GetBucketLocationOutput::default()))
    }
}

fn timestamp(time: Millis) -> Timestamp {
    (UNIX_EPOCH + Duration::from_millis(time)).into()
}

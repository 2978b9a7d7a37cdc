//! Put, get, head and delete.

use bytes::Bytes;
use futures::{StreamExt, stream};
use s3s::dto::{
    self, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput, ETag, ETagCondition,
    GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput, PutObjectInput,
    PutObjectOutput,
};
use s3s::{S3Error, S3Request, S3Result, s3_error};

use super::body::{self, Digests};
use super::call::{Call, check, unknown};
use super::timestamp;
use crate::shard::{Answer, Attributes, Command, Object, Query, Span};

pub const NO_SUCH_KEY: &str = "The specified key does not exist.";
const LARGEST_METADATA_BYTES: usize = 2048;
const LARGEST_DELETE: usize = 1000;

pub async fn put(
    call: &mut Call,
    mut request: S3Request<PutObjectInput>,
) -> S3Result<PutObjectOutput> {
    let (digests, input) = (Digests::of(&mut request), request.input);
    let if_absent = input.if_none_match.is_some();
    let (key, attributes) = (call.key.clone(), attributes(input.content_type, input.metadata)?);
    let spacing_ms = call.fate.spacing_ms;
    let publish = move |body| Command::Put { key, if_absent, attributes, body, spacing_ms };
    let etag = body::store(call, input.body, digests, if_absent, publish).await?;
    Ok(PutObjectOutput { e_tag: Some(ETag::Strong(etag)), ..Default::default() })
}

pub fn attributes(
    content_type: Option<String>,
    metadata: Option<dto::Metadata>,
) -> S3Result<Attributes> {
    let attributes =
        Attributes { content_type, metadata: metadata.into_iter().flatten().collect() };
    let pairs = attributes.metadata.iter().map(|(name, value)| name.len() + value.len());
    if pairs.chain(attributes.content_type.as_ref().map(String::len)).sum::<usize>()
        > LARGEST_METADATA_BYTES
    {
        return Err(s3_error!(MetadataTooLarge));
    }
    Ok(attributes)
}

/// An object, with the first of the bytes that a get asks for.
pub struct Found {
    pub object: Object,
    first: Bytes,
    range: Option<dto::Range>,
    is_popular: bool,
}

/// What a get sends of an object.
pub struct Sent {
    pub length: u64,
    pub content_range: Option<String>,
    pub body: s3s::Body,
}

impl Found {
    pub fn send(self, call: &mut Call) -> S3Result<(Object, Sent)> {
        let size = self.object.size();
        let range = span_of(self.range).within(size);
        if self.range.is_some() && range.is_empty() {
            return Err(s3_error!(InvalidRange, "The object has {size} bytes."));
        }
        call.node.popular.note(&call.key, &range);
        let sent = Sent {
            length: range.end - range.start,
            content_range: self
                .range
                .map(|_| format!("bytes {}-{}/{size}", range.start, range.end - 1)),
            body: body::stream(call, &self.object, range, self.first, self.is_popular),
        };
        Ok((self.object, sent))
    }
}

fn span_of(range: Option<dto::Range>) -> Span {
    match range {
        None => Span::ALL,
        Some(dto::Range::Suffix { length }) => Span::Suffix(length),
        Some(dto::Range::Int { first, last }) => {
            Span::From { start: first, end: last.map_or(u64::MAX, |last| last.saturating_add(1)) }
        }
    }
}

pub async fn find(call: &Call, range: Option<dto::Range>) -> S3Result<Option<Found>> {
    let span = span_of(range);
    let is_popular =
        matches!(span, Span::From { start, .. } if call.node.popular.has(&call.key, start));
    let shared = if is_popular { Box::pin(fetch_shared(call, span)).await? } else { None };
    let found = match shared {
        None => fetch(call, Some(span)).await?,
        found => found,
    };
    Ok(found.map(|(object, first)| Found { object, first, range, is_popular }))
}

fn no_such_key() -> S3Error {
    s3_error!(NoSuchKey, "{NO_SUCH_KEY}")
}

pub async fn get(call: &mut Call, input: GetObjectInput) -> S3Result<GetObjectOutput> {
    let found = find(call, input.range).await?.ok_or_else(no_such_key)?;
    let conditions = Conditions {
        if_match: input.if_match,
        if_none_match: input.if_none_match,
        modified_since: input.if_modified_since,
        unmodified_since: input.if_unmodified_since,
    };
    conditions.check(&found.object)?;
    let (object, sent) = found.send(call)?;
    Ok(GetObjectOutput {
        content_length: Some(sent.length as i64),
        content_range: sent.content_range,
        body: Some(sent.body.into()),
        accept_ranges: Some("bytes".into()),
        last_modified: Some(timestamp(object.modified)),
        e_tag: Some(ETag::Strong(object.etag)),
        content_type: object.attributes.content_type,
        metadata: Some(object.attributes.metadata.into_iter().collect()),
        ..Default::default()
    })
}

pub async fn head(call: &Call, input: HeadObjectInput) -> S3Result<HeadObjectOutput> {
    let (object, _) = fetch(call, None).await?.ok_or_else(no_such_key)?;
    let conditions = Conditions {
        if_match: input.if_match,
        if_none_match: input.if_none_match,
        modified_since: input.if_modified_since,
        unmodified_since: input.if_unmodified_since,
    };
    conditions.check(&object)?;
    Ok(HeadObjectOutput {
        content_length: Some(object.size() as i64),
        accept_ranges: Some("bytes".into()),
        last_modified: Some(timestamp(object.modified)),
        e_tag: Some(ETag::Strong(object.etag)),
        content_type: object.attributes.content_type,
        metadata: Some(object.attributes.metadata.into_iter().collect()),
        ..Default::default()
    })
}

async fn fetch(call: &Call, span: Option<Span>) -> S3Result<Option<(Object, Bytes)>> {
    match call.read(Query::Object { key: call.key.clone(), span }).await? {
        Answer::Object(object, first) => Ok(Some((object, first))),
        _ => Ok(None),
    }
}

/// None if the object has no bytes there, or has gone since it was found.
async fn fetch_shared(call: &Call, span: Span) -> S3Result<Option<(Object, Bytes)>> {
    let Some((object, _)) = fetch(call, None).await? else { return Ok(None) };
    let Some(first) = object.pieces(span.within(object.size())).next() else { return Ok(None) };
    Ok(call.node.piece(call.shard, first, true).await.ok().map(|first| (object, first)))
}

struct Conditions {
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
    modified_since: Option<dto::Timestamp>,
    unmodified_since: Option<dto::Timestamp>,
}

impl Conditions {
    /// As in RFC 9110, a condition on the ETag overrides its counterpart on the date.
    fn check(self, object: &Object) -> S3Result<()> {
        let matches =
            |wanted: ETagCondition| wanted.as_etag().is_none_or(|etag| etag.value() == object.etag);
        let is_as_old = |since| timestamp(object.modified / 1000 * 1000) <= since;
        if self.if_match.map(matches).or(self.unmodified_since.map(is_as_old)) == Some(false) {
            return Err(s3_error!(PreconditionFailed));
        }
        if self.if_none_match.map(matches).or(self.modified_since.map(is_as_old)) == Some(true) {
            return Err(s3_error!(NotModified));
        }
        Ok(())
    }
}

pub async fn delete(call: &Call) -> S3Result<DeleteObjectOutput> {
    let linger_ms = call.node.map().cloud.linger_ms();
    call.write(Command::Delete { key: call.key.clone(), linger_ms }, false).await?;
    Ok(DeleteObjectOutput::default())
}

pub async fn delete_many(
    call: &Call,
    mut request: S3Request<DeleteObjectsInput>,
) -> S3Result<DeleteObjectsOutput> {
    body::verify_parsed(&mut request)?;
    let input = request.input;
    let (bucket, objects) = (input.bucket, input.delete.objects);
    if !(1..=LARGEST_DELETE).contains(&objects.len())
        || objects.iter().any(|object| object.key.len() > 1024)
    {
        return Err(s3_error!(
            MalformedXML,
            "Name 1 to {LARGEST_DELETE} keys, of at most 1024 bytes each."
        ));
    }
    let is_plain = |object: &dto::ObjectIdentifier| {
        *object == dto::ObjectIdentifier { key: object.key.clone(), ..Default::default() }
    };
    if !objects.iter().all(is_plain) {
        return Err(s3_error!(NotImplemented, "A delete takes neither versions nor conditions."));
    }
    call.arrive().await?;
    let linger_ms = call.node.map().cloud.linger_ms();
    let delete = |object: dto::ObjectIdentifier| {
        let key = format!("{bucket}/{}", object.key);
        let deleting = call
            .node
            .write(call.node.routes.founding.shard_of(&key), Command::Delete { key, linger_ms });
        async { (Some(object.key), deleting.await.map_err(unknown).and_then(check)) }
    };
    let mut results = stream::iter(objects).map(delete).buffered(256);
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    while let Some((key, result)) = results.next().await {
        match result {
            Ok(()) if input.delete.quiet == Some(true) => {}
            Ok(()) => deleted.push(dto::DeletedObject { key, ..Default::default() }),
            Err(error) => {
                let (code, message) =
                    (Some(error.code().as_str().into()), error.message().map(Into::into));
                errors.push(dto::Error { key, code, message, version_id: None });
            }
        }
    }
    Ok(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), request_charged: None })
}

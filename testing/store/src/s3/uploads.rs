//! Multipart uploads. The parts are already in the key's shard, so completing one copies nothing.

use md5::{Digest, Md5};
use s3s::dto::{
    AbortMultipartUploadInput, AbortMultipartUploadOutput, CompleteMultipartUploadInput,
    CompleteMultipartUploadOutput, CreateMultipartUploadInput, CreateMultipartUploadOutput, ETag,
    UploadPartInput, UploadPartOutput,
};
use s3s::{S3Request, S3Result, s3_error};

use super::body::{self, Digests};
use super::call::Call;
use super::objects::attributes;
use crate::shard::{Command, Id};

pub async fn begin(
    call: &Call,
    input: CreateMultipartUploadInput,
) -> S3Result<CreateMultipartUploadOutput> {
    let (upload, attributes) = (Id::fresh(), attributes(input.content_type, input.metadata)?);
    call.write(Command::BeginUpload { key: call.key.clone(), upload, attributes }, false).await?;
    Ok(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(format!("{}-{}", upload.0, upload.1)),
        ..Default::default()
    })
}

pub async fn put_part(
    call: &mut Call,
    mut request: S3Request<UploadPartInput>,
) -> S3Result<UploadPartOutput> {
    let (digests, input) = (Digests::of(&mut request), request.input);
    let (key, upload, number) =
        (call.key.clone(), upload_id(&input.upload_id)?, part_number(input.part_number)?);
    let publish = move |body| Command::PutPart { key, upload, number, body };
    let etag = body::store(call, input.body, digests, false, publish).await?;
    Ok(UploadPartOutput { e_tag: Some(ETag::Strong(etag)), ..Default::default() })
}

pub async fn complete(
    call: &Call,
    input: CompleteMultipartUploadInput,
) -> S3Result<CompleteMultipartUploadOutput> {
    let (upload, if_absent) = (upload_id(&input.upload_id)?, input.if_none_match.is_some());
    let (mut parts, mut md5) = (Vec::new(), Md5::new());
    for part in input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default() {
        let etag = part.e_tag.map(ETag::into_value).unwrap_or_default();
        let mut digest = [0; 16];
        hex::decode_to_slice(&etag, &mut digest).map_err(|_| s3_error!(InvalidPart))?;
        md5.update(digest);
        parts.push((part_number(part.part_number.unwrap_or_default())?, etag));
    }
    if parts.is_empty() {
        return Err(s3_error!(MalformedXML, "An upload needs at least one part."));
    }
    if !parts.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(s3_error!(InvalidPartOrder));
    }
    let etag = format!("{}-{}", hex::encode(md5.finalize()), parts.len());
    let command = Command::CompleteUpload {
        key: call.key.clone(),
        upload,
        if_absent,
        parts,
        etag: etag.clone(),
        spacing_ms: call.fate.spacing_ms,
    };
    call.write(command, if_absent).await?;
    let (bucket, key) = (Some(input.bucket), Some(input.key));
    Ok(CompleteMultipartUploadOutput {
        bucket,
        key,
        e_tag: Some(ETag::Strong(etag)),
        ..Default::default()
    })
}

pub async fn abort(
    call: &Call,
    input: AbortMultipartUploadInput,
) -> S3Result<AbortMultipartUploadOutput> {
    let upload = upload_id(&input.upload_id)?;
    call.write(Command::AbortUpload { key: call.key.clone(), upload }, false).await?;
    Ok(AbortMultipartUploadOutput::default())
}

fn upload_id(text: &str) -> S3Result<Id> {
    let parse = |(time, random): (&str, &str)| Some(Id(time.parse().ok()?, random.parse().ok()?));
    text.split_once('-').and_then(parse).ok_or_else(|| s3_error!(NoSuchUpload))
}

fn part_number(number: i32) -> S3Result<u16> {
    let number = u16::try_from(number).ok().filter(|number| (1..=10_000).contains(number));
    number.ok_or_else(|| s3_error!(InvalidArgument, "Part numbers run from 1 to 10,000."))
}

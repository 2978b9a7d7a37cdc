//! Listings. Keys are spread by hash, so a page is merged from every shard's.

use futures::future::try_join_all;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::{self, CommonPrefix, ETag, ListObjectsV2Input, ListObjectsV2Output};
use s3s::{S3Result, s3_error};

use super::call::{Call, unavailable};
use super::timestamp;
use crate::shard::{Answer, Listed, Listing, Query};

const LARGEST_PAGE: i32 = 1000;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

pub async fn page(call: &Call, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let max_keys = input.max_keys.unwrap_or(LARGEST_PAGE).min(LARGEST_PAGE);
    let limit = usize::try_from(max_keys)
        .map_err(|_| s3_error!(InvalidArgument, "max-keys is negative"))?;
    let after = match &input.continuation_token {
        Some(token) => hex::decode(token).ok().and_then(|bytes| String::from_utf8(bytes).ok()),
        None => Some(input.start_after.clone().unwrap_or_default()),
    };
    let after =
        after.ok_or_else(|| s3_error!(InvalidArgument, "The continuation token is not ours."))?;
    call.arrive().await?;
    let listing = Listing {
        prefix: call.key.clone(),
        after: format!("{}/{after}", input.bucket),
        delimiter: input.delimiter.clone().filter(|delimiter| !delimiter.is_empty()),
        limit: limit + 1,
        as_of: call.node.map().cloud.listing_as_of(),
    };
    let mut found = gather(call, listing).await?;
    let is_truncated = limit > 0 && found.len() > limit;
    found.truncate(limit);
    found.iter_mut().for_each(|listed| listed.key.replace_range(..=input.bucket.len(), ""));

    let escape = |text: String| match input.encoding_type {
        Some(_) => utf8_percent_encode(&text, ESCAPED).to_string(),
        None => text,
    };
    let next_continuation_token =
        found.last().filter(|_| is_truncated).map(|last| hex::encode(&last.key));
    let key_count = Some(found.len() as i32);
    let (mut contents, mut folders) = (Vec::new(), Vec::new());
    for Listed { key, object } in found {
        match object {
            None => folders.push(CommonPrefix { prefix: Some(escape(key)) }),
            Some(object) => contents.push(dto::Object {
                key: Some(escape(key)),
                size: Some(object.size() as i64),
                last_modified: Some(timestamp(object.modified)),
                e_tag: Some(ETag::Strong(object.etag)),
                storage_class: Some(dto::ObjectStorageClass::from_static(
                    dto::ObjectStorageClass::STANDARD,
                )),
                ..Default::default()
            }),
        }
    }
    Ok(ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: Some(escape(input.prefix.unwrap_or_default())),
        delimiter: input.delimiter.map(escape),
        start_after: input.start_after.map(escape),
        continuation_token: input.continuation_token,
        encoding_type: input.encoding_type,
        max_keys: Some(max_keys),
        is_truncated: Some(is_truncated),
        contents: Some(contents),
        common_prefixes: Some(folders),
        next_continuation_token,
        key_count,
        request_charged: None,
    })
}

/// The first `listing.limit` names. Each shard is asked for about twice its share, and again if
/// that leaves a gap.
async fn gather(call: &Call, mut listing: Listing) -> S3Result<Vec<Listed>> {
    let (wanted, shards) = (listing.limit, call.node.routes.founding.shards);
    listing.limit = wanted.min(2 * wanted / shards as usize + 8);
    let mut found = Vec::new();
    loop {
        let ask = |shard| call.node.read(shard, Query::List(listing.clone()));
        let answers = try_join_all((0..shards).map(ask)).await.map_err(unavailable)?;
        let pages = answers
            .into_iter()
            .map(|answer| if let Answer::List(page) = answer { page } else { Vec::new() });
        let (merged, sure_through) = merge(pages.collect(), listing.limit);
        found.extend(merged);
        match sure_through {
            Some(last) if found.len() < wanted => {
                (listing.after, listing.limit) = (last, wanted.min(2 * listing.limit))
            }
            _ => return Ok(found),
        }
    }
}

/// Merges as far as no full page can be hiding a name, and says how far that is.
fn merge(pages: Vec<Vec<Listed>>, full: usize) -> (Vec<Listed>, Option<String>) {
    let ends = pages.iter().filter(|page| page.len() == full).filter_map(|page| page.last());
    let sure_through = ends.map(|last| &last.key).min().cloned();
    let is_sure = |listed: &Listed| sure_through.as_ref().is_none_or(|last| listed.key <= *last);
    let mut merged: Vec<_> = pages.into_iter().flatten().filter(is_sure).collect();
    merged.sort_by(|a, b| a.key.cmp(&b.key));
    merged.dedup_by(|a, b| a.key == b.key);
    (merged, sure_through)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_stops_where_a_full_page_ends() {
        let page = |keys: &str| {
            keys.chars().map(|key| Listed { key: key.into(), object: None }).collect::<Vec<_>>()
        };
        assert_eq!(
            merge(vec![page("abd"), page("bcz"), page("e")], 3),
            (page("abcd"), Some("d".into()))
        );
        assert_eq!(merge(vec![page("ad"), page("z")], 3), (page("adz"), None));
    }
}

//! Spark with Iceberg before 1.10, whose vectorized reader fails at delta-encoded pages. No I/O.
//!
//! Files store a key of one column that way, if Parquet holds it in 64-bit integers.

use axum::http::HeaderMap;
use ledgerline::Definition;
use ledgerline_format::Type;
use serde_json::Value;

use crate::client::text;

/// Has such a client read such a table row by row.
pub fn steer(response: &mut Value, headers: &HeaderMap, table: &Definition) {
    if is_old(headers) && has_delta_key(table) {
        response["metadata"]["properties"]["read.parquet.vectorization.enabled"] = "false".into();
    }
}

pub fn is_old(headers: &HeaderMap) -> bool {
    release(headers).is_some_and(|it| it < (1, 10))
}

fn has_delta_key(table: &Definition) -> bool {
    use Type::{Decimal, Int64, Time, Timestamp};
    let mut key = table.fields.iter().filter(|field| table.key == [field.id]);
    key.any(|it| matches!(it.kind, Int64 | Time(_) | Timestamp { .. } | Decimal { .. }))
}

/// As in `Apache Iceberg 1.9.2 (commit 071d560)`.
fn release(headers: &HeaderMap) -> Option<(u32, u32)> {
    let version = text(headers, "x-client-version")?.strip_prefix("Apache Iceberg ")?;
    let mut numbers = version.split('.').map(|number| number.parse().ok());
    // 1.9.0 calls itself "unspecified".
    Some(numbers.next().flatten().zip(numbers.next().flatten()).unwrap_or_default())
}

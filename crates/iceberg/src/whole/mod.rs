//! Keeping half a transaction from the queries of Spark, Trino and ClickHouse.
//!
//! A query opens all its tables, one load for each, before it reads any. It would be torn if a
//! load showed it a transaction which a table that it opened earlier lacks.
//!
//! - Trino names its queries, so each [is shown](query) the transactions from before it began.
//! - Spark does not. It is always shown the latest version, and its openings that lack one of those
//!   transactions are [revoked](revoke), or else the load is refused.
//! - For ClickHouse that load is always [refused](refuse).

mod query;
mod refuse;
mod revoke;

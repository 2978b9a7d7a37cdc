//! Keeping half a transaction from the queries of Spark and Trino.
//!
//! A query opens all its tables, one load for each, before it reads any. It would be torn if a
//! load showed it a transaction which a table that it opened earlier lacks.
//!
//! - Where the catalog can tell which openings are the query's, it [holds the new table back](fit).
//! - Whatever a client with unnamed queries is then shown, its openings that lack one of those
//!   transactions are [revoked](revoke), or else the load is refused.

mod fit;
mod revoke;

pub use fit::check_not_held_back;

//! What the keys for one table may do, as a session policy. No I/O.
//!
//! A reader gets the folders that a load names, and never a log. A writer may also write in a folder
//! of its own within each load's, and where DuckDB puts its delete files. No release has ever
//! committed a file at either place, and the catalog copies what is uploaded.

use std::collections::BTreeSet;

use aws_lc_rs::digest::{SHA256, digest};
use ledgerline_format::{Error, Result, TableId, layout};
use serde_json::{Value, json};

/// STS takes no longer one.
const LONGEST_POLICY: usize = 2048;

/// DuckDB names its delete files by UUIDs. In Ceph, a `*` ends at the first byte like the one after it.
const DELETES: &str = "*-*-*-*-*-deletes.parquet";

/// Where a table's imported files lie.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Imports {
    /// The URI of the folder that it was adopted from. It ends in a slash.
    folder: Option<String>,
    /// The URIs of those outside that.
    files: BTreeSet<String>,
}

impl Imports {
    /// A folder that has the lake in it, or lies in the lake, has more than this table's files.
    pub fn new(
        lake: &str,
        adopted_from: Option<&str>,
        files: impl Iterator<Item = String>,
    ) -> Self {
        let overlaps = |folder: &String| {
            let (lake, folder) = (path_of(lake).unwrap_or(lake), path_of(folder).unwrap_or(folder));
            lake.starts_with(folder) || folder.starts_with(lake)
        };
        let folder = adopted_from.map(|it| format!("{}/", it.trim_end_matches('/')));
        let folder = folder.filter(|it| !overlaps(it));
        let (within, files): (BTreeSet<_>, _) =
            files.partition(|file| folder.as_ref().is_some_and(|it| file.starts_with(it)));
        Self { folder: folder.filter(|_| !within.is_empty()), files }
    }

    /// What their URIs begin with.
    pub fn prefixes(&self) -> impl Iterator<Item = &String> {
        self.folder.iter().chain(&self.files)
    }
}

/// What a borrower does with a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Use {
    /// It only reads.
    Read,
    /// It also uploads.
    Write,
    /// It uploads to a table that it has staged. Trino first lists its location, to see it empty.
    Fill,
}

/// All that one loan is for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reach {
    /// The borrower.
    pub user: String,
    /// The table.
    pub table: TableId,
    /// What it may do.
    pub purpose: Use,
    /// The table's files outside the lake.
    pub imports: Imports,
}

/// The folder, within that of a load, to which a user uploads. Nobody else can write there.
pub fn upload_folder(user: &str) -> String {
    format!("by-{}", hex::encode(&digest(&SHA256, user.as_bytes()).as_ref()[..16]))
}

fn path_of(uri: &str) -> Option<&str> {
    uri.strip_prefix("s3://").or_else(|| uri.strip_prefix("s3a://"))
}

/// A policy would take these for patterns, and not every store lets them be escaped.
pub fn plain_path(uri: &str) -> Result<&str> {
    let path = path_of(uri).filter(|it| !it.contains(['*', '?', '$']));
    let why = "it is not in S3, or its name has *, ? or $";
    path.ok_or_else(|| Error::Unsupported(format!("no keys can be lent for {uri}: {why}")))
}

impl Reach {
    /// `lake` is its URI, and `partition` is as in `arn:aws:`.
    pub(crate) fn policy(&self, lake: &str, partition: &str) -> Result<String> {
        let arn = |path: &str| format!("arn:{partition}:s3:::{path}");
        let home = format!("{}{}/", plain_path(lake)?, layout::home(self.table.into()));
        let within = |pattern: &str| arn(&format!("{home}{pattern}"));
        let mut read = Vec::from(["data/*", "iceberg/*", "foreign/*"].map(within));
        for folder in self.imports.folder.iter() {
            read.push(arn(&format!("{}*", plain_path(folder)?)));
        }
        for file in &self.imports.files {
            read.push(arn(plain_path(file)?));
        }
        let mut statements = vec![allow(&["s3:GetObject"], &read)];
        if self.purpose != Use::Read {
            let own = format!("foreign/v*/{}/*", upload_folder(&self.user));
            let deletes =
                ["data", "iceberg", "iceberg/0-copies"].map(|it| format!("{it}/{DELETES}"));
            let written = Vec::from_iter(deletes.iter().chain([&own]).map(|it| within(it)));
            let actions = ["s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload"];
            // S3 says that a key is free only to whoever may list it.
            let (bucket, folder) = home.split_once('/').unwrap_or_default();
            let listed = if self.purpose == Use::Fill { "foreign/*" } else { &own };
            let mut list = allow(&["s3:ListBucket"], &[arn(bucket)]);
            list["Condition"] = json!({"StringLike": {"s3:prefix": [format!("{folder}{listed}")]}});
            statements.extend([allow(&actions, &written), list]);
        }
        let policy = json!({"Version": "2012-10-17", "Statement": statements}).to_string();
        if policy.len() > LONGEST_POLICY {
            return Err(Error::Unsupported(format!(
                "no keys can be lent for this table's {} imported files, since a policy can name \
                 only a few, and their folder may hold others: adopt that folder instead, or copy \
                 them in with a full compaction",
                self.imports.files.len()
            )));
        }
        Ok(policy)
    }
}

fn allow(actions: &[&str], resources: &[String]) -> Value {
    json!({"Effect": "Allow", "Action": actions, "Resource": resources})
}

#[cfg(test)]
mod tests {
    use super::*;

    fn policy(adopted_from: Option<&str>, files: &[&str]) -> Result<String> {
        let imports =
            Imports::new("s3://b/x/lake/", adopted_from, files.iter().map(|it| (*it).into()));
        Reach { user: "ada".into(), table: TableId(1), purpose: Use::Read, imports }
            .policy("s3://b/x/lake/", "aws")
    }

    #[test]
    fn no_import_widens_a_policy_to_what_is_not_its_tables() {
        let own = policy(Some("s3://b/old"), &["s3://b/old/1", "s3://b/older/2"]).unwrap();
        assert!(own.contains(r#""arn:aws:s3:::b/old/*","arn:aws:s3:::b/older/2"]"#), "{own}");
        for around in ["s3://b", "s3a://b/x/", "s3://b/x/lake/tables"] {
            let policy = policy(Some(around), &["s3://b/x/1"]).unwrap();
            assert!(policy.contains(r#"/foreign/*","arn:aws:s3:::b/x/1"]"#), "{policy}");
        }
        assert!(policy(None, &["s3://b/*"]).is_err() && policy(None, &["/tmp/1"]).is_err());
        let many = Vec::from_iter((0..100).map(|n| format!("s3://b/old/{n}")));
        assert!(policy(None, &Vec::from_iter(many.iter().map(String::as_str))).is_err());
    }
}

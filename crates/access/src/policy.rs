//! What the keys for one table may do, as a session policy. No I/O.
//!
//! A reader gets the folders that a load names, and never a log. A writer may also write in a folder
//! of its own within each load's, and where DuckDB puts its delete files. No release has ever
//! committed a file at either place, and the catalog copies what is uploaded.

use aws_lc_rs::digest::{SHA256, digest};
use ledgerline_format::{Error, Result, TableId, layout};
use serde_json::{Value, json};

use crate::imports::{Imports, plain_path};

/// STS takes no longer one.
const LONGEST_POLICY: usize = 2048;

/// DuckDB names its delete files by UUIDs. In Ceph, a `*` ends at the first byte like the one after it.
const DELETES: &str = "*-*-*-*-*-deletes.parquet";

/// For a bucket under a customer's key: to read, and to write. They serve only through S3.
const KMS_ACTIONS: [&str; 2] = ["kms:Decrypt", "kms:GenerateDataKey"];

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

impl Reach {
    /// `lake` is its URI, and `role` the ARN of the role that is lent.
    pub(crate) fn policy(&self, lake: &str, role: &str) -> Result<String> {
        let partition = role.split(':').nth(1).unwrap_or("aws");
        let arn = |path: &str| format!("arn:{partition}:s3:::{path}");
        let home = format!("{}{}/", plain_path(lake)?, layout::home(self.table.into()));
        let within = |pattern: &str| arn(&format!("{home}{pattern}"));
        let mut read = Vec::from(["data/*", "iceberg/*", "foreign/*"].map(within));
        read.extend(self.imports.allowed.iter().map(|it| arn(it)));
        let mut statements = vec![allow(&["s3:GetObject"], &read)];
        if !self.imports.denied.is_empty() {
            let denied = Vec::from_iter(self.imports.denied.iter().map(|it| arn(it)));
            statements
                .push(json!({"Effect": "Deny", "Action": ["s3:GetObject"], "Resource": denied}));
        }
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
        // Only Amazon's roles name an account, and other stores may refuse actions that are not S3's.
        if role.split(':').nth(4).is_some_and(|it| it.len() == 12 && it.parse::<u64>().is_ok()) {
            let actions = &KMS_ACTIONS[..if self.purpose == Use::Read { 1 } else { 2 }];
            let mut keys = allow(actions, &["*".to_owned()]);
            keys["Condition"] = json!({"StringLike": {"kms:ViaService": "s3.*"}});
            statements.push(keys);
        }
        let policy = escaped(&json!({"Version": "2012-10-17", "Statement": statements}));
        if policy.len() > LONGEST_POLICY && self.imports.allowed.is_empty() {
            let why = "no keys can be lent, since this lake's address is too long for a policy to \
                       name it as often as it must: move the lake to a shorter one";
            return Err(Error::Unsupported(why.to_owned()));
        } else if policy.len() > LONGEST_POLICY {
            return Err(Error::Unsupported(format!(
                "no keys can be lent for this table's {} imported files, since a policy can name \
                 only a few, and their folder may hold others: copy them in with a full \
                 compaction. If their folder holds nothing else, adopt that folder instead, and \
                 give it to the catalog in --lend-folders",
                self.imports.allowed.len()
            )));
        }
        Ok(policy)
    }
}

/// STS takes no character above U+00FF.
fn escaped(policy: &Value) -> String {
    let escape = |unit| match u8::try_from(unit) {
        Ok(byte) => char::from(byte).to_string(),
        Err(_) => format!("\\u{unit:04x}"),
    };
    policy.to_string().encode_utf16().map(escape).collect()
}

fn allow(actions: &[&str], resources: &[String]) -> Value {
    json!({"Effect": "Allow", "Action": actions, "Resource": resources})
}

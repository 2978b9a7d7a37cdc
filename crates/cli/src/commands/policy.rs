//! An S3 policy that gives rights to some tables and no others.

use ledgerline::Error;
use ledgerline_format::{Named, layout};
use serde_json::{Value, json};

use crate::context::Context;
use crate::failure::Result;

/// All of the lake log's home but its inbox, where transactions pass with their statistics.
const SHARED: [&str; 10] = [
    "backups/*",
    "checkpoints/*",
    "echoes/*",
    "floor/*",
    "hint",
    "labels/*",
    "log/*",
    "passes/read",
    "probes/*",
    "relays",
];
const READ: [&str; 1] = ["s3:GetObject"];
const WRITE: [&str; 3] = ["s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload"];

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("tables").args(["read", "write"]).required(true).multiple(true))]
pub struct Policy {
    /// The tables that it may read.
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "T")]
    read: Vec<String>,
    /// The tables that it may read and write.
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "T")]
    write: Vec<String>,
    /// Whom it is for, such as arn:aws:iam::123456789012:role/billing. A bucket's policy needs one,
    /// and a user's or a role's own policy must have none. May be repeated.
    #[arg(long, value_name = "ARN")]
    principal: Vec<String>,
    /// Also give the whole lake to this user, such as the one that runs relays. On Ceph even the
    /// bucket's owner needs it, or it could not read what the others write. May be repeated.
    #[arg(long, requires = "principal", value_name = "ARN")]
    admin: Vec<String>,
}

impl Policy {
    pub async fn run(self, context: &Context) -> Result<()> {
        let lake = context.lake()?;
        let root = arn(lake.uri())?;
        let (mut get, mut put) =
            (Vec::from_iter(SHARED.map(|it| format!("{root}lake/{it}"))), Vec::new());
        for name in self.read.iter().chain(&self.write) {
            let (Named::Table(id) | Named::View(id)) = lake.writer().named(name).await?;
            let folder = format!("{root}{}/*", layout::home(id.into()));
            put.extend(self.write.contains(name).then(|| folder.clone()));
            get.push(folder);
            if let Some(adoption) = &lake.table_by_id(id, name).definition().await?.adoption {
                match arn(&adoption.root).ok().filter(|source| bucket(source) == bucket(&root)) {
                    Some(source) if overlaps_lake(&source, &root) => tracing::warn!(
                        "{name:?} also needs its files in {}, but the right to read all of that would open other tables",
                        adoption.root
                    ),
                    Some(source) => get.push(format!("{source}*")),
                    None => {
                        tracing::warn!("{name:?} also needs the right to read {}", adoption.root)
                    }
                }
            }
        }
        // Without the right to list, S3 answers 403 for a missing key, and a 404 is how a log ends.
        let list = |whom| allow(whom, &["s3:ListBucket"], vec![bucket(&root).to_owned()]);
        let mut statements = vec![list(&self.principal), allow(&self.principal, &READ, get)];
        if !put.is_empty() {
            put.push(format!("{root}lake/probes/*"));
            statements.push(allow(&self.principal, &WRITE, put));
        }
        if !self.admin.is_empty() {
            let all = allow(&self.admin, &[&READ[..], &WRITE].concat(), vec![format!("{root}*")]);
            statements.extend([list(&self.admin), all]);
        }
        let policy = json!({ "Version": "2012-10-17", "Statement": statements });
        context.print(&policy, format!("{policy:#}"))
    }
}

fn allow(whom: &[String], actions: &[&str], mut resources: Vec<String>) -> Value {
    resources.sort();
    resources.dedup();
    let mut statement = json!({ "Effect": "Allow", "Action": actions, "Resource": resources });
    if !whom.is_empty() {
        statement["Principal"] = json!({ "AWS": whom });
    }
    statement
}

/// What a policy calls a folder in S3.
fn arn(uri: &str) -> Result<String, Error> {
    let path = uri.strip_prefix("s3://").or(uri.strip_prefix("s3a://"));
    // These would match other folders too, or stand for other text.
    let path = path.filter(|path| !path.contains(['*', '?', '$', '%']));
    let unfit = || {
        format!("a policy is for a lake in S3 with none of * ? $ % in its address, and not {uri}")
    };
    path.map(|path| format!("arn:aws:s3:::{path}")).ok_or_else(|| Error::InvalidInput(unfit()))
}

/// Whether the keys that begin with `prefix` include any of the lake's at `root`.
fn overlaps_lake(prefix: &str, root: &str) -> bool {
    let folders = ["lake/", "tables/"].map(|folder| format!("{root}{folder}"));
    folders.iter().any(|folder| folder.starts_with(prefix) || prefix.starts_with(folder))
}

fn bucket(arn: &str) -> &str {
    arn.split('/').next().unwrap_or(arn)
}

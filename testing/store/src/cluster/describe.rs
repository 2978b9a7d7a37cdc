//! What the `cluster` commands print without `--json`.

use ledgerline_serve::console_link;

use super::layout::Layout;
use super::process::Process;
use super::servers::{CATALOG_TOKEN, SIGNING_KEY};
use crate::cloud::Counts;

const FOR_USERS: &str = "# The catalog lends keys to users. Try `ledgerline grant read --whole-lake \
                         --user ada`, and give an engine only `ledgerline token ada`";

/// Lines that a shell can evaluate.
pub fn cluster(layout: &Layout) -> String {
    let mut lines = Vec::new();
    for (role, servers) in [("node", &layout.nodes), ("relay", &layout.relays)] {
        lines.extend(
            servers.iter().map(|it| server(&format!("{role} {}", it.id), &it.endpoint, it)),
        );
    }
    lines.extend(layout.maintainer.iter().map(|it| server("maintainer", &it.endpoint, it)));
    lines.extend(layout.catalog.iter().map(|it| server("catalog", &it.endpoint, it)));
    if let Some(console) = &layout.console {
        let link = console_link(&console.endpoint, console.token.as_deref());
        lines.push(server("console", &link, console));
    }
    if let Some(node) = layout.nodes.iter().find(|node| node.pid.is_some()) {
        // Other S3 clients take a single endpoint.
        let mut env = layout.client_env();
        env.insert("AWS_ENDPOINT_URL".into(), node.endpoint.clone());
        env.insert("LEDGERLINE_LAKE".into(), layout.lake.clone());
        let token = layout.catalog.as_ref().and_then(|catalog| catalog.token.clone());
        env.extend(token.map(|token| (CATALOG_TOKEN.into(), token)));
        let key = layout.catalog.as_ref().and_then(|catalog| catalog.env.get(SIGNING_KEY));
        env.extend(key.map(|key| (SIGNING_KEY.into(), key.clone())));
        lines.extend(env.iter().map(|(name, value)| format!("export {name}={}", quoted(value))));
        lines.extend(key.map(|_| FOR_USERS.to_owned()));
        lines.push(format!(
            "# To survive a node's loss, give Ledgerline AWS_ENDPOINT_URL={}",
            layout.endpoint
        ));
    }
    lines.join("\n")
}

/// Only a NUL cannot be quoted, and no variable holds one.
fn quoted(value: &str) -> String {
    shlex::try_quote(value).unwrap_or_default().into_owned()
}

fn server(name: &str, address: &str, server: &Process) -> String {
    let state = match server.pid {
        Some(pid) if server.healthy => format!("pid {pid}"),
        Some(pid) => format!("pid {pid}, not ready"),
        None => "stopped".into(),
    };
    format!("# {name}: {address} ({state})")
}

pub fn counts(counts: &Counts) -> String {
    let mut lines = vec![format!(
        "{:<8}{:<13}{:>6}{:>14}{:>18}",
        "verb", "kind", "status", "requests", "bytes"
    )];
    for row in &counts.rows {
        let (verb, kind) = (format!("{:?}", row.verb), format!("{:?}", row.kind));
        lines.push(
            format!("{verb:<8}{kind:<13}{:>6}{:>14}{:>18}", row.status, row.requests, row.bytes)
                .to_lowercase(),
        );
    }
    lines.join("\n")
}

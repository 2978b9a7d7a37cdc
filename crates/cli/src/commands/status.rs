//! Saying whether a lake is well.

use std::io;

use ledgerline::Status;
use ledgerline::health::{Problem, Server, TableHealth};

use crate::context::Context;
use crate::failure::Result;

pub async fn status(context: &Context) -> Result<()> {
    let status = ledgerline_maintain::status(context.lake()?).await?;
    let printed = context.print(&status, describe(&status));
    if status.is_well {
        return printed;
    }
    let causes = Vec::from_iter(Problem::causes(&status.problems).iter().map(|it| it.name()));
    Err(io::Error::other(format!("the lake is not well: {}", causes.join(", "))).into())
}

fn describe(status: &Status) -> String {
    let verdict = if status.is_well { "The lake is well." } else { "The lake is not well." };
    let mut lines = vec![verdict.to_owned()];
    for Problem { detail, remedy, .. } in &status.problems {
        lines.extend([String::new(), format!("* {detail}."), format!("  {remedy}")]);
    }
    let servers =
        if status.servers.is_empty() { "No relay or maintainer reports." } else { "Servers:" };
    lines.extend([String::new(), servers.to_owned()]);
    for Server { role, name, state, reported_seconds_ago: age } in &status.servers {
        let [role, state] = [format!("{role:?}"), format!("{state:?}")].map(|it| it.to_lowercase());
        lines.push(format!("  {role:<10}  {state:<7}  {name}, last heard {age} s ago"));
    }
    let worst = if status.worst_tables.is_empty() { "None is behind." } else { "Furthest behind:" };
    lines.push(format!("Examined {} of {} tables. {worst}", status.tables_examined, status.tables));
    for TableHealth { name, small_files, unresolved_keys, error, .. } in &status.worst_tables {
        lines.push(match error {
            Some(_) => format!("  {name}: unreadable"),
            None => {
                format!("  {name}: {small_files} small files, {unresolved_keys} unresolved keys")
            }
        });
    }
    // Names and errors come from the bucket, and must not steer a terminal.
    Vec::from_iter(lines.iter().map(|line| line.replace(char::is_control, " "))).join("\n")
}

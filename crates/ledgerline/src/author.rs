//! Who a handle's commits say that they are by.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_format::MOST_AUTHOR_BYTES;

use crate::{Author, Result, invalid};

/// Free-form notes on a commit, which its history shows.
pub type Labels = BTreeMap<String, String>;

/// This process's user, unless `LEDGERLINE_AUTHOR` gives another name, and its machine.
pub(crate) fn of_this_process() -> Author {
    let variables = ["LEDGERLINE_AUTHOR", "USER", "LOGNAME"].into_iter();
    let name = variables.filter_map(|name| std::env::var(name).ok()).find(|name| !name.is_empty());
    Author {
        name: name.unwrap_or_else(account),
        host: rustix::system::uname().nodename().to_string_lossy().into_owned(),
        labels: Labels::new(),
    }
}

/// Containers and schedulers often set no variable that names the user.
fn account() -> String {
    let (id, accounts) =
        (rustix::process::getuid().to_string(), std::fs::read_to_string("/etc/passwd"));
    let is_ours = |line: &&str| line.split(':').nth(2) == Some(&id);
    let name = accounts
        .ok()
        .and_then(|all| Some(all.lines().find(is_ours)?.split_once(':')?.0.to_owned()));
    name.unwrap_or_else(|| format!("user {id}"))
}

/// An author with more labels, which take the place of any with the same keys.
pub(crate) fn labelled(
    author: Option<&Arc<Author>>,
    labels: &Labels,
) -> Result<Option<Arc<Author>>> {
    if labels.is_empty() {
        return Ok(author.cloned());
    }
    let mut author = author.map(|author| Author::clone(author)).unwrap_or_default();
    author.labels.extend(labels.clone());
    if author.labels.contains_key("") || !author.fits() {
        return Err(invalid(format!(
            "a label needs a key, and a commit has {MOST_AUTHOR_BYTES} bytes for its labels and its author"
        )));
    }
    Ok(Some(Arc::new(author)))
}

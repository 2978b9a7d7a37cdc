//! The token that a server makes up when it is given none.

use std::fs::{File, Permissions};
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use clap::builder::FalseyValueParser;

/// What a server does if it is given no token. By default it makes one up.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct DefaultToken {
    /// If no token is given, ask for none: every user of this machine gets in. Only on loopback.
    #[arg(long, env = "LEDGERLINE_NO_TOKEN", value_parser = FalseyValueParser::new())]
    pub no_token: bool,
}

impl DefaultToken {
    /// A new random token, unless none is wanted.
    pub fn make(self) -> Option<String> {
        (!self.no_token).then(|| format!("{:032x}", rand::random::<u128>()))
    }
}

/// A link that opens a console with its token. Browsers send a fragment to no server or proxy.
pub fn console_link(url: &str, token: Option<&str>) -> String {
    token.map_or_else(|| url.to_owned(), |token| format!("{url}/#token={token}"))
}

/// Call this before printing a secret. If the stream goes to a file, only its owner may then use it.
/// Says whether it is a file or a terminal. Nothing tells who reads any other stream.
pub fn make_private(stream: impl AsFd) -> io::Result<bool> {
    let file = File::from(stream.as_fd().try_clone_to_owned()?);
    let metadata = file.metadata()?;
    if !metadata.is_file() || metadata.mode() & 0o077 == 0 {
        return Ok(metadata.is_file() || file.is_terminal());
    }
    file.set_permissions(Permissions::from_mode(metadata.mode() & 0o700)).map(|()| true).map_err(
        |error| {
            io::Error::other(format!(
                "the output has a secret, and its file cannot be closed to other users ({error}): \
             send it to a file of your own"
            ))
        },
    )
}

//! Keeps the secrets of a command line out of its errors, and out of the list of processes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use clap::error::{ContextKind, ContextValue, ErrorKind};

/// The options whose values may be secret.
const SECRET: [&str; 6] = [
    "--token",
    "--read-token",
    "--secret",
    "--secret-access-key",
    "--storage-option",
    "--to-storage-option",
];
/// Where `/proc/self/stat` has `arg_start`, counted from the field after the program's name.
const ARG_START: usize = 45;

/// Takes a word that has no place in the command line out of the error about it.
pub fn without_stray_word(mut error: clap::Error) -> clap::Error {
    let is_option = |word: &ContextValue| word.to_string().starts_with('-');
    let stray = match error.kind() {
        ErrorKind::InvalidSubcommand => ContextKind::InvalidSubcommand,
        ErrorKind::TooManyValues => ContextKind::InvalidValue,
        ErrorKind::UnknownArgument
            if !error.get(ContextKind::InvalidArg).is_some_and(is_option) =>
        {
            ContextKind::InvalidArg
        }
        _ => return error,
    };
    error.insert(stray, ContextValue::String("***".to_owned()));
    error.remove(ContextKind::Suggested);
    error
}

/// Overwrites secret values in the command line that Linux shows to every user of the machine.
pub fn hide_from_other_users() -> io::Result<()> {
    let shown = fs::read("/proc/self/cmdline")?;
    let (mut masked, mut is_value) = (shown.clone(), false);
    for word in masked.split_mut(|byte| *byte == 0) {
        let name = word.iter().position(|byte| *byte == b'=').unwrap_or(word.len());
        if std::mem::take(&mut is_value) {
            word.fill(b'*');
        } else if SECRET.iter().any(|option| option.as_bytes() == &word[..name]) {
            is_value = name == word.len();
            word.get_mut(name + 1..).unwrap_or_default().fill(b'*');
        }
    }
    if masked == shown {
        return Ok(());
    }
    let stat = fs::read_to_string("/proc/self/stat")?;
    let fields = stat.rsplit(')').next().unwrap_or_default();
    let start = fields.split_whitespace().nth(ARG_START).unwrap_or_default();
    let start = start.parse().map_err(io::Error::other)?;
    File::options().write(true).open("/proc/self/mem")?.write_all_at(&masked, start)
}

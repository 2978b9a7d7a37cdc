//! Keeps secrets off the command line, which every user of the machine can read, and out of its errors.

use std::ffi::OsString;

use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::parser::ValueSource;
use clap::{ArgMatches, Command, Parser};

/// How the names of secret options end.
const SECRET: [&str; 5] = ["token", "secret", "_key", "_base64", "password"];

pub fn is_secret(option: &str) -> bool {
    SECRET.iter().any(|ending| option.to_ascii_lowercase().ends_with(ending))
}

/// Takes a secret only from its variable.
pub fn parse<T: Parser>(words: Vec<OsString>) -> Result<T, clap::Error> {
    let mut command = T::command();
    let mut given = command.try_get_matches_from_mut(words).map_err(without_stray_word)?;
    if let Some(why) = misplaced(&command, &given) {
        return Err(clap::Error::raw(ErrorKind::ValueValidation, why));
    }
    T::from_arg_matches_mut(&mut given).map_err(|error| error.format(&mut command))
}

fn misplaced(command: &Command, given: &ArgMatches) -> Option<String> {
    let mut secrets = command
        .get_arguments()
        .filter(|it| it.is_hide_env_values_set() && is_secret(it.get_id().as_str()));
    if let Some(it) = secrets
        .find(|it| given.value_source(it.get_id().as_str()) == Some(ValueSource::CommandLine))
    {
        let (flag, variable) = (it.get_long()?, it.get_env()?.display());
        return Some(format!(
            "other users can read a command line: set {variable} in place of --{flag}\n"
        ));
    }
    let (name, given) = given.subcommand()?;
    misplaced(command.find_subcommand(name)?, given)
}

/// Takes a word that has no place in the command line out of the error about it.
fn without_stray_word(mut error: clap::Error) -> clap::Error {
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

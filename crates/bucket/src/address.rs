//! What an address means, and the one spelling of each place.
//!
//! The path after a bucket's name is a key, letter for letter, as the providers' own tools have it.
//! A URL parser would drop or decode some letters, and so make one place of two.

use std::path::{Component, Path, PathBuf};

use ledgerline_format::Result;
use url::Url;

use crate::open::{not_a_lake, refuse_credentials};

/// As many as Linux follows in one path.
const MOST_LINKS: usize = 40;
const SCHEMES: [&str; 8] = ["s3", "s3a", "gs", "az", "abfs", "abfss", "file", "memory"];

/// Where an address leads.
pub(crate) enum Place {
    Memory,
    /// Absolute, so that it stays where it is when the process changes its directory.
    Folder(PathBuf),
    /// `bucket` has no path, and `path` no `.` or `..`.
    Cloud {
        bucket: Url,
        path: String,
    },
}

impl Place {
    pub fn of(uri: &str) -> Result<Self> {
        let invalid = |why: &dyn std::fmt::Display| not_a_lake(uri, why);
        let Some((scheme, rest)) = uri.split_once("://") else {
            if let Some(why) = slip(uri) {
                return Err(invalid(&format_args!(
                    "{why}. For a folder of that name, begin with ./"
                )));
            }
            return std::path::absolute(uri).map(Self::Folder).map_err(|error| invalid(&error));
        };
        match scheme.to_ascii_lowercase().as_str() {
            "memory" => Ok(Self::Memory),
            "file" => {
                let dropped = |c: char| matches!(c, '#' | '?' | '\\') || c.is_ascii_control();
                if rest.contains(dropped) || rest.ends_with(' ') {
                    return Err(invalid(&"a URL cannot hold some of its letters: give a path"));
                }
                let path = Url::parse(uri).map_err(|error| invalid(&error))?.to_file_path();
                path.map(Self::Folder).map_err(|()| invalid(&"write file:///absolute/path"))
            }
            scheme => {
                let (name, path) = rest.split_once('/').unwrap_or((rest, ""));
                // Only Azure has a use for an `@`: it stands between a container and its account.
                let has_account = matches!(scheme, "az" | "abfs" | "abfss");
                let is_odd = |c: char| ":#?".contains(c) || c <= ' ' || c == '@' && !has_account;
                if name.contains(is_odd) {
                    return Err(invalid(&"that is no name of a bucket"));
                }
                let bucket = Url::parse(&format!("{scheme}://{name}"));
                let bucket = bucket.map_err(|error| invalid(&error))?;
                Ok(Self::Cloud { bucket, path: without_dots(path) })
            }
        }
    }
}

/// Why a relative path was surely meant as some other place. A lake there would be written to, and
/// never found by anyone else.
fn slip(path: &str) -> Option<&'static str> {
    let (scheme, _) = path.split_once(':').unwrap_or_default();
    if SCHEMES.iter().any(|known| known.eq_ignore_ascii_case(scheme)) {
        return Some(
            "its scheme needs two slashes, and a type for paths such as pathlib's drops one",
        );
    }
    path.starts_with("~/").then_some("only a shell expands ~, so give the whole path")
}

/// The spelling that all addresses of one place share: a path with no links in it, or a URI with
/// the scheme `s3`, `gs` or `az`. It ends in a slash only if it is a root. Makes no request.
///
/// The place need not exist. Which store a bucket's name means is up to the storage options.
pub fn address(uri: &str) -> Result<String> {
    refuse_credentials(uri)?;
    match Place::of(uri)? {
        Place::Memory => Ok("memory://".to_owned()),
        Place::Folder(path) => {
            let path = resolve(&path).into_os_string().into_string();
            path.map_err(|_| not_a_lake(uri, "it leads to a path that is not UTF-8"))
        }
        Place::Cloud { bucket, path } => {
            let name = bucket.authority();
            let (scheme, name) = match bucket.scheme() {
                "s3a" => ("s3", name.to_owned()),
                "az" | "abfs" | "abfss" => ("az", name.replace(".dfs.core.", ".blob.core.")),
                scheme => (scheme, name.to_owned()),
            };
            Ok(format!("{scheme}://{name}/{}", path.trim_end_matches('/')))
        }
    }
}

/// No key that can be read has `.` or `..` for a name, so they mean what they do in a path.
fn without_dots(path: &str) -> String {
    let mut names = Vec::new();
    for name in path.split('/') {
        match name {
            "." => {}
            ".." => drop(names.pop()),
            name => names.push(name),
        }
    }
    names.join("/")
}

/// An absolute path with its links followed, also where its end has yet to be made.
pub(crate) fn resolve(path: &Path) -> PathBuf {
    fn follow(path: &Path, resolved: &mut PathBuf, links: &mut usize) {
        for component in path.components() {
            match component {
                Component::CurDir => {}
                Component::ParentDir => drop(resolved.pop()),
                name => match resolved.join(name).read_link() {
                    Ok(target) if *links < MOST_LINKS => {
                        *links += 1;
                        follow(&target, resolved, links);
                    }
                    _ => resolved.push(name),
                },
            }
        }
    }
    let mut resolved = PathBuf::new();
    follow(path, &mut resolved, &mut 0);
    resolved
}

//! Gets the keys of an S3 listing through `object_store` unchanged.
//!
//! It parses each key as a path, which strips a slash from either end, and fails the whole page for a
//! key like `a//b`. A listing that resumes from a changed key repeats itself. So each key is turned
//! into hex on its way in, and back on its way out.

use object_store::path::Path;

/// Tells a hidden key from one of Azure's, whose listings are left as they are.
const MARK: char = '\u{e000}';

/// The XML of a listing, with each key in hex.
pub fn hide(listing: &str) -> String {
    let mut pieces = listing.split("<Key>");
    let mut hidden = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let (key, rest) = piece.split_at(piece.find('<').unwrap_or_default());
        hidden += &format!("<Key>{MARK}{}{rest}", hex::encode(super::proof::unescaped(key)));
    }
    hidden
}

pub fn reveal(location: &Path) -> String {
    let hidden = location.as_ref().strip_prefix(MARK).and_then(|key| hex::decode(key).ok());
    hidden.and_then(|key| String::from_utf8(key).ok()).unwrap_or_else(|| location.to_string())
}

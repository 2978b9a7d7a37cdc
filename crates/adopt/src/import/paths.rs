//! What a file's path tells about it. No I/O.

use ledgerline::outside::is_in_a_table;

/// The folders at the top of a table in which other formats keep the paths that give them away.
pub const MARKER_FOLDERS: [&str; 5] =
    ["_delta_log", "metadata", ".hoodie", "snapshot", "_spark_metadata"];

/// The table format that makes such paths. Only its own metadata says which of its rows count.
pub fn table_format(uri: &str) -> Option<&'static str> {
    let parts = Vec::from_iter(uri.split('/'));
    let is_snapshot = |name: &str| {
        name.strip_prefix("snapshot-").is_some_and(|number| number.parse::<u64>().is_ok())
    };
    let is_manifest = |name: &str| {
        let number = name.strip_suffix(".avro").and_then(|name| name.rsplit_once("-m"));
        number.is_some_and(|(_, number)| number.parse::<u64>().is_ok())
    };
    Some(match parts[..] {
        _ if is_in_a_table(uri) => "Ledgerline",
        _ if parts.contains(&"_delta_log") => "Delta Lake",
        _ if parts.contains(&".hoodie") => "Hudi",
        _ if parts.contains(&"_spark_metadata") => "Spark's file sink",
        [.., name] if name.trim_end_matches(".gz").ends_with(".metadata.json") => "Iceberg",
        [.., "metadata", name] if is_manifest(name) => "Iceberg",
        [.., "snapshot", name] if is_snapshot(name) => "Paimon",
        [.., name] if name.starts_with("ducklake-") => "DuckLake",
        _ => return None,
    })
}

/// The first number in the name of a folder of a transactional table: `base_2`, or `delta_3_4`.
fn write_id(folder: &str) -> Option<&str> {
    let is_number = |it: &&str| it.trim_start_matches('v').parse::<u64>().is_ok();
    match &Vec::from_iter(folder.split('_'))[..] {
        ["base", id, rest @ ..] if rest.iter().all(|it| it.starts_with('v')) => Some((*id, rest)),
        ["delta", id, rest @ ..] | ["delete", "delta", id, rest @ ..]
            if rest.first().is_some_and(|last| id.parse::<u64>().ok() <= last.parse().ok()) =>
        {
            Some((*id, rest))
        }
        _ => None,
    }
    .filter(|(id, rest)| id.parse::<u64>().is_ok() && rest.iter().all(is_number))
    .map(|(id, _)| id)
}

/// Whether a number reads as a year, alone or with a month or a day.
fn is_date(id: &str) -> bool {
    matches!(id.len(), 4 | 6 | 8) && (id.starts_with("19") || id.starts_with("20"))
}

/// Whether a file under `folder` is a transactional table's, where a base replaces the deltas before it.
///
/// Hive pads their numbers, and Impala does not. An unpadded name may mean anything, so it counts only
/// below the folder that the user named, and one like `base_2026` only if its file is named as Impala's are.
pub fn is_transactional(folder: &str, uri: &str) -> bool {
    let (above, within) = uri.split_at(folder.len());
    let is_impalas = uri.rsplit('/').next().is_some_and(|name| name.contains("_data."));
    within.rsplit('/').skip(1).filter_map(write_id).any(|id| is_impalas || !is_date(id))
        || above.split('/').filter_map(write_id).any(|id| id.len() == 7 && id.starts_with('0'))
}

/// Whether it is named as the objects are that any lake deletes or overwrites outside its tables' folders.
pub fn is_reserved(uri: &str) -> bool {
    match Vec::from_iter(uri.split('/'))[..] {
        [.., "lake", "hint" | "end" | "relays"]
        | [.., "lake", "inbox", "board"]
        | [.., "lake", "rosters", _, "relays"]
        | [.., "lake", "probes", "starts"]
        | [.., "lake", "probes", _, "probe"] => true,
        [.., "lake", "late", name]
        | [
            ..,
            "lake",
            "inbox" | "log" | "ends" | "checkpoints" | "sets" | "passes" | "probes",
            _,
            name,
        ]
        | [.., "lake", "labels", _, _, name] => {
            name.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-')
        }
        _ => false,
    }
}

/// Engines keep markers and unfinished work under such names. `_day=1` is a partition.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with('.')
        || (name.starts_with('_') && !name.contains('='))
        || name.ends_with("._COPYING_")
}

/// Whether a path within the imported folder is hidden, or is a note for people.
pub fn holds_no_rows(path: &str) -> bool {
    path.split('/').any(is_hidden) || path.ends_with(".md") || path.ends_with(".txt")
}

/// The columns and values in folders such as `day=2027-01-01`, innermost first, for a file under `folder`.
///
/// A name with `=` far above the imported folder may mean anything, so it counts only if it `is_column`.
pub fn partitions<'a>(
    folder: &str,
    uri: &'a str,
    is_column: impl Fn(&str) -> bool,
) -> Vec<(&'a str, &'a str)> {
    let (above, within) = uri.split_at(folder.len());
    let column = |name: &'a str| name.split_once('=');
    let mut columns = Vec::from_iter(within.rsplit('/').skip(1).filter_map(column));
    let mut above = above.rsplit_terminator('/');
    columns.extend(above.by_ref().map_while(column));
    columns.extend(above.filter_map(column).filter(|(name, _)| is_column(name)));
    columns
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_may_lie_above_the_imported_folder() {
        let folder = "s3://b/env=a/region=b/t/year=1/month=2/";
        let uri = format!("{folder}day=3/batch/a=b.parquet");
        let columns = partitions(folder, &uri, |name| name == "region");
        assert_eq!(columns, [("day", "3"), ("month", "2"), ("year", "1"), ("region", "b")]);
    }
}

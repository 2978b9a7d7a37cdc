//! The whole runner, on a small load in a folder.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use serde_json::{Value, json};

const SMALL: [&str; 9] = [
    r#"limits."append.count"=0"#,
    "limits.misspelt=1",
    "duration_s=4",
    "drain_s=120",
    "processes=2",
    "lake={tables=3, hot_tables=2}",
    "history={commits=2000, compact_every=100}",
    "merges={jobs=2, work_s=1, most_keys=20000, key_space=30000, loaded_keys=10000}",
    "analysts={people=4, rate=8, processes=1}",
];

fn bench(folder: &Path, arguments: &[&str]) -> Result<(Option<i32>, Value)> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline-bench"));
    let output = command.current_dir(folder).args(arguments).output()?;
    let printed = String::from_utf8(output.stdout)?;
    eprintln!("{}{printed}", String::from_utf8_lossy(&output.stderr));
    let last = printed.lines().last().context("it printed nothing")?;
    Ok((output.status.code(), serde_json::from_str(last)?))
}

#[test]
fn a_run_checks_out_until_a_commit_is_claimed_that_the_lake_lacks() -> Result<()> {
    // These commits are too large for a segment to carry, so each is an upload and a commit.
    let result = run_and_doctor(20_000)?;
    let figure = |name: &str| result["figures"][name].as_f64().context(name.to_owned());
    assert!(figure("append.commit_wait.p50")? < figure("append.p50")?, "the upload is left out");
    assert!(figure("cost.without_data")? + 4.9 < figure("cost.dollars_per_million")?);
    Ok(())
}

#[test]
fn so_does_one_whose_files_are_carried() -> Result<()> {
    run_and_doctor(50).map(drop)
}

/// Gives the result of the run, from before its record was doctored.
fn run_and_doctor(rows: u32) -> Result<Value> {
    let streams = format!("streams={{writers=4, rate=8, rows={rows}, multi_table_share=0.3}}");
    let folder = tempfile::tempdir()?;
    let mut arguments =
        vec!["run", "corvid", "--lake", "lake", "--out", "records", "--allow-misses"];
    arguments.extend(SMALL.iter().flat_map(|setting| ["--set", setting]));
    arguments.extend(["--set", &streams]);
    let (code, result) = bench(folder.path(), &arguments)?;
    assert_eq!((code, &result["void"]), (Some(0), &Value::Bool(false)));
    assert!(result["figures"]["append.count"].as_f64() > Some(5.0));
    let unmeasured = result["unmeasured"].as_array().context("no list of what was not measured")?;
    assert!(unmeasured.contains(&"misspelt".into()) && !unmeasured.contains(&"append.p99".into()));
    assert_eq!(bench(folder.path(), &["check", "records"])?.0, Some(4), "a limit was missed");

    let file = folder.path().join("records/writers-0.jsonl");
    let claimed = std::fs::read_to_string(&file)?.replacen(r#""saved":["#, r#""saved":[9"#, 1);
    std::fs::write(file, claimed)?;
    let (code, doctored) = bench(folder.path(), &["check", "records"])?;
    assert_eq!((code, &doctored["void"]), (Some(3), &Value::Bool(true)));
    Ok(result)
}

/// One writer, so that no commit conflicts with another.
const FEW_CHANGES: [&str; 9] = [
    "duration_s=4",
    "drain_s=120",
    "commit.relays=0",
    "streams={writers=1, rate=2}",
    "changes={rows=30000, rest_s=0, scan_every_s=1}",
    "merges={jobs=1, work_s=1, most_keys=10000, key_space=20000}",
    "lake={retention_s=120, grace_s=120}",
    "analysts={people=2, rate=2}",
    "newcomers.writers_per_s=0",
];

#[test]
fn changes_check_out_until_their_records_are_doctored() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut arguments = vec!["run", "changes", "--lake", "lake", "--out", "records"];
    arguments.extend(FEW_CHANGES.iter().flat_map(|setting| ["--set", setting]));
    let (_, result) = bench(folder.path(), &arguments)?;
    assert_eq!((&result["void"], &result["figures"]["load.unsaved"]), (&false.into(), &0.0.into()));

    // The writer's file has all its commits, and then their ends in the same order.
    let file = folder.path().join("records/writers-0.jsonl");
    let text = std::fs::read_to_string(&file)?;
    let records: Vec<Value> = text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    let first_two = |kind: &str, field: &str| {
        let places = records.iter().enumerate().filter(|(_, record)| record.get(kind).is_some());
        places.map(|(line, _)| format!("/{line}/{kind}/{field}")).take(2).collect::<Vec<_>>()
    };
    let (keys, outcomes) = (first_two("began", "lots/0/key_seed"), first_two("ended", "outcome"));
    let records = Value::from(records.clone());
    let at = |place: &String| records.pointer(place).cloned().unwrap_or_default();
    let doctorings = [
        ("lost", vec![(&keys[0], json!(7))]),
        ("doubled", vec![(&keys[1], at(&keys[0]))]),
        ("misordered", vec![(&outcomes[0], at(&outcomes[1])), (&outcomes[1], at(&outcomes[0]))]),
        ("refused", vec![(&outcomes[0], json!({ "conflict": 1 }))]),
    ];
    for (fault, edits) in doctorings {
        let mut doctored = records.clone();
        for (place, value) in edits {
            *doctored.pointer_mut(place).context("no such field")? = value;
        }
        let lines = doctored.as_array().into_iter().flatten().map(|record| format!("{record}\n"));
        std::fs::write(&file, lines.collect::<String>())?;
        assert_eq!(bench(folder.path(), &["check", "records"])?.0, Some(3), "a {fault} change");
    }
    std::fs::write(&file, text)?;

    // Its count of rows is still right.
    let file = folder.path().join("records/analysts-0.jsonl");
    let (text, keys) = (std::fs::read_to_string(&file)?, r#""unresolved_keys":{"rows":"#);
    // On a busy machine, every plan may have come before the first change.
    let doctored = match text.contains(keys) {
        true => text.replacen(keys, &format!("{keys}1"), 1),
        false => text.replacen(r#""unresolved_keys":null"#, &format!(r#"{keys}1,"sum":0}}"#), 1),
    };
    std::fs::write(&file, doctored)?;
    assert_eq!(bench(folder.path(), &["check", "records"])?.0, Some(3), "a plan with other keys");
    Ok(())
}

const SMALL_FLEET: [&str; 11] = [
    r#"faults=[{at_s=3, kill="zone"}]"#,
    "duration_s=4",
    "drain_s=120",
    "processes=2",
    "commit.relays=0",
    "lake={tables=10, hot_tables=1}",
    "history={commits=0, days=0, expires=false}",
    "streams={writers=4, rate=10, rows=10, multi_table_share=0.5, new_handle_share=0.3}",
    "upkeep.maintainers=2",
    "analysts={people=4, rate=8, processes=2, new_handle_share=0.5}",
    "newcomers={writers_per_s=0, readers_per_s=0}",
];

#[test]
fn three_machines_share_a_run_and_lose_one_and_a_fourth_checks_it_from_the_bucket() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let step = |name: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline-bench"));
        command.current_dir(folder.path()).args([name, "fleet", "--lake", "lake", "--seed", "7"]);
        command.args(SMALL_FLEET.iter().flat_map(|setting| ["--set", setting]));
        command
    };
    assert!(step("prepare").status()?.success());
    let start = (std::time::UNIX_EPOCH.elapsed()?.as_secs() + 12).to_string();
    let machines = ["0", "1", "2"].map(|it| {
        step("work")
            .args(["--start", &start, "--machines", "3", "--machine", it, "--out", it])
            .spawn()
    });
    for machine in machines {
        assert!(machine?.wait()?.success());
    }
    let (code, result) =
        bench(folder.path(), &["check", "all", "--lake", "lake", "--allow-misses"])?;
    assert_eq!((code, &result["figures"]["load.unsaved"]), (Some(0), &0.0.into()));
    assert!(result["figures"]["multi_table.count"].as_f64() > Some(5.0));
    assert!(result["figures"]["load.of_struck_writers"].as_f64() > Some(0.0));
    Ok(())
}

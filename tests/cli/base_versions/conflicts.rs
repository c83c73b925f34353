//! The base that a version records, and the list of conflict copies.

use anyhow::Result;
use serde_json::{Value, json};

use crate::user::{User, assert_contains, launch_drive};

/// Sends a request to the user's peer, and returns the reply's body.
async fn send_request(user: &User, options: &str, url_path: &str) -> Result<String> {
    let socket = "--unix-socket \"$MESHDRIVE_DATA_DIR/api.sock\"";
    user.run_script(&format!("curl -sS {socket} {options} 'http://localhost/{url_path}'")).await
}

#[tokio::test]
async fn history_shows_each_base_and_whose_version_it_replaced() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let fetch = "meshdrive get --consistency latest plan";
    ana.run_script("seq 3 > plan; cp plan old; meshdrive put plan").await?;
    ben.run_script("seq 4 | meshdrive put --force - plan").await?;
    ana.run_script(&format!("{fetch}; echo 5 >> plan; meshdrive put plan")).await?;
    ben.run_script("echo 6 | meshdrive append plan").await?;
    ana.run_script(&format!("{fetch}; (echo 0; seq 5) > plan; meshdrive put plan")).await?;
    // A WebDAV client saves it by removal and rename.
    ben.run_script(fetch).await?;
    send_request(&ben, "", "dav/plan").await?;
    send_request(&ben, "-X DELETE", "dav/plan").await?;
    send_request(&ben, "-X PUT -d new", "dav/next").await?;
    send_request(&ben, "-X MOVE -H 'Destination: /dav/plan'", "dav/next").await?;

    let log = "meshdrive log --consistency latest plan";
    let bases = ana.collect_field(&format!("{log} --json"), "base").await?;
    assert_eq!(json!(bases), json!(["inferred", "named", "inferred", null, "doubtful", "named", "inferred"]));
    let members = ana.collect_field(&format!("{log} --json"), "replaced_member").await?;
    assert_eq!(json!(members), json!([null, null, "user-1", null, "user-1", null, "user-0"]));
    let notes = ["(replaced a version by user-1; base inferred)", "(replaced a version by user-1; base doubtful)"];
    assert_contains(&ana.run_script(&format!("{log} --member user-0")).await?, &notes);
    Ok(())
}

#[tokio::test]
async fn copy_is_listed_with_both_authors_until_it_is_renamed_or_deleted() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let fetch = "meshdrive get -r --consistency latest job";
    ana.run_script("mkdir -p job/a; seq 3 | tee job/plan job/a/notes.txt; meshdrive put -r job").await?;
    ben.run_script("for name in plan a/notes.txt; do echo 4 | meshdrive append job/$name; done").await?;
    ana.run_script(&format!("{fetch}; seq 0 3 | tee job/plan job/a/notes.txt; meshdrive put -r job")).await?;
    // An earlier release marked no copy. The other name has no member's label.
    ana.run_script("for name in user-1 Smith; do echo 1 | meshdrive put - \"old (version 9 by $name)\"; done").await?;

    let list = "meshdrive conflicts --consistency latest";
    let (notes_copy, plan_copy) = ("job/a/notes (version 2 by user-1).txt", "job/plan (version 2 by user-1)");
    let old_copy = "old (version 9 by user-1)";
    // Another member's change of the copy changes neither author.
    ben.run_script(&format!("echo 5 | meshdrive append '{plan_copy}'")).await?;
    for (field, expected) in [
        ("path", [notes_copy, plan_copy, old_copy]),
        ("original_path", ["job/a/notes.txt", "job/plan", "old"]),
        ("member", ["user-1"; 3]),
        ("other_member", ["user-0"; 3]),
    ] {
        assert_eq!(ben.collect_field(&format!("{list} --json"), field).await?, expected);
    }
    let text = ben.run_script(&format!("{list} job/plan")).await?;
    assert!(text.ends_with(&format!("  {plan_copy} by user-1  conflicts with job/plan by user-0\n")), "{text}");
    assert_eq!(text.lines().count(), 1, "{text}");
    let reply: Value = serde_json::from_str(&send_request(&ben, "", "v1/conflicts/job?limit=1").await?)?;
    assert_eq!((&reply["conflicts"][0]["other_member"], &reply["truncated"]), (&json!("user-0"), &json!(true)));

    ben.run_script(&format!("meshdrive mv job done; meshdrive mv 'done/{}' done/kept", &plan_copy[4..])).await?;
    ben.run_script(&format!("meshdrive rm '{old_copy}'")).await?;
    assert_eq!(ben.collect_field(&format!("{list} --json"), "original_path").await?, ["done/a/notes.txt"]);
    ben.run_failing_script(&format!("{list} missing"), 4).await.map(drop)
}

#[tokio::test]
async fn invalid_base_or_mark_is_refused_by_name() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    for (header, expected) in [
        ("Meshdrive-Base: guessed", "meshdrive-base"),
        ("Meshdrive-Conflict: ben", "meshdrive-conflict"),
        (r#"Meshdrive-Conflict: {"original_name": "a/b", "member": "ben"}"#, "conflict"),
    ] {
        let reply = send_request(&ana, &format!("-X PUT -d 1 -H '{header}'"), "v1/files/plan").await?;
        assert_contains(&reply, &["invalid_request", expected]);
    }
    assert_eq!(ana.run_script("meshdrive ls --consistency latest").await?, "");
    Ok(())
}

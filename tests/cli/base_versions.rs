//! What the command line concludes from the versions that a user has seen.

use anyhow::Result;

use crate::user::{assert_contains, launch_drive};

#[tokio::test]
async fn colleagues_chmod_makes_no_edit_stale() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir site; echo 1 | tee site/plan site/index; meshdrive put -r site").await?;
    ben.run_script("meshdrive get -r --consistency latest site").await?;
    for (mode, put) in [("600", "put site/plan site/index site"), ("640", "put --atomic site/plan site/index site")] {
        ben.run_script(&format!(
            "meshdrive get -r --consistency latest site; chmod {mode} site/*; meshdrive put -r site"
        ))
        .await?;
        ana.run_script(&format!("echo {mode} | tee -a site/plan site/index; meshdrive {put}")).await?;
    }
    assert_eq!(ben.run_script("meshdrive cat --consistency latest site/index").await?, "1\n600\n640\n");
    assert_eq!(ana.collect_field("meshdrive ls --json site", "mode").await?, [0o640; 2]);

    // The size alone is no proof of equal content.
    ben.run_script("printf '2\\n600\\n640\\n' | meshdrive put --force - site/plan").await?;
    ana.run_failing_script("echo stale >> site/plan; meshdrive put site/plan site/plan", 3).await.map(drop)
}

#[tokio::test]
async fn read_through_a_peer_that_is_behind_never_goes_backward() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    ana.run_script("echo 1 | meshdrive put - site/plan; echo 1 | meshdrive put - site/log").await?;
    ben.run_script("meshdrive pin site; meshdrive get -r --consistency latest site").await?;
    ben.run_script(&format!("kill {}", fleet.peers[5].get_pid()?.as_raw_nonzero())).await?;
    ben.retry_script(&format!("grep stopped '{}'", fleet.peers[5].log_path.display())).await?;
    ana.run_script(
        "meshdrive get -r site; echo 2 > site/plan; meshdrive put -r site; echo 2 | meshdrive append site/log",
    )
    .await?;
    fleet.kill_all()?;
    fleet.peers[5].start()?;
    assert_eq!(ben.retry_script("meshdrive cat --consistency offline site/plan").await?, "1\n");

    let peer_option = format!("--data-dir '{}' --timeout 300ms", fleet.peers[5].data_directory.display());
    for command in ["get site/plan site/plan", "get -r site", "cat site/plan", "cat site/log"] {
        let script = format!("! meshdrive {peer_option} {command} --consistency offline 2>&1");
        assert_contains(&ana.run_script(&script).await?, &["has not received version 2"]);
    }
    assert_eq!(ana.run_script("cat site/plan").await?, "2\n");
    Ok(())
}

#[tokio::test]
async fn lower_version_in_a_replaced_directory_is_fetched() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "
        for text in 1 2 3; do echo $text | meshdrive append old/plan; done
        meshdrive get old/plan
        meshdrive mv old archive; echo new | meshdrive put - new/plan; meshdrive mv new old
        meshdrive get old/plan";
    ana.run_script(script).await?;
    assert_eq!(ana.run_script("cat plan").await?, "new\n");
    Ok(())
}

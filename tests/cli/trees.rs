//! Recursive commands.

use anyhow::Result;

use crate::user::{assert_contains, launch_drive};

pub const DESCRIBE_TREE: &str =
    r"find survey -printf '%p %y %l\n' -type f -printf '%p %m %T@\n' -exec cksum {} + | sort";
pub const CREATE_TREE: &str = "
    mkdir -p survey/north/empty 'survey/södra linjen'
    head -c 40000000 /dev/urandom > survey/north/scan.las
    echo old > 'survey/södra linjen/50% #1?.txt'
    : > survey/run.sh
    chmod 755 survey/run.sh
    ln -s north/scan.las survey/latest
    touch -d '1969-07-20 20:17:40.5' survey/run.sh
    touch -d '2100-01-01' survey/north/scan.las";

#[tokio::test]
async fn tree_keeps_its_content_times_modes_links_and_empty_directories() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(CREATE_TREE).await?;
    assert_contains(&ana.run_script("meshdrive put -r survey").await?, &["saved 4 files"]);
    assert_contains(&ben.run_script("meshdrive get -r --consistency latest survey").await?, &["fetched 4 files"]);
    assert_eq!(ben.run_script(DESCRIBE_TREE).await?, ana.run_script(DESCRIBE_TREE).await?);
    Ok(())
}

#[tokio::test]
async fn repeated_transfers_skip_unchanged_files_and_continue_past_a_refusal() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir -p site/deep; for name in a b deep/c; do echo 1 > site/$name; done; meshdrive put -r site")
        .await?;
    ben.run_script("meshdrive get -r --consistency latest site; echo ben > site/a").await?;
    assert_contains(&ben.run_script("meshdrive put -r site").await?, &["saved 1 file", "2 unchanged"]);

    let refusal = ana.run_failing_script("echo ana | tee site/a site/b; meshdrive put -r site >&2", 3).await?;
    assert_contains(&refusal, &["site/a", "saved 1 file", "1 unchanged", "1 failed"]);
    let summary = ben.run_script("meshdrive get -r --consistency latest site").await?;
    assert_contains(&summary, &["fetched 1 file", "2 unchanged"]);
    assert_eq!(ben.run_script("cat site/a site/b").await?, "ben\nana\n");

    ben.run_failing_script("meshdrive rm site", 3).await?;
    ben.run_failing_script("meshdrive rm -r ''", 2).await?;
    assert_eq!(ben.run_script("meshdrive rm -r site >&2; meshdrive ls").await?, "");
    assert_contains(&ben.run_script("meshdrive put -r site").await?, &["saved 3 files"]);
    Ok(())
}

#[tokio::test]
async fn get_does_not_write_through_a_fetched_link() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir shared; ln -s ../private shared/entry; meshdrive put -r shared").await?;
    ben.run_script("mkdir private; meshdrive get -r --consistency latest shared").await?;
    ana.run_script("meshdrive rm shared/entry; echo text | meshdrive put - shared/entry/file").await?;
    let error = ben.run_failing_script("meshdrive get -r --consistency latest shared", 1).await?;
    assert_contains(&error, &["symbolic link"]);
    assert_eq!(ben.run_script("ls -A private").await?, "");
    Ok(())
}

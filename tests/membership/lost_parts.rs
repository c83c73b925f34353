//! File sets of which a recovery loses only some parts.

use anyhow::{Result, bail};
use meshdrive_testbed::{Consistency, Fleet, retry_until_ok};

use crate::support::{BINARY, TIMEOUT, create_spec, run_meshdrive};

/// About one file set in five has a part with no replica on the survivors, and another part with one.
const MAX_FILE_SET_COUNT: usize = 200;

#[tokio::test]
async fn intact_part_of_a_file_set_is_readable_after_a_recovery_that_lost_the_other() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(6, 0)).await?;
    let (survivors, lost) = fleet.peers.split_at(2);
    let mut intact_file = None;
    for index in 0..MAX_FILE_SET_COUNT {
        let contents = [0, 1].map(|_| Vec::<u8>::from_iter(rand::random_iter().take(1000)));
        let [first, second] = ["0", "1"].map(|name| fleet.directory.join(name));
        std::fs::write(&first, &contents[0])?;
        std::fs::write(&second, &contents[1])?;
        let command = format!("--json put --atomic {} {} set-{index}/", first.display(), second.display());
        let output = run_meshdrive(&lost[0].data_directory, &command).await?;
        let has_survivor = |name: usize| {
            let infos = output.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
            let mut infos = infos.filter(|info| info["path"] == format!("set-{index}/{name}"));
            let replicas = infos.find_map(|info| info["replicas"].as_array().cloned()).unwrap();
            survivors.iter().any(|server| replicas.iter().any(|name| *name == server.spec.name))
        };
        if has_survivor(0) != has_survivor(1) {
            let name = usize::from(has_survivor(1));
            intact_file = Some((index, name, contents[name].clone()));
            break;
        }
    }
    let Some((index, name, content)) = intact_file else { bail!("no file set has just one part on the survivors") };
    // A peer that has returned the file set checks its parts separately, so only the other survivor reads it now.
    run_meshdrive(&survivors[1].data_directory, &format!("ls --consistency latest set-{index}")).await?;
    lost.iter().try_for_each(|server| server.kill())?;

    let names = Vec::from_iter(lost.iter().map(|server| &server.spec.name[..])).join(" ");
    let (recover, path) = (format!("recover --lost {names}"), format!("set-{index}/{name}"));
    let report = retry_until_ok(TIMEOUT, || run_meshdrive(&survivors[0].data_directory, &recover)).await?;
    assert!(!report.contains(&format!("lost: {path}\n")), "{report}");
    let read = survivors[0].client.read(&path).with_consistency(Consistency::Latest).with_timeout(TIMEOUT);
    assert_eq!(read.await?.bytes, content);
    Ok(())
}

//! QGIS projects and layers on two mounts. A script makes the calls that `strace` shows for QGIS 3.22.

use anyhow::{Context, Result};
use tokio::io::AsyncWriteExt;

use crate::mounted_user::{MountedUser, launch_mounted_drive};
use crate::user::BackgroundCommand;

/// Runs each line of its input as Python. The mount recognizes QGIS by the name of a mapped library.
const QGIS_SCRIPT: &str = r#"
import mmap, os, sys
open("libqgis_core.so", "w").write("0")
library = mmap.mmap(os.open("libqgis_core.so", os.O_RDWR), 1)
os.chdir("drive")

def read_file(name: str) -> str:
    with open(name) as file:
        return file.read()

def write_file(name: str, text: str) -> None:
    with open(name, "w") as file:
        file.write(text)

def save_project(name: str, title: str, scale: int = 1) -> None:
    if os.path.exists(name) and name.endswith(".qgz"):
        os.unlink(name)
    elif os.path.exists(name):
        with open(name + "~", "w") as backup:
            backup.write(read_file(name))
    write_file(name, f"<qgis><title>{title}</title><crs/><layers/><layouts/><scale>{scale}</scale><end/></qgis>")

def load_layer() -> None:
    global layer, features
    layer = open("sites.geojson", "r+")
    features = layer.read()

def append_feature(feature: str) -> None:
    layer.write(feature + "\n")
    layer.close()
    load_layer()

def rewrite_layer(feature: str) -> None:
    layer.close()
    write_file("sites.geojson.tmp", features + feature + "\n")
    os.rename("sites.geojson", "sites.geojson.bak")
    os.rename("sites.geojson.tmp", "sites.geojson")
    os.unlink("sites.geojson.bak")
    load_layer()

for line in sys.stdin:
    exec(line)
    print("done", flush=True)
"#;

struct Session<'a> {
    user: &'a MountedUser,
    program: BackgroundCommand,
}

impl<'a> Session<'a> {
    fn start(user: &'a MountedUser) -> Result<Self> {
        std::fs::write(user.get_path("qgis.py"), QGIS_SCRIPT)?;
        Ok(Self { user, program: user.spawn_command("/usr/bin/python3 qgis.py")? })
    }

    /// Runs `statement` once the user's peer shows the newest versions.
    async fn run_statement(&mut self, statement: &str) -> Result<()> {
        self.user.run_script("meshdrive ls --consistency latest").await?;
        self.run_offline_statement(statement).await
    }

    async fn run_offline_statement(&mut self, statement: &str) -> Result<()> {
        let input = self.program.child.stdin.as_mut().context("stdin is not piped")?;
        input.write_all(format!("{statement}\n").as_bytes()).await?;
        self.program.read_until("done").await.map(drop)
    }
}

/// Returns the contents of the conflict copies, and deletes them.
async fn take_conflict_copies(user: &MountedUser) -> Result<String> {
    let script = r#"meshdrive ls --consistency latest | grep '(version' | while read name; do
        meshdrive cat "$name"; meshdrive rm "$name" > /dev/null; done"#;
    user.run_script(script).await
}

#[tokio::test]
#[ignore = "needs FUSE and Python"]
async fn sessions_that_load_a_project_in_turn_replace_its_title_without_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut sessions = [Session::start(&ana)?, Session::start(&ben)?];
    for name in ["map.qgs", "map.qgz"] {
        sessions[0].run_statement(&format!("save_project('{name}', '')")).await?;
        for (turn, title) in ["North", "South", "East", "West"].into_iter().enumerate() {
            let saves = format!("save_project('{name}', '{title}'); save_project('{name}', '{title}ern')");
            sessions[(turn + 1) % 2].run_statement(&format!("read_file('{name}'); {saves}")).await?;
        }
        assert_eq!(take_conflict_copies(&ana).await?, "", "{name}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and Python"]
async fn stale_project_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let (mut stale, mut current) = (Session::start(&ana)?, Session::start(&ben)?);
    // The second session previews the colleague's version, but saves its own.
    let saves = ["save_project(name, 'South')", "read_file(name); save_project(name, '', 2)"];
    for (index, save) in saves.into_iter().enumerate() {
        let statement = format!("name = 'map-{index}.qgs'; save_project(name, ''); read_file(name)");
        stale.run_statement(&statement).await?;
        current
            .run_statement(&format!("name = 'map-{index}.qgs'; read_file(name); save_project(name, 'North')"))
            .await?;
        stale.run_statement(save).await?;
        assert!(take_conflict_copies(&ana).await?.contains("North"), "{save}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and Python"]
async fn loaded_layer_blocks_no_colleague_and_its_stale_commit_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let (mut first, mut second) = (Session::start(&ana)?, Session::start(&ben)?);
    let read_layer = "meshdrive cat --consistency latest sites.geojson";
    let mut expected = "base\n".to_owned();
    first.run_statement("write_file('sites.geojson', 'base\\n'); load_layer()").await?;
    for commit in ["append_feature", "rewrite_layer"] {
        second.run_statement(&format!("load_layer(); {commit}('ben')")).await?;
        assert_eq!(ana.run_script(read_layer).await?, format!("{expected}ben\n"));
        first.run_statement(&format!("{commit}('ana')")).await?;
        assert_eq!(take_conflict_copies(&ana).await?, format!("{expected}ben\n"), "{commit}");
        second.run_statement(&format!("load_layer(); {commit}('turn')")).await?;
        first.run_statement("load_layer()").await?;
        expected += "ana\nturn\n";
        assert_eq!(ana.run_script(read_layer).await? + &take_conflict_copies(&ana).await?, expected, "{commit}");
    }
    // Neither a change of attributes nor another program's earlier write makes a commit stale or keeps the lease.
    ana.run_script(": >> drive/sites.geojson").await?;
    ben.run_script("chmod 600 drive/sites.geojson").await?;
    first.run_statement("append_feature('last')").await?;
    assert_eq!(ben.run_script(read_layer).await?, expected + "last\n");
    assert_eq!(take_conflict_copies(&ana).await? + &ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and Python"]
async fn stale_commit_of_a_kml_layer_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let (mut stale, mut current) = (Session::start(&ana)?, Session::start(&ben)?);
    stale.run_statement(r"name = 'sites.kml'; write_file(name, 'base\n'); features = read_file(name)").await?;
    for expected_content in ["base\nana\n", "base\nana\nana\n"] {
        current.run_statement(r"write_file('sites.kml', read_file('sites.kml') + 'ben\n')").await?;
        stale.run_statement(r"features += 'ana\n'; write_file(name, features)").await?;
        assert_eq!(ben.run_script("meshdrive cat --consistency latest sites.kml").await?, expected_content);
        assert!(take_conflict_copies(&ana).await?.ends_with("ben\n"));
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and Python"]
async fn commit_of_a_kml_layer_waits_for_a_lease_and_outlasts_an_outage() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    let mut session = Session::start(&ana)?;
    session.run_statement(r"name = 'sites.kml'; write_file(name, 'base\n')").await?;
    let mut holder = ben.spawn_command("meshdrive lock sites.kml -- sh -c 'echo locked; sleep 2'")?;
    holder.read_until("locked").await?;
    session.run_statement(r"write_file(name, 'base\nleased\n')").await?;
    assert_eq!(ben.run_script("meshdrive cat --consistency latest sites.kml").await?, "base\nleased\n");

    fleet.peers[4].kill()?;
    session.run_offline_statement("import contextlib").await?;
    session
        .run_offline_statement(r"with contextlib.suppress(OSError): write_file(name, 'base\nleased\noffline\n')")
        .await?;
    fleet.peers[4].start()?;
    ben.retry_script("meshdrive cat --consistency latest sites.kml | grep offline").await?;
    assert_eq!(ben.run_script("meshdrive ls --consistency latest").await?, "sites.kml\n");
    Ok(())
}

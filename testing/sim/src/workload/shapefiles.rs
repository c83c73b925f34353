//! Overlapping changes of the parts of a shapefile, beside the creation, deletion and lease of its `.shp`.

use futures::future::{join, join_all};

use super::{Client, Write};
use crate::random::Distributions;

const SHAPEFILES: [[&str; 4]; 2] = [["s.shp", "s.shx", "s.dbf", "s.prj"], ["d/s.shp", "d/s.shx", "d/s.dbf", "d/s.prj"]];

impl Client {
    /// Changes each part once, mostly through this client's peer. Another peer may lease the `.shp` meanwhile.
    pub(super) async fn upload_shapefile(&self) {
        let (world, paths) = (&self.cluster.world, self.cluster.world.generate_choice(&SHAPEFILES));
        let rival = &Self { peer: world.generate_choice(&self.cluster.client_peers), ..self.clone() };
        let change_part = async |path: &str| {
            let client = if world.generate_bool(0.15) { rival } else { self };
            let target = client.read_target(path).await;
            world.sleep(self.cluster.plan.latency * world.generate_range(0..8) / 2).await;
            let write = match world.generate_range(0..6) {
                0 => Write::Delete(target),
                1 => Write::Append(self.create_target(path)),
                _ => Write::Replace(target),
            };
            _ = client.submit_write(write).await;
        };
        let lease_main_part = async {
            if world.generate_bool(0.25) {
                rival.write_under_lease(paths[0]).await;
            }
        };
        join(join_all(paths.map(change_part)), lease_main_part).await;
    }
}

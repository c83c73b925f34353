//! Generates the steps of a trace: many moves among few names, of which the laptop uses only some.

use meshdrive_simenv::World;

use super::model::{Model, get_parent};
use crate::random::Distributions;

const WRITE_KINDS: [&str; 9] =
    ["save", "save_by_rename", "save_by_rename", "move", "move", "set", "delete", "move_directory", "remove_directory"];
const LAPTOP_KINDS: [&str; 13] = [
    "read",
    "read",
    "list",
    "list_pinned",
    "list_deleted",
    "pin",
    "probe",
    "watch",
    "refresh",
    "restart",
    "outage",
    "stall",
    "sleep",
];

pub struct Generator {
    world: World,
    write_kinds: Vec<&'static str>,
    laptop_kinds: Vec<&'static str>,
    directory_names: &'static [&'static str],
    file_names: &'static [&'static str],
}

impl Generator {
    pub fn new(world: World) -> Self {
        Self {
            write_kinds: [world.generate_mix(&WRITE_KINDS), vec!["save", "move"]].concat(),
            laptop_kinds: world.generate_mix(&LAPTOP_KINDS),
            directory_names: &["a", "b", "c", "d"][..world.generate_range(2..=4)],
            file_names: &["f", "g", "h", "i", "j"][..world.generate_range(2..=5)],
            world,
        }
    }

    fn generate_new_directory(&self) -> String {
        let depth = self.world.generate_choice(&[1, 1, 1, 2]);
        Vec::from_iter((0..depth).map(|_| self.world.generate_choice(self.directory_names))).join("/")
    }

    /// Usually returns one of `paths`.
    fn generate_existing<'a>(&self, paths: impl Iterator<Item = &'a String>) -> Option<String> {
        let paths = Vec::from_iter(paths);
        (!paths.is_empty() && self.world.generate_bool(0.9)).then(|| self.world.generate_choice(&paths).clone())
    }

    fn generate_directory(&self, model: &Model) -> String {
        self.generate_existing(model.directories.iter()).unwrap_or_else(|| self.generate_new_directory())
    }

    fn generate_path(&self, model: &Model) -> String {
        format!("{}/{}", self.generate_directory(model), self.world.generate_choice(self.file_names))
    }

    fn generate_file(&self, model: &Model) -> String {
        self.generate_existing(model.files.keys()).unwrap_or_else(|| self.generate_path(model))
    }

    /// Returns one or two steps, which the runner skips if the state of the drive does not permit them.
    pub fn generate_steps(&self, model: &Model) -> Vec<String> {
        let world = &self.world;
        let (directory, path, file) =
            (self.generate_directory(model), self.generate_path(model), self.generate_file(model));
        let kind = world.generate_choice(if world.generate_bool(0.7) { &self.write_kinds } else { &self.laptop_kinds });
        let consistency = world.generate_choice(&["local", "latest"]);
        let generate_part = |_| match world.generate_bool(0.7) {
            true => self.generate_path(model),
            false => format!("-{}", self.generate_file(model)),
        };
        vec![match kind {
            "save" => format!("save {path}"),
            "save_by_rename" => {
                let destination = world.generate_choice(&[file, path]);
                let source = format!("{}/t", world.generate_choice(&[get_parent(&destination), "s"]));
                return vec![format!("save {source}"), format!("move {source} {destination}")];
            }
            "move" => format!("move {file} {path}"),
            "set" => format!("set {}", Vec::from_iter((0..world.generate_range(2..9)).map(generate_part)).join(" ")),
            "delete" => format!("delete {file}"),
            "move_directory" => format!("move {directory} {}", self.generate_new_directory()),
            "remove_directory" => format!("delete {directory}"),
            "read" => format!("read {file} {consistency}"),
            "list" | "list_deleted" => format!("{kind} {directory} {consistency}"),
            "list_pinned" => format!("list_pinned {directory}"),
            "pin" => {
                let step = world.generate_choice(&["pin", "pin", "pin", "pin_and_cut_power"]);
                format!("{step} {}", world.generate_choice(&[&directory, &directory, &file]))
            }
            "watch" => format!("watch {}", world.generate_choice(&["newest", "pinned"])),
            "outage" => world.generate_choice(&["disconnect", "reconnect"]).to_owned(),
            "stall" => world.generate_choice(&["stall_downloads", "resume_downloads"]).to_owned(),
            "probe" => world.generate_choice(&["complete_pins", "read_pins_offline"]).to_owned(),
            "sleep" => format!("sleep {}", world.generate_choice(&[30, 300, 3000])),
            _ => kind.to_owned(),
        }]
    }
}

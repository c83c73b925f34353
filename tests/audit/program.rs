//! A program that reads and edits files on one mount, and prints each operation as a line of JSON.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use meshdrive_testbed::record::Timestamp;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::record::{
    Action, Digest, Failure, LINE_BYTES, Operation, SaveMethod, SystemCall, build_content, format_edit_id,
};

/// Few enough that programs on different mounts often conflict.
const FILES_PER_DIRECTORY: usize = 8;
const EDIT_PROBABILITY: f64 = 0.3;
const FSYNC_PROBABILITY: f64 = 0.3;
/// Half of the pauses are skipped, so that calls also race with the kernel's delayed release of a closed file.
const MAX_PAUSE: Duration = Duration::from_millis(600);
const METHODS: [SaveMethod; 4] = [SaveMethod::Truncate, SaveMethod::Rename, SaveMethod::Append, SaveMethod::Patch];

#[derive(clap::Args)]
pub struct ProgramOptions {
    peer: String,
    mount_point: PathBuf,
    /// No other program on the mount uses this directory.
    directory: String,
    #[arg(value_parser = humantime::parse_duration)]
    duration: Duration,
}

pub fn list_paths(directory: &str) -> Vec<String> {
    (0..FILES_PER_DIRECTORY).map(|index| format!("{directory}/file-{index}")).collect()
}

pub fn run_program(options: ProgramOptions) -> Result<()> {
    let rng = StdRng::from_seed(blake3::hash(format!("{} {}", options.peer, options.directory).as_bytes()).into());
    let (paths, end) = (list_paths(&options.directory), Timestamp::now() + options.duration);
    let mut program = Program { options, rng };
    while Timestamp::now() < end {
        let path = &paths[program.rng.random_range(0..paths.len())];
        let base = program.record_read(path)?;
        program.pause_randomly();
        if let Some(base) = base.filter(|_| program.rng.random_bool(EDIT_PROBABILITY)) {
            program.record_edit(path, &base)?;
            program.record_read(path)?;
        }
    }
    Ok(())
}

struct Program {
    options: ProgramOptions,
    rng: StdRng,
}

impl Program {
    fn pause_randomly(&mut self) {
        sleep(MAX_PAUSE.mul_f64(self.rng.random_range(-1.0..1.0_f64).max(0.0)));
    }

    fn print_operation(&self, start: Timestamp, path: &str, action: Action, failure: Option<Failure>) -> Result<()> {
        let (end, peer, path) = (Timestamp::now(), self.options.peer.clone(), path.to_owned());
        println!("{}", serde_json::to_string(&Operation { start, end, peer, path, action, failure })?);
        Ok(())
    }

    fn record_read(&self, path: &str) -> Result<Option<Vec<u8>>> {
        let start = Timestamp::now();
        let result = read_file(&self.options.mount_point.join(path));
        let action = Action::Read(Digest::new(result.as_deref().unwrap_or_default()));
        self.print_operation(start, path, action, result.as_ref().err().cloned())?;
        Ok(result.ok())
    }

    fn record_edit(&mut self, path: &str, base: &[u8]) -> Result<()> {
        let method = match METHODS[self.rng.random_range(0..METHODS.len())] {
            method if method == SaveMethod::Append || !base.is_empty() => method,
            _ => SaveMethod::Create,
        };
        let (start, id, mut expected) = (Timestamp::now(), format_edit_id(self.rng.random()), None);
        let result = self.save_edit(&self.options.mount_point.join(path), method, base, &id, &mut expected);
        self.print_operation(start, path, Action::Edit { id, method, expected }, result.err())
    }

    fn save_edit(
        &mut self,
        path: &Path,
        method: SaveMethod,
        base: &[u8],
        id: &str,
        expected: &mut Option<Digest>,
    ) -> Result<(), Failure> {
        let mut prepare_content = |base: &[u8], rewritten_count| {
            let content = build_content(base, id, rewritten_count);
            *expected = Some(Digest::new(&content));
            content
        };
        if base.is_empty() {
            fs::create_dir_all(path.with_file_name("")).map_err(describe_failure(SystemCall::Mkdir))?;
        }
        let mut options = File::options();
        options.write(true);
        match method {
            SaveMethod::Create => {
                self.save_file(open_file(path, options.create_new(true))?, &[(0, &prepare_content(base, 0))])
            }
            SaveMethod::Truncate => {
                let file = open_file(path, options.create(true).truncate(true))?;
                self.save_file(file, &[(0, &prepare_content(base, usize::MAX))])
            }
            // With O_APPEND, Linux ignores the offset.
            SaveMethod::Append => {
                self.save_file(open_file(path, options.create(true).append(true))?, &[(0, &build_content(&[], id, 0))])
            }
            SaveMethod::Patch => {
                let file = open_file(path, options.read(true))?;
                let base = read_content(&file)?;
                let content = prepare_content(&base, 1);
                self.save_file(file, &[(0, &content[..LINE_BYTES]), (base.len(), &content[base.len()..])])
            }
            SaveMethod::Rename => {
                let temporary_path = path.with_extension(id);
                let file = open_file(&temporary_path, options.create_new(true))?;
                self.save_file(file, &[(0, &prepare_content(base, usize::MAX))])
                    .and_then(|()| fs::rename(&temporary_path, path).map_err(describe_failure(SystemCall::Rename)))
                    .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
            }
        }
    }

    /// Writes each `(offset, bytes)` and closes the file.
    fn save_file(&mut self, file: File, writes: &[(usize, &[u8])]) -> Result<(), Failure> {
        for &(offset, bytes) in writes {
            file.write_all_at(bytes, offset as u64).map_err(describe_failure(SystemCall::Write))?;
        }
        self.pause_randomly();
        let sync_result = if self.rng.random_bool(FSYNC_PROBABILITY) { file.sync_all() } else { Ok(()) };
        let close_result = nix::unistd::close(file).map_err(io::Error::from);
        // After EIO, `close` tries the save again, and its success confirms the edit.
        if let Err(error) = sync_result
            && (close_result.is_err() || error.raw_os_error() != Some(nix::libc::EIO))
        {
            return Err(describe_failure(SystemCall::Fsync)(error));
        }
        close_result.map_err(describe_failure(SystemCall::Close))
    }
}

/// Returns the content at `path`, which is empty for a missing file.
pub fn read_file(path: &Path) -> Result<Vec<u8>, Failure> {
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => read_content(&result.map_err(describe_failure(SystemCall::Open))?),
    }
}

fn open_file(path: &Path, options: &OpenOptions) -> Result<File, Failure> {
    options.open(path).map_err(describe_failure(SystemCall::Open))
}

fn read_content(mut file: &File) -> Result<Vec<u8>, Failure> {
    let mut content = Vec::new();
    file.read_to_end(&mut content).map_err(describe_failure(SystemCall::Read))?;
    Ok(content)
}

fn describe_failure(call: SystemCall) -> impl Fn(io::Error) -> Failure {
    move |error| Failure { call, errno: error.raw_os_error().unwrap_or_default() }
}

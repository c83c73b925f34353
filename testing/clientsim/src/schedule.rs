//! Generates what two users do to two documents in one directory. They act one step at a time.

use std::time::Duration;

use futures::future::OptionFuture;
use meshdrive_core::path::DrivePath;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::checker::{Checker, Save};
use crate::contents::Format;
use crate::{Call, Client, Failure, Office, ProgramId, Reply, Report, Rule, Violation};

const STEP_COUNT: usize = 24;
/// Each document and the directory are renamed between two names.
const FILE_NAMES: [[&str; 2]; 2] = [["plan", "final"], ["notes", "report"]];
const DIRECTORY_NAMES: [&str; 2] = ["job", "done"];
/// Enough for a save to become visible at the other site.
const STEP_INTERVAL: Duration = Duration::from_millis(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
const MAX_ATTEMPT_COUNT: usize = 30;
/// The longer one outlasts a lease.
const OUTAGE_DURATIONS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(15)];

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Reads a file and keeps nothing of it, as `cat` or an indexer does.
    View,
    /// Reads a file into an editor, or into a local copy.
    Load,
    /// Edits and saves what was loaded or saved earlier.
    SaveBuffer,
    /// Loads, edits and saves at once.
    TakeTurn,
    /// Saves new content without a read.
    Generate,
    Append,
    RenameFile,
    RenameDirectory,
    CopyDirectory,
    /// Edits an earlier copy of the directory, and puts it in the place of the directory.
    SwapDirectory,
    Restart,
}

/// Every schedule has these steps. It has each of the [`OPTIONAL_STEPS`] with a probability of one half.
const COMMON_STEPS: [Step; 6] =
    [Step::View, Step::Load, Step::SaveBuffer, Step::SaveBuffer, Step::TakeTurn, Step::TakeTurn];
const OPTIONAL_STEPS: [&[Step]; 6] = [
    &[Step::Generate],
    &[Step::Append],
    &[Step::RenameFile],
    &[Step::RenameDirectory],
    &[Step::CopyDirectory, Step::SwapDirectory],
    &[Step::Restart],
];

#[derive(Clone, Copy, Debug)]
enum Method {
    Truncate,
    InPlace,
    RenameTemporaryFile,
    RemoveAndCreate,
    RenameToBackup,
}

const METHODS: [Method; 5] =
    [Method::Truncate, Method::InPlace, Method::RenameTemporaryFile, Method::RemoveAndCreate, Method::RenameToBackup];

/// Content that a user has outside the drive.
#[derive(Clone)]
struct Buffer {
    path: DrivePath,
    content: Vec<u8>,
    /// The program that has it in memory. Without one it is a local file, which a new program copies.
    editor: Option<ProgramId>,
    /// Whether the file has had other content since. A colleague who brings the bytes back has still changed it.
    is_superseded: bool,
}

struct User<C> {
    client: Option<C>,
    buffers: Vec<Buffer>,
    directory_copy: Vec<Buffer>,
}

/// Why a step has ended early.
enum Interruption {
    Failure(Failure),
    Violation(Violation),
}

impl From<Violation> for Interruption {
    fn from(violation: Violation) -> Self {
        Self::Violation(violation)
    }
}

type StepResult<T = ()> = Result<T, Interruption>;

fn ignore_absence(result: StepResult<Reply>) -> StepResult<bool> {
    match result {
        Err(Interruption::Failure(Failure::NotFound)) => Ok(false),
        result => result.map(|_| true),
    }
}

fn parse_path(text: &str) -> DrivePath {
    text.parse().expect("the generated names are valid")
}

fn split_path(path: &DrivePath) -> (&str, &str) {
    path.as_str().split_once('/').unwrap_or_default()
}

fn find_document(name: &str) -> Option<usize> {
    FILE_NAMES.iter().position(|names| names.contains(&name))
}

fn is_document(path: &DrivePath) -> bool {
    let (directory, name) = split_path(path);
    DIRECTORY_NAMES.contains(&directory) && find_document(name).is_some()
}

fn get_other_name(names: [&'static str; 2], name: &str) -> &'static str {
    names[usize::from(names[0] == name)]
}

struct Schedule<'a, C> {
    office: &'a Office,
    random: StdRng,
    formats: [Format; 2],
    users: [User<C>; 2],
    /// The index of the user of the current step.
    user: usize,
    save: Save,
    last_program: ProgramId,
    checker: Checker,
    trace: Vec<String>,
}

pub async fn run_steps<C: Client>(office: &Office, seed: u64) -> Report {
    let mut random = StdRng::seed_from_u64(seed);
    let optional_steps = OPTIONAL_STEPS.into_iter().filter(|_| random.random()).flatten();
    let steps = Vec::from_iter(COMMON_STEPS.iter().chain(optional_steps).copied());
    let formats = [(); 2].map(|()| if random.random() { Format::Text } else { Format::Opaque });
    let clients = [C::start(office.peers[0].clone()).await, C::start(office.peers[1].clone()).await];
    let users = clients.map(|client| User { client: Some(client), buffers: Vec::new(), directory_copy: Vec::new() });
    let (save, checker, trace) = Default::default();
    let mut schedule = Schedule { office, random, formats, users, user: 0, save, last_program: 0, checker, trace };
    let violation = schedule.run_all_steps(&steps).await.err();
    Report { violation, statistics: schedule.checker.statistics, trace: schedule.trace }
}

impl<C: Client> Schedule<'_, C> {
    async fn run_all_steps(&mut self, steps: &[Step]) -> Result<(), Violation> {
        let result = self.create_documents().await;
        self.finish_step(result).await?;
        if self.checker.files.len() != FILE_NAMES.len() {
            return Err(Violation { rule: Rule::SaveIsStored, detail: "the documents were not created".to_owned() });
        }
        let (office, outage_probability) = (self.office, self.choose(&[0.0, 0.0, 0.1]).unwrap_or_default());
        for _ in 0..STEP_COUNT {
            let (user, step) = (self.random.random_range(0..2), self.choose(steps).unwrap_or(Step::View));
            self.user = user;
            self.trace.push(format!("user {user}: {step:?}"));
            if self.random.random_bool(0.8) {
                self.synchronize().await?;
            }
            let delay = Duration::from_millis(self.random.random_range(0..200));
            let duration = self.choose(&OUTAGE_DURATIONS).filter(|_| self.random.random_bool(outage_probability));
            let outage = duration.map(|duration| {
                self.trace.push(format!("  outage of {duration:?} after {delay:?}"));
                self.checker.add_count("outages", 1);
                async move {
                    sleep(delay).await;
                    office.run_outage(user, duration).await;
                    // The outage may have left a lease, which refuses the next step for as long.
                    sleep(RETRY_INTERVAL).await;
                }
            });
            let (result, _) = tokio::join!(biased; self.run_step(step), OptionFuture::from(outage));
            self.finish_step(result).await?;
        }
        Ok(())
    }

    async fn finish_step(&mut self, result: StepResult) -> Result<(), Violation> {
        let save = std::mem::take(&mut self.save);
        let is_saved = match result {
            Ok(()) => true,
            Err(Interruption::Failure(Failure::Refused)) if save.is_current && C::SEES_ALL_READS => {
                let detail = format!("user {} was refused an edit of the newest content", self.user);
                return Err(Violation { rule: Rule::TurnIsSaved, detail });
            }
            Err(Interruption::Failure(Failure::Refused | Failure::NotFound)) => false,
            Err(Interruption::Failure(failure)) => {
                return Err(Violation { rule: Rule::CallCompletes, detail: format!("a call failed: {failure:?}") });
            }
            Err(Interruption::Violation(violation)) => return Err(violation),
        };
        self.synchronize().await?;
        sleep(STEP_INTERVAL).await;
        let describe_error = |error| Violation { rule: Rule::CallCompletes, detail: format!("cannot read: {error}") };
        let files = self.office.read_files().await.map_err(describe_error)?;
        if files != self.checker.files {
            let describe_file = |(path, content): (_, &Vec<u8>)| format!("{path}: {}", self.describe_content(content));
            let changed_files = files.iter().filter(|(path, content)| self.checker.files.get(path) != Some(content));
            self.trace.push(format!("  => {}", Vec::from_iter(changed_files.map(describe_file)).join(", ")));
        }
        for buffer in self.users.iter_mut().flat_map(|user| user.buffers.iter_mut().chain(&mut user.directory_copy)) {
            let is_elsewhere = || files.iter().any(|(path, content)| is_document(path) && *content == buffer.content);
            buffer.is_superseded |=
                files.get(&buffer.path).map_or_else(|| !is_elsewhere(), |content| *content != buffer.content);
        }
        self.checker.check_step(self.user, &save, is_saved, files)
    }

    fn choose<T: Clone>(&mut self, values: &[T]) -> Option<T> {
        values.choose(&mut self.random).cloned()
    }

    fn start_program(&mut self) -> ProgramId {
        self.last_program += 1;
        self.last_program
    }

    fn get_client(&mut self) -> &mut C {
        self.users[self.user].client.as_mut().expect("a client is absent only during its restart")
    }

    fn get_format(&self, path: &DrivePath) -> Format {
        self.formats[find_document(split_path(path).1).unwrap_or_default()]
    }

    fn describe_content(&self, content: &[u8]) -> String {
        self.checker.contents.find_edits(content).map_or_else(|| "invalid".to_owned(), |edits| format!("{edits:?}"))
    }

    async fn synchronize(&mut self) -> Result<(), Violation> {
        let mut result = Ok(());
        for _ in 0..MAX_ATTEMPT_COUNT {
            result = self.get_client().synchronize().await;
            if result != Err(Failure::Unavailable) {
                break;
            }
            sleep(RETRY_INTERVAL).await;
        }
        result.map_err(|failure| Violation { rule: Rule::CallCompletes, detail: format!("synchronize: {failure:?}") })
    }

    /// Repeats `call` while the drive is unavailable.
    async fn execute_call(&mut self, program: ProgramId, call: Call) -> StepResult<Reply> {
        let description = match &call {
            Call::Write(path, content) => format!("Write({path:?}, {})", self.describe_content(content)),
            Call::Overwrite(path, content) => format!("Overwrite({path:?}, {})", self.describe_content(content)),
            Call::Append(path, _) => format!("Append({path:?})"),
            call => format!("{call:?}"),
        };
        for attempt in 0..MAX_ATTEMPT_COUNT {
            let result = self.get_client().execute_call(program, &call).await;
            let outcome = match &result {
                Ok(Reply::Content(content)) => self.describe_content(content),
                result => format!("{result:?}"),
            };
            self.trace.push(format!("  program {program}: {description}: {outcome}"));
            match result {
                // The call may have been applied, and then its repetition can be refused.
                Err(Failure::Unavailable) => self.save.is_current = false,
                Err(Failure::Exists) if attempt > 0 => return Ok(Reply::Done),
                result => return result.map_err(Interruption::Failure),
            }
            sleep(RETRY_INTERVAL).await;
        }
        Err(Interruption::Failure(Failure::Unavailable))
    }

    async fn create_documents(&mut self) -> StepResult {
        let program = self.start_program();
        self.execute_call(program, Call::CreateDirectory(parse_path(DIRECTORY_NAMES[0]))).await?;
        for [name, _] in FILE_NAMES {
            self.save_content(parse_path(&format!("{}/{name}", DIRECTORY_NAMES[0])), None, None).await?;
        }
        Ok(())
    }

    async fn run_step(&mut self, step: Step) -> StepResult {
        let paths = Vec::from_iter(self.checker.files.keys().filter(|path| is_document(path)).cloned());
        let Some(path) = self.choose(&paths) else { return Ok(()) };
        let ((directory, name), program) = (split_path(&path), self.start_program());
        let editor = self.random.random_bool(0.5).then_some(program);
        match step {
            Step::View => self.read_file(program, &path).await.map(drop),
            Step::Load => {
                let content = self.read_file(program, &path).await?;
                self.users[self.user].buffers.push(Buffer { path, content, editor, is_superseded: false });
                Ok(())
            }
            Step::SaveBuffer => {
                let buffers = &mut self.users[self.user].buffers;
                let Some(index) = (!buffers.is_empty()).then(|| self.random.random_range(0..buffers.len())) else {
                    return Ok(());
                };
                let Buffer { path, content, editor, is_superseded } = buffers.swap_remove(index);
                let result = self.save_content(path, Some(&content), editor).await;
                self.save.is_current &= !is_superseded;
                result
            }
            Step::TakeTurn => {
                let content = self.read_file(program, &path).await?;
                self.save_content(path, Some(&content), editor).await
            }
            Step::Generate => self.save_content(path, None, editor).await,
            Step::Append if self.get_format(&path) == Format::Text => {
                let (edit, line) = self.checker.contents.generate_line(self.user);
                self.save = Save { edit: Some(edit), is_current: true, ..Save::default() };
                self.execute_call(program, Call::Append(path, line)).await.map(drop)
            }
            Step::Append => Ok(()),
            Step::RenameFile => {
                let other_name = get_other_name(FILE_NAMES[find_document(name).unwrap_or_default()], name);
                self.rename_to_free_path(program, path.clone(), parse_path(&format!("{directory}/{other_name}"))).await
            }
            Step::RenameDirectory => {
                let [from, to] = [directory, get_other_name(DIRECTORY_NAMES, directory)].map(parse_path);
                self.rename_to_free_path(program, from, to).await
            }
            Step::CopyDirectory => self.copy_directory(program, directory, &paths).await,
            Step::SwapDirectory => {
                if self.users[self.user].directory_copy.is_empty() {
                    self.copy_directory(program, directory, &paths).await?;
                }
                self.swap_directory().await
            }
            Step::Restart => {
                OptionFuture::from(self.users[self.user].client.take().map(C::stop)).await;
                self.users[self.user].client = Some(C::start(self.office.peers[self.user].clone()).await);
                Ok(())
            }
        }
    }

    async fn read_file(&mut self, program: ProgramId, path: &DrivePath) -> StepResult<Vec<u8>> {
        let Reply::Content(content) = self.execute_call(program, Call::Read(path.clone())).await? else {
            panic!("the reply to a read of {path} has no content");
        };
        self.checker.record_read(self.user, path, &content)?;
        Ok(content)
    }

    async fn rename_to_free_path(&mut self, program: ProgramId, from: DrivePath, to: DrivePath) -> StepResult {
        // A client that has not synchronized may still have the destination.
        self.synchronize().await?;
        if !self.checker.files.keys().any(|path| path.starts_with(&to)) {
            self.execute_call(program, Call::Rename(from.clone(), to.clone())).await?;
            self.checker.record_rename(&from, &to);
        }
        Ok(())
    }

    /// Saves an edit of `base`, or without one new content. The user keeps it in a buffer.
    async fn save_content(&mut self, path: DrivePath, base: Option<&[u8]>, editor: Option<ProgramId>) -> StepResult {
        let format = self.get_format(&path);
        let (edit, content) = self.checker.contents.generate_content(self.user, format, base, &mut self.random);
        let is_current = base.is_some() && self.checker.files.get(&path).map(Vec::as_slice) == base;
        self.save = Save { edit: Some(edit), is_current, written_paths: vec![path.clone()], ..Save::default() };
        let program = editor.unwrap_or_else(|| self.start_program());
        let write = |path: &DrivePath| Call::Write(path.clone(), content.clone());
        match self.choose(&METHODS).unwrap_or(Method::Truncate) {
            Method::Truncate => drop(self.execute_call(program, write(&path)).await?),
            Method::InPlace => drop(self.execute_call(program, Call::Overwrite(path.clone(), content.clone())).await?),
            Method::RenameTemporaryFile => {
                let temporary_path = parse_path(&format!("{path}.new"));
                self.execute_call(program, write(&temporary_path)).await?;
                let result = self.execute_call(program, Call::Rename(temporary_path.clone(), path.clone())).await;
                if result.is_err() {
                    ignore_absence(self.execute_call(program, Call::Remove(temporary_path)).await)?;
                }
                result?;
            }
            Method::RemoveAndCreate => {
                ignore_absence(self.execute_call(program, Call::Remove(path.clone())).await)?;
                self.execute_call(program, write(&path)).await?;
            }
            Method::RenameToBackup => {
                let backup_path = parse_path(&format!("{path}~"));
                ignore_absence(self.execute_call(program, Call::Rename(path.clone(), backup_path.clone())).await)?;
                self.execute_call(program, write(&path)).await?;
                ignore_absence(self.execute_call(program, Call::Remove(backup_path)).await)?;
            }
        }
        self.users[self.user].buffers.push(Buffer { path, content, editor, is_superseded: false });
        Ok(())
    }

    async fn copy_directory(&mut self, program: ProgramId, directory: &str, paths: &[DrivePath]) -> StepResult {
        let mut copy = Vec::new();
        for path in paths.iter().filter(|path| split_path(path).0 == directory) {
            copy.push(Buffer {
                path: path.clone(),
                content: self.read_file(program, path).await?,
                editor: None,
                is_superseded: false,
            });
        }
        self.users[self.user].directory_copy = copy;
        Ok(())
    }

    async fn remove_tree(&mut self, directory: &DrivePath) -> StepResult {
        let program = self.start_program();
        let names = match self.execute_call(program, Call::List(directory.clone())).await {
            Ok(Reply::Names(names)) => names,
            result => return ignore_absence(result).map(drop),
        };
        for name in names {
            ignore_absence(self.execute_call(program, Call::Remove(parse_path(&format!("{directory}/{name}")))).await)?;
        }
        ignore_absence(self.execute_call(program, Call::RemoveDirectory(directory.clone())).await).map(drop)
    }

    async fn write_tree(&mut self, program: ProgramId, directory: &DrivePath, files: &[Buffer]) -> StepResult {
        self.execute_call(program, Call::CreateDirectory(directory.clone())).await?;
        for file in files {
            let path = parse_path(&format!("{directory}/{}", split_path(&file.path).1));
            self.execute_call(program, Call::Write(path, file.content.clone())).await?;
        }
        Ok(())
    }

    /// Runs `rm -r job; STEP` or `mv job old; STEP; rm -r old`. The step is `cp -r ~/job job`, or `mv new job` of such a copy.
    async fn swap_directory(&mut self) -> StepResult {
        let mut copy = std::mem::take(&mut self.users[self.user].directory_copy);
        let directory = parse_path(split_path(&copy[0].path).0);
        let is_current =
            copy.iter().all(|file| !file.is_superseded && self.checker.files.get(&file.path) == Some(&file.content));
        let is_deleted =
            |path: &&DrivePath| path.starts_with(&directory) && copy.iter().all(|file| file.path != **path);
        let deleted_paths = Vec::from_iter(self.checker.files.keys().filter(is_deleted).cloned());
        // The deletion of a document that the copy lacks may be refused as stale.
        let is_current = is_current && !deleted_paths.iter().any(is_document);
        let (format, base) = (self.get_format(&copy[0].path), Some(&copy[0].content[..]));
        let (edit, content) = self.checker.contents.generate_content(self.user, format, base, &mut self.random);
        let written_paths = copy.iter().map(|file| file.path.clone()).collect();
        (self.save, copy[0].content) = (Save { edit: Some(edit), is_current, written_paths, deleted_paths }, content);
        let (copier, mover) = (self.start_program(), self.start_program());
        let [new_path, old_path] = ["new", "old"].map(|prefix| parse_path(&format!("{prefix}-{copier}")));
        let (is_removed_first, is_written_in_place) = (self.random.random(), self.random.random_bool(0.25));
        if !is_written_in_place {
            self.write_tree(copier, &new_path, &copy).await?;
        }
        if is_removed_first {
            self.remove_tree(&directory).await?;
        } else {
            ignore_absence(self.execute_call(mover, Call::Rename(directory.clone(), old_path.clone())).await)?;
        }
        match is_written_in_place {
            true => self.write_tree(copier, &directory, &copy).await?,
            false => drop(ignore_absence(self.execute_call(mover, Call::Rename(new_path, directory)).await)?),
        }
        if !is_removed_first {
            self.remove_tree(&old_path).await?;
        }
        copy.iter_mut().for_each(|file| file.is_superseded = false);
        self.users[self.user].directory_copy = copy;
        Ok(())
    }
}

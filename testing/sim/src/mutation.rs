//! Shows that the simulator detects the loss of each safety rule, by patching a copy of the source tree.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use meshdrive_sim::run_schedule;
use serde::Deserialize;

use crate::campaign::FAILURE_PREFIX;

/// Relative to the repository's root, as are all paths in it.
const MUTATIONS_FILE: &str = "testing/sim/mutations.toml";
/// Most mutants fail within seconds, so their build time matters more than their speed.
const FAST_REBUILD_VARIABLES: [(&str, &str); 3] = [
    ("CARGO_INCREMENTAL", "1"),
    ("CARGO_PROFILE_RELEASE_LTO", "false"),
    ("CARGO_PROFILE_RELEASE_CODEGEN_UNITS", "256"),
];

/// A file and its patched source.
type Patch<'a> = (&'a Path, &'a str);
/// The failure that a patch caused, if any, and a summary of what ran.
type Detection = (Option<String>, String);

#[derive(clap::Args)]
pub struct MutationOptions {
    /// The mutations to run [default: all].
    names: Vec<String>,
    /// Only checks that each patch still applies.
    #[arg(long)]
    check: bool,
    /// Holds the copy of the tree and its build products.
    #[arg(long, default_value = "target/mutations")]
    scratch_directory: PathBuf,
    /// The arguments of `run` for each mutant.
    #[arg(last = true, default_value = "--count=200000")]
    run_arguments: Vec<String>,
}

#[derive(Deserialize)]
struct MutationsFile {
    mutation: Vec<Mutation>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutation {
    name: String,
    file: PathBuf,
    /// Occurs exactly once in `file`.
    find: String,
    replace: String,
    /// A test in `testing/sim/src/scenarios` that runs instead of the seeds, which fail too rarely.
    scenario: Option<String>,
}

impl Mutation {
    fn read_patched_source(&self) -> anyhow::Result<String> {
        let Self { name, file, find, replace, .. } = self;
        let source = fs::read_to_string(file).with_context(|| format!("cannot read {file:?} for mutation {name}"))?;
        let count = source.matches(find).count();
        ensure!(count == 1, "{file:?} has {find:?} {count} times, not once: update {name} in {MUTATIONS_FILE}");
        Ok(source.replace(find, replace))
    }
}

/// Prints one line for each mutation. Returns whether all were detected.
pub fn run_mutations(options: &MutationOptions) -> anyhow::Result<bool> {
    let text = fs::read_to_string(MUTATIONS_FILE).context("run this command in the repository's root directory")?;
    let mut mutations = toml::from_str::<MutationsFile>(&text)?.mutation;
    for name in &options.names {
        ensure!(mutations.iter().any(|mutation| mutation.name == *name), "{MUTATIONS_FILE} has no mutation {name:?}");
    }
    mutations.retain(|mutation| options.names.is_empty() || options.names.contains(&mutation.name));
    let sources = mutations.iter().map(Mutation::read_patched_source).collect::<anyhow::Result<Vec<_>>>()?;
    if options.check {
        println!("all {} patches apply", sources.len());
        return Ok(true);
    }
    let tree = options.scratch_directory.join("tree");
    copy_tracked_files(&tree)?;
    let mut undetected_count = 0;
    for (mutation, patched_source) in mutations.iter().zip(sources) {
        let detection = match &mutation.scenario {
            Some(scenario) => detect_with_scenario(&tree, (&mutation.file, &patched_source), scenario),
            None => detect_with_seeds(&tree, (&mutation.file, &patched_source), &options.run_arguments),
        };
        let (failure, summary) = detection.with_context(|| format!("mutation {}", mutation.name))?;
        println!("{:<36} {:<40} {summary}", mutation.name, failure.as_deref().unwrap_or("NOT DETECTED"));
        undetected_count += u32::from(failure.is_none());
    }
    println!("{} mutations, {undetected_count} not detected", mutations.len());
    Ok(undetected_count == 0)
}

/// Calls `run` while `file` in `tree` has `patched_source`.
fn run_with_patch(
    tree: &Path,
    (file, patched_source): Patch,
    run: impl FnOnce() -> anyhow::Result<String>,
) -> anyhow::Result<String> {
    let path = tree.join(file);
    let original_source = fs::read(&path)?;
    fs::write(&path, patched_source)?;
    let output = run();
    fs::write(&path, original_source)?;
    output
}

fn detect_with_seeds(tree: &Path, patch: Patch, run_arguments: &[String]) -> anyhow::Result<Detection> {
    let output = run_with_patch(tree, patch, || run_mutant(tree, run_arguments))?;
    let failure = parse_failure(&output);
    if let Some((seed, _)) = failure {
        ensure!(run_schedule(seed).violation.is_none(), "seed {seed} fails without any mutation: fix that first");
    }
    Ok((
        failure.map(|(seed, rule)| format!("seed {seed} {rule}")),
        output.lines().last().unwrap_or_default().to_owned(),
    ))
}

/// Only a violation from the checker counts, not another failed assertion of `scenario`.
fn detect_with_scenario(tree: &Path, patch: Patch, scenario: &str) -> anyhow::Result<Detection> {
    let output = run_scenario(tree, scenario)?;
    ensure!(output.contains("ok. 1 passed"), "{scenario} is missing or fails without any mutation:\n{output}");
    let output = run_with_patch(tree, patch, || run_scenario(tree, scenario))?;
    let rule = output.split_once("Violation { rule: ").and_then(|(_, fields)| fields.split(',').next());
    Ok((rule.map(|rule| format!("scenario {rule}")), scenario.to_owned()))
}

/// Runs the test `scenario` in `tree` and returns its output.
fn run_scenario(tree: &Path, scenario: &str) -> anyhow::Result<String> {
    let mut cargo = Command::new("cargo");
    cargo.args(["test", "--quiet", "--package=meshdrive-sim", "--lib", "--target-dir=target", scenario]);
    let test = cargo.current_dir(tree).output()?;
    ensure!(!test.stdout.is_empty(), "the tests do not compile:\n{}", String::from_utf8_lossy(&test.stderr));
    Ok(String::from_utf8(test.stdout)?)
}

/// Returns the seed and the rule of the first failure in the `output` of `run`.
fn parse_failure(output: &str) -> Option<(u64, &str)> {
    let mut fields = output.lines().find_map(|line| line.strip_prefix(FAILURE_PREFIX))?.split(": ");
    Some((fields.next()?.parse().ok()?, fields.next()?))
}

/// Copies only the files that differ, so that Cargo reuses the previous build.
fn copy_tracked_files(destination: &Path) -> anyhow::Result<()> {
    let listing =
        Command::new("git").args(["ls-files", "-z", "--cached", "--others", "--exclude-standard"]).output()?;
    ensure!(listing.status.success(), "git ls-files failed: {}", String::from_utf8_lossy(&listing.stderr));
    for file in String::from_utf8(listing.stdout)?.split_terminator('\0').map(Path::new).filter(|file| file.is_file()) {
        let (contents, copy) = (fs::read(file)?, destination.join(file));
        if fs::read(&copy).ok().as_ref() != Some(&contents) {
            fs::create_dir_all(copy.parent().unwrap_or(destination))?;
            fs::write(copy, contents)?;
        }
    }
    Ok(())
}

/// Builds the simulator in `tree`, runs it and returns its output.
fn run_mutant(tree: &Path, run_arguments: &[String]) -> anyhow::Result<String> {
    let mut cargo = Command::new("cargo");
    cargo.args(["build", "--quiet", "--release", "--package=meshdrive-sim", "--target-dir=target"]);
    let build = cargo.current_dir(tree).envs(FAST_REBUILD_VARIABLES).output()?;
    ensure!(build.status.success(), "the mutant does not compile:\n{}", String::from_utf8_lossy(&build.stderr));
    let mut simulator = Command::new(tree.join("target/release/meshdrive-sim"));
    Ok(String::from_utf8(simulator.arg("run").args(run_arguments).stderr(Stdio::inherit()).output()?.stdout)?)
}

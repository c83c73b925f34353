//! Creates, edits and reads documents with real programs. Each edit adds rows that carry its ID.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::record::{Action, EditId, Format, Operation, Outcome, ROWS_PER_EDIT, ReadResult};

/// Longer than a pause of the mount and the retries of several calls together.
const PROGRAM_TIMEOUT: Duration = Duration::from_secs(300);
/// The longest time for which a user keeps a document open, or a copy of it, before the next step.
const MAX_THINK_TIME: Duration = Duration::from_secs(2);
const TEXT_HEADER: &str = "header";
const COPY_COMMANDS: [&str; 6] = ["cp", "cp -f", "mv", "install", "rsync --ignore-times", "rsync -a --ignore-times"];
/// Each of these in a reader's error message means that it got bytes which no program committed.
const CORRUPTION_MESSAGES: [&str; 5] = ["malformed", "not a database", "corrupt", "inconsistent", "no such table"];

struct Output {
    is_success: bool,
    stdout: String,
    stderr: String,
}

/// Runs `command`, and writes each of `inputs` to it after the delay beside it.
async fn run_with_input(command: &mut Command, inputs: &[(Duration, String)]) -> Result<Output> {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
    let mut stdin = child.stdin.take().context("the program has no standard input")?;
    let write_inputs = async move {
        for (delay, input) in inputs {
            tokio::time::sleep(*delay).await;
            if stdin.write_all(input.as_bytes()).await.is_err() {
                break;
            }
        }
    };
    let ((), output) = tokio::join!(write_inputs, tokio::time::timeout(PROGRAM_TIMEOUT, child.wait_with_output()));
    let output = output.with_context(|| format!("{command:?} hangs"))??;
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    // GDAL exits with 0 after some of the errors that it prints.
    Ok(Output { is_success: output.status.success() && !stderr.contains("ERROR"), stdout, stderr })
}

/// One document, as one user reaches it.
pub struct Document {
    pub format: Format,
    pub path: PathBuf,
    /// A local directory for the user's own files.
    pub scratch_directory: PathBuf,
    /// The directory whose only entry is the programs' working directory, if `path` is relative.
    parent_directory: Option<PathBuf>,
}

impl Document {
    pub fn new(format: Format, directory: &Path, scratch_directory: &Path) -> Self {
        let (path, scratch_directory) = (directory.join(format.get_path()), scratch_directory.to_owned());
        Self { format, path, scratch_directory, parent_directory: None }
    }

    /// Makes the programs run inside the directory that [`Self::new`] got, which may be renamed in its parent.
    pub fn enter_directory(self) -> Self {
        let path = PathBuf::from(self.format.get_path());
        let parent_directory = self.path.ancestors().nth(path.components().count() + 1).map(Path::to_owned);
        Self { path, parent_directory, ..self }
    }

    /// Runs the shell command `script` with the document's path as `$1`, and the path of a scratch file as `$2`.
    async fn run_script(&self, script: &str, inputs: &[(Duration, String)]) -> Result<Output> {
        let scratch_directory = tempfile::tempdir_in(&self.scratch_directory)?;
        let mut command = Command::new("sh");
        let script = match &self.parent_directory {
            Some(parent) => format!("until cd -P '{}'/* 2> /dev/null; do sleep 0.1; done\n{script}", parent.display()),
            None => script.to_owned(),
        };
        command
            .args(["-ec", &script, "sh"])
            .arg(&self.path)
            .arg(scratch_directory.path().join(format!("{:?}", self.format)));
        run_with_input(&mut command, inputs).await
    }

    /// Creates the document and its directory, with the edit `id`.
    pub async fn create_document(&self, id: EditId) -> Result<()> {
        let schema = "CREATE TABLE samples(edit, payload); CREATE INDEX by_payload ON samples(payload);";
        let script = match self.format {
            Format::RollbackDatabase => format!(r#"sqlite3 "$1" "{schema} {}""#, format_insertion(id)),
            Format::WalDatabase => {
                format!(r#"sqlite3 "$1" "PRAGMA journal_mode=WAL; {schema} {}""#, format_insertion(id))
            }
            Format::GeoPackage | Format::Shapefile => format_import(id, ""),
            Format::EditedText | Format::CopiedText => format!(r#"printf '{TEXT_HEADER}\n{id}\n' > "$1""#),
        };
        let output = self.run_script(&format!(r#"mkdir -p "${{1%/*}}"; {script}"#), &[]).await?;
        anyhow::ensure!(output.is_success, "cannot create {}: {}", self.path.display(), output.stderr);
        Ok(())
    }

    /// Adds the rows of `id`, and returns the command with the outcome that it reported.
    pub async fn edit_document(&self, id: EditId, rng: &mut StdRng) -> Result<(String, Outcome)> {
        let [first_delay, second_delay] = [(); 2].map(|()| MAX_THINK_TIME.mul_f64(rng.random()));
        let think_seconds = first_delay.as_secs_f64();
        let script = match self.format {
            Format::RollbackDatabase | Format::WalDatabase => {
                return self.edit_database(id, [first_delay, second_delay], rng).await;
            }
            Format::GeoPackage | Format::Shapefile => format_import(id, "-append"),
            Format::EditedText if rng.random() => format!(r#"sed -i '$a {id}' "$1""#),
            // If the file has changed, vim asks whether to write it. Only the exit code 42 or 43 tells that it did.
            Format::EditedText => format!(
                r#"echo {} | vim -u NONE -i NONE -N -es -V1 -c 'if getline(1) != "{TEXT_HEADER}" | cquit | endif' \
                    -c 'call append("$", "{id}")' -c 'sleep {}m' -c write -c 'if !&modified | cquit 42 | endif' \
                    -c cquit "$1" || exit $(($? / 2 != 21)); exit 1"#,
                if rng.random() { "y" } else { "n" },
                first_delay.as_millis() + 1
            ),
            Format::CopiedText => {
                // Reading the newest version in between does not make the copy current.
                let preview = if rng.random() { r#"cat "$1" > /dev/null;"# } else { "" };
                let copy_command = COPY_COMMANDS[rng.random_range(0..COPY_COMMANDS.len())];
                format!(r#"cp "$1" "$2"; echo {id} >> "$2"; sleep {think_seconds}; {preview} {copy_command} "$2" "$1""#)
            }
        };
        let output = self.run_script(&script, &[]).await?;
        Ok((script, if output.is_success { Outcome::Confirmed } else { Outcome::Failed(output.stderr) }))
    }

    /// Keeps one connection open before and after its commit.
    pub async fn edit_database(
        &self,
        id: EditId,
        delays: [Duration; 2],
        rng: &mut StdRng,
    ) -> Result<(String, Outcome)> {
        let synchronous = ["FULL", "FULL", "NORMAL", "OFF"][rng.random_range(0..4)];
        let inputs = [
            (Duration::ZERO, format!("PRAGMA synchronous={synchronous}; SELECT count(*) FROM samples;\n")),
            (delays[0], format!("BEGIN IMMEDIATE; {} COMMIT;\n.print committed\n", format_insertion(id))),
            (delays[1] / 4, String::new()),
        ];
        let output = self.run_script(r#"exec sqlite3 -bail "$1""#, &inputs).await?;
        let outcome = match (output.stdout.contains("committed"), synchronous) {
            (false, _) => Outcome::Failed(output.stderr),
            (true, "FULL") => Outcome::Confirmed,
            (true, _) => Outcome::Unsynced,
        };
        Ok((format!("sqlite3 with synchronous={synchronous}"), outcome))
    }

    pub async fn read_document(&self) -> Result<ReadResult> {
        let query = "BEGIN; PRAGMA integrity_check; SELECT edit FROM samples ORDER BY rowid; COMMIT;";
        let (script, header) = match self.format {
            Format::RollbackDatabase => (format!(r#"sqlite3 -bail -readonly "$1" '{query}'"#), "ok"),
            // Like a GIS, this reader opens the database for writing too.
            Format::WalDatabase => (format!(r#"sqlite3 -bail "file:$1?mode=rw" '{query}'"#), "ok"),
            Format::GeoPackage | Format::Shapefile => {
                (r#"ogr2ogr -f CSV -lco GEOMETRY=AS_XY /vsistdout/ "$1""#.to_owned(), "X,Y,edit")
            }
            Format::EditedText | Format::CopiedText => (r#"cat "$1""#.to_owned(), TEXT_HEADER),
        };
        let output = self.run_script(&script, &[]).await?;
        let message = output.stderr.to_lowercase();
        Ok(if CORRUPTION_MESSAGES.iter().any(|part| message.contains(part)) {
            ReadResult::Corrupt(output.stderr)
        } else if output.is_success {
            parse_rows(&output.stdout, header)
                .map_or_else(|| ReadResult::Corrupt(format!("{:.300}", output.stdout)), ReadResult::Edits)
        } else if self.format.is_text() && message.contains("no such file") {
            ReadResult::Missing
        } else {
            ReadResult::Failed(output.stderr)
        })
    }

    /// Returns the name and the edits of each other file in the document's directory.
    pub async fn read_siblings(&self) -> Result<Vec<(String, EditId)>> {
        let script = r#"cd "${1%/*}"; find . -type f ! -name "${1##*/}" -exec grep -aH '' {} + || true"#;
        let output = self.run_script(script, &[]).await?;
        let parse_line =
            |line: &str| line.rsplit_once(':').and_then(|(name, id)| Some((name.into(), id.parse().ok()?)));
        Ok(output.stdout.lines().filter_map(parse_line).collect())
    }
}

/// Returns whether the edit `script` removes the document before it writes it. `mv` does so between file systems.
pub fn may_remove_document(script: &str) -> bool {
    [" vim ", " cp -f ", " install ", " mv "].iter().any(|command| script.contains(command))
}

/// Returns whether the program of `operation` keeps an absolute path, and so fails on a local disk too if a directory in
/// that path is renamed while it runs.
pub fn uses_absolute_path(operation: &Operation) -> bool {
    operation.format.is_database()
        || matches!(&operation.action, Action::Edit { command, .. } if command.contains(" rsync "))
}

fn format_insertion(id: EditId) -> String {
    format!("INSERT INTO samples SELECT {id}, randomblob(200) FROM generate_series(1, {ROWS_PER_EDIT});")
}

/// Returns a command that imports points whose coordinates and attribute are all `id`. A shapefile stores them apart.
///
/// The relative path keeps GDAL on one mount. Otherwise it can find no document while the drive is not mounted, and
/// then replace the one that the next mount shows.
fn format_import(id: EditId, options: &str) -> String {
    format!(
        r#"{{ echo x,y,edit; yes {id},{id},{id} | head -n {ROWS_PER_EDIT}; }} > "$2.csv"
        cd -P "${{1%/*}}"
        ogr2ogr {options} -nln survey -nlt POINT -oo X_POSSIBLE_NAMES=x -oo Y_POSSIBLE_NAMES=y -oo KEEP_GEOM_COLUMNS=NO \
            "${{1##*/}}" "$2.csv""#
    )
}

/// Returns the edits in `output`, with their row counts, unless it lacks `header` or a row has fields of two edits.
fn parse_rows(output: &str, header: &str) -> Option<Vec<(EditId, usize)>> {
    let parse_row = |row: &str| {
        let mut fields = row.split(',').map(|field| field.trim_matches('"').parse::<EditId>().ok());
        let id = fields.next()??;
        fields.all(|field| field == Some(id)).then_some(id)
    };
    let rows = output.strip_prefix(header)?.strip_suffix('\n')?.lines().skip(1);
    let ids: Vec<_> = rows.map(parse_row).collect::<Option<_>>()?;
    Some(ids.chunk_by(|first, second| first == second).map(|rows| (rows[0], rows.len())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn torn_rows_are_not_parsed() {
        assert_eq!(parse_rows("X,Y\n1,\"1\"\n1,1\n2,2\n2,2\n", "X,Y"), Some(vec![(1, 2), (2, 2)]));
        for output in ["X,Y\n1,1\n1,2\n", "X,Y\n1,1\n1,\n", "1,1\n1,1\n", ""] {
            assert_eq!(parse_rows(output, "X,Y"), None, "{output:?}");
        }
    }
}

//! Tells whether a shell has opened a file for one command only.
//!
//! `bash` opens the file of `program > file` in the child process. `dash` opens it itself, as for `{ a; b; } > file`, so
//! only its source text tells the two apart.

use std::path::{Path, PathBuf};

use procfs::process::{Process, StatFlags};

use super::query_proc;

const SHELL_NAMES: [&str; 3] = ["sh", "dash", "ash"];
/// `sh` can also be `bash`, which has another syntax, and opens a file itself only for a group.
const SHELL_EXECUTABLES: [&str; 3] = ["dash", "ash", "busybox"];
const MAX_SCRIPT_BYTES: u64 = 1 << 20;
const CLOSING_WORDS: [&str; 4] = ["}", "done", "fi", "esac"];
/// The name of a command can follow these.
const OPENING_WORDS: [&str; 9] = ["{", "!", "if", "then", "elif", "else", "while", "until", "do"];
/// These define a function, make a redirection permanent, or run source text that is not known.
const INDIRECT_COMMANDS: [&str; 7] = ["function", "exec", "eval", ".", "source", "command", "alias"];

/// Returns the command line of the process, if it is one of [`SHELL_EXECUTABLES`]. A subshell has none, because it can
/// execute the same command line again.
pub async fn read_shell_arguments(process_id: i32) -> Option<Vec<String>> {
    query_proc(move || {
        let process = Process::new(process_id)?;
        let executable = process.exe()?;
        let is_shell = SHELL_EXECUTABLES.iter().any(|name| executable.ends_with(name))
            && process.stat()?.flags & StatFlags::PF_FORKNOEXEC.bits() == 0;
        is_shell.then(|| process.cmdline()).transpose()
    })
    .await
}

/// Returns whether the process still is the shell with `arguments`, and its source text is known and redirects only single
/// commands. A script below `mount_point` is not read, because the mount would wait for itself.
pub async fn has_only_simple_redirections(process_id: i32, arguments: Vec<String>, mount_point: PathBuf) -> bool {
    read_shell_arguments(process_id).await.as_ref() == Some(&arguments)
        && query_proc(move || {
            Ok(find_source(process_id, &arguments, &mount_point).is_some_and(|source| !may_share_redirection(&source)))
        })
        .await
}

fn find_source(process_id: i32, arguments: &[String], mount_point: &Path) -> Option<String> {
    let (program, arguments) = arguments.split_first()?;
    SHELL_NAMES.iter().find(|name| Path::new(program).ends_with(name))?;
    let operand_index = arguments.iter().position(|argument| !argument.starts_with('-'))?;
    let (options, operand) = (&arguments[..operand_index], &arguments[operand_index]);
    if options.iter().any(|option| option.ends_with('o') || option.contains(['i', 'l', 's'])) {
        return None;
    }
    if options.iter().any(|option| option.contains('c')) {
        return Some(operand.clone());
    }
    let is_script = |link: &PathBuf| {
        std::fs::read_link(link)
            .is_ok_and(|path| !path.starts_with(mount_point) && path.file_name() == Path::new(operand).file_name())
    };
    let link = std::fs::read_dir(format!("/proc/{process_id}/fd"))
        .ok()?
        .flatten()
        .map(|entry| entry.path())
        .find(is_script)?;
    std::fs::metadata(&link).ok().filter(|metadata| metadata.is_file() && metadata.len() <= MAX_SCRIPT_BYTES)?;
    std::fs::read_to_string(link).ok()
}

/// Returns whether a redirection in `source` may apply to several commands. Quotes and comments are scanned like code,
/// which can only make the result true.
fn may_share_redirection(source: &str) -> bool {
    let source = source.replace("\\\n", "");
    let is_redirection = |text: &str| {
        text.trim_start_matches(|character: char| " \t0123456789".contains(character)).starts_with(['<', '>'])
    };
    let is_function_or_subshell = |(index, _)| {
        let (before, after) = source.split_at(index);
        let is_substitution = before.rfind(['(', ')']).is_some_and(|start| before[..=start].ends_with("$("));
        before.trim_end().ends_with('(') || is_redirection(&after[1..]) && !is_substitution
    };
    let is_shared = |command: &str| {
        let mut words = command.split([' ', '\t', '<', '>']).filter(|word| !word.is_empty());
        let is_name = |word: &&str| !OPENING_WORDS.contains(word) && !word.contains('=');
        let is_indirect = |word: &str| INDIRECT_COMMANDS.contains(&&*word.replace(['\\', '"', '\''], ""));
        let name = words.find(is_name).unwrap_or_default();
        // After a redirection that precedes the name, any word can be the name.
        let is_name_late =
            command.split([' ', '\t']).filter(|word| !word.is_empty()).find(is_name).is_some_and(is_redirection);
        is_indirect(name)
            || is_name_late && words.any(is_indirect)
            || CLOSING_WORDS.contains(&name) && command.contains(['<', '>'])
    };
    source.match_indices(')').any(is_function_or_subshell)
        || source.split([';', '&', '|', '(', ')', '`', '\n']).any(is_shared)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_redirections_of_single_commands_are_simple() {
        for source in [
            "cat a > b && rm a",
            "tar -c . > b 2>&1",
            "awk '{ print $1 }' a > ${name}",
            "for name in a b; do sort $name > $name.out; done\nif true; then cat a > b; fi",
            "cat $(ls) \\\n > b",
        ] {
            assert!(!may_share_redirection(source), "{source}");
        }
        for source in [
            "{ a; b; } > file",
            "{\na\nb\n}>file",
            "{ a; b; } \\\n 2>&1 >file",
            "{ { a; b; } } > file",
            "(a; b) 1> file",
            "(a; b $(c)) > file",
            "for name in a b; do $name; done < list > file",
            "if a; then b; fi > file",
            "case a in a) b; c;; esac > file",
            "run ( ) { a; b; }; run > file",
            "function run {\na\nb\n}\nrun > file",
            "\\. ./library; run > file",
            "exec>file; a; b",
            "> file . ./script",
            "2>/dev/null . ./script > file",
            "if true; then LANG=C . ./script > file; fi",
            "eval \"$commands\" > file",
        ] {
            assert!(may_share_redirection(source), "{source}");
        }
    }
}
